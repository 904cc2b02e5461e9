# An `apply` is proven part by part

## The problem

The simulator's judge excused 383 wrong states in 20,000 seeds that went on in silence. A model replayed the first 1,600 seeds, and three of their 38 had a state like streaming's.
In two, [a bit flipped inside the outer step](bugs/streamings-outer-step-is-computed-once.md) of a worker that nobody could outvote. In the third, [two misbuilt newcomers outvoted the only sound member](bugs/misbuilt-newcomers-outvote-on-one-part.md).

The two pull against each other. One member against two newcomers is either a flip or a wrong build, and the roots are the same. Whatever takes the newcomers' say away lets more flips win.

## The design

`worker/checking/trials.py` records two facts, from the updates that a worker applies anyway.

- **Which parts its own `apply` has written and then found right.** A claim names any other that it rests on as `on_trial`. The rule gives a root with only such claims no say against a worker that has passed those parts, unless the parts' roots show that another differs too. A run's founder has passed every part, since its program is the run's.
- **Which other trainers have been there since each part was last written.** If fewer than two have, no vote would correct this worker's result. Streaming then repeats its arithmetic (`outer/repeating.py`).

So under streaming, newcomers lose exactly where the senior has checked itself.

At first `on_trial` was a flag. In one of 1,000 fresh seeds, the founder's flip in its plain values then beat six others, which had passed those long before.

## Options that lost

These were reasoned about, and not built.

| option | what is wrong with it |
| --- | --- |
| A worker is proven only once every part has matched. | Proof also makes a member a witness for joins and an heir, so a new group would depend on its founder for a whole round. Frozen parts are never written, and some experts seldom. |
| A claim on trial never has a say. | With no rival at all, a step would then wait for a hung founder through the whole first round. And a mere copy, which has a say, could outvote two that had computed the root. |
| Repeat while the group has fewer than three members. | A founder of 160 is as unchecked in its first round, and so is one whose companions have all just restarted. |
| Repeat while the log names fewer than two other authors of the part. | The log keeps three names. Every worker would repeat in a run's first round, and again after two of those three had gone. |
| Always repeat. | It doubles the outer step of every worker, where votes already find the flip. |

## How often a flip still wins

The simulator played seeds from 62,000,000 on. A streaming job repeats its outer step, and so has fewer flips than at 81ce9419.

| code | jobs | runs | had a wrong state | excused | in silence |
| --- | --- | --- | --- | --- | --- |
| 81ce9419 | streaming | 81 | 29 | 1 | 0 |
| 81ce9419 | others | 491 | 183 | 32 | 16 |
| 5d78563e | streaming | 619 | 219 | 9 | 2 |
| just before 5d78563e | others | 864 | 338 | 55 | 26 |

So the rate of silent flips has not measurably changed. The two silent streaming seeds are 62001118 and 62003082.

## What is left

- If no member has passed a part, as when the founder leaves in the first round, the majority decides.
- In any other state with parts, a flip inside the `apply` of the only member that has passed a part stops the newcomers, which save their states. They used to outvote it. That happened in one of those 1,000 seeds, and the simulator's judge now excuses it, as it does at a newcomer's first update.
- Holders are not counted among the others, so a lone trainer beside two holders repeats needlessly.
- A state that does not say which parts an update writes is proven by one update, as before.
