"""One line in the log for each worker that comes or goes, or cannot be dialled."""

from __future__ import annotations

import logging
from collections.abc import Collection

from swarmfill.group.log.records import Record, View

log = logging.getLogger(__name__)


def tell(record: Record, after: View, was_hidden: Collection[str], me: str) -> None:
    size = f"The group now has {len(after.members)}."
    for name in record.removed:
        if name in record.evicted:
            log.info("%s died or was cut off, or hangs, after step %d. %s", name, after.step, size)
        else:
            log.info("%s left after step %d. %s", name, after.step, size)
    for each in record.admitted:
        where = f"{each.address} in {each.region}"
        log.info("%s joined at step %d, from %s. %s", each.name, after.step, where, size)
    for name in sorted({*record.hidden}.difference(was_hidden)):
        log.log(
            logging.WARNING if name == me else logging.INFO,
            "Some members cannot dial %s at %s. It trains over the links that it opens, but does "
            "not lead, relay or serve joiners. To change that, open its port or set `advertise`.",
            name,
            after.members[name].address,
        )
