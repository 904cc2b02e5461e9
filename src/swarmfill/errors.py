"""The errors that callers see. Each names its cause, and says what became of the caller's state."""

_OUTCOMES = {False: "Nothing was loaded.", True: "The state is partly loaded: do not train on it."}


class SwarmfillError(Exception):
    """Base of every error that Swarmfill raises."""


class ConfigError(SwarmfillError):
    """A setting, an address or a file is wrong. Nothing was started."""


class CredentialsError(ConfigError):
    """A certificate or key is missing, expired, revoked or of another run."""


class CredentialsUnavailable(CredentialsError):
    """A file of theirs is missing, as before a boot script has fetched it."""


class AddressUnavailable(ConfigError):
    """The port is in use, or the host lacks that address for now. A later try may succeed."""


class StorageFailed(SwarmfillError):
    """A disk or a bucket did not take a checkpoint. A later try may succeed."""


class FolderUnavailable(StorageFailed, ConfigError):
    """A checkpoint's folder is missing or cannot be written, as before its volume is mounted."""


class ProtocolError(SwarmfillError):
    """A peer sent something malformed or oversized. Only that peer is dropped."""


class UnsupportedValue(SwarmfillError):
    """The state holds something that cannot be replicated."""

    def __init__(self, path: str, reason: str) -> None:
        super().__init__(path, reason)
        self.path, self.reason = path, reason

    def __str__(self) -> str:
        return f"Cannot replicate {self.path!r}: {self.reason}."


class LayoutMismatch(SwarmfillError):
    """The caller's tensors differ from the group's in name, shape or type."""

    state_changed = False
    """True if an earlier attempt had already loaded part of a state with another layout."""

    def __init__(self, tensor: str, ours: str, theirs: str) -> None:
        super().__init__(tensor, ours, theirs)
        self.tensor, self.ours, self.theirs = tensor, ours, theirs

    def __str__(self) -> str:
        return (
            f"Cannot join: {self.tensor!r} is {self.ours} here but {self.theirs} in the group. "
            f"{_OUTCOMES[self.state_changed]} Build the state from the group's configuration and "
            "join again."
        )


class InnerMismatch(LayoutMismatch):
    """A DiLoCo worker's inner optimizer, rates or schedule differ from the run's."""

    def __init__(self, setting: str, ours: str, theirs: str, revision: str) -> None:
        super().__init__(setting, ours, theirs)
        self.args, self._revision = (setting, ours, theirs, revision), int(revision)

    def __str__(self) -> str:
        return (
            f"Cannot join: the inner {self.tensor} is {self.ours} here but {self.theirs} in the "
            f"run. {_OUTCOMES[self.state_changed]} Use the run's. If this worker is meant to "
            "differ, pass inner_differs=True. To change the run's, restart the workers with the "
            f"new settings and inner_revision={self._revision + 1}."
        )


class JoinRefused(SwarmfillError):
    """The join could not get a verified state. If `state_changed`, the state is partly loaded."""

    def __init__(self, reason: str, state_changed: bool = False) -> None:
        super().__init__(reason, state_changed)
        self.reason, self.state_changed = reason, state_changed

    def __str__(self) -> str:
        return f"Cannot join: {self.reason}. {_OUTCOMES[self.state_changed]}"


class NoRunFound(JoinRefused):
    """No neighbor was a member, or knew of one that is still there."""


class NotReproducible(SwarmfillError):
    """The same updates gave different bytes on different workers."""


class Misloaded(NotReproducible):
    """After a load, the state did not hold what had been verified."""

    def __str__(self) -> str:
        return (
            f"The state is not what was loaded into it: {self.args[0]}. It has been changed, so do "
            "not train on it. Nothing else may write to a state during a load, and a `State` of "
            "your own must give its tensors' buffers in the description's order."
        )


class WorkerClosed(SwarmfillError):
    """The worker has left the group, or its sidecar has died."""


class HandedOver(WorkerClosed):
    """An operator has ended the run for a handover.

    Let the program exit. It resumes the training when it is started again.
    """


def exit_status(error: BaseException) -> int:
    """For a supervised program. With 2 it is not started again, since nothing would change."""
    is_lasting = isinstance(error, ConfigError | LayoutMismatch | UnsupportedValue)
    may_pass = isinstance(error, AddressUnavailable | CredentialsUnavailable | StorageFailed)
    return 2 if is_lasting and not may_pass else 1
