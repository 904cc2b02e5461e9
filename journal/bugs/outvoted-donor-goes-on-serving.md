# An outvoted donor whose trainer hung went on serving its wrong state

Subject: States. Rank 3. Fixed.

Found by the simulator (seed 830106891, as it then was). Only the trainer withdrew a state, when it read the
verdict. A joiner copied the outvoted step three times and was refused.

The sidecar now refuses pulls for as long as the published step is the one at which its worker was outvoted.
One that a verdict only stops may hold the right state, so it still serves.

Test: `tests/lab/simulator/test_one_word.py::test_an_outvoted_donor_whose_trainer_hangs_serves_no_more`.
