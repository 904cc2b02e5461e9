# The simulator's pulls take their turns on events

## The problem

Real pulls [stopped polling](event-driven-pull.md), but the simulator still gave each a turn every 8 to 50 ms, and moved its bytes only then. A missing alarm could not show there.
Its donors also had no [stock](packed-stock.md).

## The design

In every seeded story a pull now takes a turn for the same three reasons as a real one: an answer, a mark of bytes, or its alarm. Bytes move on a clock of their own. Half of the workers with seals keep their parts packed.
300 fresh seeds kept every promise.

## What the new timing found

No alarm was missing. But other timings of the same joins showed four faults, all of which cost only time.

| fault | fix |
| --- | --- |
| In a founding crowd only the founder can vouch. A joiner that it had passed on dialled one newcomer after another in search of a witness, and came back after ten seconds. | While no proven member answers, the seniors that the donors name are asked first. |
| [Two whole pulls raced for the donors' room](bugs/loser-of-the-room-idles.md), and the loser idled until its step had passed. | It gives the step up after 0.2 s. |
| [A hidden founder's knock at its own lab](bugs/hidden-founders-clear-each-others-marks.md) cleared the others' marks. | An undialable member's success is not reported. |
| A newcomer that the leader could not hear was evicted before its second knock, unless it had asked for a second witness. It is in the same entry. | It knocks at once at a leader that refuses it. |

## Staged stories keep the timer

The first form took the timer out. Of 1,300 staged tests nine then failed, and three others after the next merge. Most have nothing to do with pulls. They rest on the order in which their group's founders were admitted, or on whether an audit fell on the step of a join.
With the timer and five other seeds, six of the nine failed too. Each further change to the group reshuffled which ones did, so `Job.on_events` is off in staged stories, and 25 lines keep the timer for them.

These are the stories that rest on luck. To take the timer out, each must first force its race.

| test, under `tests/lab/simulator` | its luck |
| --- | --- |
| `test_slow_links.py::test_a_sum_closes_at_its_deadline` | A member whose link the updates fill to three quarters stays in the sums. In about half of the seeds it is left out as soon as it slows, and in the rest a few steps after another member does. |
| `test_striped_sums.py::test_a_member_whose_last_stripes_come_after_the_decision_is_sent_no_copy` | Without its rule, a copy reaches that member in time. |
| `test_one_word.py::test_a_joiner_that_applies_an_update_to_reach_its_second_witness_seals_it` | The log has no root of the joiner's step. |
| `test_nat.py::test_an_undialable_worker_in_mid_repair_finds_the_recovered_run` | The worker's link to the survivor has ended. |
| `test_rules.py`, "a puller is no witness" | Without its rule, the worker is back a few milliseconds too late. |
| One or two each in `test_deadlines.py`, `test_deposits.py` and `test_thin_leaders.py` | Not traced. |

c3225e3f has the form without the timer, in which the second to the fifth force their races.
