# One of several joiners pulls twice, and is admitted a step late

Subject: Group. Rank 4. Open.

**Found by** the simulator: `swarmfill lab simulate --seed 770001725 --trace` says "promise 5: w7 took 3.60 s to join". The limit is
3.56 s. There is no fault, a step and a transfer each take 1.5 s, and seven workers join within about 2 s.

**Cause.** It is the pull that is late, and not the admission, as was first guessed. w6 and w7 begin 0.08 s apart, and both order step 3,
for which the donors then have no room left. At 6.91 s w7 gives up with "no live donor holds all of step 3". It pulls that step again, from
7.1 to 8.7 s, and is admitted within 0.1 s of that. So it pays for two transfers, and the simulated limit allows for one.

Seed 930025473 is like it, with steps of 0.4 s. One of three joiners is 80 ms from its donors, and begins again twice before its first byte: "no member can describe step 2", and then
"no live donor holds all of step 5". It takes 3.65 s.

**Tried.** Nothing. The retry is right, and it is 0.04 s over the limit. Both seeds pass at 08635c8, but their stories have changed, so that shows no fix.
Only a state without parts is pulled at one step, so a streaming run never meets it.

**Test.** `tests/lab/simulator/test_past_seeds.py::test_a_join_among_several_is_quick_although_steps_are_slow` passes, and both seeds also pass without the later kinds of draw. No known seed fails. The entry stays open because no change was aimed at its cause.
