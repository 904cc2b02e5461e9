# A member that had put its old state back held up an audit for good

Subject: States. Rank 3. Fixed.

**Found by** the simulator's seed 48000263, at 11b5ad0a. Release 87b1b0e9 has the same lines.

**How it showed.** A bit flipped in the only proven member that was up to date, while the other was pulling the state. Two newcomers held the right state. Steps stopped until the end of the story, and `status` said that they waited for the member that was pulling. Nothing was lost, and stopping that member would have ended the wait.

**Cause.** A member in mid-repair resigns when an audit waits for it, since its repair may be waiting for that audit. This one had pulled a copy and applied the later updates, which its sidecar took for the end of the repair. No second witness then confirmed the copy, so it put its old state back and pulled again, in vain. Its sidecar still took it for a member that could give a root.

**Fix.** A member that says that it has put an old state back is in mid-repair again. It resigns, the audit goes on after 30 s, and in that seed the right state wins.

**Not chosen.** Ending a repair only once the copy is verified would be earlier, but a member tells of its root after it tells of its step. One without a rank would then need another step to ask for one.

**Test.** `tests/lab/simulator/test_needless_waits.py::test_a_member_that_gave_up_a_copy_after_it_had_caught_up_is_not_waited_for`
