# A worker that could dial only one juror took that juror's wrong state for verified

Subject: States. Rank 1. Fixed.

Found by the simulator (seed 830406693, as it then was). A partial partition left a repairing worker one
juror, whose `apply` was wrong. Behind NAT every join from outside is like that.

Such a copy is now compared before it is trusted. The worker asks over the group's links, and the member that
it reaches passes the question to another juror. That one's keeper hashes between two steps, so no gradient is
waited for. A match makes the copy a voice of its own. If the roots differ, the worker disputes and waits for
an audit. If no juror answers in 3 s, the copy stays marked as one word, and a repair keeps its old state
until an audit.

| option | what is wrong with it |
| --- | --- |
| Refuse one juror's word | A worker behind a lasting partition, or outside a NAT, never gets in. |
| Hold the copy until an audit | A join takes a whole step. |
| Pass the pull's own questions through the open juror | It would serve checkpoints too, but needs a second kind of line in every pull. It was not built. |

Three things were wrong at first, and fresh seeds or a second reading found them. The wait for the first view
could end in a refusal, which would have lost a verified copy that had become the last. A juror that could not
answer said nothing, so a calm join took 3.1 s. And a sound worker whose replay differed from its only witness
was stopped after three tries, where it now asks the second.

It costs such a join a trip through the open juror and one hash there, and two more messages in the group's
protocol.

If no second juror answers, [`join` waits for an audit](join-hears-only-a-flipped-member.md).

Tests: `tests/lab/simulator/test_one_word.py::test_a_join_through_a_flipped_proven_member_does_not_return_its_state`, and
the tests of a second juror after it.
