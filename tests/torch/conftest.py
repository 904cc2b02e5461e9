import contextlib
import importlib.util

import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.ports import free_address

collect_ignore_glob = [] if importlib.util.find_spec("torch") else ["test_*.py"]


@pytest.fixture(autouse=True, scope="session")
def own_constructors():
    """PyTorch lists its constructors once, at the first call under a default device. If that is in
    `from_pretrained`, which replaces `torch.linspace`, the real one ignores `meta` ever after."""
    import torch

    with torch.device("meta"):
        torch.empty(0)


@pytest.fixture(autouse=True)
def one_thread():
    """The models are tiny, and a pool of spinning threads would only starve the other tests."""
    import torch

    torch.set_num_threads(1)


@pytest.fixture
def unhurried(monkeypatch):
    """No DiLoCo trainer stops short of its round because a busy machine has made it look slow."""
    from swarmfill.torch.schemes.diloco import roll_call

    monkeypatch.setattr(roll_call, "_LEAST_SLACK_S", 1e9)
    monkeypatch.setattr(roll_call, "SLACK_S", 1e9)


@pytest.fixture
def configs(tmp_path):
    """The first founds the run, and the others list it."""
    first = free_address()
    founder, *others = throwaway_run(tmp_path / "run", ["w0", "w1", "w2"]).values()
    return [swarmfill.Config(credentials=founder, listen=first)] + [
        swarmfill.Config(credentials=each, listen="127.0.0.1:0", neighbors=[first])
        for each in others
    ]


@pytest.fixture(scope="session")
def parent_of_ranks():
    from tests.torch.nodes import parent_process

    with parent_process() as parent:
        yield parent


@pytest.fixture
def lab(parent_of_ranks, tmp_path, monkeypatch):
    from tests.torch.nodes import Lab

    monkeypatch.chdir(tmp_path)
    with contextlib.closing(Lab(parent_of_ranks, tmp_path)) as lab:
        yield lab
