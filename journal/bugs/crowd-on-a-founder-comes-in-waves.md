# A crowd of over 64 on a lone founder comes in two waves

Subject: Views. Rank 4. Fixed.

**Found by** tests on 160 separate machines, by a model, with a streaming state of 10.8 GB.

**How it showed.** The founder seated 64 joiners. The rest waited with idle links until one of those was a member, which took 30 s on good links and 80 s on poor ones.
When a second crowd of 96 came just as the first was being admitted, one step took 6 to 13 s in three runs, and [28 s in one](../lone-founder.md#each-changes-gain). That was not traced, and has no test.

**Cause.** A joiner needs a seat at a member for its description and its first view. [More seats](../lone-founder.md#what-failed) only multiplied the founder's load, since each joiner imported whatever its own peers had not claimed.

**Fix.** A run's only member seats 192, and [they take turns](../one-wave.md). It costs the founder up to three times as many sessions, and a large crowd's updates arrive some seconds late during its pull.

**Test.** `tests/lab/simulator/test_lone_founder.py::test_a_crowd_beyond_the_usual_seats_comes_in_one_wave`
