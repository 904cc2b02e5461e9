import numpy as np
import pytest

from swarmfill.errors import ConfigError, LayoutMismatch
from swarmfill.state import restoring
from swarmfill.state.tree import Tree


class Counter:
    def __init__(self, limit, count=0):
        self.state = {"limit": limit, "count": count}
        self._limit = limit
        restoring.register(self)

    def resumed(self, saved, skip=0):
        if saved["count"] > self._limit:
            raise ConfigError("it has counted further")
        return {**saved, "limit": self._limit}


def restore(saved, into):
    capture = Tree(saved).capture()
    restoring.restore(Tree(into), restoring.Saved(capture.describe(), capture.buffers(), 1))


@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: [0, x], lambda x: ({"inner": x},)])
def test_a_restore_keeps_an_owners_settings_and_takes_all_else_from_the_checkpoint(wrap):
    counter = Counter(9)
    own = counter.state
    tree = {"w": np.zeros(2), "rate": np.float32(1), "data": wrap(own)}
    restore({"w": np.ones(2), "rate": np.float32(2), "data": wrap(Counter(5, 3).state)}, tree)
    assert own == {"limit": 9, "count": 3}
    assert tree["data"] == wrap(own)
    assert tree["w"].tolist() == [1, 1]
    assert (type(tree["rate"]), tree["rate"]) == (np.float32, 2)


def test_an_owner_that_the_checkpoint_lacks_stays_in_the_tree(caplog):
    counter = Counter(9)
    tree = {"w": np.zeros(2), "data": {"train": counter.state}}
    restore({"w": np.ones(2)}, tree)
    assert tree["data"]["train"] is counter.state
    assert "no 'data.train'" in caplog.text


@pytest.mark.parametrize(
    ("data", "error"), [(Counter(5, 3).state, ConfigError), (7, LayoutMismatch)]
)
def test_nothing_is_loaded_if_an_owner_cannot_go_on(data, error):
    counter = Counter(2)
    tree = {"w": np.zeros(2), "data": counter.state}
    with pytest.raises(error):
        restore({"w": np.ones(2), "data": data}, tree)
    assert not tree["w"].any()
    assert counter.state == {"limit": 2, "count": 0}
