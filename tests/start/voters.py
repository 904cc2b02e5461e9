"""A worker's stored note and vote, as its runner keeps them, with no network."""

import dataclasses
import time

from swarmfill.start.facts import Call
from swarmfill.start.runner import Means, Runner


class StoredVoter:
    def __init__(self, config, has_copy=True):
        self._runner = runner = Runner(config, Call(), Means())
        self.folder, self.credentials = runner._folder, runner.credentials
        runner._change(lambda voter: dataclasses.replace(voter, has_copy=has_copy))

    def __getattr__(self, name):
        return getattr(self._runner._facts.voter, name)

    def change(self, change):
        self._runner._change(lambda voter: voter.having(change(voter.note)))

    def weigh(self, states):
        copied_at_s = self.folder.stat().st_mtime
        self._runner._change(lambda voter: voter.weighing(states, copied_at_s, time.time()))

    def take(self, request, asker):
        self._runner._change(lambda voter: voter.asked(request, asker, 0, time.time()))

    def backs(self, candidate):
        voter = self._runner._change(lambda voter: voter.answered(candidate, time.time()))
        return voter.backs(candidate)
