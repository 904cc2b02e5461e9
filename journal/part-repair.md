# Repairing one part from any copy

## The problem

A streaming worker that found a damaged part withdrew its whole state, waited for a verdict, and then pulled from sound members. Independent tests, by a model, showed two ways in which that ended a run.
A pair with flips in different parts stopped, although each part had a sound copy. Two workers that were in mid-repair when the last sound one left waited for ever, and their pulls had already overwritten sound parts.

## Options

| option | result |
| --- | --- |
| The verdict names a holder for each part. | Not built. It needs a verdict at a step at which nobody has a whole root, and it does not help workers whose repairs have begun. |
| The rolling pull accepts donors that are not whole. | Not built. That pull clears the seals and ends with a check of the whole state at the newest step. When every worker is damaged, nobody has computed that step's root. |
| **The worker stays as it is, and pulls the one part into spare memory.** | It knows the root that the part must have, so it needs no verdict and no witness. |

## The choice

A damaged worker publishes its state as a joiner does, with a list of the shards that it lacks. So one mechanism serves both: whoever holds a part may give it, and the receiver checks the root.
Serving is never a vote.

The right root is the logged one for the part's version. If the log has yet to hold that version, it is the worker's own seal. If the worker computed that version from damaged bytes, it has no such seal.
It then keeps the fetched copy in spare memory until a verdict logs the root. It does the same with a copy of a later step than its own.
The state is written only once the root matches, so a repair that fails leaves it as it was. The spare copy starts as a copy of the damaged part, so only the blocks that differ cross the network.

The repair comes before the worker reports the damage with a gradient, because a step at which everybody reports damage stops the run. The group waits up to 1.5 s for the first try, as for any slow gradient. After that it waits only if the step would otherwise be a tie.

A repair no longer hashes the whole state, and no longer counts towards the three repairs in a row after which a worker blames its `apply`. It needs spare memory for one part.

## Wrong guesses

- **"Fetch only once the right root is known."** If every update writes the damaged bundle, as when a small model's parts share one, its newest version is never logged yet. The worker would never have begun.
- **"A worker in repair should give no root."** In a pair the other's root is then never final, so the log stops, and with it the repair. A ranked worker reports its damage as its last word, and a tie waits for it.
- **"The group should never wait for a repair."** One of a pair then stepped on alone, and the log takes no root from it alone. The fetched copy was out of date before it could be judged, again and again.
- **The leader took an outvoted worker for one with no state.** It declared a tie while that worker was about to hold the only sound copy.
- **An outvoted worker refused everybody,** even once it had repaired its part. A run under random flips lost its last sound copy of another part so.

## Limits

- A worker repairs itself when it commits, or as a standby when it has caught up. Damage that is found while the group has lost its majority goes to a rescue file, for `checkpoint.mend`.
- The damaged worker has to dial a holder: see [the open bug](bugs/damaged-worker-cannot-dial-a-copy.md).
- If two workers carry different flips through the same update, nobody has that step's root, and both stop with files that can be mended.
