# A sample that hung its trainer went on to hang every worker

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** Under streaming, six of six workers hung on one sample in 62 s.

**Cause.** Who had gone missing with a batch was forgotten after 1,024 steps. A resting group takes those in seconds,
and a hung trainer stays a member for ten minutes.

**Fix.** A worker that says that it hangs is never forgotten, and only the batch that it is on is suspect. The first
version still lost five workers in the test: the count of dealt batches was halved every 256 steps of rest too, until no
number of losses looked beyond chance. A group that rests now forgets nothing.

Counting a hang as a loss at once lost, since a long evaluation looks the same and ends well.

**Cost.** With two trainers hung on the last batch, the rest wait until those give up their places.

**Test.** `tests/data/test_quarantine.py::test_a_sample_that_hangs_its_trainers_is_held_back_for_as_long_as_they_hang`
