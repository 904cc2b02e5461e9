# A joiner leaves out its weights, and computes its tables

**Problem.** A joiner builds its model on `meta` to save the time of initializing it. That also loses what the program computes, such as a rotary table. A join brings the group's, but three
cases need the program's own: a new base after a handover, a local buffer, and a buffer that the program has gained. Each [trained](bugs/preferred-buffer-is-dropped-on-meta.md) the
[wrong model](bugs/meta-joiner-trains-with-zeros.md) in silence.

| option | result |
| --- | --- |
| Build for real whenever this worker may restore | In a fleet, any trainer with an empty disk may get the holders' copy and found, and a handover may cut a join short. So it would always build for real. |
| Only refuse | It is safe, but an ordinary handover to a new base would stop until the program had been edited. A new base that nobody preferred would still go unseen. |
| Have Transformers' `_init_weights` compute the tables later | It covers only that library's models. |
| Build on the CPU, and skip the random initializers | A table that is derived from a weight would hold unset memory, and nothing would know. |
| Move each parameter to `meta` as it is registered, as Accelerate does | Ties made by one Parameter are lost, `weight.data = table` raises, and a random table gets other values than the founder's, whose weights had moved the generator on. |
| **The same in place, and whatever is computed from `meta` or drawn from the global generator is on `meta` too** | A table has the program's values, or is known to have none. |

These options were weighed by reading, and only the last was built.

**Choice.** `Swarm.building()` uses the last (`torch/state/building.py`). Behind it stands one rule for every program: a buffer that has no values is refused by name unless the run or the checkpoint gives it some,
and it cannot be preferred.

**Cost.** A Llama of 6.7 billion parameters took 0.08 to 0.09 s of CPU time to build, against 0.04 s under `torch.device("meta")` (three alternating runs, on a busy machine). It took 0.18 s while the random
initializers still ran on `meta`. Each of 23 architectures of Transformers was built with no real parameter, and with no buffer on `meta`. A parameter that is made with `torch.zeros` or `torch.ones` is written once before it is dropped. A draw is known by the global generator having moved, since [a list of names missed most](bugs/building-draws-other-tables.md).
The block records the memory that a draw or a weight has reached, and takes the values of every tensor in it when it ends.
