import gc
import os
import signal
import sys
import tempfile
from pathlib import Path

import hypothesis
import pytest

from swarmfill.checkpoint import ancestry
from swarmfill.net import revocation
from swarmfill.start import calls
from swarmfill.state import tree
from swarmfill.transfer.fetch import steps
from swarmfill.worker import notice
from tests.seeds import seed_everything

# A failed assertion in a support module then shows its values, as one in a test does.
pytest.register_assert_rewrite(*(f"tests.{each.name}" for each in Path(__file__).parent.glob("*/")))

# By default the idle threads of OpenMP and OpenBLAS spin on every core, and starve the other tests.
os.environ.setdefault("OMP_WAIT_POLICY", "passive")
os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")

# A shell's background job ignores SIGINT, and so would every process that a test starts.
signal.signal(signal.SIGINT, signal.default_int_handler)

# A property test draws the same examples each time, and does not fail for being slow.
hypothesis.settings.register_profile(
    "steady",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("steady")


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """A worker collects garbage as it closes. That need not scan what all the tests imported."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.enable()
        gc.collect()
        gc.freeze()


@pytest.fixture(scope="session", autouse=True)
def own_temporary_folder():
    """Workers that tests kill leave their rescue files. The path is short, for Unix sockets."""
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("TMPDIR", folder)
        yield


@pytest.fixture(autouse=True)
def same_start():
    """Which tests a process has run before differs from one run to the next, and must not count."""
    seed_everything()
    for remembered in (ancestry._records, notice._open, revocation.restored, tree._began_as):
        remembered.clear()
    ancestry._restored_steps.clear()
    calls._declared.clear()
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # The models are tiny, and a pool would only starve other tests.


@pytest.fixture
def site(tmp_path, monkeypatch):
    from tests.cli.site import Site

    monkeypatch.chdir(tmp_path)
    site = Site(tmp_path)
    yield site
    site.kill(*site.jobs)


@pytest.fixture
def wide_margin(monkeypatch):
    """A whole pull chooses a step that all its donors hear of in time. On a busy machine the usual
    margin lets some miss it, which may cost a retry or a witness."""
    monkeypatch.setattr(steps, "MARGIN_S", 0.2)
