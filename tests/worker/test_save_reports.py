"""What a worker's save tells the operator."""

import contextlib

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from swarmfill.ops import wire
from tests.checkpoint.folders import limit
from tests.cli.site import eventually
from tests.ops.runs import run as run


def test_a_save_that_goes_beside_the_checkpoint_does_not_make_it_look_new(run):
    def saved_at_s():
        return run.ask(worker, wire.AskStatus(), wire.Status).report.checkpoint_at_s

    state = {"w": np.zeros(4)}
    with swarmfill.found(state, lambda _: state["w"].fill(np.nan), run.config("a")) as worker:
        current = worker.save(run.file)
        eventually(saved_at_s)
        first_s = saved_at_s()
        worker.commit(np.ones(4))
        if worker.save(run.file) == current:
            pytest.fail("The ruined state took the checkpoint's name.")
        worker.commit(np.ones(4))  # The sidecar has then heard of the save.
        assert saved_at_s() == first_s
        operator = f"--credentials={run.config('b').credentials}"
        pulled = CliRunner().invoke(main, ["pull", str(run.file), worker.address, operator])
        assert pulled.exit_code == 4 and saved_at_s() == first_s


@pytest.mark.parametrize(("megabytes", "warnings"), [(2.6, 1), (3.6, 0)])
def test_the_first_save_warns_if_three_checkpoints_do_not_fit(
    run, tmp_path, monkeypatch, caplog, megabytes, warnings
):
    (folder := tmp_path / "small").mkdir()
    limit(monkeypatch, folder, megabytes)
    for _ in range(2):  # The second start finds the first one's files, which count as room.
        caplog.clear()
        with swarmfill.found({"w": np.zeros(1 << 17)}, id, run.config("a")) as worker:
            worker.save(folder / "file")
            assert caplog.text.count("no room for three") == warnings
            with contextlib.suppress(swarmfill.SwarmfillError):
                worker.save(folder / "file")
        assert caplog.text.count("no room for three") == warnings
        if warnings:
            break
