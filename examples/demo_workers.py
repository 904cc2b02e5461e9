"""Starts the workers of a demo as one torchrun each, and hears what their ranks say."""

import json
import os
import subprocess
import sys
import threading


def say(*news):
    os.write(1, f"{json.dumps(news)}\n".encode())  # In one write, since the ranks share the pipe.


def start(name, ranks, program, folder, news, stack, settings=None, cwd=None):
    """Puts what its ranks say into `news`, and their errors into a file in `folder`."""
    command = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={ranks}"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    settings = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"} | (settings or {})
    errors = stack.enter_context(open(folder / "errors", "w"))  # noqa: SIM115
    process = subprocess.Popen(
        [*command, *program], stdout=subprocess.PIPE, stderr=errors, env=settings, cwd=cwd
    )
    stack.callback(process.wait)
    stack.callback(process.terminate)

    def listen():
        for line in process.stdout:
            if line.startswith(b'["'):
                news.put((name, json.loads(line)))
        news.put((name, ["ended"]))

    threading.Thread(target=listen, daemon=True).start()
