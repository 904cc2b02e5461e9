# The shipped units could not save through a link to a volume

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the operator's tools, by a model. It made the volume read-only in a mount namespace, as
systemd.exec(5) describes. No systemd ran, before the fix or after.

**How it showed.** The timer's command failed every time with "Read-only file system", and so would a worker's save on its notice.

**Cause.** `ProtectSystem=strict` leaves only the unit's own folders writable, while the manual and the job provide for such a link.

**Fix.** Both units have `ProtectSystem=full`. A list of writable paths lost, since the units cannot know where a link leads.

**Cost.** Outside `/usr`, `/boot`, `/etc` and the home folders, only its user's permissions now limit what a service writes.

**Test.** `tests/cli/test_operations.py::test_the_shipped_units_may_write_to_a_linked_volume` reads the setting.
