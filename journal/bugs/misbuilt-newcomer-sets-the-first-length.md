# A misbuilt newcomer sets the gradients' length while the founder has yet to give any

Subject: Group. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** an independent test of [the fix that caused it](founder-without-gradient-silences-all.md), by a
model. The founder gave `None` for its first 30 steps. The only other member gave a wrong length, which became
the run's, and the founder's `apply` raised. No gradient has been used by then, so nothing trained in this run is lost.

**No rule can tell.** Take a state of eight values, a founder that gives `None`, and newcomers that give six. In one run the
founder only coordinates, and `apply` trains six of the values. In the other, `apply` needs eight, and the founder will give
them later. Every message and every root is the same in both until an update with values is applied. The first run must use
the six at some step, and in the second the founder may be silent for longer than that. 028297a chose the other side, and threw
every gradient of the first run away for ever.

| option | why it lost |
| --- | --- |
| Ask for two that agree | A pair never trains, and two copies of one misbuilt program agree. |
| Accept only a length that some of the state's arrays add up to | It refuses compressed gradients, and passes the likeliest mistake, which is a missing array. |
| Refuse every gradient until the founder has declared or given a length | It breaks the documented founder that only coordinates. |

The PyTorch adapter takes its length from the replicated state, so this needs a program that calls the core itself.

**Fix.** `found(length=...)` puts the length in the run's first view, and any other is then refused from the start.

**Without it the end is safe.** An `apply` that needs the whole length raises on the first update. One that slices trains on the newcomer's gradients, until the founder's
first gradient raises a `ValueError` that names the cause and the remedy. No right gradient has been used in either case, so founding the run again loses no work.

**Tests.** `tests/worker/test_first_length.py`
