"""Lets instances come and go in one run, and checks that nothing grows with them.

    python -m tests.faults.turnover group|state|links COUNT

No layer keeps a departed name for longer than its lists have room, so each size must be flat once
those have filled. On one busy core, 100,000 take about 80, 12 and 14 minutes.
"""

import contextlib
import importlib
import logging
import sys
import tempfile
from pathlib import Path

LOOKS, SLACK = 20, 1.15


def main(layer, count):
    play, looks = importlib.import_module(f"{__package__}.{layer}").play, []
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(play(Path(folder))) as run:
        for number, sizes in zip(range(1, count + 1), run, strict=False):
            if number % (count // LOOKS) == 0:
                looks.append(sizes())
                print(number, looks[-1], flush=True)
    has_grown = False
    for name in looks[0]:
        early, late = (
            max(x[name] for x in each) for each in (looks[: LOOKS // 4], looks[LOOKS // 4 :])
        )
        print(f"The most {name}: {early:,} in the first quarter, and {late:,} in the rest.")
        has_grown |= late > SLACK * early
    sys.exit("That has grown." if has_grown else 0)


logging.disable(logging.WARNING)
main(sys.argv[1], int(sys.argv[2]))
