"""Serves a state at a step, and pulls it from many peers at once. Usable without a group.

A module that is marked "Pure" does no I/O and reads no clock, so the simulator can run it.
"""

from swarmfill.transfer.division import root_of
from swarmfill.transfer.fetch.puller import Puller
from swarmfill.transfer.report import Progress, Pulled, Source
from swarmfill.transfer.serve.donor import Donor, DonorStatistics
from swarmfill.transfer.serve.membership import Directory
from swarmfill.transfer.serve.state_reader import StateReader
from swarmfill.transfer.standalone import Server, pull

__all__ = [
    "Directory",
    "Donor",
    "DonorStatistics",
    "Progress",
    "Pulled",
    "Puller",
    "Server",
    "Source",
    "StateReader",
    "pull",
    "root_of",
]
