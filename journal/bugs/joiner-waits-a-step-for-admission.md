# One of several joiners pulled twice, and was admitted a step late

Subject: Group. Rank 4. Fixed.

**Found by** the simulator: `swarmfill lab simulate --seed 770001725 --trace` says "promise 5: w7 took 3.60 s to join". The limit is
3.56 s. There is no fault, a step and a transfer each take 1.5 s, and seven workers join within about 2 s.

**Cause.** It is the pull that is late, and not the admission, as was first guessed. w6 and w7 begin 0.08 s apart, and both order step 3,
for which the donors then have no room left. At 6.91 s w7 gives up with "no live donor holds all of step 3". It pulls that step again, from
7.1 to 8.7 s, and is admitted within 0.1 s of that. So it pays for two transfers, and the simulated limit allows for one.

Seed 930025473 is like it, with steps of 0.4 s. One of three joiners is 80 ms from its donors, and begins again twice before its first byte: "no member can describe step 2", and then
"no live donor holds all of step 5". It takes 3.65 s.

A donor that had refused its stripe was never asked for it again, although its room came free at once. The next attempt could fail in the same way.

**Fix.** Such a donor is asked once more, as soon as it announces the room. With one forced refusal, six simulated joins took 1.6 to 2.3 s, and 3.3 to 5.2 s before. A joiner still waits if the room stays taken. Only a state without parts is pulled at one step, so a streaming run never meets this.

**Test.** `tests/lab/simulator/test_tight_pools.py::test_a_donors_passing_lack_of_room_costs_no_second_pull`. It forces the refusal. The two seeds' stories have changed, and none of 54 staged crowds of two to seven joiners met the race.
