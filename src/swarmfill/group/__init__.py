"""Records, agreement, reduction and failure detection. `node` decides; `service` does the I/O."""

from swarmfill.group.io.service import GroupService
from swarmfill.group.status import GroupStatus

__all__ = ["GroupService", "GroupStatus"]
