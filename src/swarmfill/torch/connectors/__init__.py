"""Runs other projects' trainers under streaming DiLoCo. See docs/trainers.md."""

from swarmfill.torch.connectors.swarm import Swarm

__all__ = ["Swarm"]
