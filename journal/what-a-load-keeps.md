# What a load keeps of the program's own objects

A tree is loaded in place, because programs refer to their arrays and dicts from outside it. The encoded values describe a
tree, but Python's objects form a graph, and `apply` can change which paths lead to one object. Two bugs came from that:
[a dict at two paths](bugs/shared-dict-restores-wrong.md) and [an array with a new path](bugs/second-path-detaches-array.md).

| option | verdict |
| --- | --- |
| Refuse a container at two paths | `{"params": p, "target": p}` is a JAX idiom, and trains well today. |
| Keep ours shared wherever the group's values are equal | Right for the reported case, and kept for older checkpoints. It cannot tie what `apply` has tied, and ties what is only equal for now. |
| References inside the digested values | A new encoding for every reader of values, and workers that differ only in sharing would outvote each other. |
| **Twins beside the places, undigested** | Older files open unchanged. The check after a load compares values, strides and overlaps. |

That leaves the question of which of our objects to keep. Where one of ours now has two counterparts, or two of ours have
one, the joiner cannot know which the program holds. The donor can: it is the one at a path that `apply` never rebound. So
each tree remembers the ids that it was built with, and tells the rebound paths among those that are shared or overlap.

Ids are kept and not references, or a functional `apply` would keep the first state alive for ever. An id can be reused, but
only once its object has been freed, and then no program refers to it and either choice is right.

An object that `apply` moves from one path to another, as in a swap of two buffers, is still matched by path. The manual
tells programs to look such arrays up each time.
