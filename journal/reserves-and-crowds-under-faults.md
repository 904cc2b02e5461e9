# A test of the reserves, the frozen weights and the crowds

A model that wrote none of this code ran it as real processes, on loopback and busy cores. It found no loss and no wrong answer, and two ways in which a sound worker stopped.

## The runs

**Reserves.** `tests/faults/mixture` was varied by a seed, with five trainers at uneven speeds, a holder, blocks of 7 to 60 and one or two epochs. Twelve runs had three sources, one of them a lab's own, and two had a plain sampler. Batch sizes and weights changed at restarts and by schedule.
The 14 runs had 40 restores, 16 handovers, 30 kills, 17 losses of the lab and 14 pauses. Seven skipped samples, and two began from a checkpoint of 0d356107, which has no reserves.
By the sums, each sample reached each part once in an epoch, or counted as skipped. No sample that had to be skipped was trained on, and all final weights in a run were equal.

**Frozen weights and 2 bits.** Four workers of one to three ranks trained a masked adapter on a frozen base, under FSDP2, DDP or neither. They edited, saved, joined again, and were paused and killed, in nine runs. In five, bits flipped in a frozen weight, from which alone one parameter could get a gradient.
That parameter never moved. A flip was repaired, or stopped its worker as documented if it lay in a rank's own memory. All who finished a run had equal weights, and masked weights stayed at zero.
The exception was the run from a 2-bit checkpoint of 0d356107. Its masked weights moved at first and were still later, most likely as the stored momentum decayed.

**Crowds.** Six new processes called `prepare` and joined three trainers and three holders, twice in each of two runs, with a state of 96 MB. A donor and two of the joiners were killed each time, and the first members had started before their founder.
In five more runs, trainers with empty disks went on after a handover. A holder was killed (once) or paused (twice) during the fetch, or its file was damaged beforehand (twice). Every run went on, and ended with equal weights.

## What was found

Both need `editing(undo=True)` with several ranks whose rows lie in the state's own memory, as they do on CPUs. No release had either.

- Each rank entered the block by itself. If another wrote before rank 0 had entered, rank 0 took that for an undeclared edit and raised `NotReproducible`. That happened in two of the first seven runs. Entering and leaving are now calls that all ranks make, so rank 0's block encloses the others.
- Plain DiLoCo did not hold its sync thread during the block, since it looked for the ranks' own Parameters in a state that has the whole ones. An evaluation that outlasted a sync then counted as damage.

The last two tests of `tests/torch/test_editing.py` failed without these fixes. A `save` inside the block was rightly refused, but its message blamed a flipped bit. It now names the block.

## What was not tried

There was no GPU and no far link, so the joiners asked for few streams. No crowd had more than six joiners.
