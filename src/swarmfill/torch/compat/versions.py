"""The private names that a connector overrides, which a release of its tool may rename."""

from __future__ import annotations

from collections.abc import Mapping
from types import ModuleType

from swarmfill.errors import ConfigError

TESTED = {"transformers": "5.27.1", "accelerate": "1.16.0", "lightning": "2.6.6"}


def require_names(tool: ModuleType, names: Mapping[object, str]) -> None:
    """An override of a name that is gone would never be called, and the run would go wrong."""
    for owner, wanted in names.items():
        for name in (name for name in wanted.split() if not hasattr(owner, name)):
            raise ConfigError(
                f"Swarmfill cannot follow {tool.__name__} {tool.__version__}, which has no {name}. "
                f"Nothing was started. Install {tool.__name__}=={TESTED[tool.__name__]}."
            )
