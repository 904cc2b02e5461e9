"""The queue on which a trainer waits for its sidecar and for its other ranks."""

import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmfill.inbox import Inbox

SLOW_HANDLER = """
import queue, signal, time
from swarmfill.inbox import Inbox

inbox = Inbox()
signal.signal(signal.SIGALRM, lambda *_: time.sleep(0.6))
signal.setitimer(signal.ITIMER_REAL, 0.1)
try:
    inbox.get(timeout=0.5)
except queue.Empty:
    print("timed out")
signal.signal(signal.SIGALRM, lambda *_: inbox.put("put by a handler"))
# It repeats, since an alarm that goes to another thread does not wake this one.
signal.setitimer(signal.ITIMER_REAL, 0.1, 1)
print(inbox.get())
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_a_wait_ends_although_a_signal_handler_outlasts_its_timeout():
    output = subprocess.check_output([sys.executable, "-c", SLOW_HANDLER], text=True, timeout=60)
    assert output.splitlines() == ["timed out", "put by a handler"]


def test_items_come_in_order_and_then_nothing():
    inbox = Inbox()
    for item in range(3):
        inbox.put(item)
    assert [inbox.get(), inbox.get(False), inbox.get(timeout=0)] == [0, 1, 2]
    for arguments in (False,), (True, 0), (True, 0.01):
        with pytest.raises(queue.Empty):
            inbox.get(*arguments)


def test_several_threads_get_each_item_once():
    inbox = Inbox()
    with ThreadPoolExecutor(4) as pool:
        takers = [pool.submit(lambda: [inbox.get() for _ in range(2000)]) for _ in range(4)]
        for item in range(8000):
            inbox.put(item)
    assert sorted(item for each in takers for item in each.result()) == list(range(8000))
