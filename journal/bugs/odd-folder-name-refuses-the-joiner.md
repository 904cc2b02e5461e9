# A saving hook that needs an unusual folder name gets a joiner refused until its donor has saved

Subject: Connectors. Rank 4. Limit.

**Found by.** A model, as what [its fix](save-hooks-refuse-the-joiner.md) leaves.

**How it shows.** The hook raises unless its folder is called, say, `after12`. The joiner is refused by name, and `allow_stale_callbacks=True` admits it.

**Cause.** Only a call of `save_state` or `load_state` shows how the program names its folders.

**Tried.** Four usual names. To take a hook that raises for one with no state would let a joiner go on without an average, in silence.

**Why it is a limit.** A hook that would go on to write an average and one that would write nothing raise alike, and the name that either needs is nowhere until the program gives it.

**Test.** `tests/known/test_connectors.py::test_a_hook_may_need_an_unusual_name_before_the_first_save`
