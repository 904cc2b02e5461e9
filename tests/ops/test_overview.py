"""`status` shows whether a run learns, who does the work, and who came and went."""

import asyncio
import contextlib
import importlib.metadata
import io
import json
import math
import random
import re
import subprocess
import sys
import threading
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from rich.console import Console

import swarmfill
from swarmfill import Sampler, Source
from swarmfill.cli import status_page
from swarmfill.data.watch import SourceWatch
from swarmfill.group.link_times import DOWN, UP, LinkTimes
from swarmfill.group.log.records import Member, Record
from swarmfill.group.members.change_log import Departures
from swarmfill.group.node.status import GroupStatus, MemberStatus, Traffic
from swarmfill.net.credentials import Credentials
from swarmfill.ops import overview as gathering
from swarmfill.ops import wire
from swarmfill.ops.metrics import families
from swarmfill.ops.overview import overview
from swarmfill.ops.report import RELEASE, Join, Report
from swarmfill.worker.training.meter import TrainingMeter
from tests.cli.site import eventually
from tests.data.labs import Labs
from tests.ops.runs import run as run
from tests.ops.statuses import report_of, status_of
from tests.ports import free_address


def page(seen):
    Console(file=(text := io.StringIO()), width=200).print(status_page.render(seen))
    return text.getvalue()


def test_the_release_is_the_packages():
    assert importlib.metadata.version("swarmfill") == RELEASE


def test_rates_cover_the_last_minute_and_end_when_the_trainer_stops():
    meter, now = TrainingMeter(), 0.0
    for step in range(1, 201):
        meter.enter(now := now + 1)
        meter.optimized(0.5)
        (other := threading.Thread(target=meter.optimized, args=[9.0])).start()
        other.join()
        meter.leave(now := now + 1, step, 100 if step <= 100 else 300, 2.5)
    found = meter.read(now)
    assert (found.step, found.loss, found.steps, found.tokens) == (200, 2.5, 200, 40_000)
    assert (found.steps_per_s, found.tokens_per_s) == pytest.approx((0.5, 150))
    assert found.at(now + 5).training_share == pytest.approx(0.75)
    assert (found.at(now + 11).tokens_per_s, found.at(now + 11).tokens) == (0, 40_000)


def test_the_work_of_a_worker_that_is_held_back_is_not_contributed():
    meter = TrainingMeter()
    for now, meter.held_back in enumerate([False, True, False]):
        meter.enter(now)
        meter.leave(now, now, 10)
    assert meter.read(3).tokens == 20


def test_a_fast_links_rate_is_kept_across_steps_that_time_nothing():
    times = LinkTimes()
    times.note("a", UP, 0.01, 1000)
    times.note("a", DOWN, 0.0, 1000)
    times.end_sum()
    times.end_sum()
    assert times.rates_of("a") == (100_000, None)


def test_a_thousand_workers_are_summed_by_lab():
    names = [f"lab{at % 5}/w{at}" for at in range(1000)]
    reports = {name: report_of(name, step) for step, name in enumerate(names[:-1], 1)}
    seen = overview(status_of(reports[names[0]], names), reports)
    assert (seen.training_step, seen.loss, seen.total.tokens_per_s) == (999, 1 / 999, 999_000)
    assert [each.tokens for each in seen.labs.values()] == [1e6] * 4 + [995_000]
    assert next(iter(seen.joins)) == "lab3/w998"
    assert re.search(r"no answer +lab4/w999.*lab0 +200 +200k +50% +1M", page(seen), re.S)


def test_a_spike_is_traced_to_its_worker_and_lab_for_a_minute():
    def report(name, losses):
        meter = TrainingMeter()
        for now, loss in enumerate(losses):
            meter.enter(now)
            meter.stepped(now, loss, loss / 2, 3e-4)
            meter.used, meter.dealt, meter.late_share = (4000, 8_000_000), 5120, 0.25
            meter.leave(now, now, 10)
        return msgspec.structs.replace(report_of(name), meters=meter.read(now))

    losses = {"x/a": [2, 9] + [2] * 58, "x/b": [4], "y/c": [9] + [3] * 95, "z/d": [math.nan, 2]}
    reports = {name: report(name, each) for name, each in losses.items()}
    text = page(overview(status := status_of(reports["x/a"], list(losses)), reports))
    assert re.search(r"^x .* 3 \(9\) +1.5 \(4.5\) +0.0003", text, re.M)
    for name, shown in {"x/a": "2 (9)", "x/b": "4 (4)", "y/c": "3 (3)", "z/d": "2 (inf)"}.items():
        assert re.search(rf"{name} .* {re.escape(shown)}", text)
    assert re.search("dealt +5,120 samples", text)
    assert "4k samples, 8M tokens" in text and "when 25% of the data is left" in text
    samples = {x.name: x for family in families(status) for x in family.samples}
    assert samples["swarmfill_peak_loss"][1:3] == ({"lab": "x"}, 9)
    assert samples["swarmfill_late_data_ratio"].value == 0.25


def test_status_shows_each_source_against_its_weight_and_names_a_missing_lab(caplog):
    sources = {"web": Source(4000, weight=3), "own": Source(9000, weight=1, labs=["oslo"])}
    group, watch = Labs(Sampler(sources, 2), {"lima/a": 1}), SourceWatch()

    def shown(steps):
        group.run(steps)
        report = report_of("lima/a")
        meters = msgspec.structs.replace(
            report.meters, sources=watch.read(group.step, group.sampler, 0)
        )
        status = status_of(msgspec.structs.replace(report, meters=meters))
        return page(overview(status, {})), {
            x.labels.get("source"): x.value
            for family in families(status)
            for x in family.samples
            if x.name == "swarmfill_source_share"
        }

    text, metrics = shown(20)
    assert re.search(r"no reader for +own \(in oslo\) *$", text, re.M) and not caplog.text
    assert re.search(r"^own +25.0% +0.0% +52(.5)? +0 +0.00 +oslo +0", text, re.M)
    assert re.search(r"^web +75.0% +100.0% +0 +210 +0.05 +all +all", text, re.M)
    assert metrics == {"web": 1, "own": 0}
    assert "Only that is left" in shown(2000)[0] and "No worker of oslo" in caplog.text


def test_other_labs_words_stay_text():
    odd = "[red]\x1b[2J"
    report = report_of("a", release=odd, join=Join(0, 0, 1, {odd: 1}, 1, {odd: 1}))
    text = page(overview(status_of(report, region=odd), {}))
    assert "\x1b" not in text and text.count("[red]?[2J") == 5


def test_any_report_that_can_be_decoded_can_be_shown():
    dice, whole = random.Random(0), msgspec.msgpack.encode(report_of("b"))
    status, shown = status_of(report_of("a"), "ab"), 0
    for _ in range(400):
        data = bytearray(whole)
        data[dice.randrange(len(data))] = dice.choice([0x7F, 0xFF, dice.randrange(256)])
        try:
            report = msgspec.msgpack.decode(data, type=Report)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        shown += bool(page(overview(status, {"b": report})))
    assert shown > 50


def test_status_gives_each_workers_work_its_join_and_why_it_went(site):
    def everyone_has_trained():
        workers = (seen := site.status("a"))["workers"].values()
        trained = [each and each["meters"] and each["meters"]["tokens_per_s"] for each in workers]
        return len(trained) == 5 and all(trained) and seen

    def departures():
        return {each["name"]: each["reason"] for each in site.status("b")["group"]["departures"]}

    site.issue("oslo/a", "oslo/b", "lima/c", "lima/d", "lima/e")
    site.start("a")
    site.start(*"bcde", via="a")
    seen = eventually(everyone_has_trained)
    tokens = [seen["workers"][f"oslo/{name}"]["meters"]["tokens"] for name in "ab"]
    assert (seen["labs"]["oslo"]["tokens"], seen["labs"]["lima"]["workers"]) == (sum(tokens), 3)
    assert 0 < seen["total"]["training_share"] <= 1 and len(seen["joins"]) == 4
    for join in seen["joins"].values():
        assert sum(join["phases_s"].values()) == pytest.approx(join["join_s"])
        assert min(join["phases_s"].values()) >= 0 and join["donors"]

    eventually(lambda: site.members("b", "voter") == [True] * 5)
    site.kill("e")
    eventually(lambda: "lima/e" not in site.members("b"))
    assert departures()["lima/e"] == "lost"
    site.jobs["d"].kill()
    eventually(lambda: "lima/d" not in site.members("b"))
    # A sidecar that is paused for long enough is evicted before it can speak.
    assert departures()["lima/d"] in ("killed", "lost")
    assert re.search(r"lima/e +\d+ +\d+ \w+ +was evicted", site.run("status", "a").stdout)


@pytest.mark.parametrize(
    ("ending", "reason"),
    [(None, "left"), (SystemExit(0), "left"), (SystemExit(1), "failed"), (KeyError(), "failed")],
)
def test_a_crash_is_told_from_a_leave(run, ending, reason):
    with run.found("a") as first:
        joiner = swarmfill.join({}, id, run.config("b", first))
        with contextlib.suppress(KeyError, SystemExit), joiner:
            if ending:
                raise ending
        went = eventually(lambda: run.ask(first, wire.AskStatus(), wire.Status).group.departures)
    assert (went[-1].name, went[-1].reason) == ("b", reason)


def test_a_name_that_is_admitted_anew_has_restarted_unless_it_was_evicted_first():
    def reasons(**changes):
        record = Record(1, b"", (), "a", admitted=(Member("b", 2, "new:1", ""),), **changes)
        (departures := Departures()).note(record, view, view, 0.0)
        return [each.reason for each in departures.recent(0.0)]

    view = SimpleNamespace(members={}, step=3, slow_links={}, apart=())
    assert reasons() == []
    view.members["b"] = Member("b", 1, "old:1", "")
    assert reasons() == ["restarted"]
    assert reasons(removed=("b",), evicted=("b",)) == ["lost"]


def test_a_member_that_cannot_be_dialled_is_reported_in_a_watch(site):
    site.issue("a", "b")
    site.start("a")
    site.start("b", via="a", listen=free_address(), advertise=free_address())
    words = ["status", site.addresses["a"], "--watch", "--json", "--credentials=operator"]
    with subprocess.Popen([sys.executable, "-m", "swarmfill", *words], stdout=-1) as watch:
        try:
            report = eventually(lambda: json.loads(next(watch.stdout)).get("workers", {}).get("b"))
        finally:
            watch.kill()
    assert report["release"] == RELEASE


def test_members_ask_each_other_in_a_large_group_and_none_is_left_out(run, monkeypatch):
    monkeypatch.setattr(gathering, "_DIRECTLY", 0)
    asked, ask_all, operator = [], gathering.ask_all, Credentials.load(run.keys["operator"])

    async def noted(addresses, *rest):
        asked.extend(addresses := list(addresses))
        return await ask_all(addresses, *rest)

    with run.found("a") as a, contextlib.ExitStack() as stack:
        for name in ("b", "c", "timer"):
            stack.enter_context(swarmfill.join({}, id, run.config(name, a)))
        seen = run.ask(a, wire.AskStatus(), wire.Status)
        members = [replace(x, voter=False, lagging=False) for x in seen.group.members]
        monkeypatch.setattr(gathering, "ask_all", noted)

        def gather():
            asked.clear()
            known = replace(seen, group=replace(seen.group, members=tuple(members)))
            return {*asyncio.run(gathering.gather(known, operator))[0]}

        assert gather() == {"a", "b", "c", "timer"} and len(asked) == 2
        members[0] = replace(members[0], address=free_address())
        assert gather() == {"b", "c", "timer"}


@pytest.mark.parametrize(("most_directly", "expected_s"), [(0, 1.0), (64, 2.0)])
def test_a_large_group_waits_less_for_a_lagging_member(monkeypatch, most_directly, expected_s):
    monkeypatch.setattr(gathering, "_DIRECTLY", most_directly)
    patience = {}

    async def unanswered(addresses, _credentials, _question, _kind, patience_s):
        patience.update(dict.fromkeys(addresses, patience_s))
        return {}, {}

    monkeypatch.setattr(gathering, "ask_all", unanswered)
    kinds = {"voter": (True, False), "lagging": (False, True), "sound": (False, False)}
    members = tuple(MemberStatus(name, name, "", 0, *each) for name, each in kinds.items())
    group = GroupStatus("voter", Traffic(), members=members)
    asyncio.run(gathering.gather(SimpleNamespace(group=group), None))
    assert (patience["voter"], patience["lagging"]) == (2.0, expected_s)


@pytest.mark.parametrize(("voting", "warns"), [("abc", True), ("abcde", False)])
def test_the_page_says_how_many_deaths_are_survived_if_slow_links_have_cost_votes(voting, warns):
    status = status_of(report_of("a"), "abcde", slow_links=("d", "e"))
    replace = msgspec.structs.replace
    members = tuple(replace(each, voter=each.name in voting) for each in status.group.members)
    seen = overview(replace(status, group=replace(status.group, members=members)), {})
    said = "survives the death of only 1 of its 3 voters, since the updates do not reach d, e"
    assert (said in page(seen)) == warns and ("survives" in page(seen)) == warns
