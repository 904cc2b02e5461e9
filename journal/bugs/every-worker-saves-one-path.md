# Workers that saved to one path refused each other

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** On a shared disk, all but one `save` raised. Beside a `pull` that was itself waiting for those
workers, all did, and there was no file.

**Cause.** Every writer needed the one draft, `FILE.partial`.

**Fix.** Each `save` has a draft of its own. Waiting for the shared one lost, since its holder may be waiting for the
savers, or be gone with its lock still held. So that many drafts do not cost the history, a writer that is short of room
first waits for the others, and then removes dead writers' drafts.

**Cost.** Writers that save at once need room for a draft each, or take turns. A killed save's draft stays for an hour,
or until its room is needed.

**Test.**
`tests/checkpoint/test_writers.py::test_many_save_at_once_and_beside_a_pull`,
`tests/checkpoint/test_writers.py::test_a_save_waits_for_the_room_that_another_draft_gives_back`,
`tests/checkpoint/test_writers.py::test_a_dead_writers_draft_goes_first_unless_it_is_whole`
