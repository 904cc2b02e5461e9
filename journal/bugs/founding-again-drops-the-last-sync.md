# A second `found` under streaming dropped a sync that landed while the worker left

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** Two workers left at a step at which a sync was due, and one founded the run again with no restore. The other's 40 to 50 samples were missing from that part, and were not counted. 028297a does the same.

**Cause.** Leaving waits for that sync, which reaches the synced weights and not the model. `found` takes the model's weights. A trainer that had
paused before it left lost every sync since in the same way, and under plain `DiLoCo` every round.

**Fix.** Each commit ends with a checksum of the trained weights. If they still match, `found` first does what another commit would have done. If they match
what `synced()` gave since that commit, it takes the synced weights as they are now. Any others are the program's choice, and are taken as before. So
is the model after a load that failed half way, since the synced weights may then be a mixture.

| option that lost | why |
| --- | --- |
| The parameters' versions | They miss a write through `.data`, which would get the shift twice, and [count one that was undone](evaluation-before-founding-again-repeats-samples.md). |
| A digest at leaving | The block's last line has run by then. Ranks also leave one by one, and cannot agree on anything. |
| A sample of the values | It misses a step that moves a few rows. |
| Only the last copy that `synced()` gave | A second call, as for saving, hid the one that was loaded. The last 16 count. |

**Cost.** Under both DiLoCos each commit reads the trained weights once more, and waits for no device. For a Llama of 42 million values on one core of an AMD
EPYC, that is 17 ms beside a step of 1.8 s on 256 tokens (medians of five). Ranks exchange one more message. It has not run on a GPU.

**Since then,** the checksum is [taken once, as the worker stops](../second-found.md), and no longer at each commit.

**Test.** In `tests/torch/schemes/test_streaming_sampler.py`: `test_a_sync_that_lands_while_a_worker_leaves_is_in_the_run_that_it_founds_again`,
`test_weights_that_a_program_loads_before_it_leaves_are_not_taken_for_its_own_work` and `test_a_trainer_that_paused_founds_again_from_the_groups_weights`.
