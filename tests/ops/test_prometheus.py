"""The shipped alert rules and dashboard, under promtool and a real Prometheus."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import threading
import time
import urllib.parse
import urllib.request

import pytest

from swarmfill.ops import metrics
from tests.cli.site import ROOT, eventually
from tests.ops.statuses import report_of, status_of
from tests.ports import free_port

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Debian's prometheus")

SHIPPED = ROOT / "deploy/monitoring"
ODD = 'eu"} 1\n\\<b>'
FAULTS = {
    "SwarmfillStalled": (
        {'swarmfill_stalled{cause="majority"}': 1},
        {"run": "ab", "severity": "critical"},
    ),
    "SwarmfillNoRun": ({"swarmfill_member": 0}, {"severity": "critical"}),
    "SwarmfillWorkerHeldBack": ({"swarmfill_held_back": 1}, {"name": "a"}),
    "SwarmfillSlowLink": ({'swarmfill_slow_link{name="b"}': 1}, {"name": "b"}),
    "SwarmfillBrokenRoute": ({'swarmfill_broken_route{route="a to b"}': 1}, {"route": "a to b"}),
    "SwarmfillCheckpointOld": ({"swarmfill_checkpoint_timestamp_seconds": 60}, {}),
    "SwarmfillCertificateEnding": (
        {"swarmfill_certificate_expiry_timestamp_seconds": 86400},
        {"name": "a"},
    ),
}


def get(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(url) as answer:
        return answer.read()
    return None


@pytest.mark.parametrize("alert", [None, *FAULTS, "never saved"])
def test_each_fault_fires_its_alert_and_no_other(tmp_path, alert):
    series = {
        'swarmfill_worker_info{name="a",run="ab"}': 1,
        "swarmfill_member": 1,
        "swarmfill_stalled": 0,
        "swarmfill_held_back": 0,
        "swarmfill_slow_link": 0,
        "swarmfill_broken_route": 0,
        "swarmfill_start_timestamp_seconds": 0,
        "swarmfill_checkpoint_timestamp_seconds": 2 * 3600,
        "swarmfill_certificate_expiry_timestamp_seconds": 30 * 86400,
    }
    changes, labels = FAULTS.get(alert, ({}, {}))
    if alert == "never saved":
        alert = "SwarmfillCheckpointOld"
        del series["swarmfill_checkpoint_timestamp_seconds"]
    labels = {"alertname": alert, "alertstate": "firing", "severity": "warning"} | labels
    named = ",".join(f'{key}="{value}"' for key, value in labels.items())
    expected = [{"labels": f"ALERTS{{{named}}}", "value": 1}] if alert else []
    test = {
        "interval": "1m",
        "input_series": [
            {"series": k, "values": f"{v}+0x200"} for k, v in (series | changes).items()
        ],
        "promql_expr_test": [{"expr": "ALERTS", "eval_time": "3h", "exp_samples": expected}],
    }
    shutil.copy(SHIPPED / "alerts.yml", tmp_path)
    (path := tmp_path / "test.yml").write_text(
        json.dumps({"rule_files": ["alerts.yml"], "tests": [test]})
    )
    subprocess.run(["promtool", "test", "rules", path], check=True)


@contextlib.contextmanager
def serving(status):
    loop, port = asyncio.new_event_loop(), free_port()
    task = loop.create_task(metrics.serve(f"127.0.0.1:{port}", lambda: status))
    (
        thread := threading.Thread(target=loop.run_until_complete, args=[asyncio.wait([task])])
    ).start()
    try:
        yield port
    finally:
        loop.call_soon_threadsafe(task.cancel)
        thread.join()
        loop.close()


@contextlib.contextmanager
def prometheus(folder, ports):
    """Gives a function that runs a query."""

    def query(expression):
        answer = get(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
        return json.loads(answer)["data"]["result"] if answer else []

    address, targets = f"127.0.0.1:{free_port()}", [f"127.0.0.1:{port}" for port in ports]
    settings = (SHIPPED / "prometheus.yml").read_text().replace("15s", "3s")
    assert '["127.0.0.1:7401"]' in settings
    (folder / "prometheus.yml").write_text(settings.replace('["127.0.0.1:7401"]', str(targets)))
    shutil.copy(SHIPPED / "alerts.yml", folder)
    words = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with subprocess.Popen(
        ["prometheus", *words, f"--web.listen-address={address}"], cwd=folder
    ) as server:
        try:
            yield query
        finally:
            server.kill()


def test_a_real_prometheus_answers_the_dashboard_and_raises_the_alerts(site, tmp_path):
    """The stall and the ending certificates are real. A further worker only claims its faults."""

    def raised():
        return {each["metric"]["alertname"] for each in query("ALERTS")}

    site.issue("oslo/a", "lima/b", "lima/c")
    ports = {name: free_port() for name in "abc"}
    for name, port in ports.items():
        site.start(name, via="" if name == "a" else "a", metrics=str(port))
    report = report_of("lima/d", held_back=True, checkpoint_at_s=time.time() - 3 * 3600)
    named = {"slow_links": ("lima/d",), "apart": (("a", "b"),)}
    with (
        serving(status_of(report, region=ODD, **named)) as faulty,
        prometheus(tmp_path, [faulty, *ports.values()]) as query,
    ):
        panels = json.loads((SHIPPED / "dashboard.json").read_text())["panels"]
        for target in (target for panel in panels for target in panel["targets"]):
            eventually(lambda target=target: query(target["expr"]))
        (info,) = eventually(lambda: query('swarmfill_worker_info{name="lima/d"}'))
        assert (info["metric"]["lab"], info["metric"]["region"]) == ("lima", ODD)

        eventually(lambda: raised() == FAULTS.keys() - {"SwarmfillStalled", "SwarmfillNoRun"})
        eventually(
            lambda: (
                site.run("pull", "checkpoint.safetensors", "a").exit_code == 0
                and any(x and x["checkpoint_at_s"] for x in site.status("a")["workers"].values())
            )
        )
        eventually(lambda: "SwarmfillCheckpointOld" not in (raised() or FAULTS))
        eventually(lambda: site.members("c", "voter") == [True] * 3)
        site.kill("a", "b")
        eventually(lambda: "SwarmfillStalled" in raised())


def test_a_worker_is_ready_once_it_holds_the_state(site):
    site.issue("a", "b")
    port, address = free_port(), f"127.0.0.1:{free_port()}"
    site.launch("b", neighbors=address, metrics=str(port), founder_wait_s="300")
    eventually(lambda: get(f"http://127.0.0.1:{port}/metrics"))
    assert not get(f"http://127.0.0.1:{port}/ready")
    site.start("a", listen=address)
    eventually(lambda: get(f"http://127.0.0.1:{port}/ready"))
