# Where a streaming worker checks its parts

An offer is the difference between the synced and the live weights. So a bit that flipped in one worker's synced weights went out as that worker's
progress, and everybody applied it. A lone worker saved it, and gave it to joiners.

Each part now has a seal: the hashes of its blocks, from the pass that wrote it. The question was which readers must check it.

| reader | check | cost for a hundredth of 7B |
| --- | --- | --- |
| the offer | The blocks of the weights, in its own pass. It does not read the momentum. | 3 ms |
| the step | All blocks before and after, in its own pass | 8 ms |
| a copy into the model: after a load, a missed sync, a lost lease, or training that was not finite | The whole part, before the next offer is staged | 12 ms |
| `synced()` | The same | 12 ms |
| either pass on a GPU, or for parts so small that they share a bundle | The whole bundle, in passes of its own | not measured |

A check that comes after the copy is enough, since a bit does not flip back. The copy after a load was at first not checked, because the load had
just verified it. That was [a wrong guess](bugs/flip-during-a-load-reaches-an-offer.md): a part is verified as it lands, which may be a whole join earlier.
The check waits for the first commit, so that `join` takes no longer.

**While any part is damaged, no part is offered.** The model may have been given the bad value, and then every gradient is wrong.

## Three holes in the first wiring

Each now has a test in `tests/outer/test_flips.py`.

- **A sync that wrote nothing sealed its part again.** `touches` names the part whose turn it is, even if nobody offers or the sync is put off.
  The worker then hashed that part afresh, with no check, and a lone one trained on. Now only a part that a pass has written gets a new seal.
- **A pull cleared the seals.** If the repair then failed, `synced()` and a second `found` took the damaged state as sound. The mark now lasts
  until a load is complete.
- **A copy that was put back got new seals**, which vouched for any damage that had not been found. It now gets its own back.

## What was left

After [the repair of one part](part-repair.md), as after any reload, the worker drops its unsent
steps for every part. Keeping those would need proof that the model never saw the bad value, and flips are too rare to pay for that.
