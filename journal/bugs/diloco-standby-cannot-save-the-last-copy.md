# Under DiLoCo with a sampler, a standby could not save the run's last copy on its notice

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test under load, by a model, 7 times of 7.

**How it showed.** The members were gone, and the standby got SIGTERM. If they had been killed, `wait` raised and closed the worker.
If they had left in good order, it never returned. No checkpoint was written.

**Cause.** The core's `wait` returned, but the adapter then waited for its first batches, which only a step of the group deals. Nobody
caught its giving up, and a run that had ended did not count as stopped. The earlier test had no sampler.

**Fix.** A worker that gives up that wait is returned, and can save. A run that has ended counts as stopped.

**An option that lost,** by reading. Skipping the adapter's start would leave the model without the group's weights, and a program that
trains on in a state that nothing else reaches.

**Cost.** `wait` takes 10 s there, and not 5. While the group goes on, it still waits for its batches, and the group has the state.

**Test.** The cases with a length of `tests/torch/test_notice.py::test_a_standby_with_the_last_copy_saves_on_its_notice`
