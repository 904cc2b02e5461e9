"""Instances send streaming's notes to one member's outer state, and go after about five rounds.

One in twenty dies, which is still more often than the machines of any real fleet.
"""

import itertools
import re
from types import SimpleNamespace

from benchmarks.group.sampler import LABS, Group

SIZE, AT_ONCE = 40, 2
_DIGITS = re.compile(r"\d{1,32}")


def play(_folder):
    """Yields after each instance a function that gives the sizes."""
    group = Group(SIZE, SimpleNamespace(parts=4, sources=3, samples=10**8))

    def sizes():
        """Positions and steps gain digits as any run goes on, so up to 32 digits count as one."""
        states = {"the sampler's state": group.sampler, "the outer state's values": group.outer}
        texts = {name: repr(each.state_dict()) for name, each in states.items()}
        return {f"characters of {x}": len(_DIGITS.sub("0", text)) for x, text in texts.items()}

    for number in itertools.count():
        group.speeds[f"lab{number % LABS}/spot+{number:016x}"] = 1
        if number % AT_ONCE:
            group.sync(AT_ONCE, in_order=number % 40 > 1)
        yield sizes
