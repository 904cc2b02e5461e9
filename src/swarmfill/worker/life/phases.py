"""The phases of a worker's life, and which may follow which."""

import enum


class Phase(enum.Enum):
    NEW = enum.auto()
    EARLY = enum.auto()
    """It pulls into a stand-in, and has no say in anything."""
    JOINING = enum.auto()
    """A joiner has nothing to lose yet, so it gives up after a few pulls."""
    LEARNER = enum.auto()
    """A standby has a verified state, and its program has yet to call `wait`."""
    STANDBY = enum.auto()
    STANDBY_REPAIRING = enum.auto()
    TRAINING = enum.auto()
    REPAIRING = enum.auto()
    """Its state may be the run's last, so it keeps a copy and tries for as long as it takes."""


TRANSITIONS = {
    Phase.NEW: {Phase.EARLY, Phase.JOINING, Phase.TRAINING},
    Phase.EARLY: {Phase.JOINING},
    Phase.JOINING: {Phase.LEARNER, Phase.TRAINING},
    Phase.LEARNER: {Phase.STANDBY},
    Phase.STANDBY: {Phase.STANDBY_REPAIRING, Phase.TRAINING},
    Phase.STANDBY_REPAIRING: {Phase.STANDBY},
    Phase.TRAINING: {Phase.REPAIRING, Phase.STANDBY},  # A second `wait` returns at once.
    Phase.REPAIRING: {Phase.TRAINING},
}
