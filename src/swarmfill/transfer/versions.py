"""The version of each part group: the last step that touched it. Pure.

A part group has the same bytes at every step from its version on, so its shards can come from
donors that are at different steps.
"""

from __future__ import annotations

from collections.abc import Collection
from typing import Annotated

import msgspec
from msgspec import Meta

MAX_PART_GROUPS = 1 << 15


class Versions(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The part groups' versions at one step. With no `steps`, every step touches everything."""

    layout: Annotated[bytes, Meta(max_length=64)] = b""
    steps: Annotated[
        tuple[Annotated[int, Meta(ge=0, le=1 << 62)], ...], Meta(max_length=MAX_PART_GROUPS + 1)
    ] = ()

    def of(self, layout: bytes, part_group: int, step: int) -> int:
        """A part group's version at `step`, or `step` itself if that is not known."""
        known = layout == self.layout and part_group < len(self.steps)
        return min(self.steps[part_group], step) if known else step

    def every(self, layout: bytes, count: int, step: int) -> tuple[int, ...]:
        if (layout, count) == (self.layout, len(self.steps)) and max(self.steps, default=0) <= step:
            return self.steps
        return tuple(self.of(layout, part_group, step) for part_group in range(count))

    def after(self, step: int, touched: Collection[int] | None) -> Versions:
        """The versions after the update to `step` has written `touched`. None stands for all."""
        steps = list(self.steps)
        for part_group in range(len(steps)) if touched is None else touched:
            if part_group < len(steps):
                steps[part_group] = step
        return Versions(self.layout, tuple(steps))


UNVERSIONED = Versions()


class Tracker:
    """Keeps one state's versions through its updates and loads."""

    def __init__(self) -> None:
        self.step, self.versions = -1, UNVERSIONED

    def loaded(self, step: int, versions: Versions) -> None:
        """The state has been replaced by one that has these versions."""
        self.step, self.versions = step, versions

    def unloaded(self) -> None:
        """A pull is overwriting the state, and follows its versions until it ends."""
        self.loaded(-1, UNVERSIONED)

    def applied(self, step: int, touched: Collection[int] | None) -> None:
        if self.step + 1 == step:
            self.step, self.versions = step, self.versions.after(step, touched)

    def at(self, step: int) -> Versions:
        return self.versions if step == self.step else UNVERSIONED

    def divided(self, step: int, layout: bytes, count: int) -> Versions:
        """Notes the layout at this step. After a new layout or a missed step, all count as new."""
        self.step, self.versions = step, Versions(layout, self.at(step).every(layout, count, step))
        return self.versions
