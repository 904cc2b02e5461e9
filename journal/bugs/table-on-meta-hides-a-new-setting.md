# A table that the program builds on `meta` hides a new setting

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a model, while it fixed [the preferred table](preferred-buffer-is-dropped-on-meta.md).

**How it shows.** A loop builds its whole model under `torch.device("meta")`, with a new rotary base, and restores without `prefer`. The run goes on with the checkpoint's table.

**Why it is a limit.** The table was never computed. Programs with the old base and with the new one hand over the same shapes and no values, and make the same calls. To refuse both would refuse every restore into a model on `meta`.
`Swarm.building()` computes the tables, so it has no such limit, and a table that is preferred is refused.

**Test.** `tests/torch/state/test_meta.py::test_a_restore_brings_the_buffers`
