# Equal values, and how they lie in memory

The byte stream is each array's values in C order. That was taken to be the whole state, until a joiner
drifted under SOAP: `torch.linalg.qr` gives column-major matrices, and they arrived row-major. Of 35 small
float32 products on one x86 machine, 5 changed their bits with the strides of a factor, and 5 when it was
moved by 4 bytes. Of 35 numpy sums, 22 changed with the order.

| what differs | could change | now |
| --- | --- | --- |
| strides, gaps, `expand` | results | reproduced |
| a view's alignment | results | reproduced, to 256 bytes for tensors and to the type's own for numpy |
| views that overlap | results, since a write reaches both | reproduced; refused if it would mean replacing the caller's own arrays |
| a parameter's memory format | the optimizer's step | tried both ways, and refused if the bits differ |
| padding of records and of `longdouble` | the digest | sent and hashed as zeros |
| byte order of an array | nothing | it is part of the type, so a mismatch is refused by name |

## Where the layout travels

| option | verdict |
| --- | --- |
| Make everything contiguous after each step | Changes the user's arithmetic, and costs a copy at every step. |
| In the digested description | A channels-last GPU beside a contiguous CPU is right under a portable step, and would be outvoted. Old checkpoints' roots would change. |
| Beside the seeded state, from one donor | Chosen. Only unusual arrays are listed, and a checkpoint that has no list loads as before. |

A wrong list can only make the joiner differ, which the check after replay or an audit finds.

Parameters are never given other strides, since CUDA graphs and the user's own views would go on reading
the old ones. With one convolution channels-last on one side only, the trial refused fused AdamW and
Adafactor. It let plain AdamW and SGD in, and they were bit-equal 58 steps later. A tree has no step that
could be tried, so an array that its owner built in another order is loaded in place and named in the log.

## A layout that grows

A member that was paused while `apply` added an array died of `LayoutMismatch` in its own repair. Trusting
every repair would mend that, but a replacement worker would still be refused, and so would the run's own
checkpoint. Trusting every load would let a wrong model in. So the list carries a fingerprint of the layout
that the run began with. A worker that began with the same one takes on any layout; any other must match
the present one exactly.

That beginning was noted by the tree, and each call of the API makes a new tree. A test that played faults one
after another found the result: a run founded from the checkpoint of a grown state took the grown layout for its
beginning, so no new worker could join it, and its own checkpoints did not restore. Each half had a passing test.

| where the beginning is kept between calls | why not |
| --- | --- |
| A handle that `restore` returns | Programs that pass on the step would stay broken, as would one that joins again. |
| With a reference to the state | A dict has no weak reference, and a strong one keeps 24 GB alive. |
| **By the state's id, with the layout that it was left in** | Chosen. A new object at that address must also have that very layout. |

A property test over pairs of histories found two wrong guesses. Keeping the largest array of an
overlapping group could replace the weights that the program held in a closure, so the arrays that it began
with now come first. And an offset within a block is not an alignment, so each is now recorded.

With 200,000 tensors, `describe()` went from 404 to 426 ms to 403 to 464. A tree of that size loads in about
0.55 s against 0.25 if `prepare` has not run, which it does while a pull waits for its first answer.

Not reproduced: the alignment of memory that PyTorch or numpy did not allocate, overlaps between two
storages made from one numpy array, and hosts of different byte order.
