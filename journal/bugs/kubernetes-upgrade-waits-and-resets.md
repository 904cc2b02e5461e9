# The Kubernetes upgrade waited for pods that nothing deletes, and reset the fleet's size

Subject: Operators. Rank 4. Fixed.

**Found by** a model's reading of Kubernetes's source and manual.

**How it shows.** A preempted node leaves terminated pods, which scaling down ignores, so `kubectl wait` fails after 20 minutes. `apply` sets the fleet back to eight workers. Neither manifest gave several ranks enough room in `/dev/shm`.

**Cause.** The recipe had been tried without Kubernetes, and with one rank.

**Fix.** The recipe deletes those pods first, and restores the size, which the manifest no longer names. Trainers mount a volume of memory at `/dev/shm`. The manifests pass the schemas, and have still never been applied.

**Test.** `tests/deploy/test_kubernetes.py::test_applying_the_manifest_again_leaves_the_fleet_at_its_size` and `tests/deploy/test_kubernetes.py::test_every_trainer_has_shared_memory_for_its_ranks_and_loaders`
