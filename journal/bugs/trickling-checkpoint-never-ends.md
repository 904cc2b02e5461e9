# A checkpoint for which the donors must stay never ends over a link that trickles

Subject: Operators. Rank 3. Open.

Found in the simulator, by a model, while it wrote a test of joins beside a checkpoint. That test was first
dropped, on the wrong guess that the join was merely slow. The checkpoint also fails to end alone, and before
these fixes.

At about 17 KB/s the simulator's checkpoint had not ended after 150 s, where 60 would do, and training went on
after gaps of 5.4 s. By reading, a stay is renewed only when a block lands, and ends after 5 s, so that a hung
puller frees the trainers. It was not tried on real processes. Renewing the stay for any byte that comes was
not built.

Test: `tests/simulator/test_crowds.py::test_a_worker_joins_while_training_waits_for_a_checkpoint`.
