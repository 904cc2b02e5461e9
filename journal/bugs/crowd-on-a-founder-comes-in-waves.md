# A crowd of over 64 on a lone founder comes in two waves

Subject: Views. Rank 4. Open.

**Found by** tests on 160 separate machines, by a model, with a streaming state of 10.8 GB.

**How it shows.** The founder seats 64 joiners. The rest wait with idle links until one of those is a member, which took 30 s on good links and 80 s on poor ones. All of them then join, and none is refused.
So a start takes about two pulls' time, where the links allow one. It does not happen in a group that has several members, or to the first 65 workers of a run.
When a second crowd of 96 came just as the first was being admitted, one step took 6 to 13 s in three runs, and [28 s in one](../lone-founder.md#each-changes-gain). That was not traced, and has no test.

**Cause.** A joiner needs a seat at a member for its description and its first view, although the first wave could give it every part.

**Tried.** [The founder now sends fewer copies](../lone-founder.md), which took a tenth to a third off the simulated first wave. More seats made the simulated start twice as slow, and one larger swarm gained nothing.
A fix needs joiners that never import, and that come last in the order of every update's pieces. That was not built.

**Test.** `tests/known/test_joins.py::test_a_joiner_beyond_the_founders_seats_pulls_from_those_that_have_one`.
