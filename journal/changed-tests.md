# The review of changed tests

**Problem.** A test that is changed along with the code can hide a bug. A model that wrote none of these changes read each, and put the test back unless its reason held.
"With delays" means `pytest -p tests.delays`, four at a time on two cores.

## After d16baf5

A fault test may be replaced only by one as strict, and someone else checks that. Where a test was restored or
added, the product was broken on purpose to see it fail, except for the hung juror and the stop of a right state.

| change | verdict |
| --- | --- |
| A failed donor of parts may have nothing kept. | The old test was wrong: one run in five kept nothing. But in all five the donor had sent less than the largest part, so the new clause asserted nothing. The check of scopes still found dropped parts. A test with small parts now asserts the bytes. |
| The simulated operator restarts a survivor that is ahead of a recovery. | Weaker: it trusted the worker's own flag, which is also up for one that should join by itself. It now counts the steps. |
| The checker forgives a stop in the step after a lone verdict. | Weaker: it forgave a worker with the right state too. The state must now differ. |
| A simulated worker gets at most two flipped bits. | Three in a row rightly stop it, but three apart must not. A directed test now flips five. |
| A standby whose acquaintances have all left is restarted. | The condition is narrow. It is a limit of the product, which the manual states. |
| A lost state may win back; jurors seated after a pin; misbuilt heirs; another bit for a wrong `apply`. | The checker was wrong, and is as strict as the manual. |
| One of a pair is paused only from step 3. | As strict for the repair. The earlier pause met a limit that the table of failures lacked: a sound newcomer waits without end for a hung sole juror. It is now stated and tested. |
| A directed test replaces seed 92215. | As strict. It fails when the fix's condition is put back. |
| The test of a stuck link waits 0.7 s. | It follows the product's new 0.6 s. Nothing tested the reason for that, so a crowded link that is kept has a test now. |
| The test of a failure's message breaks every seed. | Weaker: it passed when the command always named the first seed. It now breaks only the fourth. |
| The lab's checker lets a joiner wait for older ones under a budget. | As the manual has it. One that is overtaken, or whose queue stands, still fails. |

With the stricter simulator, 3,000 fresh seeds from 9,100,000 pass. Seed 7001853 fails, as it did before: the only right copy is
outside the group, which waits for an operator.

## After 51665d9

| change | verdict |
| --- | --- |
| The tests of lanes became tests of payloads on streams. | Weaker: they lost blocks, but none came late. All passed with the sink's seal removed. `8496458` adds that test. |
| The simulator excuses a flip that a joiner copied if the other jurors were hidden. | Weaker: it trusted the product's own mark, also with no NAT. It now asks the network. That rule then blamed a joiner whose jurors' ports had just opened (seed 9200444), which `69dcd57` mends. |
| The simulated operator may recover a run whose voters live and cannot reach each other. | Wider than before, for a stall that the product causes. With the old rule 1,200 seeds never needed it. The manual now names the stall. |
| The large plain value became compressible. | Weaker: it hid that a donor could miss its 30 s. `47f1c1f` mends the product and restores the noise. |
| A sole juror that gave the right root is no rival after a later flip (`894673e`). | Sound. It applies only where the right state won and the stopped worker kept its copy. |
| `unhurried` gives DiLoCo's trainers endless slack. | Sound for what those tests assert. The real slack is tested without processes in `test_roll_call.py`, and stopping short is forced in `test_diloco.py`. No test that was found has both. |
| Scenarios flip a bit only from step 3; the rot waits for a whole copy; the spoiled total is not the leader's. | Each forces what its test had assumed. Later events still wait their turn. |
| The mutant with no last check has no audits either. | Sound: it shows that the test fails without that check. |
| The pacer's modelled queue may reach 7 ms, where it was 5. | Looser, in step with a change to the pacer. It bounds speed only. |
| The tests of `detach`, and of refusing DDP, are gone. | So are those rules. A load's blocks, order and failures have new tests. That sizing a slot does not hold up a step has none that was found. |
| The simulator keeps early stripes for each round; a join in `labs-behind-nat` comes sooner; the sharded demo takes 120 steps; one test has no deadline from hypothesis. | As strict. |

## From 3bb0b7c to 22d16f27

| test | what had happened | now |
| --- | --- | --- |
| `test_rates` | It turned the detection of hangs off, raised a bound from 2e-3 to 3e-3, and no longer said who is held back. | It has the real timing, the old bound and that assertion again. |
| `test_peer_joiners` | It slowed the donor until the shares were right, and patched the peers' rates. | Both are gone, and it requires only that the peers serve at all. The bound on their shares passed 30 of 30 with delays, but stays an expected failure of [a race](bugs/misread-peer-is-not-used-again.md). |
| `test_streaming_joins` | Two tests set a private field, so that an idle donor could repair itself. | They do not, and [3 of 16 joins were refused](bugs/busy-damaged-donor-refuses-joins.md). |
| A sound worker among too low rates | It was deleted. | It is back, in lockstep, and [fails](bugs/low-majority-holds-back-the-sound.md). |
| The simulator's judge | It excused a step from wrong states while the right seniors were silent. | That has [its own entry](bugs/juniors-step-without-two-seniors.md). |
| `test_flips` | A repair could take a whole part from every donor, and any number of pulls. | It must take one pull, and under 1.1 parts in all. |
| Three seeds that had failed | No test named them. | `test_past_seeds` does, and they pass. Their stories have drifted, so that says little. |
| Two bounds on processor time | They were deleted with their fixes. | A sync takes 0.5 to 0.7 s against 1.6, and `make bench` checks that with `benchmarks/group/sync.py`. The transposed hash [never met its bound](bugs/transposed-states-cost-more.md). |
| `test_lost_time`, `test_nat` | One seed became the median of five, and the most of seven. | The reason holds. Only the check that the story happened is pooled, and the promise is asserted for every seed. |
| `test_quarantine` | Three tests that "cost no sample" passed with samples owed. | The strict form [fails](bugs/run-ends-with-owed-samples.md). |
| Two silently fatal samples | The last worker had to survive them, and now only has to leave a rescue file. | The reason holds. [The entry](bugs/two-silent-samples-end-the-last-worker.md) has two stories that look alike, and two failed attempts. |
| `known/test_stories` | Its expected failures accepted a pass or any crash. | They are strict, and accept only a failed assertion. |
| `test_each_sample_is_trained_on_once` | It passed in silence, without its count, if a worker had been late. | It is reported as skipped then. A late worker's batches are rightly dealt again, and `test_streaming_recut` counts what reaches the weights. |

## From 22d16f27 to 9819179c

| test | change | verdict |
| --- | --- | --- |
| `test_promises`, behind a slow link | The gap's bound rose from 0.70 to 0.74 s. | It holds. The gap rose from 0.637 to 0.719 s, which is the round trip in which a member says that it has the update. That is the cost of [a fix for lost steps](bugs/leavers-killed-before-slow-heirs-hear.md), and the margin is now smaller. |
| `test_promises`' crossings, `test_pipeline`, `test_rules`, `test_striped_sums`, `test_wrong_states` | Bulky updates cross four times, and some stories use small ones. | It holds, as the same cost. Three of those stories run at both sizes. |
| `test_last_step` | Three stories use a slow standby, and one needs three applied steps for four decided. | It holds. A member is now waited for, and `test_slow_heirs` covers that. At 22d16f27 one heir had also applied only three. |
| `test_swarm`, through a far neighbor | The share that crosses may be 0.14, for 0.1. | It holds. Over eight seeds the share is 0.100 to 0.133 at both commits, so the old bound passed by its seed. |
| `test_an_outvoted_donor_costs_no_retry` | It gained `unhurried`, which patches the waits. | Its exact counts need every vote to come in time. A second test now checks the state with the real waits. |
| `Pair` in `tests/cli/handovers.py` | Both workers wait for each other after they have saved. | It holds, since this only prepares tests of what follows a handover, and others hand over real processes with no barrier. The hang that led to it is [untraced](bugs/failures-seen-once.md). |
| `test_usage`, `hold` | A missing folder is no longer refused. | It holds. That is the fix, and `test_holder_storage` tests the missing folder. |
| `test_idle_steps` | It no longer said that the drain waits. | It does again. The last step may be either trainer's, and no other. |
| `test_exchange`, `test_large_sums`, `test_streaming_rule`, `test_several_syncs` | One level of error for a half, and means over many draws. | It holds, since sums now round at random. Single sums are still bounded, and bias is newly bounded. |
| `test_rolling` | Its mutant also loses the check of witnesses. | It holds. The mutant has to get past every check. |
| `test_machines` | No machine may have half of the seats, for two. | It holds. That is what surviving a machine needs, and regions are newly tested. |
| `test_joiners`, `test_rescue`, `test_bad_data` | Each gained an expected failure. | Each was narrow, and named an open race. |
| `test_outer`, `test_restore`, `outer/test_checkpoints`, `test_operations`, `test_writers`, `test_restart`, `test_trust`, `test_service`, `cli/test_handover` | They expect what their fixes changed. | They are as strict. |

## After 9819179c

| test | change | verdict |
| --- | --- | --- |
| `test_scrub`, and other tests of scrub ranges | They were deleted, or their stories now have a slow step and no seals. | It holds. Every step is now audited whole, and the simulator, the lab and the independent check each allow no gradient of a flipped state. |
| Two expected failures about flips | They were deleted, though a flip inside `apply` still shows both bugs. | They are back, with such a flip. |
| The simulator's judge | A founder may inherit a run unverified, and a first copy is judged when `join` returns. | It holds. The founder's state is right by definition, and nobody uses the copy earlier. |
| `test_stable`, `test_striped_sums` | The one long gap may be the second, and late stripes are held until the decision. | The bounds are the same. |
| `test_outages` | It counts skipped samples at the epoch's end, when they are now given up. | It is stricter. One bound fell from 24 samples to none. |
| `test_streaming_sampler`, `test_streaming_long_steps` | They undo a sync's division by the weights that it declares. | It holds. `test_kept_work` checks that division by itself. |
| `test_parity` | An ordinary edit of one bit is refused once. | It expects a new refusal, which is the cost of that fix. |
| `ops/closed_job.py` | Another machine with the very same state may found a forced run. | It holds, since the line and the step must both match. |
| Tests of limits that asserted the loss itself | A kill's lost step and damaged seeded state passed as tests. | They are expected failures. A late note and a failed step have gained one. |
| The drills `tie` and `older_restore` | They still expected what earlier fixes had changed. | They follow the manual. All 18 drills then passed once, with parts and a state of 6 MB. |
| A whole draft with room for two | Its expected failure was rewritten with the fix. | It holds. The earlier draft's step must restore, after a failed pull and after a failed save. |
| `test_folders`, a killed save's file | It asserted the bug, and now asserts the fix. | It is stricter. |
| `test_revoking`, a paused standby | An expected failure asked for exit status 1, and its successor asks only that the standby is named and later told. | It is weaker, but the reason holds: [a paused worker and a dead one look alike](bugs/silent-worker-cannot-be-told.md). |
| `test_ruined_statistics` | It counts the steps that both workers share, and not all steps. | Its bound is the same. |

## A bound that passed by its seeds

`test_a_new_proposer_does_not_wait_again_for_those_below_a_silent_head` bounded the whole gap by 2.6 s, and from 7d835eee one of its four seeds took 2.603 s.
That gap includes the step's age when the proposer dies, which is 1.22 to 1.62 s according to the seed. These are simulated seconds over 60 seeds, as the mean and the most.

| commit | whole gap | seeds over 2.6 s | from the death | from the first bid |
| --- | --- | --- | --- | --- |
| 22d16f27 | 2.347, 2.608 | 1 | 0.91, 1.02 | 0.27, 0.34 |
| 8829ff33, where it passed | 2.419, 2.651 | 2 | 1.00, 1.10 | 0.37, 0.47 |
| 8c6a2071, where it failed | 2.413, 2.652 | 3 | 1.01, 1.10 | 0.37, 0.47 |
| 8c6a2071 without the rule under test | 2.827, 3.215 | 45 | 1.42, 1.70 | 0.78, 1.02 |

So 7d835eee slowed nothing. The earlier rise of 0.1 s is about the round trip in which a member says that it has the update, but was not bisected.

The test now has twelve seeds, the old four among them. It allows 1.15 s from the death, where the old bound left 0.99 to 1.38 s and 1.20 s on average.
It also allows only 0.55 s from the first bid and for each later step. The whole gap keeps the promise's bound of 3 s. The change's author wrote this section.

## A second reading, up to 7278b3ea

Another model, which wrote none of these changes, read them. It ran none of them for this.

| test | change | verdict |
| --- | --- | --- |
| `test_holder`, stable holders | A timeout with the replacement held back is an expected failure. | It is weaker, but narrow: the join is checked first, and [the bug](bugs/fresh-replacement-is-held-for-good.md) is open and has its own test. It would also excuse a new cause of holding back, even one that struck every time. |
| `test_bad_data`, `test_nonfinite` | Their stand-in cores have a count of mismatches. | It holds. No assertion changed. |
| `test_flips`, `test_idle_steps`, `test_past_seeds`, `test_pull`, `known/test_stories`, `known/test_peer_joiners` (b3f6a59d) | They gained bounds, cases or a named error. | They are stricter. |
| `test_each_sample_is_trained_on_once` | It skips where it passed in silence. | It is as strict. |
| `transfer/test_peer_joiners` | Any share passes, where both had to serve and their shares had to sum to 0.4. | It is weaker, though the old bound rested on patched rates. The expected failure that has the bound is not strict, so neither test would fail if the shares fell to almost nothing. |
| `test_streaming_joins` | Two tests may end in `JoinRefused`. | It holds, since a wrong copy still fails. The mark is wider than the bug: it also covers the join before the flip, and the checkpoint, whose refusal the entry does not record. |
| The check of gradients (ada15907) | Large states lost their window of 12.5 s. | It is stricter. |
| The drill `tie` | It accepts a repair, or that both stop. | It follows the manual, but cannot tell where the bit flipped. So it would pass if pairs no longer repaired a flip at rest. |
| The drill `older_restore` and its judge (3cdbd54a) | The file may go back after a restore by hand. | It holds. The manual says so, only the pull after the marked restore is excused, and each run's furthest step must still stay. |
| `test_selecting` | Three cases use matched members. | It holds, since unaudited steps are gone. The former case `.a` is kept, and must now wait. |
| `test_life` | A gradient is sent once, and a standby reports once more. | It holds. Both lists are still exact. |
| `test_wrong_states`, three mutants | They now remove the self-check or the first hash. | It holds, since those now save the stories. `test_selecting` still covers `out_of_line` and an empty history of peaks, but no story's mutant does. |
| `another_program_vouches_for_a_joiner` | Its bound went from 30 steps to 3, and back. | It is as strict as at 9819179c. The reason for 30, a turn of scrub ranges, is gone, and no other is given. |
| "A copy has no vote against a seal" | It also asks `weigh` directly. | It holds, and the story's assertions stay. The mutant now shows only that the rule acts, and not that a run needs it. |
| `lab/test_flaws`, `lab/test_unjudged` | A large state's wrong gradient is a violation. | They are stricter. |

## A third reading, up to 784a3c2d

| test | change | verdict |
| --- | --- | --- |
| `test_carrying` | Its stand-ins moved to `tests/data/streams.py`. | It holds. No test changed. |
| `test_safe_stops` | The story in which killed leavers cost one step is gone. | It holds. It asserted the loss, and `test_slow_heirs` asserts the fix. |
| `worker/test_audits` | The tests of scrub ranges and of hashing ahead went with that code. | It holds. Their successor requires every root to see each of the same flips. |
| Both `test_self_check` | One story stops at step 30 for 31, and one patch is gone. | They are stricter, since the difference is now seen in its own step. |
| `scrub_checker.py` | It is deleted. | It holds. It allowed a wrong state one turn of ranges, and the judge now fails an unchecked gradient at its first step. |

## Two independent programs, after 488ae38e

A model that had not written these copies read both.

| program | change | verdict |
| --- | --- | --- |
| The judge of [the main job](the-main-job-under-faults.md) | It orders losses by their syncs, and no longer excuses a wild worker's first offers. | It holds. |
| The finder of [lost samples](bugs/streaming-loses-used-samples.md) | It wants each count to be exactly 1, in place of a threshold on the last weights. | It holds. |

## After 784a3c2d, by independent readers

| test | change | verdict |
| --- | --- | --- |
| The simulator's judge | A copy that the log contradicts is marked as corrupt, and fewer workers may skip a seal. | It is stricter. |
| Two tests of thinning rescue files | They run on a crowded disk. | It holds, since [only then do other runs' files go](bugs/sweep-deletes-rescue-files.md). No test pins the threshold. |
| `test_pruning`, `test_trust`, a resume at another size | They gained cases, or follow a new form. | They are as strict. |
| `test_turnover` | A large state is now walked in each step, where its walk had to be kept. | That is the cost of [a fix](bugs/late-replacement-doubles-memory.md), whose expected failure now passes. |
| `test_streaming_joins` | Two expected failures are gone. If the joiner had to wait, only the flipped bit is compared. | It is stricter about refusals, and weaker about the state in the case that used to be excused. |
| A roll between a device and a CPU | [The founder rests longer](flaky-tests.md). | No assertion changed. It tolerates a slower joiner. |

## A last reading, at 2ccecce9

A model that wrote none of these changes checked the first table against the tests. Its rows hold, with these notes.

| test | verdict |
| --- | --- |
| `test_rates` | It patches nothing by default, its bounds are 2e-3, and it says who is held back. Its cases in lockstep stand beside free ones, or are newer tests. |
| `transfer/test_peer_joiners` | It still accepted any share. Now two of three pairs must meet the old bound, with nothing patched, and the bound for every pair stays an expected failure of the open race. In 80 runs with delays the shares summed to 0.85 to 0.95, against 0.4. |
| `test_streaming_joins` | A joiner that had to wait was compared in one bit. It must now come to hold the sound member's whole state. That passed with the founder's repair forced. |
| `test_holder`, stable holders | Its excuse went with [the fix](bugs/fresh-replacement-is-held-for-good.md), so it is strict again. |
| `test_revoking`, a paused standby | It stays weaker, for [the reason given](bugs/silent-worker-cannot-be-told.md). |
| The drill `tie` | It still accepts either end. `worker/test_self_check` requires the pair's repair. |
| A sync's processor time | Only a benchmark keeps the bound of 1.6 s, so no test would notice a slower sync. |
| `test_limits`, the stand-in for `PyDLL` | It holds. It passes on keywords, and the assertion is the same. |
| `test_stand_in` | It holds. The two new selections together are the old one, and an empty one fails. |
| `Pair` in `tests/cli/handovers.py` | It holds. Its wrapper now returns what the real save does. |
| `test_clean_up` (6a1d74b1) | It holds. One test gained a case. In the other, the staged draft of a pull is now marked as second-hand, and the assertion is the same. |
| `known/test_states`, a wrong declaration | It is seeded, so its expected failure is now strict. That of seed 1500014832 is not, since a seed's story drifts. |

That model wrote the changes in the second and third rows, and nobody else has read them.

Rows 6 and 11 of the loosened tests rest on their first verdicts, and were not read again.

`test_several_syncs` pins the most syncs in a group step. It went from 14 to 12 with [that limit](bugs/bad-data-passes-for-a-new-optimizer.md), and nobody else has checked the change.

## After 87b1b0e9

The second readers read the diffs, and ran few mutants.

| test | change | verdict |
| --- | --- | --- |
| The expected failures of the closed entries | They were deleted. | It holds. Each has a proof, and a sentence in the guarantees. No passing test went with them. |
| `known/test_offers` | It was deleted, since a wrong rate is now refused. | It holds for two of its tests. The third, a wild worker beside others that have finished no step, is a limit in the manual and has no test now. |
| `test_low_majority` | The sound worker is refused by name, where it was to train on. | It holds, as the new promise. It has the same rates and schemes. |
| `test_rates`, `test_replacements`, `test_wild_joiners`, two tests of `None` | They declare `inner_differs` or `filters`. | No limit, workload or assertion changed. |
| `test_inner`, `test_new_optimizers`, `test_reseeding`, `test_runs` | They expect what their fixes changed. | They are as strict. |
| `test_frozen_parameters`, the advice on averaging | It uses a lone worker, since a pair hung now and then. | That hid [a bug](bugs/changed-worker-waits-for-a-donor-that-left.md), which now has an expected failure of its own. |
| `test_recipes`, a slow schedule | It turns off the check that a function only computes. | Its assertions are unchanged. It has had no second reader. |
| `test_streaming_rule`, `test_kept_work`, `test_passes` | Three bounds on 4-bit errors grew by 15/14, and values that must be exact moved to the new levels. | It holds. The levels are that much further apart. |
| `test_checkpoints`, the mask's drift, `test_outer`'s padding rows | They select the 16 levels, or 2 bits. | Their data and bounds are the same. A new test covers masked weights with today's levels. |
| `test_carrying` | The imitation of a trainer is gone, and `test_books` plays the real one. | It has more faults and seeds, and smaller runs: 120 samples, 2 epochs and 4 workers, for 400, 3 and 6. |
| The tests of `roots/`, `test_self_check`, `test_frozen_flips`, `test_one_word`, `test_founders_root` | A changed state no longer wins. | They are as strict, or stricter. |
| `test_notice`, a save beside a repair | Its loop gives the trainer's verdict on a frozen flip, as `commit` does. | Its assertions are unchanged. |
| `test_self_check`, a misbuilt newcomer | The group rests during each pull. | It holds. On a busy machine a step came during one, and that standby rightly had no state to keep. |
| `test_disputed_standby` | It was deleted, since such a standby now stays on offer. | Its successor requires that `recover` asks, for a flip on either side. |
| `test_backup`, `test_lapses` | Their decisions moved to `keeping/test_rules`. | They are as strict. |
| The judge of starts | It requires the asked step of the operator's machine, and accepts any new line at that step from others. | It is stricter for the first, and slightly wider for the others. The seeds in `ONCE_FAILED` probably play other stories now. |
| The simulator's judge, stricter | It fails a recovery that takes a state unasked which its seal contradicts, and a flip that wins though its holder could have found it. | It also counts its excuses as told or silent. |
| The simulator's judge, wider | The only trainer may stop after it has put a bit back. A sound worker may stop if its only rival has gone. A late survivor may give up a copy that it has saved. | Each is narrow, and counts as told. The last has no staged test. |
| Two earlier exemptions of that judge | A flip may undo a copied flip, and a worker that has already left does not count as stopped. | They hold, and `test_judge` stages both. |

## From 8a0477d0 to 092c5836

A model that had not written the changes read the diffs. It ran no mutants, but it ran some of the old tests on the new code, as the rows say.

These are weaker.

| test | change | verdict |
| --- | --- | --- |
| `test_busy_members` | The tests of crowds were written over this file in da8aa771. Its six tests went, and they were the proof of three fixed bugs. | It is a mistake, with no reason. All 16 old cases pass on the new code and are back, and the crowds are in `test_crowded_members`. |
| `test_swarm`, a near standby | The case with small updates picks a neighbor that knows of the standby, where it named `w2`. The bound is still 0.1. | It is weaker. The old case now fails, at 0.133, which is in the range of its seeds above. A neighbor that does not know is left with the case of large updates, and 0.14. |
| `test_holder`, a holder that the joiner was not given | It lowers `source_bytes`, since a state under 4 MiB now dials no peers. | The assertion is the same, but no longer holds for this state with the defaults. The simulator's random stories lower it too. |
| `test_stripes`, the witnesses | With the real waits it accepts two or more, for two or three. | The reason holds, since a fourth is asked once the vote is overdue. `test_roster` pins three and then four on a clock, and the unhurried test still pins three. |
| `test_early_sums`, now `test_deposits` | The early sum is gone, and with it the bound that steps are a fifth shorter. The mutant of an offer that was taken back is now in the simulator's checksum. | No test compares the step's time with and without deposits, though three new ones bound the lag or require the early start. The story of a death keeps its limit, and is stricter about stripes sent twice. |
| `test_slow_links`, a sum's deadline | The member that is left out must give nothing, where it had to have no exchange. | The reason holds, since it now goes on receiving. The contributors are checked as before. |
| `test_shipments`, the order of shards | Two tests ask which shard lands first, where they asked that no byte of the other had come. | The joiner's credit, which stopped the sender there, is gone. They would now pass some interleaving, or any order if the test looks only once both have landed. |
| `test_failed_routes`, `test_striped_sums` | One story in each switches the deadline off, so that its mutant still fails. | Their limits are the same, but they no longer run with the deadline on. |
| `test_credentials` | Two labs meet through a client that checks nothing, and two refusals accept any `TlsError` for a failed verification. | It is slightly weaker. That test now shows only the server's side. |
| `Truth.seem_dead` | A right copy also counts as silent if NATs part it from all who took the step. One that is so parted and has no rank is ignored, and owes no rescue file. | The reason holds, since [no message could reach the leader](bugs/more-fresh-seeds-fail.md). Two silent seniors are still required. `test_seniors` stages the wall, but not the copy with no rank. |
| `World._waits_for_the_dead` | The operator restarts a waiting joiner that knows no live member or holder. The joiner used to give up by itself. | It is narrow, but the restart comes at once, and a joiner that has once waited counts as waiting for the rest of its join. So it would hide one that never gives up. `test_life` pins the ten minutes for a silent group. |
| `World._salvage` | The operator recovers without waiting for a joiner that offers no copy. | The reason holds, since `recover` does not wait either, and the same copies are owed. It has no staged test. |
| `World._choose_unadvised` | The operator prefers a state that nobody suspects to one that more workers hold. | It is fair, since the question marks such a state and now lists it last. Random stories recover from a wrong state less often for it. |

These are as strict, or stricter.

| test | change | verdict |
| --- | --- | --- |
| `Checker.recovered`, early copies | A recovery's origin is checked at every step. An early copy may not be published, have a say or leave a file. | They are stricter. A deposited gradient is judged by the offer that its commit draws on. |
| The judge of starts | A crash no longer excuses a lost word of the operator. | It is stricter. Its 200 s are split in two, and only the new stories with holders may end the wait early. |
| `known/test_sums`, `known/test_fresh_seeds`, `known/test_lone_newcomer` | Their expected failures became other tests, or went with their fixes. | It holds. All 15 old cases pass unchanged on the new code, though two of the seeds now play other stories. |
| `known/test_states`, a donor that left | It moved to `test_lost_donors`. | It is stricter, since it checks the error and the file's mark. |
| `known/test_views`, small arrays | A timed expected failure became a count of calls. | It holds. The old test was not strict, and so could not fail. |
| `test_slow_links`, a slow leader | A leader whose update takes 0.53 s of a period of 0.4 s must now be named, where it must not be. | It holds, as the new promise. A faster case must still go unnamed. |
| `test_slow_learner` | A source that has sent nothing is no longer taken for a slow link. | It holds. That is the fix, and the old case has a few bytes now. |
| `test_life`, `test_seniors`, `test_planner_crowds`, `test_streaming_long_steps` | They pin a time, a cause or a count, or have lost an expected failure. | They are stricter. |
| `ranks/test_loop`, `ranks/test_changes`, `state/test_state`, `test_loans`, `test_several_syncs`, `test_landing` | They expect what is now accepted, refused or kept. The packer's checks went with the packer. | It holds. |
| `test_exchange`, `test_flipped_sums`, `outer/stories.py`, the planner's model and the rest | They follow moved or renamed code, or gained cases. | No limit changed. |

Five more changed after that review, and have had no second reader. The first four had each failed once in a whole run under load.

| test | change | why |
| --- | --- | --- |
| `test_shipments`, the window | It no longer waits for four blocks to be sent before it looks. | Unread sockets took 6 to 13 blocks, and once at most four. Its last lines still show that the window opens by itself. |
| `test_pull`, the witnesses | The single witness is asked before the others exist, and none is given up for lateness. | Whichever member seemed nearest was asked, and that could be the flipped one. |
| `test_carried_runs`, a run that ends under a pull | After `HandedOver` it joins again, as that error says. This is weaker. | If all bytes are already under way, the pull ends and the joiner hears of the handover. `JoinRefused` still fails it. |
| `test_recipes`, a full note | It finds the exact length at which a recipe fits, and checks both sides. | Notes have become shorter. |
| `test_deadlines`, a black hole into a region with a short overlap | It is now an expected failure. | [Two fixes failed](bugs/deaf-region-is-found-in-waves.md). |

## The weaker tests are strict again

A model that had written none of those changes put each back, or replaced it. Three of them had hidden a fault.

| test | now | what it showed |
| --- | --- | --- |
| `test_swarm`, a near standby | It joins through each of the three members, with both sizes of update, and the bound is 0.1 for all. | The "neighbor that knows" was the leader. [No member of another region knew](bugs/other-regions-hear-of-no-standby.md), at 87b1b0e9 either, which is also why the bound had once been raised to 0.14. It is fixed, and the share is at most 0.017. |
| `test_deposits`, a step's time | The early sum's bound is back, for the same job. | It failed: 0.60 s with deposits and 0.46 s without, where the early sum took 0.29 s. It passes now, with the same job and bound. |
| `test_slow_links`, a sum's deadline | The member that is left out must also own no stripe. | It passes, and that member is out after 1.2 s, for 1.6 s at 8a0477d0. But it is tried again in the next step, which takes 7.0 s, for 3.4 s then. Neither test bounded that step. |
| `test_holder`, a holder that the joiner was not given | It patches no threshold, and has a state of over 4 MiB. | It passes. A smaller state dials no peers by design, which `test_crowded_members` pins. |
| `test_shipments`, the order of shards | At every look, no byte of the later shard may have come before all of the earlier. | It passed 80 of 80 with delays. A test that gets no turn for a quarter of a second would still see nothing. |
| `test_failed_routes`, `test_striped_sums` | Each story runs with the deadline on, and then without it for its mutant. | They pass. |
| `test_credentials`, `test_pools` | Two labs meet with the real code at both ends. A `TlsError` counts as a refusal only if it has a verdict on the certificate. | They pass. |
| `test_deadlines`, a black hole into a region | The expected failure had dropped the checks of who counts and who is named. They are back, with an overlap of 16. | It passes. The mutant of `Remedies.left_out` survives at that overlap, so no test needs that rule while the short overlap fails. |
| `test_carried_runs`, a run that ends under a pull | A second case ends the run before any shard is ordered, and accepts no `HandedOver`. | It passed 20 of 20 with delays. |
| `test_books`, for `test_carrying` | Thirty more stories have the old sizes: up to 400 samples, 3 epochs and 6 workers. | They pass. |
| `test_stripes`, the witnesses | It is unchanged. | The reason holds. Only a clock can pin how many are asked, and `test_roster` has one. |
| `test_pull`, the witnesses; `test_shipments`, the window; `test_recipes`, a full note and a slow schedule | They are unchanged. | They hold. Each forces what it had assumed, and asserts the same or more. |

The simulator's judge and operator were not part of this reading.

## From 87b1b0e9 to 8a0477d0, read whole

The same model read every hunk that removes a line from `tests/` or `checks/`, which is 1,270 lines in 109 files, and the changes from 092c5836 to 0d356107. It ran no mutants for this.

| test | change | verdict |
| --- | --- | --- |
| `ops/test_sequences` | It moved to `start/story.py` and `start/test_sequences.py`, and gained crashes, cuts and open jobs. | It holds. After an undo, the live run must descend from the chosen one, where it had to be that run. A question is newly allowed after a crash. |
| `data/streams.py`, `test_carrying`, `test_new_settings` | The imitation of a trainer became `outer/lockstep.py`, which plays the real books. | The assertions are the same, and the stories keep the check at each epoch's end. Only the sizes had been lost, and they are back. |
| `test_backup` | The decisions moved to `keeping/test_rules`. | It holds. A pull that wrote nothing, a second write and a copy that cannot be put back each have a test there. |
| `known/`, and the expected failures in `test_last_step`, `test_hook_errors` and `test_seeded` | They went with their fixes or their closed entries. | No passing test went with them. `test_known_issues` requires a sentence in the guarantees for each closed entry. |
| `test_self_check`, `test_one_word`, `test_founders_root`, `test_judge`, `test_sole_proven_member`, `test_patient_joiners`, `roots/` | A changed state stops or is put back, where it used to stand. Stories that needed a wrong state to win now flip inside `apply`. | They follow the new rule, and check the state that is kept. |
| `checkpoint/test_runs` | The second run is founded from the same dict. | It holds. Another dict is another run now, which the changelog says. |
| `test_outer`, the padding rows | They moved from 4 bits to 2. | It is stricter, since no level is zero there. |
| The rest | They follow moved or renamed code. | No limit, seed or workload changed. |
| `test_mixtures`, `data/labs.py`, after 092c5836 | They gained cases, and do not count samples that a restore has taken out of a batch. | They hold. |

## From 0d356107 to 7210d2e7

The same model read the others' changes in this range. Its own, which are the restored tests above and the split of `test_alone`, are in the next section.

| test | change | verdict |
| --- | --- | --- |
| `test_recover_flip` | The survivor may put the flipped bit back and train on, where it had to stop. | It holds. That line is logged only once the state matches its seal again, and training before it still fails. |
| `test_mixtures`, a lab's last batch | Its two samples are owed, where they were skipped. | It is stricter. |
| `ranks/test_changes`, `outer_device` | It is accepted with several ranks again, and only rank 0 takes room. | It is the test of 87b1b0e9 again. |
| `known/test_sums`, a black hole into a region | The expected failure plays two seeds. | It holds, since it must pass for both before the entry closes. |
| `test_carried_runs`, fresh instances | The holder is up before the trainers start, and no pull may fail first. | It holds, but this test no longer shows that a waiting holder tells a pull why. The next one's `pull` still does. |

## From 0d356107 to 6cbcb265

A model that wrote none of it read every change to an existing test, to the simulator and to the benchmarks' `streamed` and `fault_table`. It played the earlier form of a story wherever this section gives a result, and ran no mutants.

These had become weaker.

| test | change | verdict |
| --- | --- | --- |
| `test_deadlines`, a machine that stops and goes | Its story moved three times, in size, in workers and in the fault's moment. The limit stayed under 14 syncs. | The three earlier stories are back, and pass with lags of 9, 10 and 13. The limit has no margin: 12 workers with the present moment, which no version had, reach 14. |
| `test_deadlines`, knocks during a cut | Another story replaced that of a new voter, and allows one undialable member where that allowed none. | The first story is back beside it, and passes. |
| `known/test_fresh_seeds` | It went with its fixes, and staged tests took its place. | Its six seeds pass, and are now in `test_past_seeds`. That says little, since every seed's story has changed with the simulator's pulls. |
| `test_streaming_rule`, at 2 bits | A row that holds a zero, or padding, may err by half of its largest value, for a third. | It stays weaker, since that is the price of a level for zero. The old bounds fail: 0.5205 against 0.52 for 6,463 values, and 68 of 500 rows with the heaviest tail. Other rows keep them. The last block's bound also drew on a value of the block before, and no longer does. |
| `faults/turnover`, the state | It counted bytes and failed, and then counted each number as one character. | The reason holds, but that would have hidden a number that grows without end, such as a mask. Every 32 digits now count. The new rule has run only with 2,000 instances. |
| `test_outer`, masked weights | Its new cases at 2 bits take 32 steps, for 8, before nine in ten of the other weights must have moved. | It holds. More steps make the check of the masked weights stricter, and 4 bits keep their 8. |
| `test_carried_runs`, fresh instances | It no longer requires a failed pull's reason in the log. | It holds, as above. |

These are as strict, or stricter.

| test | change | verdict |
| --- | --- | --- |
| `streamed/run.py` | The fillers that warm links are scaled like the other sizes. | It holds, and hides nothing: with the old fillers, `test_deadlines`, the simulator's `test_deposits` and `test_fault_table` all pass too. |
| `test_one_word`, the last copy | It flips two bits, for one. | It holds. The story with one bit stays as another test, which requires the right state and no gradient from the flipped one. |
| `Truth.seem_dead` | A walled member with no rank is among those that it gives. | It excuses the same steps, and requires more rescue files. |
| The simulated operator | It restarts no waiting joiner, waits for every owed copy, and heeds a suspect's mark in only half of the seeds. | It is stricter. |
| The simulator's pulls | Random stories take only the turns that real pulls do. Staged ones keep the timer. | It is stricter for the first. No pinned seed can be taken to play the story that it was pinned for. |
| `known/test_sums`, a black hole | It plays more moments, since the first one passes now. | It holds, as the bug is still there. A moment that was listed twice is listed once. |
| Two cuts, the thin leader, a flipped frozen weight, a mask at 2 bits | Their expected failures became passing tests. | The limits are the same. The old tests of the cuts, the leader and the mask pass unchanged, and the other only moved. |
| `test_failed_routes`, `test_holdouts`, `test_deadlines`, under two cuts | Every region must count, where one was muted. | They are stricter. The old story of the names stays, with relays off. |
| `test_swarm`, `test_holder`, `test_shipments`, `test_slow_links`, `test_failed_routes`, `test_striped_sums`, `test_credentials`, `test_pools`, `test_deadlines`, `test_books`, `test_carried_runs` | They were made strict again, as above. | Each is. They gained cases or checks, or lost a patch, and no limit rose. |
| `test_alone` | It became six files. | All 129 of its definitions have the same syntax trees there. |
| `test_early_pull` | The test of a head start came and went with that feature. | It holds. |
| `test_exchange`, `test_flipped_sums`, both `test_deposits`, `faults/mixture` and the rest | They follow moved or renamed code, or gained cases. | No limit, seed or workload changed. The mixture's judge now also compares the weights. |

## Expected failures that pass

A whole run had seven. Its log does not name them, but exactly these seven passed when they were run again. None is shown to be fixed for good, so all keep their marks. The counts are with delays, on a very busy machine.

| test | passed | verdict |
| --- | --- | --- |
| `known/test_views`, a checkpoint under a small budget | 0 of 10, and once without delays | [It is not fixed](bugs/checkpoint-waits-under-a-budget.md). |
| `known/test_views`, a crowd | 4 of 10 | [It is not fixed](bugs/crowd-stalls-training.md). |
| `test_flaws`, the founder's flip at once | 2 of 3 | [The limit](bugs/only-jurors-flip-wins.md) still shows. |
| `test_flaws`, the founder's flip from step 2 | 13 of 13 | It depends on the same race with the founder's seal. |
| `test_networks`, in stripes | 3 of 3 | The simulator's strict test of [the same bug](bugs/joins-behind-nat-are-slow.md) still fails. |
| `known/test_peer_joiners` | 10 of 10 | It has not failed since an earlier fix, but [its entry](bugs/slow-peer-is-not-measured-again.md) has no fix of its own. |
| `known/test_states`, a joiner and later ones | Its one seed | That seed's story has changed, so the test no longer shows [the bug](bugs/joiner-waits-for-later-joiners.md). It needs a staged story. |

## After 81623ec2

| test | change | verdict |
| --- | --- | --- |
| `torch/ranks/test_ring` | It counts six waits between ranks in a step, where it counted five, and one more in the first. | It holds, and the count is still exact. With [the check of frozen weights](bugs/frozen-flip-reaches-offers.md) taken out, the run has just the old 132 waits. |
| `known/test_stories`, the first joiner from outside a NAT | The expected failure began to pass at its one moment, so it plays three more. | It is stricter, with the same limit of 1.4 s. The first moment has a gap of 1.3 s, and the others 4.2 to 4.4 s, so the bug is still there. |
| `start_voters` in `cli/handovers` | It waits for three steps. A test had once killed two workers at step 1, and `recover` then asked about the survivor. | It holds. The manual has `recover` ask about a newcomer whose result no audit has compared, so that start was the test's fault. No assertion has changed. |
| `test_streaming_joins`, the joiner's first offer | The founder commits once before its hashes are counted. | It holds. That commit now hashes the frozen weights with or without a joiner, and the bound on what the join makes it hash is the same. |
| The simulator's judge, a last trainer's stop | It is counted as an excuse even if an earlier audit has named that worker. | It holds. That stop passed before too, uncounted. The run is now marked as tied, as for a worker that was never named, and a new test has both cases. |
| `known/test_states`, a joiner and later ones | It has another seed. | It holds. The old seed's story had changed, and no longer showed the bug. |
| `known/test_sums`, a member that goes on resting | The expected failure became a story in `test_failed_routes`, with a mutant. | It holds. The old seed, 46017198, passes unchanged, and the story allows only 7 s. |
| `test_exchange`, the limit on an overflowing link | It reads the needed rate that the window is sized for, where it read a pace of 1.5 times that. | It holds, since the pace is gone. All five cases are still exact. |
| `known/test_handovers`, a founder behind NAT | It passes, and has moved to `start/test_carried`. | It holds, and the fleet's judge now asks for a start with no person in one more case. |
| `test_link_meter`, `outer/lockstep`, the mutant of the sharers | They follow a renamed field or a new argument. | No limit, seed or workload changed. |
| `assert_equal_states` in `torch/schemes/streaming` | Once the data has ended, plain values are compared only between workers that left at the same step. | It holds, since the empty steps change the books, and the tensors are still compared among all. It is weaker in one way: a worker that left alone at its step has its plain values compared with nobody's. |

## The judge's account of samples, after 25f987ea

[Trials](trials.md) made both tests of `checks/test_judge` fail. A model that did not write them read the failing run's record.
The product was right. The batch (777, 13, 152, 76) failed, its sound half was used, and sample 13 then failed beside two different fillers.
Only 13 was skipped, and its neighbors and fillers were each used once. The judge knew only skips of whole batches, and stopped at that step, which also hid the planted miss.

| rule | was | is |
| --- | --- | --- |
| A skip | Any batch that had failed three times, with all its samples. | Stricter. One sample, after two batches that each failed three times, on a worker that had trained, and held no other suspect. The proofs are then used up. |
| An epoch's end | Every sample was used or skipped. | The missing uses may be in `owed`, which the client now records. A new debt needs a trial at that epoch's end. After a worker has departed only the count is judged, since a killed worker's batch may be in no record. |
| A repeat | More samples lag by two uses than can be out. | The same, but for those that are owed. |

The three old plants are unchanged. Three new ones skip a sound neighbor, skip after one proof, and call a missed sample owed.
The runs' workload and limits are unchanged.

The recorded run never owes a sample, so the rule was also given 150 seeded runs of the real sampler, with 2 to 11 workers and 3,379 epochs, a third of them with deaths.
Its first version blamed at least 33 of them: an owed sample's use in the next epoch hides the debt until that epoch ends. It now blames none, and `checks/test_samples` keeps three such runs.
A supervised run of 105 s, with 17 epochs, 14 departures and 4 samples owed at its end, passed too, and all six plants were caught in it.

## After 81ce9419

Models that had not written these changes read their diffs. They did not run the tests.

| test | verdict |
| --- | --- |
| The simulator's judge, `Doubt.UNTRIED` and `_require_two` | They are looser, as [proof by parts](proof-by-parts.md) requires. In a job with no roots of parts, any member on trial is left out of the comparison. |
| The simulator's judge, a misbuilt winner | It is stricter. It takes `on_trial` from the product, so a product that wrongly stayed on trial would switch it off. |
| `test_self_check`, `everybody_is_proven` | The mutant removes two rules, so it no longer shows that one alone is needed. |
| `test_slow_links`, one slow link | It is weaker than the fix requires. It no longer checks that a link that cannot bring the updates loses its vote. That check is back, with [the fix that it needed](bugs/cut-beside-a-narrow-voter-stops-the-run.md). |
| A departure during a long update | It no longer checked that a leaver's vote moves soon, which hid [a new bug](bugs/leavers-kept-most-votes.md). That has a test now. |
| `fault_pairs`, thin uplinks | The fault was made milder, after 9 of 16 stories had failed with the harsh one. The simulator keeps a link booked for up to 31 s after its heal. With a model that heals at once, none of the 16 failed. The model is mended, and the harsh fault is back as `choked uplinks`. |
| `test_names` | It is stricter on buffers, and no longer checks the order of names. |
| `torch/test_handover` | It gains a count that always runs, and has no outer momentum any more. |
| `connectors/test_same_steps` | It is stricter on samples and restores. Its plain loader fills a short batch as the connector does, so it is no independent check of that. |
| `mixed_stories`, `test_bad_data` and `test_quarantine` | Three checks had become weaker than the trials require, and were tightened again. |

## A second reading of the judge's account of samples

A model that wrote neither compared `checks/samples.py` with the rule that it replaced, and `torch/test_editing` with its version at 81ce9419.

| test | verdict |
| --- | --- |
| The judge, on skips | It is stricter. |
| The judge, on an epoch's end | It was weaker. After any one departure, any number of lost samples passed for the rest of the run if they were called owed. A departure now excuses two batches. That ends after two epochs with no debt, or with a newcomer if fewer than three have departed. A test plants both faults. It stays weaker than the old rule by that allowance, which the product's promise needs. |
| The judge, on repeats | It was weaker, since a large `owed` widened the slack. The judge now counts the lagging samples itself. |
| `torch/test_editing` | It is as strict. The moved code does the same, and the imported `folder` is still set up for all 44 tests. |

The mended rule was given 110 seeded runs of the real sampler, with deaths at random and up to four on one sound batch. Its first version blamed eight: such a batch can stay parked for good if its epoch has no filler, and a trial can outlast its epoch.

## After 67e736cb

A model that had written none of these changes read them up to a7ba5a9a. Where a story had changed or gone, it ran the old form on the new product, except as noted.

| test | verdict |
| --- | --- |
| `test_deadlines`, a machine that stops and goes | It is weaker: the lag may reach 17 steps, and no longer 13. [Waiting out stops](waiting-out-stops.md) costs that in three of four stories, which are expected failures at the old limit. The fourth has the old limit again. It is stricter on who is named. |
| ... members that trail | It had been deleted, which left `Tallies._earlier_lacks` with no test. It is back. Its mutant shows only with the senders' reports switched off, and 0.1 s earlier: the others then wait 3.1 s in place of 0.8. |
| ... knocks during a cut | The cut came 0.3 s later, so that the mutant shows. The old moment passes, and is played again too. |
| ... owners whose far streams stall | It is as strict. Seed 0 now runs with both guards, and seed 4 shows the mutant. |
| ... a full link | Its claim is reversed by design, since such a link now keeps counting while a backlog is repaid. The two new stories have twice the stop and bound the lag. The old story's end still holds. |
| ... a rest in a drain | It is as strict. It sets the long rest that it used to build up, and the old form passes. |
| `test_series`, a backlog and a thin uplink | Both ran only with short steps, so that their mutants show. They run on the unchanged product again too. |
| `test_tight_links`, a silent member | The pause is 2.3 s in place of 1.6, which is now waited out and so drops nobody. It is as strict. |
| `test_lone_founder`, the founder's copies | It no longer took a large crowd's path. It takes both now. |
| ... each update enters a region once | It had been deleted with its rule, and no entry named the cost. It is an expected failure now, for [a new bug](bugs/crowds-updates-cross-regions-often.md). |
| `test_relays` and `test_slow_links` | They are stricter. |
| The new mutants in `test_deadlines`, `test_series` and `test_books` | Each follows a rule that has moved or been replaced. |
| `test_quarantine`, bad batches at the end | It is weaker by one bad sample, which stays owed where it was skipped. Clearing a trial's only filler requires that. No further sound sample is owed. |
| `test_missed_syncs` and `test_several_syncs` | They are as strict. Their exact figures follow the new numbers of open slots and of syncs in a step. |
| `test_editing` and `test_lasting_edits` | They are as strict. They shorten the new wait for a standby to reach their old cases, and new tests cover that wait. |
| Both `test_deposits`, `test_holdouts`, `test_flipped_sums`, `test_streaming_pace`, `test_screening`, `test_orders` and `test_destinations` | They are as strict, and only follow changed interfaces. |
| `test_lengths`, `test_mixtures`, `test_overview` and `test_spot` | They are stricter. |
| The simulator's heal | It is milder, and rightly so: a transfer now speeds up when its link recovers. `fault_pairs` gains three faults, so its seeds draw other stories. The tests name theirs. |
| The simulator's late edges, filler and trainers | They model what the product has gained, and no judge has changed. |
| The judge of samples | It is stricter on departures and repeats, [as above](#a-second-reading-of-the-judges-account-of-samples). It is looser in one way: after a late trial, each epoch's debt is excused until a sample is next skipped. That was only read. |

These expected failures have left `tests/known/`.

| test | verdict |
| --- | --- |
| An outage costs no owner its stripes | Its story had lost the check on owners, which had moved to another fault. It has that again. |
| A skip past a crowd of joiners | It is weaker. The count now comes from `dealt`. With a count of used samples the old form still fails, and [its entry](bugs/crowd-of-joiners-reaches-past-a-skip.md) shows why that cannot be exact. |
| A plain DiLoCo edit that outlasts the group's patience | It is weaker. The edit had to reach the joiner, and now [its trainer raises and saves it](bugs/very-long-edit-ties-with-a-joiner.md). The old form was not run, since the new one asserts its opposite. |
| The other two edits, the preempted founder, the unsaved skip, the founder's seats and the slow route | They were rewritten, and each old form passes too. |
| A sync's cost for each part | It now counts lines of Python, and no longer the encoded values. So native work that grows with the parts passes. It was only read. |
| The narrow voter and the owed batches | They are stricter. They were only read. |
| All others | They moved with their stories and limits unchanged. |

## With the drains and the long steps

| test | change |
| --- | --- |
| `ops/test_every_role` | An observer may now send `Queue`, as `ops/test_roles` requires of every request of a pull. |
| `test_fixed_roles`, long steps | Its story has gained a fitful member, since only those now bring long steps. A new test has the old story, and requires short ones. |
| `simulator/test_handover` | Its hosts declare whether they keep a copy, since `Handover.trainers_keep` is gone. The assertions are the same. |
| `test_deadlines`, a full link | Its backlog lasts 10 s and not 8, with the same limits. With short steps the shorter one no longer needed its rule. |
| `test_failed_routes`, former sharers | The story is the same. Its mutant also takes out the wariness of strangers, which now ends those waits too. |
| `outer/test_counted`, dropouts | It went with its class. `simulator/test_drains` and `test_handover` have its cases, for the view. |

A model that wrote none of these read the first three and the last, and found them as strict as before, but for the observer's new message. Nobody else has read the fourth and fifth.
