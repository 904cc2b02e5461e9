# The code has never run on a GPU, and several platforms are untried

Subject: Training. Rank 3. Open.

**Found by** a model's reading of the manual and of the skipped tests.

**How it shows.** No failure is known. But nothing has run on a GPU, over NCCL, on Arm, or against GCS or Azure. The image has never been built, and the Kubernetes manifest has never been applied.

**Tried.** The tests of `tests/device` run on a simulated device, buckets are tested against an S3 server, and the manifest passes the schemas.

**Test.** No test can fail without that hardware. `make gpu` runs `tests/device` where there is a GPU.
