"""These tests run on a GPU. With none, `tests/torch/test_stand_in.py` runs them on a stand-in."""

import importlib.util
import os

from tests.torch.conftest import configs, lab, one_thread, parent_of_ranks  # noqa: F401


def _has_device():
    if not importlib.util.find_spec("torch"):
        return False
    import torch

    return bool(os.environ.get("STAND_IN")) or torch.cuda.is_available()


collect_ignore_glob = [] if _has_device() else ["test_*.py"]
