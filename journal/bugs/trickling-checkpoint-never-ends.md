# A checkpoint for which the donors must stay never ended over a link that trickles

Subject: Operators. Rank 3. Fixed.

Found in the simulator, by a model, while it wrote a test of joins beside a checkpoint. That test was first
dropped, on the wrong guess that the join was merely slow. At about 17 KB/s the checkpoint had not ended after 150 s,
where 60 would do, and training went on after gaps of 5.4 s.

**Cause.** A stay was renewed only when a block landed, and ends after 5 s, so that a hung puller frees the trainers.

**Fix.** Any byte that comes renews it. The checkpoint then took 61 s, which showed a second fault: a joiner that found no room meanwhile was refused after 30 s
with no block. A donor now says that it stays for another pull, and that time does not count.

An independent test then showed that a link which drops to 16 KB/s would stop training for 80 minutes. So if no block lands for 5 s, and the rest would take over two minutes, the step is
given up. The second time the pull is refused, with its rate. A run that has stopped for good has no such limit.

**Cost.** Training waits for up to two minutes of such a trickle, and as before for as long as blocks keep landing.

Test: `tests/lab/simulator/test_crowds.py::test_a_worker_joins_while_training_waits_for_a_checkpoint`, and the last in that file.
