"""Where the group cannot tell bad data from bad luck, and its choice can be the wrong one."""

import pytest

from swarmfill import Sampler
from tests.worker.test_blame import Leases


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The last worker is spared it.")
def test_an_exception_of_one_of_a_pair_that_no_sample_caused_costs_no_sample():
    group = Leases(Sampler(400, 4), "ab", held=1)
    group.play()
    group.play({"b": group.in_hand("b").seed})
    for _ in range(200):
        group.play()
    assert (group.sampler.done, group.sampler.skipped) == (True, 0)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="It looks like an outage.")
def test_a_ruined_stretch_of_data_that_is_read_in_order_is_not_waited_for(monkeypatch):
    loader = pytest.importorskip("swarmfill.torch.loader")

    class Files:
        def __len__(self):
            return 4000

        def __getitem__(self, index):
            if index >= 2000:
                raise OSError("the file is corrupt")
            return index

    def wait(_):
        raise TimeoutError

    sampler = Sampler(4000, 8, shuffle=False)
    reader = loader.Loader(sampler, Files(), {})
    while sampler.state["next"] < 2000:
        reader.load(0, 1, 0)
        sampler.state["next"] += 8
    monkeypatch.setattr(loader.time, "sleep", wait)
    assert reader.load(0, 1, 0) == loader.Unreadable(list(range(2000, 2008)))
