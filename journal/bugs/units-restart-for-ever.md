# The units restarted a wrong model for ever, and left too little time to save

Subject: Operators. Rank 3. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** `LayoutMismatch` gave status 1, and a stop killed the job after 15 s. By reading, `NoNewPrivileges`
can keep CUDA from making its devices, `PrivateTmp` empties the compilers' caches, and port 9400 is NVIDIA's exporter's.

**Cause.** The job counted only wrong settings as lasting, and the units were written for the small job.

**Fix.** A wrong model gives status 2. A stop waits 15 minutes, the devices are made beforehand, the caches have a
folder, the metrics are on 7401, and a pull that hangs ends after six hours. The units were not run under systemd.
`torchrun` turns every failure into 1, so the manual gives it a limit on restarts.

**Cost.** None.

**Test.**
`tests/deploy/test_job.py::test_the_shipped_job_is_not_restarted_for_another_model`
