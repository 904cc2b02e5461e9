# The simulator's layers

Eighteen of the simulator's files imported each other in a circle, hidden behind `TYPE_CHECKING`. Every part took the whole `World`, and the checker
reached through a worker into its sidecar, donor and pulls. No file could be read alone, and nothing showed which facts the judge relies on.

| option | verdict |
| --- | --- |
| The checker gets only immutable events, and keeps its own copy of every worker. | Not built. To excuse a wrong state it asks who holds the right one at that moment, and who could be heard. A copy of those twenty facts would go stale wherever an event was forgotten, and a stale judge excuses too much in silence. |
| **The checker is told of events, and reads the rest through two narrow interfaces.** | `observed.py` lists every fact that it may use. |

The parts take an `Environment`, and each declares the little that it needs of the worker or sidecar that owns it. An import rule keeps the order.
The traces of 120 seeds, and their generators' last draws, were the same before and after.
