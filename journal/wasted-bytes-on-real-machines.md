# Bytes that come twice cost time on real machines

**Problem.** The lab's links give each donor a bottleneck of its own, and its joiners have 32 cores. On tunnelled virtual machines the
joiner's own inlet and cores are the only limit, so every byte that comes twice is time. There the new pull was slower than the old.

Twelve machines of 4 cores in four regions, 300 MB, 4 to 6 Gbps. Each cell is the range of the medians of four joins, or the mean of twelve.

| | tuned, ms | stock, ms | waste, tuned | 8fad8a0 in the same hour, ms |
| --- | --- | --- | --- | --- |
| `e0a6a50` | 902 to 1,148 | 842 to 1,016 | 23 to 44% | 702 to 922 |
| `5ddf434`, asking again for no stuck block | 907 to 1,025 | 1,046 to 1,050 | 17% | 784 to 834 |
| `5ddf434`, with a first window of 4 MB at this MTU | 890 to 1,048 | | 23 to 33% | the same |
| `07e4576`, which orders only a window | 887 to 1,025 | 939 to 1,125 | 7 to 12% | the same |
| Far donors left out within 6 round trips of the end | 974 | 996 | 9% | 861 |
| ... within 9, which was kept | 892 | 928 | 6% | the same |
| ... within 14 | 894 | 905 | 4% | the same |

The second and third rows were wrong guesses. `initcwnd` counts segments, so an MTU of 60,000 makes it 180 MB, but pacing hides that.
The donors' timelines showed the cause: far donors got shares while near ones could have filled the inlet, and their tail was stolen and came twice.

On 160 machines of 2 cores the joiner's loop got no turn for 300 to 900 ms while 120 streams ran. With 25 joins at once, tuned:

| `b8b2350` | median, ms | waste |
| --- | --- | --- |
| as it was | 2,171 to 2,340 | 11 to 14% |
| 20 streams for each core instead of 64, which was kept for tuned donors | 1,967 and 1,968 | 6 to 7% |
| Relieving no donor that ends within 1.5 s, and asking again for no block | 2,473 and 2,551 | 5 to 6% |
| both | 2,108 and 2,166 | 4 to 5% |
| 8fad8a0 | 1,842 to 1,940 | 0.3% |

So less waste was not enough, and the old pull was still ahead there.
