"""A far stream whose BBR has all but stopped is started anew.

No test can make a kernel's BBR collapse when it likes. So the real code runs in a process whose
`TCP_INFO` is scripted, and whose choices of congestion control are only written down.
"""

import os
import subprocess
import sys

import pytest

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <string.h>

unsigned long rtt_us, delivery_rate, pacing_rate, unsent_bytes, restarts;
char congestion[16];

int getsockopt(int fd, int level, int name, void *value, socklen_t *size) {
    typeof(&getsockopt) real = dlsym(RTLD_NEXT, "getsockopt");
    int outcome = real(fd, level, name, value, size);
    if (level == IPPROTO_TCP && name == TCP_CONGESTION) strcpy(value, congestion);
    if (level == IPPROTO_TCP && name == TCP_INFO) {
        struct tcp_info *info = value;
        info->tcpi_min_rtt = rtt_us, info->tcpi_notsent_bytes = unsent_bytes, info->tcpi_lost = 0;
        info->tcpi_delivery_rate = delivery_rate, info->tcpi_pacing_rate = pacing_rate;
    }
    return outcome;
}

int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
    if (level != IPPROTO_TCP || name != TCP_CONGESTION)
        return ((typeof(&setsockopt))dlsym(RTLD_NEXT, "setsockopt"))(fd, level, name, value, size);
    restarts += !strncmp(value, "reno", size);
    return 0;
}
"""
PROGRAM = """
import ctypes, sys
from tests.transfer.streams import Port, counters, wait_until

shim = ctypes.CDLL(None)
def variable(name):
    return ctypes.c_ulong.in_dll(shim, name)

(ctypes.c_char * 16).in_dll(shim, "congestion").value = sys.argv[1].encode()
variable("rtt_us").value, variable("unsent_bytes").value = map(int, sys.argv[2:4])
with Port() as port:
    outlet, inlet = port.connect(1)
    wait_until(lambda: counters(inlet).streams)
    for rate in map(float, sys.argv[4:]):
        variable("delivery_rate").value = variable("pacing_rate").value = int(rate)
        outlet.revive()
        print(variable("restarts").value)
"""
FAR_US, NEAR_US = 80_000, 2_000


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    library = tmp_path_factory.mktemp("shim") / "shim.so"
    command = "cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"
    subprocess.run(command, input=SHIM.encode(), check=True)
    return library


@pytest.mark.parametrize(
    ("congestion", "rtt_us", "unsent_bytes", "rates", "restarts"),
    [
        pytest.param("bbr", FAR_US, 1, [64e6, 1e5, 64e6], [0, 1, 1], id="collapsed"),
        pytest.param("bbr", FAR_US, 1, [64e6, *[1e6] * 4], [0, 1, 2, 2, 2], id="really slower"),
        pytest.param("bbr", FAR_US, 1, [64e6, 9e6], [0, 0], id="a dip"),
        pytest.param("bbr", FAR_US, 0, [64e6, 1e5], [0, 0], id="idle"),
        pytest.param("bbr", NEAR_US, 1, [64e6, 1e5], [0, 0], id="near"),
        pytest.param("cubic", FAR_US, 1, [64e6, 1e5], [0, 0], id="no BBR"),
    ],
)
def test_only_a_collapse_restarts_it(shim, congestion, rtt_us, unsent_bytes, rates, restarts):
    preloaded = f"{os.environ.get('LD_PRELOAD', '')} {shim}".strip()  # A sanitizer comes first.
    command = sys.executable, "-c", PROGRAM, congestion, *map(str, (rtt_us, unsent_bytes, *rates))
    said = subprocess.check_output(command, env=os.environ | {"LD_PRELOAD": preloaded}, timeout=120)
    assert [*map(int, said.split())] == restarts
