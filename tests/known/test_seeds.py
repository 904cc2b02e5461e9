"""Seeds of the simulator that fail, and have yet to be traced and staged."""

import pytest

from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.violation import Violation


# Not strict, since a seed may take another course on another processor.
@pytest.mark.xfail(reason="right-copy-is-given-up-unchecked.md", strict=False, raises=Violation)
def test_no_worker_gives_up_a_right_copy_that_it_could_have_checked():
    play(2400006917)
