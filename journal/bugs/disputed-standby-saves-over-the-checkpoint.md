# A standby saves its disputed copy over the checkpoint

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A bit flipped in a lagging standby's `apply`, and the trainer died. The standby knew that its roots differed from the logged ones. Its `save` still replaced the trainer's checkpoint, and `restore` loaded the flip.

**Cause.** `pull` and `recover` asked whether a copy was disputed, and a worker's own save did not.

The good checkpoint stayed as the earlier file.

**Tried, and undone.** In 31026a00 every save of such a copy went beside its path. That took in rescue files, whose test failed.

**Fix.** A checkpoint of a disputed copy goes beside its path, and is marked as doubted. A rescue file and a handover's copy replace nobody's file, so they keep their names. A copy that is sound but disputed goes beside too, until an audit has cleared it.

**Test.** `tests/worker/test_disputed_saves.py`
