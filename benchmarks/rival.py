"""The rolling join against one pinned step: single joins, a donor's death, and a crowd.

    python benchmarks/rival.py rolling --eighth 0.1 --crowd 0.1
    python benchmarks/rival.py pinned --eighth 0.1 0.25 1 --death 0.1 0.25 --crowd 0.1 1

The numbers are each donor's budget, as a share of the state.
"""

import argparse
import json
import os
import tempfile
from pathlib import Path

import joins
from joins import Json

SCENARIOS = Path(__file__).parents[1] / "scenarios"


def budgeted(name: str, share: float) -> Json:
    scenario = json.loads((SCENARIOS / f"{name}.json").read_text())
    return scenario | {"snapshot_budget_bytes": int(scenario["state_bytes"] * share)}


def eighth(share: float, gap_ms: float) -> Json:
    """Its three joins, and then the first again, whose best donor dies at 30%."""
    scenario = budgeted("eighth", share)
    scenario["hosts"] += [x | {"name": "j3"} for x in scenario["hosts"] if x["name"] == "j0"]
    scenario["links"] += [x | {"a": "j3"} for x in scenario["links"] if x["a"] == "j0"]
    given = [event for event in scenario["events"] if event["do"] == "join"]
    events: list[Json] = [{"when": {"host": "j3", "progress": 0.3}, "do": "kill", "hosts": ["w8"]}]
    at_ms = 2000 + 8000 * share  # The donors have their memory mapped by then.
    for join in *given, given[0] | {"host": "j3"}:
        events.append(join | {"at_ms": at_ms})
        at_ms += gap_ms
        if join["host"] != "j3":
            events.append({"at_ms": at_ms - 600, "do": "leave", "hosts": [join["host"]]})
    return scenario | {"events": events, "duration_ms": at_ms + 1000}


def death(share: float) -> Json:
    """That last join alone, with time for a retry."""
    scenario = eighth(share, 1000)
    kill, first, *_ = scenario["events"]
    events = [kill, first | {"host": "j3"}]
    return scenario | {"name": "death", "events": events, "duration_ms": first["at_ms"] + 20_000}


def crowd(share: float, length_ms: float) -> Json:
    scenario, wait_ms = budgeted("crowd", share), 4000 * share
    events = [event | {"at_ms": event["at_ms"] + wait_ms} for event in scenario["events"]]
    return scenario | {"events": events, "duration_ms": wait_ms + length_ms}


def measure(design: str, scenario: Json, share: float) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(scenario, file)
        file.flush()
        os.environ["SWARMFILL_RIVAL"] = file.name * (design == "pinned")
        report = joins.play(joins.default_executable(), scenario)
    made, figures = report["joins"], joins.measures([report])
    times = [f"{x['join_ms'] / 1e3:.2f}" if x["join_ms"] else x["outcome"] for x in made]
    peak_gb = max(worker["peak_rss_bytes"] or 0 for worker in report["workers"]) / 1e9
    print(
        f"{design} {scenario['name']} {share}: {' '.join(times)} s; "
        f"retries {sum(figures['retries'])}, waste {max(figures['waste_percent']):.1f}%, "
        f"pause {max(figures['max_pause_ms']):.0f}, step {max(figures['max_step_ms']):.0f} ms, "
        f"{peak_gb:.2f} GB, violations {len(report['violations'])}"
        + ", machine-limited"
        * report["machine_limited"],
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("design", choices=["rolling", "pinned"])
    parser.add_argument("--eighth", type=float, nargs="*", default=[])
    parser.add_argument("--death", type=float, nargs="*", default=[])
    parser.add_argument("--crowd", type=float, nargs="*", default=[])
    options = parser.parse_args()
    pinned = options.design == "pinned"
    for share in options.eighth:
        gap_ms = 5070 if not pinned else 6270 if share >= 1 else 7470 if share > 0.1 else 11070
        measure(options.design, eighth(share, gap_ms), share)
    for share in options.death:
        measure(options.design, death(share), share)
    for share in options.crowd:
        measure(options.design, crowd(share, 32_000 if pinned else 18_000), share)


if __name__ == "__main__":
    main()
