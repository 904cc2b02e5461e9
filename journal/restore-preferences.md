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
| An argument that decides every difference, with no record of how the run began | It would delete most of `torch/settings.py`. But a lower rate or a longer schedule, which is the commonest reason for a restore, would need the argument, and a program that keeps passing "checkpoint" would ignore a later change. The record is a fact, so it stays. |
| **Raise, and take `prefer={name: side}` for just these** | The guesses go. |

**Choice.** The first two and the last are refused before anything is loaded. The third shows only after the load. `prefer` has no effect on a recorded change, so a pattern that stays in a program
cannot hide a new rate. A buffer needs no answer if it is on `meta`, if it differs only by rounding, or if this process's run began with the saved values and forward passes have changed them since.

**Cost.** A model that went through `to_empty` and has non-persistent buffers needs the argument, and so does an unchanged program whose hook sets the rate, beside a checkpoint from before 028297a.
