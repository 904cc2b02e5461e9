# A Lightning run of several workers refuses a hook that decides on its average's updates

Subject: Connectors. Rank 4. Limit.

**Found by.** A model, as what [the fix for a run of size 1](own-averaging-hook-refuses-joiners.md) leaves.

**How it shows.** A subclass of `WeightAveraging` leaves out an update in its own hook, or makes one itself, and gets `ConfigError`. It works once it decides in `should_update`.

**Why it is a limit.** A run must choose at its founding whether the average is replicated or fetched, and a hook that only logs looks the same until then. To fetch it in every such run would stop the group at each join,
and would leave a worker that is late at the run's end without the final weights.

**Test.** `tests/torch/integrations/test_together.py::test_an_average_whose_hook_leaves_out_an_update_is_refused`
