"""A standby borrows SIGUSR1."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.joining.promotion import PromotionSignal


@pytest.fixture
def heard():
    """What the program's own handler gets."""
    heard = []
    former = signal.signal(signal.SIGUSR1, lambda number, _: heard.append(number))
    yield heard
    signal.signal(signal.SIGUSR1, former)


@pytest.mark.parametrize("ending", ["promoted", "promoted on a thread", "closed", "refused"])
def test_the_program_gets_its_signal_back(tmp_path, heard, ending):
    keys = throwaway_run(tmp_path, ["a", "b"])

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    with swarmfill.found({}, id, config("a")) as founder, ThreadPoolExecutor(1) as thread:
        founder.poll()
        if ending == "refused":
            with pytest.raises(swarmfill.ConfigError):
                swarmfill.standby({}, id, config("b"))
            signal.raise_signal(signal.SIGUSR1)
        else:
            with swarmfill.standby({}, id, config("b", founder.address)) as spare:
                signal.raise_signal(signal.SIGUSR1)
                if ending == "closed":
                    spare.close()
                else:
                    spare.wait() if ending == "promoted" else thread.submit(spare.wait).result()
                signal.raise_signal(signal.SIGUSR1)
    assert heard == [signal.SIGUSR1]


def test_an_early_signal_promotes_and_a_second_does_not_kill(heard):
    signal.signal(signal.SIGUSR1, signal.SIG_DFL)
    borrowed, promotions = PromotionSignal(), []
    signal.raise_signal(signal.SIGUSR1)
    borrowed.connect(lambda: promotions.append(True))
    borrowed.release()
    assert callable(signal.getsignal(signal.SIGUSR1))
    signal.raise_signal(signal.SIGUSR1)
    assert promotions == [True]
