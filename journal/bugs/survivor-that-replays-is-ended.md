# A survivor that held the last steps was ended while it applied them

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** While one worker evaluated, the other two took 170 steps, saved the 130th, and were killed. The survivor had been sent them all. It applied them, and then raised `WorkerClosed`,
which said that it had been out of reach. So `recover` found no survivor, and the last 40 steps were only in a rescue file.

**Cause.** [The look at the checkpoint](own-loop-ignores-the-others-last-save.md) compared it with the step that the trainer had applied, 30 s into a longer replay.

**Fix.** The sidecar knows the last step that the worker holds. It calls the worker deserted only once the trainer has applied that one, so the look begins after the replay.

A first fix counted the updates in the trainer's queue. That missed those which the sidecar holds back beyond the backlog's cap.

**Cost.** A worker that really is behind the checkpoint ends only after its replay, and logs the stall a second time.

**Test.** `tests/group/test_deserted.py`
