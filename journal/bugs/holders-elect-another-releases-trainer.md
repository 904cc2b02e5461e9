# Holders elected a trainer of the old release, whose run they could not join

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One old trainer was left when the holders restarted with the new release. It founded a run with no holder, which could not be handed over, so its training was lost with it.

**Cause.** The vote goes over the status service, whose version had not changed.

**Fix.** An offer names the version of the group's protocol, and a holder nominates only a trainer of its own. The old trainer waits, though its log says that the holder cannot dial it.

**What is left.** Holders of 81ce9419 still elect a newer trainer, so an upgrade must restart them with the new release.

**Test.** `tests/start/test_carried.py::test_a_holder_votes_only_for_a_trainer_whose_run_it_could_join`
