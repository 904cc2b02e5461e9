# `torchrun` killed a saving worker after 30 s

Subject: Operators. Rank 1. Fixed.

**Found by** a model's reading of PyTorch's source, and a run with a slow stand-in for the save.

**How it showed.** The systemd unit and the Kubernetes manifest allow 15 minutes for a save on SIGTERM. But `torchrun` passes that signal on, and sends SIGKILL 30 s later. So a save of 27 GB below 0.9 GB/s was cut off, however long the notice was.

**Fix.** The unit, the image and the Slurm script set `TORCH_ELASTIC_SHUTDOWN_TIMEOUT=900`, and the manual says so for other launches. The launcher reads it before any rank starts, so the library cannot set it.

**Test.** `tests/deploy/test_torchrun.py` gives each recipe's environment to PyTorch's own launcher.
