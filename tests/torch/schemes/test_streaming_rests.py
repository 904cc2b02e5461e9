"""A streaming worker that the group rests for a while, on real sidecars and with a sampler."""

import signal
import threading
import time

from tests.torch.schemes.streaming import PATIENCE_S, assert_equal_states
from tests.torch.schemes.tallying import Trainer, assert_each_counts_once
from tests.torch.support import together


def test_its_samples_count_once_and_nothing_is_held_back_when_it_returns(configs, caplog):
    trainers, is_back = [Trainer(1201, overlap=3) for _ in range(3)], threading.Event()
    caplog.set_level("INFO", "swarmfill")

    def stop_and_go(sidecar):
        give_up_at = time.monotonic() + PATIENCE_S
        while "The link of w2 is too slow" not in caplog.text and time.monotonic() < give_up_at:
            sidecar.send_signal(signal.SIGSTOP)
            time.sleep(1.2)
            sidecar.send_signal(signal.SIGCONT)
            time.sleep(0.2)
        while "The link of w2 keeps up" not in caplog.text and time.monotonic() < give_up_at:
            time.sleep(0.1)
        is_back.set()

    def loop(index, worker):
        def each(count):
            if (index, count) == (2, 8):
                sidecar = worker.core._engine.sidecar._process.result()
                threading.Thread(target=stop_and_go, args=[sidecar]).start()
            is_back.wait(0.25)  # So the data outlasts the rest.
            return 1

        trainers[index].run(worker, each=each)

    together(configs, [each.replica for each in trainers], loop)
    assert "The link of w2 keeps up" in caplog.text and "held back" not in caplog.text
    assert_each_counts_once(trainers[0])
    assert_equal_states(*trainers)
