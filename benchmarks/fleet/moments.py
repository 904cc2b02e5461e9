"""The serial parts of a fleet's steps, from the logs of workers that ran with `--debug`.

    python -m benchmarks.fleet.moments w*.log --steps 200 260

Each line gives when half, 90% and the last of the members had reached that moment, in seconds from
the median member's start of the step, in the typical step and in the slowest tenth. A hop ends when
a member lacks nothing on it. Only the leader has the moments that begin with `all` and `most`.
"""

import argparse
import collections
import re
from pathlib import Path

from benchmarks.fleet.phases import quantile

_LINE = re.compile(r"([\d.]+) .*Step (\d+) of (\d+) bytes took: (.*)")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--steps", type=int, nargs=2, default=(0, 1 << 62), help="first and last")
    options = parser.parse_args()
    steps, sizes = collections.defaultdict(lambda: collections.defaultdict(list)), {}
    for path in options.logs:
        for at, step, size, told in _LINE.findall(path.read_text()):
            if int(size) and options.steps[0] <= int(step) <= options.steps[1]:
                times = {name: float(s) for name, s in map(str.split, told.split(", "))}
                sizes[step], began_at = int(size), float(at) - times["decided"]
                for name, seconds in ({"began": 0.0} | times).items():
                    steps[step][name].append((began_at + seconds, path.stem))
    rows, lasts = collections.defaultdict(list), collections.defaultdict(collections.Counter)
    for moments in steps.values():
        began_at = quantile((at for at, _ in moments["began"]), 0.5)
        for name, reached in moments.items():
            times = [at - began_at for at, _ in reached]
            rows[name].append([quantile(times, share) for share in (0.5, 0.9, 1)])
            lasts[name][max(reached)[1]] += 1
    print(f"{len(steps)} steps, with a median of {quantile(sizes.values(), 0.5) / 1e6:.1f} MB")
    for name in sorted(rows, key=lambda name: quantile((row[0] for row in rows[name]), 0.5)):
        typical, slowest = (
            "".join(f"{quantile(column, share):7.2f}" for column in zip(*rows[name], strict=True))
            for share in (0.5, 0.9)
        )
        names = ", ".join(f"{host} {count}" for host, count in lasts[name].most_common(4))
        print(f"{name:14}{typical}; slowest tenth{slowest}; last: {names}")


if __name__ == "__main__":
    main()
