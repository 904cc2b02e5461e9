# Forty joiners behind one link pulled the state across it twice

Subject: Views. Rank 4. Fixed.

**Found by** a benchmark, by a model. `lost-region` with 40 joiners had 1.9 crossings, where 25 had 1.1.

**Cause.** The joiners were short of cores, and so heard each other late. Each imported what a stalled or unheard peer had already, and both of two crossed claims were given up.

**Fix.** A swarm of over 17 [takes turns, and is patient](../one-wave.md). A peer that really hangs now costs the others 1.5 s and not 0.3, and its claims are taken over 1.5 to 3 s later.

**Test.** `tests/lab/simulator/test_swarm.py::test_each_byte_crosses_about_once_into_a_large_crowd_that_is_short_of_cores`
