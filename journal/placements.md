# Judging a parameter by its placements

## The problem

A worker of several ranks took only shards along dimension 0, on one mesh. It told tensor
parallelism from FSDP2's record `is_dtensor`, which is also set for plain FSDP2 with `dp_mesh_dims`.
So torchtitan's default form was refused, and so was every mixture of experts that spreads its
experts. torchao's float8 weights were refused as a subclass.

Three things depended on the old limit: a rank's values were one range of the flat whole, every
rank had other samples, and `clip_grad_norm_` could stack all the norms.

## Where a rank's values lie

| option | why not |
| --- | --- |
| Gather each part with `full_tensor` | It is a collective in every commit, for whole parameters. A dead rank would hang it, and a part is often a slice of one. |
| Keep an index for each value | It takes 8 bytes a value, and scattered copies. |
| Ask `distribute_tensor` to cut a tensor of indices | By its source, it cuts a strided shard in another order than FSDP2 does, which differs for some uneven sizes. |
| **Work out the runs of indices along each dimension** | Chosen. |

`state/regions.py` does that from the placements alone. A shard keeps the order of its values, so
those in any range of the whole are one slice of the shard, and a few strided views of the range.
The code that reads and writes parts still works on flat slices. Shards along dimension 0 are one
view, and are not copied. The result's shape is compared with the real shard's, and a mismatch is
refused.

The state is still that of one process, so meshes need not agree between workers.

## Which ranks share samples

The placements cannot say. A weight that is sharded over a dimension may be under FSDP2, whose
ranks have different samples, or under tensor parallelism, whose ranks have the same. FSDP2's record
says which dimensions are its own. The widest such mesh is taken, since the experts' is narrower.
Context parallelism shards over ranks that share samples, so there the program declares `data_mesh`.

A parameter outside FSDP2 is safe if all ranks have the same samples, or if no two hold the same
values. Any other is refused, since nothing would average its gradient.

## The norm

`clip_grad_norm_` fails on gradients of two meshes. Each rank now takes the norm of the values that
it speaks for, and the squares are added over the ranks' sockets. That one exchange replaces two
for flags, an all-reduce, and a second pass over the gradients. The scaling is left out when the
factor is 1. The norm by which offers are screened used to be that of rank 0's rows, and is now the
worker's.

## Wrappers

A subclass is accepted if `__tensor_flatten__` names one plain tensor of its shape and type. The
name is kept by type, because torchao's method tests a tensor's truth, which waits for the GPU.
Every write drops torchao's cached scale on all ranks, also on those that hold none of the written
values, since working it out again is a collective.

## Tests

`tests/torch/ranks/test_meshes.py` trains six layouts against one process, and three in one run.
Float8 ran only in torchao's emulation on CPUs.
