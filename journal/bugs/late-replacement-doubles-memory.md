# An `apply` that began to replace its arrays after some steps doubled the memory

Subject: Views. Rank 4. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With ten steps in place first, a founder peaked at 1,684 MiB for a state of 1,024, as with 028297a.

**Cause.** After four steps that replaced nothing, the tree's walk was kept, and it held every array during the next `apply`.

**Fix.** The guess is gone. The walk of a state of over 32 MiB is let go before every `apply`. One that held its arrays weakly would have to make every view again, which is most of its cost.

**Cost.** About 8 µs for each array in each step of such a tree. The PyTorch adapter has no such walk. These are a lone founder's median steps, in one run each on four cores of a shared machine, with an `apply` that scales every array and no other work.

| the state | walk kept | let go |
| --- | --- | --- |
| 300 arrays, 300 MiB | 82 ms | 78 ms |
| 1,000 arrays, 250 MiB | 73 ms | 68 ms |
| 20,000 arrays, 78 MiB | 128 ms | 287 ms |

**Test.**
`tests/state/test_turnover.py::test_an_apply_that_begins_to_replace_after_some_steps_keeps_nothing`
