"""A recovered run begins from the bytes that its operator has compared."""

import click

from tests.cli.handovers import await_stop, start_voters
from tests.cli.handovers import run as run

FLIPS = """
import os, threading, time

def flip():
    while not os.path.exists("flips"):
        time.sleep(0.05)
    state["weights"].view("u1")[5] ^= 1
    logging.info("has flipped")

threading.Thread(target=flip, daemon=True).start()
"""


def test_a_pull_that_examines_a_flipped_copy_during_the_question_changes_nothing(run, monkeypatch):
    def confirm(*_, **__):
        (run.folder / "c/flips").touch()
        run.logged("c", "has flipped")
        run.run("pull", "file.safetensors", "c")

    run.program[1] = FLIPS + run.program[1]
    start_voters(run)
    run.kill("a", "b")
    await_stop(run, "c")
    monkeypatch.setattr(click, "confirm", confirm)
    run.run("recover", "c")
    first = run.logged("c", r"(?s)has flipped.*?(trains with 1|is put back|NotReproducible)")[1]
    assert first != "trains with 1"
