# A joiner waits for parts that later joiners are to fetch

Subject: States. Rank 4. Open.

**Found by.** The simulator's seed 1500014832, at 22d16f27.

**How it showed.** A join took 4.0 s on healthy links, where the judge allows 3.56.

**Cause.** Joiners that are near each other divide the parts between them. The first had begun to fetch its last two parts when a later joiner claimed them. It took that for a takeover by an idle peer, and gave them up, which cost 0.7 s. Its order to that peer then waited 0.8 s for an answer, probably since a third joiner had filled the peer's pool. Meanwhile its own links to the members were idle.

Seed 47007184 shows the same at 11b5ad0a, with 3.75 s, where the first seed no longer does. Three joiners came at once and a fourth later. One gave up two imports to its peers, and then took the rest from those two alone for 2.9 s. It began two parts again because a peer was slow, and ordered nothing more from the members.

**Tried.** Never yielding to a late claim. The join then took 3.65 s, which is still too long, and a part that a peer takes over would cross a shared link twice. It was not kept.

**Tests.** `tests/known/test_states.py::test_a_joiner_is_not_slowed_by_those_that_come_after_it`
