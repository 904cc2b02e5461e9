"""aria2 fetches one file from nginx on every donor, into memory."""

import socket
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.contenders.part import Part, play

PORT = 8080
NGINX = """
user root root; daemon off; master_process off; pid nginx.pid; events {{ worker_connections 512; }}
http {{
    access_log off; sendfile on; sendfile_max_chunk 0; keepalive_requests 100000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
    scgi_temp_path .;
    server {{ listen {ip}:{port}; location = /state {{ alias "{path}"; }} }}
}}
"""


def donor(part: Part) -> None:
    prefix = Path(part.scratch, f"nginx-{part.ip}")
    prefix.mkdir()
    (prefix / "nginx.conf").write_text(NGINX.format(ip=part.ip, port=PORT, path=part.state_path))
    nginx = subprocess.Popen(["nginx", "-e", "stderr", "-p", prefix, "-c", "nginx.conf"])
    while nginx.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex((part.ip, PORT)) == 0:
                part.serve(f"http://{part.ip}:{PORT}/state")
        time.sleep(0.01)


def joiner(part: Part) -> None:
    each = part.setting["connections"]

    def fetch(urls: list[str]) -> list[Any]:
        options = ["--no-conf", "--no-netrc", "--quiet", "--enable-dht=false", "--async-dns=false"]
        options += [f"--split={each * len(urls)}", f"--max-connection-per-server={each}"]
        options += ["--min-split-size=1M", "--file-allocation=none", "--disk-cache=0"]
        subprocess.run(["aria2c", *options, "-d", part.scratch, "-o", "got", *urls], check=True)
        return [np.memmap(Path(part.scratch, "got"), mode="r")]

    part.time(fetch)


play(donor, joiner)
