"""A streaming worker whose uplink carries only some of its offers, on real sidecars."""

import time

from swarmfill.outer import consignor
from tests.torch.schemes.streaming import assert_equal_states
from tests.torch.schemes.tallying import Trainer, assert_each_counts_once
from tests.torch.support import together

STEP_S = 0.04


def test_its_samples_count_once_and_it_counts_with_offers_that_it_made_ahead(configs, monkeypatch):
    monkeypatch.setattr(consignor, "LEAST_BYTES", 0)
    trainers, carried = [Trainer(401, overlap=3) for _ in range(3)], []

    def thin(uplink):
        shipped, may_commit = uplink.shipped, uplink.may_commit
        uplink.is_thin = True
        uplink.shipped = lambda sync, _, __, now: shipped(sync, 0.1, STEP_S, now)

        def noted(sync):
            carried.extend([may_commit(sync)] * uplink.is_thin)
            return may_commit(sync)

        uplink.may_commit = noted

    def loop(index, worker):
        def each(count):
            if (index, count) == (2, 8):
                thin(trainers[2].replica._sync_thread._consignor.uplink)
            time.sleep(STEP_S)
            return 1

        trainers[index].run(worker, each=each)

    together(configs, [each.replica for each in trainers], loop)
    assert True in carried and False in carried
    assert_each_counts_once(trainers[0])
    assert_equal_states(*trainers)
