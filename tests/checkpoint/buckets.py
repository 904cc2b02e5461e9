"""A folder in a real S3 server's bucket, behind a proxy that can fail or hold any request."""

import contextlib
import http.client
import http.server
import os
import threading

import numpy as np
import pytest

import swarmfill
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.draft import draft_at
from swarmfill.checkpoint.locations import locate
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from tests.checkpoint import s3_server
from tests.checkpoint.folders import THREE, run_id

DROP = -1
"""The request reaches the server, but its answer is lost."""
CUT = -2
"""Only half of the answer's body arrives."""


class Proxy(http.server.ThreadingHTTPServer):
    """`meddle(method, path)` may wait, and may return a status or `DROP`.

    Every listing comes in pages of three.
    """

    request_queue_size = 256

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), _Forwarding)
        self.upstream, self.requests = port, []
        self.meddle = lambda method, path: None

    def handle_error(self, request, client_address):
        """Clients are killed on purpose."""


class _Forwarding(http.server.BaseHTTPRequestHandler):
    def forward(self):
        body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
        method, path, headers = self.command, self.path, dict(self.headers)
        self.server.requests.append((method, path))
        if len(body) < size:
            return
        if (status := self.server.meddle(method, path)) and status > 0:
            self.send_error(status)
            return
        if "list-type=2" in path:
            path, headers = f"{path}&max-keys=3", {}
        upstream = http.client.HTTPConnection("127.0.0.1", self.server.upstream)
        with contextlib.closing(upstream):
            upstream.request(method, path, body, headers)
            answer = upstream.getresponse()
            data = answer.read()
        if status != DROP:
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(data))
            self.end_headers()
            self.wfile.write(data[: len(data) // 2] if status == CUT else data)

    do_GET = do_PUT = do_POST = do_DELETE = forward

    def log_message(self, *_):
        pass


def state_of(value):
    return {"w": np.full(40_000, value, np.float32), "mask": np.array([0, -np.inf])}


def save(place, run, step, value=None, witnesses=THREE, keep=None, state=None, **more):
    """As a worker does. By default each weight is the step's number."""
    capture = Tree(state or state_of(step if value is None else value)).capture()
    held = step, run_id(run), root_of(capture), witnesses
    with contextlib.closing(draft_at(locate(place), own=True)) as draft:
        contents = form.Contents(capture.describe(), *held, keep=keep, **more)
        return draft.place(draft.write(contents, capture))


class Folder:
    def __init__(self, proxy, url, objects):
        self.proxy, self.url = proxy, url
        self.objects = objects
        """It goes past the proxy."""

    def save(self, *arguments, **options):
        return save(self.url, *arguments, **options)

    def restored(self, url=None):
        step = swarmfill.restore(state := state_of(-1), url or self.url)
        assert (state["w"] == step).all()
        return step

    def manifests(self):
        """By step."""
        keys = (key for key in self.objects.list().objects if key.count("-") > 1)
        return sorted(keys, key=lambda key: int(key.split("-")[1]))

    def steps(self):
        return [int(key.split("-")[1]) for key in self.manifests()]

    def data(self):
        """Each writer's keys."""
        found = {
            each: [f"data/{each}/{name}" for name in self.objects.list(f"data/{each}").objects]
            for each in self.objects.list("data").folders
        }
        return {each: keys for each, keys in found.items() if keys}


@pytest.fixture(scope="session")
def s3_port(tmp_path_factory):
    if not s3_server.program("weed"):
        pytest.skip("needs SeaweedFS: make .venv/s3")
    with s3_server.serving(tmp_path_factory.mktemp("s3")) as port:
        yield port


@pytest.fixture
def bucket(s3_port, monkeypatch):
    def aim_at(port):
        for name, value in s3_server.settings(port).items():
            monkeypatch.setenv(name, value)

    for name in s3_server.foreign_settings():
        monkeypatch.delenv(name)
    monkeypatch.setattr("swarmfill.checkpoint.bucket.upload.OBJECT_BYTES", 1 << 17)
    url = locate(f"s3://{s3_server.BUCKET}/{os.urandom(8).hex()}/run")
    aim_at(s3_port)
    with Bucket(url) as objects, Proxy(s3_port) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.02,), daemon=True).start()
        aim_at(proxy.server_port)
        yield Folder(proxy, url, objects)
        proxy.shutdown()
