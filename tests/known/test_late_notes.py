"""A step is decided before a late gradient's note exists."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.transfer.streams import wait_until


@pytest.mark.xfail(reason="journal/bugs/late-note-is-lost.md", raises=AssertionError, strict=True)
def test_the_note_of_a_late_gradient_arrives_with_a_later_step(tmp_path):
    keys, seen, stop = throwaway_run(tmp_path, ["a", "b", "c"]), [], threading.Event()

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    def train(worker):
        with worker:
            while not stop.wait(0.01):
                worker.commit([1.0])

    with ThreadPoolExecutor(2) as pool:
        try:
            pool.submit(train, founder := swarmfill.found({}, seen.append, config("a")))
            pool.submit(train, swarmfill.join({}, id, config("b", founder.address)))
            with swarmfill.join({}, id, config("c", founder.address)) as late:
                while len(late.commit([1.0]).contributors) < 3 or late.step < 10:
                    pass
                wait_until(lambda: founder.step > late.step)
                late.commit([1.0], note=b"important")
                while not late.commit([1.0]).used:
                    pass
                wait_until(lambda: founder.step >= late.step)
        finally:
            stop.set()
    assert any(b"important" in each.notes.values() for each in seen)
