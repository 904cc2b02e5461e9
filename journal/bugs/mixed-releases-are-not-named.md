# A joiner of an older release's run loaded the state five times, and then blamed silence

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test of the upgrade, by a model.

**How it showed.** Joining a run of 028297a failed after 62 to 65 s with "no member of the run answers", and the joiner's state was overwritten.
Only a warning named the releases.

**Cause.** The group's service has a new version, and the transfer's has not. So the pull worked, and to the learner a refused link is a silent member.

**Fix.** A donor tells its version of the group's service. A worker takes nothing from one that tells another, or none. If all its neighbors are
such, it raises `JoinRefused` at once, naming the cause, with its state untouched. If some do not answer, it first waits its usual 10 s for them.

**Options that lost.** A new version of the transfer would also refuse `pull` across releases, which works, and which a timer needs if it is
upgraded first. Treating the release like a wrong certificate was built: with one dead neighbor, the joiner then waited 600 s for a founder.

**The other way round.** A donor refuses a worker whose `Open` tells another version, or none. A joiner of 028297a then fails after 11 s, and names the cause.
By reading, if the run has one member it instead logs the cause every 10 s while it waits for a founder.

**Cost.** One new field in `Open` and in `Opened`, which older releases ignore.

**Test.** `tests/worker/test_releases.py::test_another_release_is_refused_with_its_state_untouched`
