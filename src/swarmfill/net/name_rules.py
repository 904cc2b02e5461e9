"""The names that a certificate may give to a worker or a lab."""

import re

WORKER_NAME = re.compile(r"\w[\w.@:-]{0,63}", re.ASCII)
LAB_NAME = re.compile(r"[a-z0-9][a-z0-9-]{0,31}")
"""Lower case only, because X.509 name constraints ignore case."""
