# A sidecar outlived a trainer that died during a shortage

Subject: Operators. Rank 3. Fixed.

**Found by** a model, in the processes that the tests of `ulimit -v` had left behind. One was 47 minutes old.

**How it showed.** Of 42 trainers that were killed while their addresses were limited, one left its sidecar. That kept the port, and ignored SIGTERM.

**Cause.** Only the event loop stopped waiting for memory once the trainer was gone. Another thread waited on inside the import of numpy, and the loop needed that module's lock.
One such wait lasts 10 minutes. The oldest sidecar was ended before its stack was read, so it may have had another cause.

**Fix.** Every thread stops waiting. A thread of its own also ends the sidecar 60 s after its trainer, whatever the loop does. It needs the interpreter, so it would not end one that is stuck in native code which holds that.

**Tests.** `tests/worker/test_orphans.py`
