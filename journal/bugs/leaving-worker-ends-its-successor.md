# A worker that was slow to leave ended its successor

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A holder or trainer got SIGTERM, and its last save took 40 s. Its successor, with the same certificate, raised `CredentialsError`, after which systemd restarts nothing. Then the predecessor left too.

**Cause.** Whoever was seen for 15 s counted as a twin, and a leaving member took its place back like any other.

**Fix.** A worker tells its sidecar that it has been told to stop, and its status says so. It is then nobody's twin, and does not ask for its place while a namesake has that. Its trainer sees a stall, and so saves. This ends if the program trains on after its save. Two that also share an address [still disturb each other](namesakes-at-one-address.md).

**Cost.** One short thread for each notice.

**Test.** `tests/ops/test_twins.py::test_a_standby_outlives_a_predecessor_that_is_slow_to_leave`, and `test_a_leaving_trainer_takes_its_place_back_only_if_its_successor_goes` there.
