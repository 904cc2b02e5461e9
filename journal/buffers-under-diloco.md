# Buffers under DiLoCo

Neither DiLoCo synced a buffer. With a router's bias in one, two workers with equal weights [routed a third of the tokens differently](bugs/buffers-differ-under-diloco.md).
A run must end with one model on default settings. Only the chosen design was built; the others lost by reasoning.

## Which buffers, and what they get

| option | result |
| --- | --- |
| Only those that the program lists | Every model with BatchNorm stays wrong by default. |
| One worker's, as DDP broadcasts rank 0's | The statistics are of one lab's data. Streaming also has no channel for exact bytes but the notes, of 4 KB. |
| Average them only for the final model | Each lab's router trains with its own bias, and the final one is a bias that nobody trained with. |
| Treat them as weights | Nesterov momentum overshoots, so a variance that falls from 1 to 0.1 goes negative. The parts' lengths would change too, and older checkpoints with them. |
| The plain weighted mean of the floating-point ones | Chosen. It lies between the workers' values. |

Integers are left alone, since the mean of two positions in a queue is no position. A floating-point queue or recurrent state cannot be told from a statistic, so it is
declared in `unsynced_buffers`.

## How they travel

Plain DiLoCo sums float32, and sends the moves in its header. Streaming's sum knows only rows of 64 values at 4 or 2 bits with one scale. Packed that way,
a small variance would get the rounding error of a large neighbor, and a mask would get noise. So each value takes a whole row, and is carried by the row's bfloat16 scale. A move
is then exact to about 0.4% of itself, and no move is exactly none.

That is 34 bytes for each value: 1.8 MB in a round for ResNet-50's 53,000 statistics, beside 14 MB of weights. Persistent masks can be far larger.

| option for large buffers | result |
| --- | --- |
| Let the set take more than a round, as at 9e24eb3 | Three masks of 1,024 by 1,024 made every offer five times as large, and [the other buffers waited 192 rounds](bugs/masks-starve-the-other-buffers.md). |
| Small ones in every round, and large ones in the rows that are left | Not built. A large buffer that trains would still be saved as it was many rounds ago. |
| Pack large ones 64 to a row | Not built. A cache that the first forward pass fills would keep the sum's rounding error. |
| Every synced buffer in every round, and large ones only if the program names them | Chosen. The rest stay each worker's own, as before, so nothing is stale. |

The group's values are plain bytes in the replicated state, and no tensor. So the layout is unchanged, and a checkpoint that lacks them starts from its seeded buffers.

A streaming worker keeps what it did while the sync was under way. Overwriting would be simpler, but would slow a counter or an annealed temperature, even on a lone worker.
Adding the shift could take a falling variance below zero, so a value takes the group's if only the shift would change its sign.

## A flipped buffer

Averaging opens a way from one worker's memory to the model, and a router's bias never forgets. Each offer therefore declares its largest move, and a sync
leaves the buffers alone if one is 100 times the median and the largest value. The first version had no floor to that. In a pair where one lab's mean stayed at 0, the
median and the values were both 0, and the other lab's statistics never synced. A move under 10,000 now always counts.

Skipping the sync was not enough for a worker that stays wild, which [froze everybody's buffers](bugs/wild-buffer-freezes-the-others.md). Such a worker now sends no moves until
its declared one is in line, and the mean is over the others' weight.
