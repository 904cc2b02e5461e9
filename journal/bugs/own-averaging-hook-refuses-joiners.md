# Nobody could join a Lightning run of size 1 whose average had its own hook

Subject: Connectors. Rank 4. Fixed.

**Found by.** A model that read what the journal admits.

**How it showed.** The joiner got `ConfigError` before it started, even if the hook only logged.

**Cause.** A joiner replays steps without that hook, so the founder kept the average by itself. [To make every such average the group's](lightning-average-differs.md) had refused lone programs that work.

**Fix.** Each worker's hook updates its own average, and a joiner fetches that like any callback's large state. A larger run [still refuses some hooks](larger-run-refuses-an-averages-own-updates.md).

**Cost.** Such a run now [waits for its workers' hooks](../callbacks-states.md), and stops while a joiner fetches the average.

**Test.** `tests/torch/integrations/test_averages.py::test_a_lone_worker_whose_average_has_its_own_hook_can_be_joined`
