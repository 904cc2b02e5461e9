# Under plain DiLoCo, an edit of over ten minutes ties with a waiting joiner

Subject: States. Rank 2. Open.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it shows.** A joiner has been admitted, and the only trainer stays in `editing` for longer than the group waits. The joiner then trains alone. When the editor returns, both raised `NotReproducible` and wrote rescue files in two of three runs. In the third, the editor raised nothing, and the joiner still lacked the edit after 10 s, so the edit may also be undone.

**Cause.** A state that is not guarded names only the root that it had before the edit, and that means nothing after another update.

**Tried.** The editor [asks for ten minutes of patience](joiner-trains-during-an-edit.md), where it had about 30 s. The edit could stay pending through others' updates, as it does under streaming.

**Test.** `tests/known/test_edits.py`
