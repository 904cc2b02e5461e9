# Describing a state again

In a rolling join a donor describes its state at every step, with the interpreter lock that its trainer needs. A
changed counter made a tree encode itself afresh, names and all.

| ms, on a busy machine | before | after |
| --- | ---: | ---: |
| tree of 20,000 arrays: describe again | 120 | 7 |
| describe for the first time | 210 | 85 |
| take on the group's values | 231 | 4 |
| tree of 200,000: describe again | 1,340 | 80 |
| PyTorch, 20,000 tensors: describe again, and buffers | 70 + 75 | 43 + 26 |

**A tree keeps its encoding, with gaps.** Each largest subtree without an array is a gap, encoded anew if it may
have changed. The bytes are those of the plain codec, which a seeded test checks after random edits, so digests
and checkpoints are as before. A format with the values apart from the names would be simpler, and would need a
second reader for old checkpoints.

Trusting `apply` to say what it replaced would remove the remaining 80 ms, and one forgotten array would be served
stale. So every key, array and form is still compared, by identity and in batches, between which other threads run.

**Half of the first walk was the cycle collector**, set off by objects that died moments later: 182 ms with it and
72 without. It is paused for the walk.

**PyTorch makes new tensor objects for a module's state dict**, so identity says nothing there. Specs and places
are kept while each tensor's address, strides, shape and type are the same, and that record holds no tensor. Views
do hold memory. Keeping them would cost a second copy of the state under an optimizer that replaces its tensors,
so they are kept only where tensors average under 256 KiB, and dropped after 16 steps unused.

**An array that is not contiguous is copied when its buffer is asked for**, since a donor reads only a few parts in
a step.
