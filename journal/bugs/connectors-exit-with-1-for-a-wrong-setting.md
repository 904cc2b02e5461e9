# A connector's program exited with 1 for a wrong setting, so the unit restarted it for ever

Subject: Connectors. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it shows.** Only `deploy/train.py` gave the status 2 that stops systemd's restarts.

**Cause.** Python exits with 1 for any exception that nothing catches.

**Fix.** `Swarm` adds a hook that gives such an error its status after it has been shown. `torchrun` still turns every failure into 1, which the manual says.

**Test.** `tests/torch/connectors/test_ends.py::test_a_wrong_setting_ends_the_program_with_the_status_that_stops_its_restarts`
