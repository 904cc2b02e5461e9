# Whether memory stays flat

An early run of 30 minutes showed sidecars growing, and the fix was followed only by a run of 10.

Three members trained for 15 minutes on loopback, on a state of 8 MB in 20 parts with gradients of 64 KB. That made 36,601
steps, and a fourth worker was started 479 times, and killed in up to a third of them. Private memory was read every minute.

| process | after one minute, MiB | at the end | most |
| --- | --- | --- | --- |
| trainers | 37, 44, 45 | 38, 45, 45 | 45 |
| sidecars | 130, 129, 129 | 131, 130, 130 | 132 |

No process had more than eight threads. So no growth showed with steps or joins. This says nothing of sums in stripes,
repairs or the PyTorch adapter, or of days.
