"""A founder that has given no gradient, beside a newcomer whose gradients are too short."""

import contextlib
import threading
import time

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run

pytestmark = pytest.mark.timeout(120)


def strict(state, update):
    if len(update.mean):
        state["w"] -= update.mean


def slicing(state, update):
    state["w"][: len(update.mean)] -= update.mean


@contextlib.contextmanager
def beside_a_misbuilt_newcomer(folder, apply, **options):
    """Gives the founder, its state, and the errors that the newcomer's commits have raised."""
    keys, errors, over = throwaway_run(folder, ["a", "b"]), [], threading.Event()
    state, other = ({"w": np.zeros(8, np.float32)} for _ in "ab")

    def config(name, **settings):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", **settings)

    def misbuilt():
        settings = config("b", neighbors=[founder.address])
        with (
            contextlib.suppress(swarmfill.SwarmfillError),
            swarmfill.join(other, lambda update: slicing(other, update), settings) as worker,
        ):
            while not over.is_set():
                try:
                    worker.commit(np.ones(6))
                except ValueError as error:
                    errors.append(str(error))

    with swarmfill.found(state, lambda each: apply(state, each), config("a"), **options) as founder:
        (thread := threading.Thread(target=misbuilt, daemon=True)).start()
        try:
            yield founder, state, errors
        finally:
            over.set()
    thread.join()


def idle(founder, until=bool):
    while not until():
        founder.commit(None)
        time.sleep(0.01)


def test_a_declared_length_keeps_its_gradients_out(tmp_path):
    with beside_a_misbuilt_newcomer(tmp_path, slicing, length=32) as (founder, state, errors):
        idle(founder, lambda: len(errors) > 5)
        assert "have 8 values" in errors[0] and not state["w"].any()
        assert founder.commit(np.ones(8)).contributors == ("a",)


def test_without_one_a_strict_apply_raises_before_anything_is_trained(tmp_path):
    with beside_a_misbuilt_newcomer(tmp_path, strict) as (founder, state, _):
        with pytest.raises(ValueError, match="broadcast"):
            idle(founder)
        assert not state["w"].any()


def test_with_any_other_apply_the_founders_first_gradient_names_the_cause(tmp_path):
    with beside_a_misbuilt_newcomer(tmp_path, slicing) as (founder, state, _):
        idle(founder, lambda: state["w"][0] < -5)
        with pytest.raises(ValueError, match=r"trained only on other workers'.*`length`"):
            founder.commit(np.ones(8))


@pytest.mark.parametrize(
    ("length", "reduction"), [(0, "mean"), (1.5, "mean"), (6, "mean"), (8, "gather")]
)
def test_an_impossible_length_is_refused(tmp_path, length, reduction):
    config = swarmfill.Config(credentials=tmp_path, listen="127.0.0.1:0")
    with pytest.raises(swarmfill.ConfigError, match="length"):
        swarmfill.found({}, id, config, length=length, reduction=reduction)
