# One survivor's hung trainer held up `pull` and `recover` for five minutes

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Neither said anything meanwhile.

**Cause.** Every survivor's hash was awaited for the longest that any state could take.

**Fix.** Once one has answered, the others get 15 s, or 20 times as long as it took. Those that miss that are named and
left out.

**Cost.** A survivor that hashes over 20 times as slowly as the fastest, and for over 15 s, has no say.

**Test.**
`tests/checkpoint/test_salvage.py::test_a_survivor_whose_trainer_hangs_is_named_and_left_out`
