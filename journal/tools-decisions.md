# The best metric and early stopping

A tool evaluates outside `apply`, so a joiner never replays that. Its best metric and its patience began afresh.

| option | fault |
| --- | --- |
| Refuse them | They work while nobody joins. |
| Read them from the newest checkpoint | Workers need not share a folder, and may save nothing. |
| Seeded state | It is copied before the evaluation of its step, and misses those of the steps that are replayed. |
| **A tally in the state, which a note changes** | The group learns of an evaluation one step later. |

A worker whose tally has changed sends it with its next gradient, with the step of the tally that it builds on. `apply` takes the first that builds on the present
one, so an evaluation counts once. A worker that makes up an evaluation takes the group's tally only afterwards.

Agreeing on the count was not enough: metrics differ by worker, and each callback acts at once. So a worker whose callback fires sends a note that stops the run.
The step that carries it changes nothing and is not counted, so all end with the evaluated model, as the tool would alone. Other requests to stop stay with their
worker, since a notice of preemption is one of them.
