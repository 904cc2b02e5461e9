# A restore asks whose value wins

**Problem.** `restore` met four differences between a program and a checkpoint that have two opposite readings each. It guessed, and logged a warning.

| difference | one reading | the other | the guess |
| --- | --- | --- | --- |
| A non-persistent buffer | A new rotary base | A random draw, or memory after `to_empty` | Tensor versions, and whether the values looked blank |
| A rate beside a checkpoint with no record of its start | The program's is new | A hook or a plateau changed the saved one | Whether there was a hook, and whether reductions lead to the saved rate |
| A value that `load_state_dict` left out | A setting that the object keeps | A bug | Always a setting |
| An inner optimizer's reference | A new stage | A random start | None: it was not seen |

Each bug's entry shows two programs that make the same calls on the same bytes, and need opposite results. Plain PyTorch picks one side in silence: it keeps the program's buffer, takes the saved rate, and accepts a partial load.

| option | result |
| --- | --- |
| Always the checkpoint's | A new rotary base is undone in silence. |
| Always the program's | An unchanged program with random features loses its training. |
| An argument that decides every difference, with no record of how the run began | It would delete most of `torch/state/settings.py`. But a lower rate or a longer schedule, which is the commonest reason for a restore, would need the argument, and a program that keeps passing "checkpoint" would ignore a later change. The record is a fact, so it stays. |
| **Raise, and take `prefer={name: side}` for just these** | The guesses go. |

**Choice.** The first two and the last are refused before anything is loaded. The third shows only after the load. `prefer` has no effect on a recorded change, so a pattern that stays in a program
cannot hide a new rate. A buffer needs no answer if it is on `meta` or unset after `to_empty`, if it differs only by rounding, or if this process's run began with the saved values and forward passes have changed them since.

**A model after `to_empty`.** At first it needed the argument too. That refused the usual way to restore a large model, which worked at 3bb0b7c. Unset memory can hold any bytes, so the call itself has to be recorded.

| option | result |
| --- | --- |
| Tensor versions, as at 3bb0b7c | `reset_parameters` raises them on a model with unset buffers, and `from_pretrained` leaves the parameters' at 0. |
| PyTorch's hook for registered buffers, to mark those built on `meta` | It sees neither a write through `.data` nor a cast, so a new table could be replaced in silence. It also runs inside compiled forward passes that register a buffer. |
| **Wrap `Module.to_empty`, and keep each non-persistent buffer's version and digest** | It changes a method of PyTorch's on import, and reads those buffers once. Whatever it misses, such as a call before the import or a later cast, is refused by name. |

**A table from another processor.** The last bit of a rotary frequency is multiplied by the position, so a table of cosines differs by far more than its own rounding, and an unchanged program was refused.
Taking the saved values whenever they are near would undo a small new setting. But neither a random draw nor unset memory comes within 1% of the saved values' spread. So such a buffer was computed, and keeps the program's values, which is right in both cases.

**Groups that `after_step` has added.** A new setting reached such a group if it held the old value, and a new rate never did.

| option | result |
| --- | --- |
| Test whether the group's value is the very object in `defaults` | Python merges equal constants, and a load replaces both. |
| Wrap `add_param_group`, and record which keys it was given | It misreads `lr=args.lr`, which is given and should still follow. No stored checkpoint has the record. |
| **Ask, if the group holds the old value of a changed setting, or if the rate or schedule is new** | An unchanged program is never asked. A value that differs from the old one is the group's own, and stays. |

For a rate, the answer is "checkpoint" or the number of a group to follow. "Program" once meant the first group, [which was a guess](bugs/new-rate-decays-an-added-group-from-the-start.md).

**An object with other keys.** It counted as a later version, and was not compared. Whether it is one is a fact, so the record now holds a digest of the keys with which each object was built. The keys themselves
would double the plain values of an object with a large dict. A later version may hold further keys. A saved value that is missing or changed always needs the argument. Older checkpoints record only the top level's plain values,
so beside them a new nested key needs it too.

**Cost.** A new rotary base needs the argument. So do unseeded random features, and an unchanged program whose hook sets the rate, beside a checkpoint from before 028297a.
