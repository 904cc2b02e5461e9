# A repair mended a copy of a read-only array, and the program kept the flip

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A program cleared `flags.writeable` on its frozen weights, and one of their bits flipped. The worker was repaired and taken back, and 48 of the next 50 updates were wrong.

**Cause.** [An earlier fix](read-only-results-never-repair.md) replaced every read-only array by a writable copy, whoever had made it.

**Fix.** A tree records which arrays the program handed over, and `state/locks.py` decides from that.

| the array | a load |
| --- | --- |
| It was writable when it was handed over. | Writes it through a view. The flag never changes. |
| It was read-only as the run began, and `apply` has never replaced it. | The same. If its memory cannot be written, as that of a file's read-only mapping, the load compares it with the group's bytes. It stays if they are equal, and otherwise the worker stops with `UnsupportedValue`. |
| `apply` made it, or has replaced it in the group. | Replaces it, since it may share memory with a constant of the program's. A joiner that built such an array read-only is refused by name, as before. |

The second row is a fact that only the group has, so a description's placement now names those arrays. The field is left out when there are none, and earlier releases ignore it.

Unlocking every array that numpy lets us unlock was considered. It would overwrite a locked first value that the program also uses as a constant, although its `apply` never writes to it.

**Cost.** One weak reference for each array. A repair holds a copy of each array whose memory cannot be written, as it did before.

**Tests.** `tests/state/test_in_place.py`
