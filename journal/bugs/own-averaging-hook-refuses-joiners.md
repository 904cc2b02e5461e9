# Nobody can join a Lightning run of size 1 whose average has its own hook

Subject: Connectors. Rank 4. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** The joiner gets `ConfigError` before it starts, even if the hook only logs. In a larger run, a hook that makes the updates itself is refused.

**Cause.** A joiner replays steps without that hook, and nothing shows beforehand whether the hook leaves out updates.

**Tried.** [To make every such average the group's](lightning-average-differs.md) refused lone programs that work. To fetch it like a callback's state let workers join, but an independent test found that one which was late at the run's end
returned an old average as its final weights, with a loss of 0.608 for 0.165. That is worse than the refusal, and was undone.

**Test.** `tests/known/test_connectors.py::test_a_lone_worker_whose_average_has_its_own_hook_can_be_joined`
