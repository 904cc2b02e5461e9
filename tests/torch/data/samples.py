"""A data set with samples that cannot be read."""

import os
import signal

LENGTH = 61


class Samples:
    def __init__(self, bad=(), fatal=()):
        self.bad, self.fatal, self.epoch = bad, fatal, None

    def __len__(self):
        return LENGTH

    def __getitem__(self, index):
        if index in self.fatal:
            os.kill(os.getpid(), signal.SIGKILL)
        if index in self.bad:
            raise OSError(f"sample {index} cannot be decoded")
        return index
