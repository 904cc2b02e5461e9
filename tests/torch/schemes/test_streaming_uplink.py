"""Streaming workers whose uplinks carry only some of their offers, on real sidecars."""

import time

from swarmfill.outer import consignor
from swarmfill.outer.uplink import Uplink
from tests.torch.schemes.streaming import assert_equal_states
from tests.torch.schemes.tallying import Trainer, assert_each_counts_once
from tests.torch.support import together

STEP_S = 0.04


def test_samples_count_once_though_offers_are_skipped_and_made_ahead(configs, monkeypatch):
    monkeypatch.setattr(consignor, "LEAST_BYTES", 0)
    trainers, carried = [Trainer(401, overlap=3) for _ in range(3)], []
    shipped, may_commit = Uplink.shipped, Uplink.may_commit

    def slowly(uplink, sync, _, __, now):
        shipped(uplink, sync, 0.1, STEP_S, now)

    def noted(uplink, sync):
        carried.extend([may_commit(uplink, sync)] * uplink.is_thin)
        return may_commit(uplink, sync)

    def loop(index, worker):
        def each(count):
            """Any of them may get most of the batches, so all are thin from their fifth on."""
            trainers[index].replica._sync_thread._consignor.uplink.is_thin = count > 4
            time.sleep(STEP_S)
            return 1

        trainers[index].run(worker, each=each)

    monkeypatch.setattr(Uplink, "shipped", slowly)
    monkeypatch.setattr(Uplink, "may_commit", noted)
    together(configs, [each.replica for each in trainers], loop)
    assert True in carried and False in carried
    assert_each_counts_once(trainers[0])
    assert_equal_states(*trainers)
