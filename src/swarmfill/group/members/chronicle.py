"""One line in the log for each worker that comes or goes, or cannot be dialled."""

from __future__ import annotations

import logging

from swarmfill.group.log.records import Record, View

log = logging.getLogger(__name__)

_LEFT_OUT = "The others go on without it, and it takes part only now and then until that is mended."
_WAITED_FOR = (
    "The group cannot spare its gradients, so it sets the pace: mend the link, or stop it."
)
_DISSENT = (
    "%s held another state at step %d than %s, who went on without it. Either a bit had flipped "
    "there, or they run different programs. Its log names any rescue file that it has written."
)


def tell(record: Record, before: View, after: View, me: str) -> None:
    size = f"The group now has {len(after.members)}."
    for name in record.removed:
        if name in record.evicted:
            log.info("%s died or was cut off, or hangs, after step %d. %s", name, after.step, size)
        else:
            log.info("%s left after step %d. %s", name, after.step, size)
    for each in record.admitted:
        where = f"{each.address} in {each.region}"
        log.info("%s joined at step %d, from %s. %s", each.name, after.step, where, size)
    for dissent in record.dissents:
        log.warning(_DISSENT, dissent.name, dissent.step, ", ".join(dissent.rivals))
    for name in sorted(after.slow_links.keys() - before.slow_links.keys()):
        effect = _LEFT_OUT if after.slow_links[name] else _WAITED_FOR
        log.warning(
            "The link of %s is too slow for the sums, at step %d. %s", name, after.step, effect
        )
    for name in sorted(before.slow_links.keys() - after.slow_links.keys() & after.ranked.keys()):
        log.info("The link of %s keeps up again, at step %d.", name, after.step)
    for name in sorted({*record.hidden}.difference(before.hidden)):
        log.log(
            logging.WARNING if name == me else logging.INFO,
            "Some members cannot dial %s at %s. It trains over the links that it opens, but does "
            "not lead, relay or serve joiners. To change that, open its port or set `advertise`.",
            name,
            after.members[name].address,
        )
