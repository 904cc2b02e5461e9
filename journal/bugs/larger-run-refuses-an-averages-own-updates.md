# A Lightning run of several workers refuses a hook that decides on its average's updates

Subject: Connectors. Rank 4. Open.

**Found by.** A model, as what [the fix for a run of size 1](own-averaging-hook-refuses-joiners.md) leaves.

**How it shows.** A subclass of `WeightAveraging` leaves out an update in its own hook, or makes one itself, and gets `ConfigError`. It works once it decides in `should_update`.

**Why it is hard.** A run must choose at its founding whether the average is replicated or fetched, and a hook that only logs looks the same until then. To fetch it in every such run would stop the group at each join,
and would leave a worker that is late at the run's end without the final weights. That was not built.

**Test.** `tests/known/test_connectors.py::test_a_hook_may_leave_out_an_update_of_its_average_in_a_larger_run`
