# A handover's check of room misses different `handover_folder`s on one volume

Subject: Operators. Rank 4. Open.

**Found by** a reading of the code, by a model.

**How it shows.** The check passes although the volume cannot hold every copy. The workers that find no room stay and keep trying, and say so. Nothing is lost.

**Cause.** Workers count each other only if they name the same folder, as both shipped recipes do.

**Left to try.** Have each worker reserve its room before the run stops. `posix_fallocate` writes every block where the file system lacks it, which is too slow for a check. A volume's id does not serve either, since machines that were made from one image share it.

**Test.** `tests/known/test_handovers.py`
