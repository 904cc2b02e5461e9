"""The phases of a node, and which may follow which."""

import enum


class Phase(enum.Enum):
    IDLE = enum.auto()
    """It follows no run: it is new, or has fallen behind and waits for its trainer's next pull."""
    SEEKING = enum.auto()
    """It asks its sources for the view at its trainer's step."""
    LEARNER = enum.auto()
    """It receives the decided records, and has no vote."""
    MEMBER = enum.auto()
    """Its incarnation ends whenever it leaves this phase, and so does whatever it has promised."""


TRANSITIONS = {
    Phase.IDLE: {Phase.SEEKING, Phase.MEMBER},  # A founder is a member at once.
    Phase.SEEKING: {Phase.IDLE, Phase.LEARNER},
    Phase.LEARNER: {Phase.IDLE, Phase.MEMBER},
    Phase.MEMBER: {Phase.IDLE, Phase.LEARNER},
}
