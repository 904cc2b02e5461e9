"""Runs a process as a user to whom resource limits apply."""

import os
import shutil
import subprocess

import pytest


def unprivileged(number):
    """Root is exempt from the limit on threads. This other user may still read any file."""
    if os.geteuid():
        return []
    rights = "--inh-caps=+dac_override", "--ambient-caps=+dac_override"
    words = ["setpriv", f"--reuid={54000 + number}", *rights]
    if not shutil.which("setpriv") or subprocess.run([*words, "true"]).returncode:
        pytest.skip("root cannot become another user here")
    return words
