# Juniors of another program take a step although a newcomer contradicts them

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1100064843.

**How it showed.** Three juniors' `apply` began to differ while the longest-serving juror was cut off. A newcomer gave the right root, and the step was still taken from the juniors' gradients.

**Cause.** A newcomer has no say until its `apply` has matched, so the step waited for the senior only if the juniors led by less than two voices. But the senior and any second voice beat any number of juniors.

**Fix.** A step waits for the senior whenever anybody contradicts the juniors. What happens if nobody does is [a limit](juniors-step-without-two-seniors.md).

**Test.** `tests/lab/simulator/test_seniors.py`
