"""What real installs of each release wrote: credentials, handover folders and a rescue file."""

import shutil

import numpy as np
import pytest
import torch
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from tests.ports import free_port
from tests.releases.program import STORED, Run, credentials


def command(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize(
    ("release", "mixed"), [("22d16f27", False), ("87b1b0e9", False), ("0.6.0", True)]
)
def test_a_handover_folder_goes_on_and_each_part_gets_each_sample_once(release, mixed, tmp_path):
    config = swarmfill.Config(
        credentials=credentials("5155921", tmp_path) / "a1",
        listen=f"127.0.0.1:{free_port()}",
        handover_folder=shutil.copytree(STORED / release / "handover", tmp_path / "handover"),
    )
    run = Run(mixed)
    with run.replica.join(config) as worker:
        reached = run.replica.synced()["marks"][:, :, 0].round().sum(0)
        assert set(reached.tolist()) == {0, 1, 2}
        list(run.steps(worker))
    marks = run.replica.synced()["marks"]
    assert torch.allclose(marks, torch.ones_like(marks), atol=0.01)


def test_old_and_new_credentials_of_one_authority_share_a_run(tmp_path):
    first, later = credentials("5155921", tmp_path), credentials("0.6.0", tmp_path)
    command("cert", "issue", "by-run", tmp_path / "by-run", "--authority", first / "run")
    command("cert", "issue", "by-lab", tmp_path / "by-lab", "--authority", first / "oslo")
    config = swarmfill.Config(credentials=later / "spot", listen="127.0.0.1:0")
    with swarmfill.found({"weights": np.zeros(4)}, lambda _: None, config) as worker:
        assert worker.name.startswith("oslo/spot+")
        for each in first / "a1", later / "eye", tmp_path / "by-run", tmp_path / "by-lab":
            command("status", worker.address, "--credentials", each)
    shown = CliRunner().invoke(main, ["cert", "show", str(later / "eye")])
    assert "observer" in shown.output


def test_a_rescue_file_of_22d16f27_restores_whole():
    """Its writer outlived the other member. Each step had added 7, 1 and a letter."""
    counts, halves, own = np.zeros((3, 4), np.int64), np.zeros(5, np.float16), np.zeros(3)
    state = {"w": np.zeros(1000, np.float32), "deep": [{"i": counts}, halves]}
    state |= {"n": 0, "text": "", "raw": b""}
    seeded = {"own": own}
    assert swarmfill.restore(state, STORED / "22d16f27/rescue.safetensors", seeded=seeded) == 6
    assert (counts == 42).all() and (halves == 6).all() and (seeded["own"] == 3).all()
    assert (state["n"], state["text"], state["raw"]) == (6, "é" * 6, b"\6" * 9)
    assert state["w"].mean() == pytest.approx(-3, abs=0.1)
