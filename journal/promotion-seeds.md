# A promotion keeps only what was set before `wait`

**Problem.** A standby loads a member's seeded state when it is promoted, unless the program has chosen its own. It guessed that by comparing the bytes before and after every
`apply`. Another thread's seed during an `apply` was lost, and a reset in the `apply` that met the promotion was [taken for a seed](bugs/seed-set-at-promotion-is-overwritten.md). The two leave the same bytes.

| option | result |
| --- | --- |
| Attribute changes by their timing | Three rules were tried, and each mended one of the two cases at the cost of the other. It copies the seeded state twice in each step. |
| Never load a member's | The promoted worker has the BatchNorm statistics of the day it joined. |
| Always load a member's | A seed that the program set after `standby` returned is lost. |
| **Compare once, as `wait` begins, and let `promote` take a function** | No other code of the library runs between the join and `wait`, so a change there is the program's. |

**Choice.** `wait` runs the function on its own thread, after the load. So the function races with no `apply`. `promote` takes no lock, since a signal handler may call it. A function that
comes after `wait` has returned, as when a vacancy promoted the standby first, raises, and is never dropped in silence.

**Cost.** A thread that writes a seed during `wait` must move that write into the function.
