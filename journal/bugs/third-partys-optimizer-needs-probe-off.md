# A third party's optimizer is refused on unlike machines, though its bits agree

Subject: Training. Rank 4. Limit.

**Found by.** A model that read what the journal admits.

**How it shows.** A joiner on another kind of processor, or with other strides, gets `NotReproducible` before anything is loaded. `probe=False` admits it.

**Cause.** PyTorch's AdamW stands in for such an optimizer in the probe.

**Why it must stay.** An optimizer that steps by each gradient's sign gives the same bits everywhere. One that divides by the gradient's sum does not, and it has the same groups, settings and empty state. Only running them tells them apart.

**Tried.** Admitting every such optimizer [was built first](../no-optimizer-trials.md#the-check-that-stays). A joiner with other bits then pulls the state several times, and stops with an error that cannot name the cause. To run a copy of the optimizer itself [called the program's code](replicas-checks-call-the-program.md), and was taken out.

**Test.** `tests/known/test_adapter.py::test_a_third_partys_optimizer_with_equal_bits_may_have_other_strides`
