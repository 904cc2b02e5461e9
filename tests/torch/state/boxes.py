"""A component that holds any value, and a check that a value is refused."""

import pytest

from tests.torch.support import replicated


class Box:
    def __init__(self, **content):
        self.content = content

    def state_dict(self):
        return dict(self.content)

    def load_state_dict(self, content):
        self.content = content


def refused(error, match, donor, joiner):
    before = replicated(joiner)
    with pytest.raises(error, match=match):
        joiner.load(donor.capture().describe())
    assert replicated(joiner) == before
