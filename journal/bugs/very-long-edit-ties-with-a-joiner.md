# Under plain DiLoCo, an edit of over ten minutes tied with a waiting joiner

Subject: States. Rank 2. Fixed.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it showed.** A joiner has been admitted, and the only trainer stays in `editing` for longer than the group waits. The joiner then trains alone. When the editor returns, both raised `NotReproducible` and wrote rescue files in two of three runs. In the third, the editor raised nothing, and the joiner still lacked the edit after 10 s.

**Cause.** The editor replayed the joiner's updates on top of its edit. A state that is not guarded names only the root that it had before the edit, and that means nothing after another update.

**Fix.** A block records whether its worker was the only trainer. Such an editor applies no update that was taken without its edit, and lets no pull overwrite that. It raises `NotReproducible`, which says so, and writes a rescue file with the edit. Its root has no say against those who train on, so the joiner goes on. The same holds under `Replica` and in the core API.

**Cost.** The edit does not reach the run, and has to be made again or restored. To keep it pending, as streaming does, the editor would have to hash its state without the edit at each step that it replays.

**Tests.** `tests/torch/test_lasting_edits.py::test_an_edit_that_outlasts_the_groups_patience_stops_only_its_trainer` and `tests/roots/test_rule.py::test_an_editor_that_was_dropped_ties_with_nobody`
