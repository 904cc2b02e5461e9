# Frozen Parameters that the loop moves

A mixture of experts balances its load with a bias that the loop nudges after each step. Several models of `transformers` keep it in a Parameter with `requires_grad=False`. Both DiLoCos replicated every
Parameter that they did not train, so [the first nudge ended every worker](bugs/moved-frozen-parameter-ends-the-run.md). It has to be averaged [like a buffer](buffers-under-diloco.md), at 34 bytes
for each value in a streaming round. A frozen base of gigabytes must not be.

## Which are averaged

No fact says beforehand that a loop will move a tensor. So the default is a guess whose errors cost no right answer. A constant that is averaged stays exact, and costs its traffic. One that
moves and is not averaged stops the run, and the program then names it. Only the chosen option was built.

| option | result |
| --- | --- |
| Only those that the program names | These models would not run as they come. |
| Those that have been seen to move | By then each worker has changed the replicated state in its own way, and the offers have no rows for them. A write through `.data` leaves no trace. |
| Those that were frozen when their module registered them | It needs a hook that is set before the model is built, so the order of imports would decide. Quantized bases are born frozen too. |
| The smallest, as for buffers | The norms of a 7B base have 266,240 values, or 9 MB in a round, beside about 2 MB for a LoRA of rank 8. |
| All, if the model has no frozen matrix | A mixture with frozen embeddings would fail. |
| **A vector of up to 1,024 values, if the nearest module with any matrices trains them all** | A router's bias lies beside its trained weight. A base's norms and biases lie beside frozen ones. A bias that moves beside a frozen router must be named. |

An averaged constant is no longer checked for flipped bits, as no live weight is.

## Where they live

To make them seeded state would take them out of a checkpoint's tensors, so every older checkpoint would need converting, and so would any after a change of `averaged_parameters`. Instead the state keeps a private copy under the same name,
with the founder's values, and the group's present values lie among the buffers'. A load gives the model the copy and then those values. An export already laid them over whatever had that name.

The buffers' values were dropped at a restore unless the program averaged exactly the same ones, and one member's then stood in. They are now taken by name.

Under FSDP2 the Parameter is sharded, so each rank reads and writes its own rows. The ranks are asked only in a sync that carries such a value.
