# Another program's gradients count while the two longest-serving jurors are silent

Subject: States. Rank 2. Open.

**Found by** a run of fresh seeds, by a model. Seed 910007516 fails, at 01f64e6 too.

**How it shows.** Three members have an `apply` that matched at first, and differs from some step on. At that very step the two longest-serving jurors are cut off, or hang.
The three agree, so the step is taken from their gradients, with no verdict. If the two are heard before they are dropped, a later audit stops the three, and those steps stay.

**Cause.** A step waits for absent jurors only if those who have answered differ, or are a single voice.

Seed 1100049327 takes the same step although the proposer differs from the two juniors. It has just been repaired, so its `apply` counts as unproven, and it has no say.
Its test is `tests/known/test_stories.py::test_juniors_give_no_gradient_against_a_repaired_proposer_that_is_cut_off_from_the_seniors`.

**Tried.** The step waited whenever two jurors were unheard and the longest-serving was not in the winning camp. The seed and a staged story then pass. But that is also what
the death of a founding proposer and any other member looks like. Twenty of the stories in `tests/lab/simulator/test_two_faults.py` failed, as did `test_a_region_vanishes_in_one_gap` and
`test_every_founder_leaves_with_no_timeout`. It was undone.

**Why no rule serves both.** In one run the three have another program, and in another everybody has the same one. The leader sees three equal roots and two silent jurors in both.
Waiting would not save the seed's run either, if the cut lasted: the two are evicted a second later, and the three are then the only jurors.

**Since then** the sidecar of a trainer that hangs sends that trainer's seal with its skip ([logged roots](../logged-roots.md)), so the seniors' roots count without their gradients. If they are cut off, or hang inside `apply`, or the state is large, no right root can arrive in time. The juniors then go on, and the seniors stop with their own states in rescue files.

**Why it stays open.** The step cannot be decided, but the end is not safe. Once two seniors dispute a logged root, every worker should stop and keep its state. Today the run trains on with the other program, and its checkpoints hold that state. The simulator's judge calls this a violation, so a rare random seed fails.

**Tests.** `tests/known/test_stories.py::test_juniors_of_another_program_give_no_gradient_while_two_seniors_hang` is expected to fail. What holds today is shown by the story "a hung trainer's seal votes" and `test_seniors_that_wake_beside_another_program_stop_with_their_own_states`, in `tests/lab/simulator/test_self_check.py`.
