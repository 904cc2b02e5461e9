"""Under each recipe, `torchrun` gives a saving worker as long as the recipe's supervisor does."""

import re

import pytest

from tests.cli.site import ROOT

SETTERS = {
    "swarmfill-worker.service": "Environment=",
    "Containerfile": "ENV ",
    "train.sbatch": "export ",
}
STOP_S = 900


@pytest.mark.parametrize("recipe", SETTERS)
def test_torchrun_waits_for_a_save_on_sigterm(monkeypatch, recipe):
    launcher = pytest.importorskip("torch.distributed.launcher.api")
    if not hasattr(launcher.LaunchConfig, "shutdown_timeout"):
        pytest.skip("this release of PyTorch always waits 30 s")
    text = (ROOT / "deploy" / recipe).read_text()
    for name, value in re.findall(rf"(?m)^{SETTERS[recipe]}(TORCH\w+)=(\S+)", text):
        monkeypatch.setenv(name, value)
    assert launcher.LaunchConfig(1, 1, 1).shutdown_timeout == STOP_S
