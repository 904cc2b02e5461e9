"""`swarmfill lab simulate`: seeded runs of faults against the production decision code."""

import functools
import logging
import os
import time
from collections import Counter

import click


@click.command(context_settings={"show_default": True})
@click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=0, help="The first run's seed.")
@click.option("--runs", type=click.IntRange(1, 10**12), default=1, help="Each has the next seed.")
@click.option("--processes", type=click.IntRange(1, 1024), help="By default one for each core.")
@click.option("--keep-going", is_flag=True, help="List every failing seed, not only the first.")
@click.option("--list-silent", is_flag=True, help="List the seeds that were excused in silence.")
@click.option("--trace", is_flag=True, help="Print what happens in one run.")
def simulate(
    seed: int, runs: int, processes: int | None, keep_going: bool, list_silent: bool, trace: bool
) -> None:
    """Play random faults on a simulated group, heal it, and check every promise.

    Exits 0 if all hold. Otherwise it prints the command that replays the failure, and exits 1.
    """
    from swarmfill.lab.simulator import batch, story
    from swarmfill.lab.simulator.checker import Violation

    # The faults that are played would fill the screen with their warnings and errors.
    workers = logging.getLogger("swarmfill")
    click.get_current_context().call_on_close(functools.partial(workers.setLevel, workers.level))
    workers.setLevel(logging.CRITICAL)
    if trace:
        if runs > 1:
            raise click.UsageError("--trace shows one run. Leave out --runs.")
        try:
            story.play(seed, click.echo)
        except Violation as violation:
            raise click.ClickException(str(violation)) from None
        click.echo("Every promise held.")
        return
    processes = min(runs, processes or len(os.sched_getaffinity(0)))
    began, failures, steps, simulated_s = time.monotonic(), 0, 0, 0.0
    wrong, told, silent = 0, Counter[str](), Counter[str]()
    for each in batch.outcomes(range(seed, seed + runs), processes):
        steps, simulated_s = steps + each.steps, simulated_s + each.simulated_s
        wrong += each.had_wrong_state
        if excuse := each.excuse:
            (told if excuse.is_told else silent)[excuse.doubt.value] += 1
            if list_silent and not excuse.is_told:
                click.echo(f"Seed {each.seed} went on: {excuse.what}, but {excuse.doubt.value}.")
        if each.failure:
            failures += 1
            click.echo(f"Seed {each.seed} failed: {each.failure}")
            click.echo(f"  Replay: swarmfill lab simulate --seed {each.seed} --trace")
            if not keep_going:
                raise click.exceptions.Exit(1)
    click.echo(
        f"{runs - failures:,} of {runs:,} runs kept every promise: {steps:,} steps and "
        f"{simulated_s:,.0f} simulated seconds in {time.monotonic() - began:,.1f} s."
    )
    click.echo(f"Of {wrong:,} that had a wrong state, {_excused(told.total(), silent.total())}.")
    for why in sorted(told + silent):
        click.echo(f"  Since {why}: {_excused(told[why], silent[why])}.")
    raise click.exceptions.Exit(1 if failures else 0)


def _excused(told: int, silent: int) -> str:
    return f"{told:,} stopped or asked, and {silent:,} went on in silence"
