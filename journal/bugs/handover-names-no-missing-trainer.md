# A handover did not name the trainers that were missing at its end

Subject: Operators. Rank 4. Fixed.

**Found by** a model's reading of its own fix.

**How it showed.** A trainer stayed away, or hung, for all of `--drain`. The command reported only success, although without a sampler that trainer's unsent work was lost.

**Cause.** The members' answer named only the founder and the holders.

**Fix.** It also names the trainers that had a rank at the end and did not hang. The command prints every other one that trained when it began, and says whether their unsent work is lost or trained again. A run of 81ce9419 does not give those names.

**Cost.** One list of names in one answer.

**Test.** `tests/cli/test_carried_runs.py::test_the_command_names_a_trainer_that_is_missing_at_the_end`
