# A join that began in a shortage of descriptors failed, and blamed the credentials

Subject: States. Rank 3. Fixed.

**Found by** an independent test under load, by a model.

**How it showed.** `join` raised `CredentialsError`, after which a supervisor does not start the worker again. A sweep of limits showed more. With up to about 20 descriptors free it raised a bare `OSError` or `WorkerClosed`, and at one limit the process aborted.

**Cause.** The readers of the credentials, the settings and a handover's note took every `OSError` for a fault of the file. The start of the sidecar and the pull opens about 20 descriptors, and waited for none.

**Fix.** The three readers wait out a shortage, and raise its own error if it lasts. A worker waits until 24 descriptors are free before it starts its sidecar. A shortage that begins within that start [is waited out too](shortage-within-a-start-ends-the-join.md).

**Cost.** Each start opens and closes 24 descriptors.

**Test.** `tests/worker/test_short_start.py`
