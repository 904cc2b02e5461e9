"""A real S3 server on loopback: SeaweedFS, which `make test` fetches from conda-forge."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from tests.ports import free_port

KEY, SECRET, READER = "dummy-key", "dummy-secret", "dummy-reader"
BUCKET = "runs"
_START_S = 200


def program(name):
    return shutil.which(name, path=f"{sys.prefix}/s3/bin") or shutil.which(name)


def settings(port):
    """The clients' environment. With keys at hand, none asks a metadata service for some."""
    return {
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_METADATA_ENDPOINT": f"http://127.0.0.1:{port}",
    }


def foreign_settings():
    """The variables that could lead a client to another host."""
    return [name for name in os.environ if name.startswith("AWS_") or "_PROXY" in name.upper()]


@contextlib.contextmanager
def serving(folder):
    """Yields the port of a server that has an empty `BUCKET`."""
    roles = {KEY: ["Admin", "Read", "List", "Write"], READER: ["Read", "List"]}
    users = [
        {"name": key, "credentials": [{"accessKey": key, "secretKey": SECRET}], "actions": actions}
        for key, actions in roles.items()
    ]
    users.append({"name": "anonymous", "actions": ["List"]})  # For a proxy that shortens the pages.
    (folder / "users.json").write_text(json.dumps({"identities": users}))
    services = "master", "volume", "filer", "s3"
    ports = {f"{each}.port{kind}": free_port() for each in services for kind in ("", ".grpc")}
    options = {
        **ports,
        "ip": "127.0.0.1",
        "ip.bind": "127.0.0.1",
        "master.telemetry": "false",
        "master.peers": "none",
        "dir": ".",
        "volume.max": 64,
        "volume.minFreeSpace": "0",
        "filer.localSocket": "filer.sock",
        "s3.localSocket": "s3.sock",
        "s3.port.iceberg": 0,
        "s3.config": "users.json",
    }
    # It must not outlive a test process that is killed.
    command = ["setpriv", "--pdeathsig", "KILL", program("weed"), "server", "-s3"]
    command += [f"-{name}={value}" for name, value in options.items()]
    own = {"PATH": os.environ["PATH"], "HOME": str(folder), "TMPDIR": str(folder)}
    own["WEED_MASTER_VOLUME_GROWTH_COPY_1"] = "1"  # It would wait 15 s before a second volume.
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(command, cwd=folder, env=own, stdout=log, stderr=log) as server,
    ):
        try:
            give_up_at = time.monotonic() + _START_S
            for port, method, path, status in (
                # A write before there is a volume would make a later one wait for 13 s.
                (ports["master.port"], "GET", f"/dir/assign?collection={BUCKET}", 200),
                (ports["filer.port"], "PUT", f"/buckets/{BUCKET}/ready", 201),
                (ports["s3.port"], "GET", f"/{BUCKET}/ready", 403),
            ):
                while _status(port, method, path) != status:
                    alive = server.poll() is None and time.monotonic() < give_up_at
                    assert alive, (folder / "log").read_text()
                    time.sleep(0.05)
            yield ports["s3.port"]
        finally:
            server.kill()
            for each in services:
                Path(f"/tmp/seaweedfs-{each}-grpc-{ports[f'{each}.port.grpc']}.sock").unlink(True)


def _status(port, method, path):
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection,
    ):
        connection.request(method, path, b"ready" if method == "PUT" else None)
        return connection.getresponse().status
