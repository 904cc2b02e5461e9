# Bugs

One entry for each bug: who found it, how it showed, its cause, the fix or what was tried, what that cost, and its test.
[The README](../../README.md#known-issues) and [the manual](../../docs/known-issues.md) list those that are open or limits.
A closed one has a proof that it cannot be fixed, or loses nothing, and [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

| rank | meaning |
| --- | --- |
| 1 | It loses data, gives a wrong answer, opens a hole or ends the run, in the main job or for a run's last copy. |
| 2 | Any other loss, wrong answer or hole |
| 3 | Any other crash or hang |
| 4 | Any other broken promise |

## Group

| rank | bug | status |
| --- | --- | --- |
| 1 | [A failed route between two regions started a duel of leaders](failed-route-starts-a-duel.md) | Fixed |
| 1 | [A flipped bit in one owner's sum ruined every state](flipped-bit-in-owner-ruins-all.md) | Fixed |
| 1 | [A hung trainer that inherited the run counted as another copy](hung-heir-counts-as-a-copy.md) | Fixed |
| 1 | [A leave just after a silent death gave the votes to the dead](leaver-hands-the-run-to-the-dead.md) | Fixed |
| 1 | [A leaver could give the only vote to a frozen worker whose bytes were still arriving](leaver-hands-the-vote-to-a-frozen-sender.md) | Fixed |
| 1 | [A leaver gave up after 5 s while its last update was still moving](last-update-never-arrives.md) | Fixed |
| 1 | [A leaver that was once evicted did not wait for the last step to arrive](once-evicted-leaver-drops-last-step.md) | Fixed |
| 1 | [A member whose address stopped working was never found hidden](lapsed-address-goes-unnoticed.md) | Fixed |
| 1 | [A passing shortage of memory ended a sidecar that was sending or accepting](link-without-memory-ends-the-sidecar.md) | Fixed |
| 1 | [A passing shortage still ended every member in a sync or a save](shortage-ended-syncs-and-saves.md) | Fixed |
| 1 | [A replacement with a preempted machine's IP address stalled the run](reused-ip-stalls-the-run.md) | Fixed |
| 1 | [A standby lost the last step when the workers left in good order](standby-loses-last-step.md) | Fixed |
| 1 | [A survivor that the group had stopped waiting for lacks the last steps](unawaited-heir-lacks-the-last-steps.md) | Open |
| 1 | [A survivor that woke after `recover` stayed in the old run for good](late-waker-never-joins.md) | Fixed |
| 1 | [A voter that came back from a short pause threw its vote away](returning-voter-gives-up-vote.md) | Fixed |
| 1 | [A worker that went just after it had come ended a run that was still gathering](early-leaver-ends-a-founding.md) | Fixed |
| 1 | [An orderly leave stopped the run while the heir was sending a gradient](leave-behind-a-slow-gradient-ends-run.md) | Fixed |
| 1 | [Behind NAT, an evaluation on the only open member stopped the run for good](busy-open-member-ends-the-run.md) | Fixed |
| 1 | [Beside stable standbys, a change of the gradients' length was refused for ever](length-change-beside-stable-standbys.md) | Fixed |
| 1 | [Dead voters were not replaced while the other voters' uplinks were full](vote-waits-behind-a-gradient.md) | Fixed |
| 1 | [Leavers kept their votes until slow gradients had crossed, so the end of their notice stopped the run](leavers-outstay-their-notice.md) | Fixed |
| 1 | [Leavers were killed before heirs on slow downlinks had the votes or the last step](leavers-killed-before-slow-heirs-hear.md) | Fixed |
| 1 | [Losing the largest hidden lab while the only open member hangs stops the run](largest-lab-dies-during-a-hang.md) | Closed |
| 1 | [Of two members, a busy voter resigned in favor of one that had just died](busy-voter-hands-the-run-to-the-dead.md) | Fixed |
| 1 | [One failed link to the proposer stopped a lone worker](one-link-stops-a-lone-worker.md) | Fixed |
| 1 | [Restarted workers counted as the dead voters whose addresses they had](restarted-workers-block-recover.md) | Fixed |
| 1 | [Stable members got their votes only with the next step](stable-members-wait-for-a-step-to-vote.md) | Fixed |
| 1 | [Stable standbys that fell behind together all threw their votes away](busy-stable-standbys-end-the-run.md) | Fixed |
| 1 | [The last open member kept the only vote while its trainer hung, so killing it stopped the run](hung-open-member-keeps-the-only-vote.md) | Fixed |
| 1 | [The last step was lost if a voter had skipped it, and another was still receiving it](voter-that-jumped-counts-as-a-holder.md) | Fixed |
| 1 | [The two spare voters of a hang could be in two labs of one region](spare-voters-span-two-labs.md) | Fixed |
| 1 | [The woken open member took the only vote, gave up its place, and the run stopped](woken-open-member-takes-the-vote-and-dies.md) | Fixed |
| 1 | [Two labs with one private subnet stopped the run for good](two-labs-one-subnet-stop-the-run.md) | Fixed |
| 1 | [Under DiLoCo a joiner had no vote until its first round ended](diloco-joiners-get-no-vote.md) | Fixed |
| 1 | [Votes went to newcomers that nobody could dial](proposer-dies-beside-hidden-voters.md) | Fixed |
| 1 | [While the founder gave no gradient, every other was thrown away](founder-without-gradient-silences-all.md) | Fixed |
| 1 | [While the only open member hung, a small lab could get the majority](small-lab-takes-the-votes-during-a-hang.md) | Fixed |
| 1 | [While the other jurors gave no gradient, one of a wrong length reached every `apply`](idle-jurors-let-one-wrong-length-end-all.md) | Fixed |
| 1 | [With a lab mate first in `neighbors`, a second lab could not join](near-neighbor-drops-the-label.md) | Fixed |
| 1 | [Workers advertised temporary IPv6 addresses, which lapse](temporary-ipv6-address-ends-run.md) | Fixed |
| 1 | [Workers in containers with one private address could not train together](containers-share-an-address.md) | Fixed |
| 1 | [`recover` dropped the steps that a hung heir had yet to apply](recover-drops-a-hung-heirs-steps.md) | Fixed |
| 2 | [A bit that flipped in a sum, and stayed within the bound, was applied by every member](small-flip-in-a-sum-is-applied.md) | Fixed |
| 2 | [A leader that rests waits for its children for good](resting-leader-waits-for-its-children.md) | Fixed |
| 2 | [A leader's flipped total replaced everybody else's right one](leaders-total-replaces-the-right-one.md) | Fixed |
| 2 | [A learner never asks a member that has stalled, although that member waits for it](learner-shuns-a-stalled-leader.md) | Fixed |
| 2 | [A leaver kept no file of a step that had yet to reach those who stay](leaver-kept-no-file-of-an-unheard-step.md) | Fixed |
| 2 | [A lone worker that was restarted under its name was never in `departed`](restarted-lone-worker-never-departs.md) | Fixed |
| 2 | [A misbuilt newcomer sets the gradients' length while the founder has yet to give any](misbuilt-newcomer-sets-the-first-length.md) | Closed |
| 2 | [A newcomer that lacked descriptors accused all voters, and became the only one](one-accuser-takes-every-vote.md) | Fixed |
| 2 | [A paused lone worker took steps beside the run that its standby had begun](paused-lone-worker-splits-from-recovered-standby.md) | Fixed |
| 2 | [A paused sole voter trained on beside the recovered run](paused-sole-voter-trains-on-unwarned.md) | Fixed |
| 2 | [A small region on more machines held most of the votes](small-region-holds-the-majority.md) | Fixed |
| 2 | [A standby that led crashed just after every trainer had died](leader-crashes-with-no-ranked-member.md) | Fixed |
| 2 | [A sum in stripes went unchecked if one checksum was missing](sum-without-a-checksum-goes-unchecked.md) | Fixed |
| 2 | [After a stall, a sum in stripes was confirmed before two thirds of the members held it](stalled-sum-is-confirmed-before-it-spreads.md) | Fixed |
| 2 | [Weights of 1e-25 gave a mean that was 40% wrong, or zero](tiny-weights-give-a-wrong-mean.md) | Fixed |
| 2 | [When one of a pair raises, the other can be told that every member has left](leaver-ends-its-live-partner.md) | Fixed |
| 2 | [While a founding waited for latecomers, only the founder voted](founder-votes-alone-while-it-waits.md) | Fixed |
| 2 | [`recover` cannot say which of two programs is the run's, and the larger camp may be wrong](recovery-cannot-name-the-runs-program.md) | Closed |
| 2 | [`recover` split the run although it had reached every member](recover-with-nobody-missing-splits-the-run.md) | Fixed |
| 2 | [`used` and `departed` were wrong once every ranked worker had gone](all-workers-gone-is-told-wrongly.md) | Fixed |
| 3 | [A black hole, a machine that stops and goes, or a thin uplink slowed every sync, unnamed](bad-link-slows-every-sum.md) | Fixed |
| 3 | [A brief cut during a join is taken for slow links](brief-cut-is-taken-for-slow-links.md) | Fixed |
| 3 | [A crowd that came during a large step stopped the run for good](crowd-swamps-the-voters.md) | Fixed |
| 3 | [A cut left a region out for as long as it lasted, if the voter that reached everybody was slow](slow-mediator-leaves-a-region-out.md) | Fixed |
| 3 | [A cut stops the steps if the only link to both sides is too narrow for the updates](cut-beside-a-narrow-voter-stops-the-run.md) | Fixed |
| 3 | [A damaged message could make a learner ask for a terabyte](listed-size-is-believed.md) | Fixed |
| 3 | [A dead peer delays each of a joiner's updates, so that it is never admitted](dead-peer-delays-every-update.md) | Fixed |
| 3 | [A founder that nobody could dial could vote for a run's first two seconds](hidden-founders-take-seats.md) | Fixed |
| 3 | [A hidden lab stood still while the woken open member replayed](lab-waits-for-the-woken-members-replay.md) | Fixed |
| 3 | [A holder with a thin link that took the lead set the pace of every sync](thin-leader-sets-the-pace.md) | Fixed |
| 3 | [A join through a donor that had just started was refused after 30 s](description-overtakes-the-opening.md) | Fixed |
| 3 | [A joiner that was cut off stayed stalled beside a neighbor that trained](cut-off-joiner-stays-stalled.md) | Fixed |
| 3 | [A joiner waits for each dead member in turn to be its third witness](joiner-waits-for-each-dead-witness.md) | Fixed |
| 3 | [A leader that could not pull kept every audit from deciding](repairing-leader-blocks-every-audit.md) | Fixed |
| 3 | [A leader that lacked descriptors made each step take 9 s](short-leader-stalls-every-sum.md) | Fixed |
| 3 | [A long check saw growing memory, and one stall](sidecars-may-grow.md) | Fixed |
| 3 | [A machine that never ceased to stop never counted again](starved-member-is-never-tried.md) | Fixed |
| 3 | [A member that was named as slow lost its vote, and two deaths among five then stopped the run](slow-members-cost-two-votes.md) | Fixed |
| 3 | [A process can hang for good when it frees the sending end of a transfer](freed-outlet-can-hang.md) | Fixed |
| 3 | [A region behind a cut never asked the slower voter that reached it](region-behind-a-cut-asks-no-slower-voter.md) | Fixed |
| 3 | [A repaired worker followed only dead members, if its donor withdrew just after serving it](repair-follows-only-the-dead.md) | Fixed |
| 3 | [A run that was recovered from a joiner waited for that joiner's dead witness](recovered-joiner-waits-for-a-witness.md) | Fixed |
| 3 | [A short outage of the whole network slowed the syncs for minutes](short-outage-collapses-the-syncs.md) | Fixed |
| 3 | [A shortage of descriptors at its first event loop aborted the process](first-event-loop-aborts.md) | Fixed |
| 3 | [A socket that was made during another thread's fork reached the child](socket-made-during-fork.md) | Fixed |
| 3 | [A stable standby with a slow link kept the lead, unnamed](slow-standby-keeps-the-lead.md) | Fixed |
| 3 | [A stalled worker dialled a replaced neighbor without pause](stalled-worker-floods-replaced-neighbor.md) | Fixed |
| 3 | [A standby stayed in a recovered run that had ended, beside a second recovery](second-recovery-strands-a-standby.md) | Fixed |
| 3 | [A standby was never promoted while an older one had no `wanted_size`](standby-waits-behind-another.md) | Fixed |
| 3 | [A standby whose members had left never asked its neighbors](standby-never-asks-its-neighbors.md) | Fixed |
| 3 | [A standby whose trainer hung kept the next one from being promoted](hung-standby-blocks-promotions.md) | Fixed |
| 3 | [A step in which the optimizer does not run counts as proof of a joiner's `apply`](skipped-step-proves-a-joiners-apply.md) | Fixed |
| 3 | [A step waited for as long as some uplinks crawled, and a stalled sum for its last copy](waits-without-a-deadline.md) | Fixed |
| 3 | [A step waited without a deadline for a named member that could not get the last total](step-awaits-a-trailing-member-for-good.md) | Fixed |
| 3 | [A stream stood still when a deal took its edge up again](stream-stands-still-after-a-new-series.md) | Fixed |
| 3 | [A stream that led back to its own end counted as open](stream-reaches-its-own-end.md) | Fixed |
| 3 | [A stream that only its sender saw end slows every step](half-open-stream-slows-every-step.md) | Fixed |
| 3 | [A sum hung for two minutes after a leader with a thin uplink had handed over](sum-hangs-after-a-thin-leader-hands-over.md) | Fixed |
| 3 | [A trainer that woke when its members had left never asked its neighbors](woken-trainer-never-asks-neighbors.md) | Fixed |
| 3 | [A worker behind NAT never finds a group whose members were all replaced while it was away](hidden-worker-knows-no-member.md) | Limit |
| 3 | [A worker that has lost track of the run tries only a member that has left](lost-worker-tries-only-a-member-that-has-left.md) | Fixed |
| 3 | [A worker that was away while all whom it knew were replaced never found the group](absent-worker-knows-no-member.md) | Fixed |
| 3 | [A worker that was dropped for hanging is never called back](worker-dropped-for-hanging-is-never-called.md) | Fixed |
| 3 | [A worker with nobody to ask for a witness used a whole core for 10 s](witness-search-spins.md) | Fixed |
| 3 | [After a firewall forgot its connections, sums stalled and a sound member was called slow](forgotten-streams-stall-a-sum.md) | Fixed |
| 3 | [After a hang and a short cut, a hidden member evicted everybody and locked out the open ones](hidden-member-evicts-both-open-ones.md) | Fixed |
| 3 | [After one `next_length` the length could never change by vote, and one worker could set it](next-length-sticks.md) | Fixed |
| 3 | [After one long evaluation, a hung trainer stopped the group for 45 s](evaluation-lengthens-the-wait-for-a-hang.md) | Fixed |
| 3 | [An evicted worker was never called again once its firewall had refused](one-refusal-ends-the-calls.md) | Fixed |
| 3 | [Each orderly leave began a sum in stripes again](each-leave-begins-the-sum-again.md) | Fixed |
| 3 | [Hidden heirs with full downlinks did not get the votes within a short notice](hidden-heirs-miss-the-handover.md) | Fixed |
| 3 | [In a small region on tight links, one slow link can lower the pace for minutes](slow-link-overloads-a-small-region.md) | Open |
| 3 | [Leavers that stayed for their sum could take the majority with them](leavers-kept-most-votes.md) | Fixed |
| 3 | [On an overloaded machine, members that could be dialled were called hidden](lagging-worker-finds-members-hidden.md) | Fixed |
| 3 | [On too few cores, no sum in stripes ever ended](starved-members-finish-no-sum.md) | Fixed |
| 3 | [One expired certificate made every step of the group take 5 s](one-expired-member-slows-all.md) | Fixed |
| 3 | [One slow route drives a sound region out, although a third region reaches both](slow-route-drives-a-region-out.md) | Fixed |
| 3 | [SIGUSR2 to a job's processes ended the sidecar](sigusr2-ends-the-sidecar.md) | Fixed |
| 3 | [Short stops that wander over the machines cost a quarter of the syncs' pace](starved-members-set-the-pace.md) | Open |
| 3 | [Starting the metrics server froze the sidecar for a lookup](metrics-wait-for-name-server.md) | Fixed |
| 3 | [Streams were dialled at an address that did not work](dual-stack-names-stall-sums.md) | Fixed |
| 3 | [Survivors pulled, again and again, a step that they could not replay from](survivors-pull-a-useless-step.md) | Fixed |
| 3 | [The founder's death in a run's first seconds stopped it, if most other founders were hidden](founder-is-the-only-voter-for-longer.md) | Fixed |
| 3 | [The only open member cannot come back once hidden members have evicted it](dropped-open-member-cannot-return.md) | Fixed |
| 3 | [The only open member could not come back if it was too far behind to replay](open-member-too-far-behind-cannot-return.md) | Fixed |
| 3 | [Two busy trainers of three lost their votes after 5 s](busy-majority-loses-its-votes.md) | Fixed |
| 3 | [Two live workers with one certificate and one address broke each other's links](namesakes-at-one-address.md) | Fixed |
| 3 | [Two workers with one certificate evicted each other for ever](twins-never-told.md) | Fixed |
| 3 | [Under two cuts between regions, a sound region was left out and nobody was named](two-cuts-leave-a-region-out-unnamed.md) | Fixed |
| 3 | [While routes failed, a sound member went on resting though a voter reached it](cut-off-member-stays-resting.md) | Fixed |
| 3 | [While the last open member hung, a paused member of a lab never came back](kept-open-member-locks-out-the-paused.md) | Fixed |
| 3 | [With long steps, members that had joined long ago had no vote](long-steps-keep-members-from-voting.md) | Fixed |
| 3 | [With small offers, a worker that was cut off for 12 s stayed out for 30 s more](cut-worker-stays-out.md) | Fixed |
| 3 | [`close` returned while the sidecar still held the port](close-returns-with-port-held.md) | Fixed |
| 3 | [`interrupt` did not end a whole pull](interrupt-waits-for-the-pull.md) | Fixed |
| 3 | [`poll` waited while its worker had to pull the state](poll-waits-for-a-pull.md) | Fixed |
| 3 | [`poll` waited without limit once its worker had been dropped](poll-waits.md) | Fixed |
| 3 | [`recover` started from a member that nobody could dial](recover-starts-from-a-hidden-member.md) | Fixed |
| 4 | [A dropped worker in a lab of its own waits for as long as the only open member hangs](paused-worker-waits-for-a-hung-open-member.md) | Open |
| 4 | [A founder on IPv6 alone advertised its bare host name](ipv6-founder-is-hidden.md) | Fixed |
| 4 | [A group in which no member held the state showed no stall for five of its steps](stateless-group-shows-health.md) | Fixed |
| 4 | [A handshake that was given up logged "Fatal error on SSL protocol"](abandoned-handshake-logs-an-error.md) | Fixed |
| 4 | [A hidden member gets its roles back although later joiners cannot dial it](hidden-mark-lapses-beside-later-joiners.md) | Fixed |
| 4 | [A joiner and a member that had left waited for each other for 5 s](joiner-and-leaver-wait-for-each-other.md) | Fixed |
| 4 | [A joiner shares the same old copy four times, and is refused](joiner-shares-a-copy-that-is-too-old.md) | Fixed |
| 4 | [A joiner that fell out of the log was refused for slow links that were never tried](paused-joiner-is-refused-for-slow-links.md) | Fixed |
| 4 | [A joiner whose `apply` is not separable fetched every byte three times](inseparable-apply-pulls-three-times.md) | Fixed |
| 4 | [A large crowd's updates enter a region several times](crowds-updates-cross-regions-often.md) | Open |
| 4 | [A leader whose thin link had not been timed could blame its only neighbor](thin-leader-blames-its-neighbor.md) | Fixed |
| 4 | [A member that stood aside was still out 30 s after its link had mended](mended-link-keeps-a-member-aside.md) | Fixed |
| 4 | [A newcomer reported a stall when steps took 30 s](newcomer-calls-a-slow-run-stalled.md) | Fixed |
| 4 | [A newcomer that everybody can dial waited 2.5 s for its rank](dialable-newcomer-waits-for-knocks.md) | Fixed |
| 4 | [A newcomer that only its own lab can dial passes for open](newcomer-is-tried-only-by-voters.md) | Fixed |
| 4 | [A pause broke a stream that was connecting](pause-breaks-a-connecting-stream.md) | Fixed |
| 4 | [A refused twin's second start ended the sound worker](restarted-twin-ends-the-incumbent.md) | Fixed |
| 4 | [A region that stops receiving can outlast a short overlap](deaf-region-is-found-in-waves.md) | Fixed |
| 4 | [A request for a handover flooded a group that had no majority](pending-handover-floods-a-stopped-group.md) | Fixed |
| 4 | [A sound member could rest for up to 20 s beside a joiner whose streams fail](member-rests-beside-a-failing-joiner.md) | Fixed |
| 4 | [A sound member rested because it could not dial an owner behind another NAT](hidden-owner-keeps-its-stripes.md) | Fixed |
| 4 | [A standby that wakes from a hang promoted itself into a full group](woken-standby-overfills-the-group.md) | Fixed |
| 4 | [A standby uses a whole core while every other member is dead](standby-redials-the-dead.md) | Fixed |
| 4 | [A step that a joiner has just missed costs it a round trip for each donor](missed-step-costs-a-round-trip-for-each-donor.md) | Fixed |
| 4 | [A thin uplink could fail to learn that it was thin](thin-uplink-is-excused.md) | Fixed |
| 4 | [After a recovery's origin had died, the next `recover` took half a minute](second-recovery-waits-for-the-dead-origin.md) | Fixed |
| 4 | [After an outage, a member that was still away had the sum begun again ten times a second](plans-storm-after-an-outage.md) | Fixed |
| 4 | [An overdue step was blamed on the gradients of nobody](overdue-step-names-nobody.md) | Fixed |
| 4 | [An owner whose uplink had become thin kept its open slots](thin-owner-keeps-its-open-slots.md) | Fixed |
| 4 | [Dead stable standbys held up the promotions for a second after a preemption](dead-standbys-hold-up-promotions.md) | Fixed |
| 4 | [Founders behind one NAT cleared each other's marks](hidden-founders-clear-each-others-marks.md) | Fixed |
| 4 | [If most trainers hung, the sound ones waited for over 30 s](most-trainers-hang-for-half-a-minute.md) | Fixed |
| 4 | [In a region of several NATs, a hidden member could pass for open again](hidden-mark-lapses-among-several-nats.md) | Fixed |
| 4 | [In a region of two, a fast link was measured at its slow neighbor's rate](fast-link-is-measured-by-a-slow-neighbor.md) | Fixed |
| 4 | [Of two members with one certificate, the earlier one was ended](twin-ends-the-incumbent.md) | Fixed |
| 4 | [One of several joiners pulled twice, and was admitted a step late](joiner-waits-a-step-for-admission.md) | Fixed |
| 4 | [One of three members that could not receive the updates pulled again and again](slow-third-member-pulls-in-a-loop.md) | Fixed |
| 4 | [The first joiner from another hidden lab lost its first gradient, and was blamed for a slow link](first-outsider-is-taken-for-slow.md) | Fixed |
| 4 | [The first joiner from outside a NAT waits over 10 s for its rank](first-outsider-waits-for-the-marks.md) | Fixed |
| 4 | [The note of a late gradient reaches nobody](late-note-is-lost.md) | Closed |
| 4 | [Two faults in a row can cost more than 3 s](two-faults-in-a-row-add-up.md) | Open |
| 4 | [Under two cuts between regions, one region's work did not count](two-cuts-leave-a-region-out.md) | Fixed |
| 4 | [With steps of over two minutes, a member on a slow link had every gradient thrown away](slow-link-is-cut-from-every-long-round.md) | Fixed |
| 4 | [With the core API's `period_s`, a link that the updates filled by three quarters could rest for good](nearly-full-link-rests-for-good.md) | Fixed |

## States

| rank | bug | status |
| --- | --- | --- |
| 1 | [A checkpoint or a joiner got a standby's seeded state, which was that of the day it joined](standby-describes-stale-buffers.md) | Fixed |
| 1 | [A copy of a flipped juror counted as its second witness](copy-seconds-flipped-juror.md) | Fixed |
| 1 | [A damaged last copy got only one try at a rescue file](failed-rescue-is-final.md) | Fixed |
| 1 | [A dict at two paths was restored with the last path's values at both](shared-dict-restores-wrong.md) | Fixed |
| 1 | [A donor passed for a second witness, so one juror's flipped bit could become the run's](donor-passes-for-a-second-witness.md) | Fixed |
| 1 | [A flipped constant buffer was trained on for many steps](constant-buffers-flip-reaches-offers.md) | Fixed |
| 1 | [A join that spanned a new overlap returned arrays that were not tied](overlap-made-during-join.md) | Fixed |
| 1 | [A joiner loaded a dead run's state, and was refused by the live one](leftover-neighbor-blocks-joins.md) | Fixed |
| 1 | [A juror that voted twice made its flipped bit the run's](reset-makes-a-flip-the-runs.md) | Fixed |
| 1 | [A juror whose link was reset voted twice for a checkpoint](reset-witness-votes-twice.md) | Fixed |
| 1 | [A load cut the program's own set off from the state](set-is-not-loaded-in-place.md) | Fixed |
| 1 | [A numpy string in the state ended every worker](numpy-string-ends-every-worker.md) | Fixed |
| 1 | [A promoted standby's edit was not logged, and died with it](heirs-edit-is-not-logged.md) | Fixed |
| 1 | [A recovery ended the replacement that was waiting to join](recover-ends-waiting-replacement.md) | Fixed |
| 1 | [A repair could put a later state back as an earlier step](late-copy-is-put-back-as-an-earlier-step.md) | Fixed |
| 1 | [A repair mended a copy of a read-only array, and the program kept the flip](repair-detaches-a-locked-array.md) | Fixed |
| 1 | [A repair replaced a member's seeded state by a donor's](repair-overwrites-own-seeded.md) | Fixed |
| 1 | [A repair with no room for its copy overwrote the last state](repair-without-copy-loses-the-run.md) | Fixed |
| 1 | [A second try to found a restored run made it unjoinable](busy-port-makes-run-unjoinable.md) | Fixed |
| 1 | [A standby's promotion reloaded its whole state with an older step's placement](promotion-reloads-with-stale-placement.md) | Fixed |
| 1 | [A state of one's own in another order was loaded with its arrays swapped](own-state-in-other-order-is-swapped.md) | Fixed |
| 1 | [A trainer that left soon after a declared edit took the run with it](leaving-after-an-edit-loses-the-run.md) | Fixed |
| 1 | [A worker that could dial only one juror took that juror's wrong state for verified](one-word-copy-is-not-compared.md) | Fixed |
| 1 | [A worker that was pulling gave a peer a shard that it lacked](repairing-worker-gives-an-emptied-shard.md) | Fixed |
| 1 | [After a catch-up, a gradient from a flipped state passed the audit](flip-after-catching-up-is-used.md) | Fixed |
| 1 | [An array that gained an earlier path was no longer loaded in place](second-path-detaches-array.md) | Fixed |
| 1 | [Checkpoints had older seeded state than their writer could have had](checkpoints-have-stale-seeded-state.md) | Fixed |
| 1 | [Holders went on without the last trainer's declared edit](holders-go-on-without-an-edit.md) | Fixed |
| 1 | [Just after a recovery, the origin's flipped bit beat a standby with the right state](flip-after-recover-wins.md) | Fixed |
| 1 | [One flipped bit ended a run of two, although a new standby held the right state too](one-donor-and-one-witness-count-as-one.md) | Fixed |
| 1 | [The log confirmed a checkpoint with a flipped frozen weight](log-confirms-a-flipped-frozen-weight.md) | Fixed |
| 1 | [Two copies of a flipped bit outvoted the root that their donor had given](two-copies-of-a-flip-win.md) | Fixed |
| 1 | [With the cycle collector off, memory grew at every step](collector-off-leaks-every-step.md) | Fixed |
| 2 | ["Nothing was loaded" was said of arrays that had been overwritten](mismatch-after-overwriting.md) | Fixed |
| 2 | [A DiLoCo's standby was promoted with the buffers of the day that it joined](promoted-diloco-standby-keeps-stale-seeded.md) | Fixed |
| 2 | [A `pull` during `recover`'s question replaces the root that was compared](pull-replaces-the-compared-root.md) | Fixed |
| 2 | [A bit that flipped between `restore` and `found` became the run's](flip-after-restore-becomes-the-run.md) | Fixed |
| 2 | [A checkpoint from outside a NAT could hold the one open juror's flipped bit](checkpoint-from-outside-rests-on-one-word.md) | Fixed |
| 2 | [A commit that had paused sent the next gradient in the place of its own](resumed-commit-sends-an-overwritten-gradient.md) | Fixed |
| 2 | [A copy broke a pair's tie, and decided a recovery](one-word-is-taken-for-a-majority.md) | Fixed |
| 2 | [A copy of a copy counted as a second vote](copy-of-a-copy-is-a-second-vote.md) | Fixed |
| 2 | [A flip in a float32 sum that passed for rounding was applied by every worker](slight-flip-in-a-sum-is-applied.md) | Fixed |
| 2 | [A flip in a waiting gradient, or inside a quantized addition, was applied by every worker](flip-beside-a-sums-checksums-is-applied.md) | Fixed |
| 2 | [A flip in frozen weights before a worker's first commit was missed](first-steps-frozen-flip-is-missed.md) | Fixed |
| 2 | [A flip inside streaming's outer step won where too few others could outvote it](streamings-outer-step-is-computed-once.md) | Fixed |
| 2 | [A flipped bit passed for the program's own change](flip-passes-for-the-programs-change.md) | Fixed |
| 2 | [A founder whose bit flips twice gives up its right copy](second-flip-undoes-the-first.md) | Fixed |
| 2 | [A join returns one donor's flipped bit although a second juror came within reach in time](second-juror-is-asked-only-once.md) | Fixed |
| 2 | [A join that hears only one proven member can return its flipped bit](join-hears-only-a-flipped-member.md) | Fixed |
| 2 | [A joiner accepted a copy that the log had already contradicted](right-copy-is-given-up-unchecked.md) | Fixed |
| 2 | [A joiner could go on without the only trainer's edit](joiner-trains-during-an-edit.md) | Fixed |
| 2 | [A joiner ignored a stronger run that answered during its pull](joiner-ignores-a-late-run.md) | Fixed |
| 2 | [A kill before any standby had pulled an edit stopped the run](kill-before-an-edits-pull-stops-the-run.md) | Fixed |
| 2 | [A large state's wrong gradients count until its spot comes](large-states-wrong-gradients-count.md) | Fixed |
| 2 | [A load detached an array because the one that it had replaced once had a second path](twin-dropped-detaches-array.md) | Fixed |
| 2 | [A load detached an array whose second path had been rebound](twin-rebound-detaches-array.md) | Fixed |
| 2 | [A lone streaming worker kept a flipped plain value](streamings-values-are-not-sealed.md) | Fixed |
| 2 | [A lone worker's change of several values passed for one flipped bit](many-bits-pass-for-one-flip.md) | Fixed |
| 2 | [A member that nobody hears says that the group goes on, and vouches for a joiner](unheard-member-says-that-the-group-goes-on.md) | Fixed |
| 2 | [A new proposer left one step unchecked, however small the state](new-proposer-skips-an-audit.md) | Fixed |
| 2 | [A new proposer that has just caught up leaves one step unchecked](caught-up-proposer-skips-an-audit.md) | Fixed |
| 2 | [A newcomer's word let another program's gradients count while the senior juror hung](newcomer-seconds-a-junior-juror.md) | Fixed |
| 2 | [A promoted standby trained on with the seeded state of the day it joined](promoted-standby-keeps-first-buffers.md) | Fixed |
| 2 | [A promotion kept stale seeded values that shared memory with a changed one](promotion-keeps-a-stale-view.md) | Fixed |
| 2 | [A repair keeps the statistics that the flipped weight has ruined](repair-keeps-ruined-statistics.md) | Fixed |
| 2 | [A repair under `ulimit -v` ended its worker although the copy would have fitted six times](arenas-take-a-repairs-room.md) | Fixed |
| 2 | [A restarted voter's copy can be a checkpoint's second witness](restarted-voters-copy-confirms-a-checkpoint.md) | Fixed |
| 2 | [A right copy is overwritten, because it is credited to a juror that contradicted it](copy-is-credited-to-a-juror-that-contradicted-it.md) | Fixed |
| 2 | [A run could be founded from what a failed join had left](found-accepts-a-failed-joins-state.md) | Fixed |
| 2 | [A run was left to a member whose copy differed from the logged roots](run-is-left-to-a-disputed-member.md) | Fixed |
| 2 | [A sound donor stayed shunned if the third juror was late](sound-donor-is-shunned.md) | Fixed |
| 2 | [A standby kept a half-loaded state when every member left during its repair](standby-outlasts-the-run-with-a-torn-state.md) | Fixed |
| 2 | [A standby that cannot reach the proposer keeps a flipped bit for a minute](unheard-standby-is-repaired-late.md) | Fixed |
| 2 | [A standby that could not reach the proposer kept a flipped bit for ever](unheard-standby-keeps-a-flip.md) | Fixed |
| 2 | [A standby that differed from the logged roots was recovered in silence](disputed-standby-becomes-the-run.md) | Fixed |
| 2 | [A standby that set one seeded value kept all of its old ones](own-seed-keeps-all-old-buffers.md) | Fixed |
| 2 | [A standby whose `apply` moves a seeded value was promoted with its first buffers](promotion-beside-an-average-keeps-first-buffers.md) | Fixed |
| 2 | [A state that had flipped since `recover` reached joiners and checkpoints](flip-since-recovery-is-copied.md) | Fixed |
| 2 | [A survivor that came late to a recovery was not compared with the chosen state](late-survivor-is-not-compared.md) | Fixed |
| 2 | [A swap of a few frozen rows, or of weights on a GPU, could reach a checkpoint](swap-of-some-frozen-rows-is-not-seen.md) | Fixed |
| 2 | [An array of records was saved, and could not be restored](records-cannot-be-restored.md) | Fixed |
| 2 | [An edit that no commit had followed died with its trainer, even if it was saved](edit-with-no-step-dies-with-its-trainer.md) | Fixed |
| 2 | [An outvoted worker's state could not be saved after all the others had died](outvoted-last-copy-cannot-be-saved.md) | Fixed |
| 2 | [Behind NAT, a misbuilt newcomer that inherits the only vote can train on alone](misbuilt-heir-gets-the-only-vote.md) | Open |
| 2 | [In about one simulated run in 12,000, flipped bits and other faults defeated the audit](fresh-seeds-fail.md) | Fixed |
| 2 | [Juniors of another program take a step although a newcomer contradicts them](juniors-step-although-a-newcomer-contradicts-them.md) | Fixed |
| 2 | [Juniors of another program took the run while the two longest-serving jurors were silent](juniors-step-without-two-seniors.md) | Closed |
| 2 | [New views of a partly loaded state could found a run](new-views-hide-a-partial-load.md) | Fixed |
| 2 | [One donor's ruined seeded state reached joiners](seeded-state-is-never-checked.md) | Closed |
| 2 | [Partly loaded memory passed for whole if the program cut it into other arrays](recut-memory-hides-a-partial-load.md) | Fixed |
| 2 | [Seeded state that another thread set during `wait` was overwritten at the promotion](seed-set-at-promotion-is-overwritten.md) | Fixed |
| 2 | [Seven of 20,000 simulated runs broke a promise](more-fresh-seeds-fail.md) | Fixed |
| 2 | [The only juror's bit flips between two steps, and stops every other worker](only-jurors-flip-at-rest-wins.md) | Fixed |
| 2 | [The only juror's flip inside `apply` beats newcomers and a lone standby](only-jurors-flip-wins.md) | Closed |
| 2 | [The senior juror copied another program's state, and made it the run's](senior-lends-its-seat-to-a-copy.md) | Fixed |
| 2 | [The simulator's judge believed the product, and two judges had been weakened](judge-rests-on-the-products-lineage.md) | Fixed |
| 2 | [Three plain servers outvoted five](three-servers-outvote-five.md) | Fixed |
| 2 | [Two juniors of another program outvoted the senior while a right copy lagged](juniors-outvote-the-senior-beside-a-lagging-copy.md) | Fixed |
| 2 | [Two misbuilt newcomers outvoted the only sound member](misbuilt-newcomers-outvote-on-one-part.md) | Fixed |
| 2 | [Under `Replica` and plain DiLoCo, a flip in one rank's frozen rows was never found](ranks-frozen-rows-were-never-checked.md) | Fixed |
| 2 | [Under plain DiLoCo, an edit of over ten minutes tied with a waiting joiner](very-long-edit-ties-with-a-joiner.md) | Fixed |
| 2 | [Under streaming, a flip in frozen weights reaches offers until it is found](frozen-flip-reaches-offers.md) | Fixed |
| 2 | [Under streaming, a swap of frozen weights that outlasted a sync passed for a change](frozen-swap-outlasts-a-sync.md) | Fixed |
| 2 | [Workers that were all damaged stopped with no copy on disk](damaged-workers-stop-with-no-file.md) | Fixed |
| 2 | [`apply` ran on parts that had never been loaded](reuse-state-applies-to-stale-parts.md) | Fixed |
| 2 | [`pull` saved weights of no step while a loop had swapped some rows](swap-of-some-rows-is-checkpointed.md) | Fixed |
| 2 | [`recover` and `pull` took a last survivor's flipped state, although its own seal contradicted it](last-survivor-contradicts-its-seal.md) | Fixed |
| 2 | [`recover` and `pull` took a standby's suspect copy in silence, once the members had died](suspect-standby-passes-for-sound.md) | Fixed |
| 2 | [`recover` can start from a copy whose bit flipped during a failed repair](put-back-copy-hides-a-flip.md) | Fixed |
| 2 | [`recover` took a newcomer whose `apply` had never been compared](recover-takes-an-untried-apply.md) | Fixed |
| 3 | [A `Replica` with a flipped bit slows a pull, or ends a join, while it evaluates](busy-flipped-donor-gives-no-root.md) | Open |
| 3 | [A changed worker whose only donor left waited for good](changed-worker-waits-for-a-donor-that-left.md) | Fixed |
| 3 | [A flip inside `apply` stops steps while a long-serving member hangs](large-flip-waits-for-a-hung-senior.md) | Limit |
| 3 | [A flipped bit beside a hung senior juror stops steps for longer than 3 s](flip-beside-hung-juror-stops-steps.md) | Fixed |
| 3 | [A flipped bit in an evicted member ended a healthy run with a tie](evicted-members-flip-ties-the-audit.md) | Fixed |
| 3 | [A founder whose first arrays were read-only died at its first reload](founder-from-mapped-file-dies.md) | Fixed |
| 3 | [A group that had shrunk under a budget could never be joined again](budget-group-cannot-grow-back.md) | Fixed |
| 3 | [A hung joiner kept the donors' room from every other](hung-joiner-keeps-everybody-out.md) | Fixed |
| 3 | [A join crashed for lack of room when no part was left to order](stale-lack-of-room-crashes-a-join.md) | Fixed |
| 3 | [A join that began in a shortage of descriptors failed, and blamed the credentials](join-fails-in-a-shortage-of-descriptors.md) | Fixed |
| 3 | [A join was refused while the member that had to vouch for it was only busy](busy-damaged-donor-refuses-joins.md) | Fixed |
| 3 | [A joiner and an audit waited for each other](joiner-and-audit-wait-for-each-other.md) | Fixed |
| 3 | [A joiner that met a founder just before it had published its state could be refused](joiner-meets-a-founder-before-it-publishes.md) | Fixed |
| 3 | [A joiner that was ahead of all its donors ordered one bundle over and over, and crashed](joiner-ahead-of-its-donors-spins.md) | Fixed |
| 3 | [A joiner was refused while a slow checkpoint held the donors' pools](join-refused-during-slow-checkpoint.md) | Fixed |
| 3 | [A joiner whose dispute could not reach the proposer waited for ever](unheard-joiner-waits-for-ever.md) | Fixed |
| 3 | [A joiner whose links could not keep up was sometimes refused only after 90 s or more](slow-links-are-refused-late.md) | Fixed |
| 3 | [A joiner whose neighbors led to two training runs stalled for 20 to 30 s](joiner-mixes-two-live-runs.md) | Fixed |
| 3 | [A member that had put its old state back held up an audit for good](stranded-member-holds-up-a-tie.md) | Fixed |
| 3 | [A member that was pulling again got a rank, and kept the last right copy out](stateless-member-gets-a-rank.md) | Fixed |
| 3 | [A pair stopped when a bit flipped in each worker within one step](pair-with-two-flips-stops.md) | Fixed |
| 3 | [A pull stalled, since its donor sent blocks down streams that the joiner had closed](closed-streams-swallow-blocks.md) | Fixed |
| 3 | [A pull waited for steps that its server never published](pull-of-every-fifth-step.md) | Fixed |
| 3 | [A repair close to `ulimit -v` can abort its worker](repair-near-the-address-limit-aborts.md) | Fixed |
| 3 | [A repair wrote into arrays that were not in the state](read-only-results-never-repair.md) | Fixed |
| 3 | [A resumed checkpoint stopped training for its whole length, with memory to spare](resumed-pull-stops-training.md) | Fixed |
| 3 | [A root vouches for a joiner after its witness was outvoted](withdrawn-root-vouches-for-a-joiner.md) | Fixed |
| 3 | [A shortage of descriptors that began as a join started ended it](shortage-within-a-start-ends-the-join.md) | Fixed |
| 3 | [A sound joiner was stopped when its witnesses ran another program](sound-joiner-is-stopped-by-misbuilt-witnesses.md) | Fixed |
| 3 | [A standby that hung through the audit that it had asked for could never be promoted, and did not say so](hung-disputer-is-never-heard.md) | Fixed |
| 3 | [A state of one's own in parts crashed without `finish`](own-state-in-parts-needs-finish.md) | Fixed |
| 3 | [A whole pull stalled after a donor had refused its stripe](refused-stripe-stalls-a-whole-pull.md) | Fixed |
| 3 | [A worker crashed at its first hash while address space was short](hash-outgrows-the-stack.md) | Fixed |
| 3 | [A worker that was pulling dropped the news of a recovery, and asked for the old run](repair-asks-for-a-former-run.md) | Fixed |
| 3 | [A worker with over 200 neighbors could not join](long-neighbor-list-cannot-join.md) | Fixed |
| 3 | [An `apply` that raised on a part that had not come ended the join](wrong-parts-end-the-join.md) | Fixed |
| 3 | [An edit that changed the gradients' length ended the standbys](unfreezing-ends-the-standbys.md) | Fixed |
| 3 | [An outvoted donor whose trainer hung went on serving its wrong state](outvoted-donor-goes-on-serving.md) | Fixed |
| 3 | [An outvoted worker that had also fallen behind waited for ever](wait-for-a-donor-outlives-the-news.md) | Fixed |
| 3 | [Every neighbor sent the common state at once](common-state-comes-from-every-neighbor.md) | Fixed |
| 3 | [Flips in different parts of every copy stopped a streaming run](flips-in-different-parts-stop-a-pair.md) | Fixed |
| 3 | [In a few simulated runs, a worker stopped or waited where it need not](seeds-stop-or-wait.md) | Fixed |
| 3 | [Joiners that had copied a flipped bit were stopped, and not repaired](copies-of-a-flip-pass-for-a-program.md) | Fixed |
| 3 | [Sound standbys all stopped after their only trainer's bit had flipped](agreeing-standbys-stop-for-a-trainers-flip.md) | Fixed |
| 3 | [The last standby's flipped bit stops it, its first copy, or both](last-standbys-stale-root.md) | Fixed |
| 3 | [The only trainer's edit and a joiner waited for each other](editor-and-joiner-wait-for-each-other.md) | Fixed |
| 3 | [Two copies of the only juror do not break its tie with a member that has matched it since](sole-jurors-copies-do-not-second-it.md) | Fixed |
| 3 | [Two joiners came to a recovered run with its origin's state from before a flip](joiners-hold-the-state-from-before-a-flip.md) | Fixed |
| 3 | [Two jurors with ended certificates blocked every join and checkpoint](expired-jurors-block-joins.md) | Fixed |
| 3 | [Under a limit on addresses, a group trained and nobody could join](address-limit-stops-all-joins.md) | Fixed |
| 3 | [`Puller` did not take what `transfer.pull` takes](puller-takes-no-tree.md) | Fixed |
| 3 | [`found` took a state that a failed `transfer.pull` had half overwritten](found-takes-a-half-pulled-state.md) | Fixed |
| 3 | [`ndarray.resize` raised on an array of a small state](array-cannot-be-resized-in-place.md) | Fixed |
| 3 | [`ndarray.resize` raises on an array of a state of over 32 MiB](large-states-array-cannot-be-resized.md) | Limit |
| 3 | [`touches` read a transposed common array before it was loaded](touches-reads-an-unloaded-table.md) | Fixed |
| 4 | [A changing layout multiplied a donor's budget](new-layout-multiplies-the-budget.md) | Fixed |
| 4 | [A damaged worker was not repaired while every other copy was behind NAT](damaged-worker-cannot-dial-a-copy.md) | Fixed |
| 4 | [A join that the donors' budgets cannot hold stops training for its whole pull](join-under-a-budget-stops-training.md) | Open |
| 4 | [A joiner does not take on an array's read-only flag](joiner-lacks-a-read-only-flag.md) | Limit |
| 4 | [A joiner kept its first arrays until the next garbage collection](load-keeps-arrays-until-a-collection.md) | Fixed |
| 4 | [A joiner waits for parts that later joiners are to fetch](joiner-waits-for-later-joiners.md) | Open |
| 4 | [A joiner was blamed for lacking a declared edit](joiner-is-blamed-for-an-edit.md) | Fixed |
| 4 | [A promotion overwrote what a standby's program had put in its seeded state](promotion-overwrites-own-seeded.md) | Fixed |
| 4 | [A refused pull could give a reason that held only by chance](refused-pull-gives-a-chance-reason.md) | Fixed |
| 4 | [A verdict stops a restarted worker of the same name](verdict-stops-a-restarted-namesake.md) | Fixed |
| 4 | [A worker whose group had left raised a private kind of error](ended-run-raises-a-private-error.md) | Fixed |
| 4 | [A wrong declaration of parts costs a joiner three pulls](healed-group-leaves-a-worker-out.md) | Open |
| 4 | [After any excuse, the simulator's judge no longer checked the repairs of parts](judge-excuses-every-later-part-repair.md) | Fixed |
| 4 | [An outsider's `join` is refused if the one juror that it can dial is repaired meanwhile](outvoted-outsider-is-refused-at-slow-steps.md) | Fixed |
| 4 | [Edits that come faster than a pull keep joiners out](frequent-edits-keep-joiners-out.md) | Open |
| 4 | [Huge pages were taken to have 2 MiB](huge-pages-of-512-mib.md) | Fixed |
| 4 | [Joiners under a small budget waited 10 s for each other](joiners-wait-for-each-others-room.md) | Fixed |
| 4 | [One second's outage late in a checkpoint threw away all that had come](hiccup-restarts-a-checkpoint.md) | Fixed |
| 4 | [The judge counts a worker and its copy as two voices](judge-counts-a-chain-of-copies-as-two-voices.md) | Fixed |
| 4 | [The manual's example of parts took up to twice the state's memory](parts-example-doubles-memory.md) | Fixed |
| 4 | [The simulator seals a state anew when it is put back](simulator-reseals-a-state-that-is-put-back.md) | Fixed |
| 4 | [The simulator takes falling behind for being outvoted](simulator-takes-falling-behind-for-a-verdict.md) | Fixed |
| 4 | [The simulator's judge took a flip that undid another for a verified copy](judge-takes-an-undone-flip-for-a-right-copy.md) | Fixed |
| 4 | [The simulator's judge took a worker that had left for one that was stopped](worker-stops-beside-two-right-copies.md) | Fixed |
| 4 | [Under a small budget, a join waits for a slow checkpoint](join-waits-for-a-slow-checkpoint.md) | Open |
| 4 | [`recover` asks a question that its operator lacks the facts to answer](simulated-operator-picks-the-wrong-state.md) | Fixed |
| 4 | [`recover` offered a state that may be damaged before a sound one](damaged-state-is-offered-first.md) | Fixed |

## Operators

| rank | bug | status |
| --- | --- | --- |
| 1 | [A `--keep 0` given for another file deleted all of a checkpoint's earlier files](borrowed-keep-deletes-history.md) | Fixed |
| 1 | [A `pull --resume` that reached nobody deleted the last earlier checkpoint](resume-deletes-before-it-asks.md) | Fixed |
| 1 | [A `save` that failed closed a worker of several ranks](failed-save-closes-ranks.md) | Fixed |
| 1 | [A bit that flipped in a waiting survivor replaced its own sound checkpoint](idle-flip-replaces-file.md) | Fixed |
| 1 | [A bucket that stalled made three live holders lose decided steps](slow-bucket-makes-holders-lose-steps.md) | Fixed |
| 1 | [A crash before the first save after an undo brought the upgrade back](crash-after-undo-restores-the-upgrade.md) | Fixed |
| 1 | [A file system that reports no size was taken for full](no-free-space-figure-deletes-earlier.md) | Fixed |
| 1 | [A force that was never used took the job back weeks later](unused-force-takes-the-job-back.md) | Fixed |
| 1 | [A former run's ruin took the name while the live run was slow](paused-run-lets-ruin-replace-file.md) | Fixed |
| 1 | [A former run's worker that had been frozen passed for the newest, and its ruin took the name](frozen-leftover-passes-for-newest.md) | Fixed |
| 1 | [A founder that was replaced during its restore still founded](replaced-founder-founds-after-its-restore.md) | Fixed |
| 1 | [A handover that met a declared edit ended the run before any holder had the edit](handover-ends-at-an-edit.md) | Fixed |
| 1 | [A holder that returned restarted a handover whose run had gone on and saved](returning-holder-restarts-a-passed-step.md) | Fixed |
| 1 | [A holder that was stopped saved an old step, and exited with 0](stopped-holder-saves-a-stale-step.md) | Fixed |
| 1 | [A holder with a slow clock never replaced the checkpoint](holders-checkpoints-never-take-over.md) | Fixed |
| 1 | [A last save that failed left no rescue file](failed-last-save-leaves-no-rescue-file.md) | Fixed |
| 1 | [A late `found` after a handover started a second run](late-found-starts-a-second-run.md) | Fixed |
| 1 | [A list that an earlier run had left made `revoke` do nothing, with status 0](old-list-blocks-revocation.md) | Fixed |
| 1 | [A lock on the checkpoint's folder hung every writer](locked-folder-hangs-pull.md) | Fixed |
| 1 | [A new save copied a flipped bit from the checkpoint that it replaced](save-copies-a-damaged-header.md) | Fixed |
| 1 | [A new worker served the whole state to a revoked name](new-worker-serves-a-revoked-name.md) | Fixed |
| 1 | [A notice during the repair after `recover` saved the rejected bytes as `FILE`](abandoned-repair-saves-rejected-bytes.md) | Fixed |
| 1 | [A notice of preemption was never acted on while `commit` waited for a lost majority](notice-while-commit-waits.md) | Fixed |
| 1 | [A notice that came just as a wait timed out hung that wait for ever](notice-at-a-timeout-hangs-the-wait.md) | Fixed |
| 1 | [A notice that came while training waited for a `pull` ended with no checkpoint](notice-during-a-stay.md) | Fixed |
| 1 | [A renewal switched a worker to another run's authority](renewal-switches-the-authority.md) | Fixed |
| 1 | [A requeue restored an upgrade that had been undone](requeue-restores-the-undone-upgrade.md) | Fixed |
| 1 | [A rescue file with NaN deleted the only sound one](ruined-rescue-file-deletes-the-sound-one.md) | Fixed |
| 1 | [A restore admitted a pool that the waiting holders knew to be revoked](restore-misses-the-holders-revocations.md) | Fixed |
| 1 | [A restore by mistake displaced the real run's checkpoints](stray-restore-displaces-the-real-run.md) | Fixed |
| 1 | [A run founded by mistake ended the real run's checkpoints](stray-run-ends-the-real-runs-checkpoints.md) | Fixed |
| 1 | [A save beside a stuck writer was never restored](save-beside-a-stuck-writer-is-never-restored.md) | Fixed |
| 1 | [A woken worker's save put a former, ruined run back in `FILE`](woken-worker-saves-former-run.md) | Fixed |
| 1 | [A worker that had no batch ignored its notice of preemption](worker-with-no-batch-ignores-its-notice.md) | Fixed |
| 1 | [A worker that raised, or whose sidecar died, took the last copy with it](last-worker-raises-without-a-rescue-file.md) | Fixed |
| 1 | [A writer deleted the data of a checkpoint that had just been kept as `best.json`](copied-manifest-loses-its-data.md) | Fixed |
| 1 | [After `prepare`, `join` entered another run than the one that it was given](prepared-joiner-enters-the-wrong-run.md) | Fixed |
| 1 | [After a refused repair, `save` wrote the rejected bytes as a step of the new run](refused-repair-saves-rejected-bytes.md) | Fixed |
| 1 | [After one failed write, `pull --resume` replaced a good file with one that was damaged on the disk](resume-trusts-failed-write.md) | Fixed |
| 1 | [An old file `found` started a second run beside live neighbors](leftover-found-starts-a-second-run.md) | Fixed |
| 1 | [An old handover's copy was restored in place of an earlier or missing checkpoint](old-handover-copy-undoes-going-back.md) | Fixed |
| 1 | [An unattended restart chose between two different states by chance](restart-settles-a-tie-by-chance.md) | Fixed |
| 1 | [Fifteen seconds without threads end every member](thread-limit-ends-every-member.md) | Fixed |
| 1 | [Going back in a bucket went too far](going-back-in-a-bucket-goes-too-far.md) | Fixed |
| 1 | [Holders elected a trainer of the old release, whose run they could not join](holders-elect-another-releases-trainer.md) | Fixed |
| 1 | [Holders founded a second run from a handover that the operator had given up](holders-undo-going-back.md) | Fixed |
| 1 | [Holders gave a revoked pool the handover's copy, and voted for it](revoked-pool-gets-the-handovers-copy.md) | Fixed |
| 1 | [Holders that restarted together never found their live run](restarted-holders-never-find-their-run.md) | Fixed |
| 1 | [Holders that woke with a majority stayed in the run that had been recovered](woken-holders-stay-in-the-old-run.md) | Fixed |
| 1 | [Idle holders skipped every save, and a finished fleet's checkpoint was up to half an hour old](idle-holders-save-nothing.md) | Fixed |
| 1 | [In a closed job, going back raced the vote of a pending handover](going-back-races-the-handovers-vote.md) | Fixed |
| 1 | [Infinity in a tensor that the old file lacked replaced it](new-infinity-replaces-file.md) | Fixed |
| 1 | [Lapsed certificates ended every survivor and holder, unsaved](expiry-ends-the-last-copies.md) | Fixed |
| 1 | [One member's NaN in seeded state replaced a good file](seeded-nan-replaces-file.md) | Fixed |
| 1 | [One of two tied copies became `FILE`, if that name was free](doubtful-copy-becomes-file.md) | Fixed |
| 1 | [Over a quota, one `pull` deleted every earlier checkpoint and saved nothing](quota-deletes-all-earlier.md) | Fixed |
| 1 | [Ranks saw a notice at different steps, and hung](preemption-notice-under-torchrun.md) | Fixed |
| 1 | [Restarts filled the disk, and every later save failed](restarts-fill-disk-and-save-fails.md) | Fixed |
| 1 | [Saves filled the disk with files that nothing might delete](small-disk-wedged-by-saves.md) | Fixed |
| 1 | [The log advised a `recover` that dropped a later checkpoint](advised-recover-drops-a-later-checkpoint.md) | Fixed |
| 1 | [The systemd unit deleted a worker's rescue file when the worker exited](unit-deletes-rescue-files.md) | Fixed |
| 1 | [Under DiLoCo with a sampler, a standby could not save the run's last copy on its notice](diloco-standby-cannot-save-the-last-copy.md) | Fixed |
| 1 | [Under DiLoCo, a notice in a repair whose donors had died ended with no checkpoint](notice-in-failed-repair-hangs-diloco.md) | Fixed |
| 1 | [Under a limit on address space, a state with NaN replaced a good file](memory-limit-lets-nan-replace-file.md) | Fixed |
| 1 | [Where deleting frees no room, failing pulls deleted all earlier checkpoints](failing-pulls-delete-the-history.md) | Fixed |
| 1 | [With no `flock`, saves at the same moment overwrote the last confirmed checkpoint](lockless-saves-overwrite-the-confirmed.md) | Fixed |
| 1 | [Without shared locks, two saves overwrote the last confirmed checkpoint](saves-with-local-locks-overwrite-the-confirmed.md) | Fixed |
| 1 | [Workers that saved at once each deleted an earlier checkpoint](saves-at-once-delete-history.md) | Fixed |
| 1 | [Workers that saved to one path refused each other](every-worker-saves-one-path.md) | Fixed |
| 1 | [`follow` never yielded a finished run's weights](follow-misses-the-final-weights.md) | Fixed |
| 1 | [`follow` never yielded the last weights of a run that ended at a step](follow-withholds-the-last-step.md) | Fixed |
| 1 | [`handover` reported success when nobody could keep a copy](handover-succeeds-with-no-copy.md) | Fixed |
| 1 | [`mend` put frozen weights from before a declared edit into a later step](mend-undoes-an-edit.md) | Fixed |
| 1 | [`pull` deleted the last confirmed checkpoint, got no room, and saved nothing](confirmed-file-deleted-in-vain.md) | Fixed |
| 1 | [`pull` overwrote a kept file through a link](link-replaces-named-file.md) | Fixed |
| 1 | [`pull` wrote an earlier step over a later checkpoint of the same run](pull-invents-a-descent.md) | Fixed |
| 1 | [`recover` split a run that came back while it waited for the answer](recover-acts-on-old-survey.md) | Fixed |
| 1 | [`recover` took a live majority with expired certificates for dead](recover-takes-the-expired-for-dead.md) | Fixed |
| 1 | [`recover` took restarted workers for survivors](recover-needs-the-restarted.md) | Fixed |
| 1 | [`revoke` exited 0 after telling only a leftover of a former run](revoke-told-to-a-leftover.md) | Fixed |
| 1 | [`revoke` neither told hidden members nor listed them](revocation-skips-hidden-members.md) | Fixed |
| 1 | [`revoke` succeeded without telling the standbys of a revoked leader](revoke-misses-the-leaders-standbys.md) | Fixed |
| 1 | [`take-over` counted used votes again](take-over-counts-used-votes-again.md) | Fixed |
| 1 | [`take-over` erased a vote that had been sent](take-over-erases-a-vote.md) | Fixed |
| 1 | [`take-over` missed a run that began while it asked its question](take-over-misses-a-run-begun-at-its-prompt.md) | Fixed |
| 1 | [`torchrun` killed a saving worker after 30 s](torchrun-kills-a-saving-worker.md) | Fixed |
| 1 | [`train.py` accepted a checkpoint address that it could not save to](kept-manifest-as-checkpoint-loses-every-step.md) | Fixed |
| 1 | [`worker.save` deleted files that `pull --keep` had been told to keep](save-deletes-kept-checkpoints.md) | Fixed |
| 1 | [`worker.save` left the run's revocations out](own-save-forgets-revocation.md) | Fixed |
| 2 | [A Replica that is founded again after empty steps begins an unrelated run](second-found-after-empty-steps.md) | Fixed |
| 2 | [A crash as a forced founder began brought the undone run back](crash-drops-a-forced-undo.md) | Fixed |
| 2 | [A crash between two renames could leave no `FILE`](crash-leaves-no-file.md) | Fixed |
| 2 | [A damaged file was kept among the good earlier ones](damaged-file-among-the-earlier.md) | Fixed |
| 2 | [A disk that does not honor a reservation can kill `pull`](full-disk-kills-a-pull.md) | Fixed |
| 2 | [A disk that filled during `worker.save` could kill the trainer](full-disk-kills-a-saver.md) | Fixed |
| 2 | [A doubted save became an earlier checkpoint, and one failed read took a sound one out of them](history-takes-in-the-wrong-files.md) | Fixed |
| 2 | [A fast clock made an unattended restart go back to an older run](fast-clock-restores-an-older-run.md) | Fixed |
| 2 | [A file `found` that said `New`, or had a byte order mark, restored the old run](found-with-a-mark-restores.md) | Fixed |
| 2 | [A flipped bit in a handover's note founded the run at a wrong step](flip-in-a-note-founds-at-a-wrong-step.md) | Fixed |
| 2 | [A forced founder yielded to another machine's restore, and then founded too](forced-founder-yields-and-founds.md) | Fixed |
| 2 | [A forked child that fails with its worker open leaves no rescue file](forked-child-leaves-no-file.md) | Fixed |
| 2 | [A founder with no copy failed at each start, and all waited for it](founder-killed-while-saving-stops-all.md) | Fixed |
| 2 | [A fresh model took the name of another run's checkpoint](fresh-model-displaces-a-checkpoint.md) | Fixed |
| 2 | [A handover's note passed for a saved copy, so the last survivor could not be recovered](note-passes-for-a-saved-copy.md) | Fixed |
| 2 | [A holder answered `/ready` in the middle of its pull](holder-is-ready-in-mid-pull.md) | Fixed |
| 2 | [A holder did not write its checkpoint at a handover](holder-saves-nothing-at-a-handover.md) | Fixed |
| 2 | [A holder's first save could keep it from applying any update](holders-first-save-blocks-its-updates.md) | Fixed |
| 2 | [A job that was restarted whole could restore an older state than its newest](restart-restores-an-older-checkpoint.md) | Fixed |
| 2 | [A joiner clung to a dead run beside that run's successor](prepared-joiner-clings-to-a-dead-run.md) | Fixed |
| 2 | [A kill just before the founding lost a person's choice of checkpoint](kill-loses-the-word-to-found.md) | Fixed |
| 2 | [A lab could fill the list of revocations, and so escape its own](lab-fills-the-revocations.md) | Fixed |
| 2 | [A last save that could not rename filled the disk with drafts](retried-save-fills-the-disk.md) | Fixed |
| 2 | [A late save to a bucket returned a URL that was not there](late-saves-url-was-missing-once.md) | Fixed |
| 2 | [A lost founder that returned after a take-over could start a second run](lost-founder-founds-after-a-take-over.md) | Fixed |
| 2 | [A lost worker that nobody can reach still accepts a revoked name](silent-worker-cannot-be-told.md) | Closed |
| 2 | [A member that replays inside `commit` does not hear its notice](replaying-member-never-hears-its-notice.md) | Fixed |
| 2 | [A notice during a handover's failing save left no rescue file](notice-in-a-failing-handover-save.md) | Fixed |
| 2 | [A notice from another rank did not end the main thread's wait](relayed-notice-misses-the-main-thread.md) | Fixed |
| 2 | [A notice goes unheard while `batches` waits for the data's storage](notice-during-a-storage-outage.md) | Fixed |
| 2 | [A notice left no rescue file while a handover's volume hung](notice-in-a-hanging-handover-save.md) | Fixed |
| 2 | [A notice left no rescue file while the main thread hung in a system call](notice-in-a-call-that-no-signal-ends.md) | Fixed |
| 2 | [A notice of preemption did not end `Standby.wait`](notice-does-not-end-a-standbys-wait.md) | Fixed |
| 2 | [A notice of preemption during a repair was not heard for 36 s](notice-during-repair.md) | Fixed |
| 2 | [A pending handover replaced the state that the operator had gone back to](going-back-is-undone-by-a-handover.md) | Fixed |
| 2 | [A power cut could take the name of a rescue file](rescue-files-name-is-not-synced.md) | Fixed |
| 2 | [A renewal whose key came a second later was never taken up](renewal-is-tried-only-once.md) | Fixed |
| 2 | [A restored run accepted a name that its waiting machines knew to be revoked](founder-ignores-waiting-machines-revocations.md) | Fixed |
| 2 | [A revoked worker's key could be certified under a new name](revoked-key-gets-a-new-name.md) | Fixed |
| 2 | [A run could be founded from a partly restored state](failed-restore-leaves-a-usable-mixture.md) | Fixed |
| 2 | [A run founded from a lone file that is older than a revocation accepts that name](lone-older-file-lacks-revocation.md) | Closed |
| 2 | [A save deleted the whole draft that a failed pull had told the operator to rename](whole-partial-is-deleted.md) | Fixed |
| 2 | [A save of 2 GB took up to 17 s, against a notice of 30](save-is-slow-against-a-notice.md) | Fixed |
| 2 | [A save to a slow disk can outlast its notice](save-outlasts-its-notice.md) | Closed |
| 2 | [A second restore kept a restarted run from its file](second-restore-loses-the-file.md) | Fixed |
| 2 | [A standby could still replace a member's seeded state](standby-replaces-seeded-state-again.md) | Fixed |
| 2 | [A standby saves its disputed copy over the checkpoint](disputed-standby-saves-over-the-checkpoint.md) | Fixed |
| 2 | [A standby that was behind did not hear its notice](lagging-standby-never-hears-its-notice.md) | Fixed |
| 2 | [A standby was ended 10 s after its certificate, with its links up](expired-standby-is-ended.md) | Fixed |
| 2 | [A state of a million arrays could train and join, and not be saved](million-arrays-cannot-be-saved.md) | Fixed |
| 2 | [A stray that never had the name ends a lone run's checkpoints](stray-that-never-had-the-file-wins.md) | Fixed |
| 2 | [A worker that died before it wrote its note could not vote](restarted-worker-has-no-vote.md) | Fixed |
| 2 | [A worker with no `handover_folder` said that it had saved its copy](unsaved-holder-says-it-has-saved.md) | Fixed |
| 2 | [A writer deleted moved data whose manifests had yet to arrive](slow-move-of-a-bucket-loses-its-data.md) | Fixed |
| 2 | [A writer that woke at its rename made an earlier step current](woken-writer-takes-the-name.md) | Fixed |
| 2 | [After a move, six saves thinned out nearly all of the history](moved-bucket-loses-its-history.md) | Fixed |
| 2 | [After going back, a requeue advised the state that was given up](requeue-after-going-back-advises-the-bad-state.md) | Fixed |
| 2 | [An authority's key that anybody could read was accepted](group-readable-keys-accepted.md) | Fixed |
| 2 | [An error between a step and its check left no rescue file](error-before-a-steps-check-leaves-no-file.md) | Fixed |
| 2 | [An expired worker trained on without limit](expired-worker-trains-without-limit.md) | Fixed |
| 2 | [An observer's `follow` waited for ever in a run that had been restored](evaluator-stays-in-a-lost-run.md) | Fixed |
| 2 | [An unattended restart preferred NaN to a sound checkpoint](restart-prefers-a-nan-checkpoint.md) | Fixed |
| 2 | [An undo on a worker that had missed the last handover was dropped in silence](undo-to-an-earlier-handover-is-dropped.md) | Fixed |
| 2 | [An undo was dropped if a program that always restores was up first](undo-loses-to-a-restoring-program.md) | Fixed |
| 2 | [An unreadable `FILE` stopped every pull on a disk that was already full](unreadable-file-on-a-full-disk-saves-nothing.md) | Fixed |
| 2 | [An unreadable `FILE` stopped every save on a disk of the advised size](unreadable-file-fills-the-advised-disk.md) | Fixed |
| 2 | [An unrelated run took a bucket's folder while its checkpoint was being replaced](unrelated-run-takes-a-bucket-during-pruning.md) | Fixed |
| 2 | [Any state took the name of a checkpoint that the writer was not allowed to read](unreadable-file-is-replaced.md) | Fixed |
| 2 | [Commands run by root under a strict umask locked the service out of its credentials](root-umask-locks-worker-out.md) | Fixed |
| 2 | [During a DiLoCo worker's repair, the save began 25 s after SIGTERM](notice-waits-for-a-diloco-repair.md) | Fixed |
| 2 | [Going back lost to a handover if it took long against `founder_wait_s`](slow-going-back-loses-to-the-handover.md) | Fixed |
| 2 | [Going back to a file with another name did not give up the bad run](kept-file-leaves-the-bad-run-current.md) | Fixed |
| 2 | [Going back to an earlier file undid a revocation](going-back-forgets-revocation.md) | Fixed |
| 2 | [Holders that were down restarted a handover whose run had gone on and saved elsewhere](holder-that-saw-no-later-run-votes.md) | Fixed |
| 2 | [NaN replaced a damaged checkpoint](nan-takes-over-from-a-damaged-checkpoint.md) | Fixed |
| 2 | [No TLS key was ever updated](tls-keys-never-updated.md) | Fixed |
| 2 | [No checkpoint could be pulled through a lab's one open port](pull-through-forwarded-port.md) | Fixed |
| 2 | [No checkpoint could be written on a file system without `flock`](no-locks-no-checkpoint.md) | Fixed |
| 2 | [No rescue file was written while another thread applied an update](no-rescue-file-during-an-apply.md) | Fixed |
| 2 | [Of two runs that train, `pull` can save the one that was given up](two-live-runs-look-alike.md) | Fixed |
| 2 | [On a full disk, a second save of one step dropped its new seeded state](full-disk-skips-new-seeded-state.md) | Fixed |
| 2 | [On a machine that has never trained, the shipped job takes a bare mount point that is not in fstab for a new volume](new-machine-beside-bare-mount-point.md) | Fixed |
| 2 | [Once a sound state had gained an infinity, each pull deleted the one before](lasting-infinity-deletes-history.md) | Fixed |
| 2 | [One deletion in vain kept a later last save from making room](deletion-in-vain-binds-a-last-save.md) | Fixed |
| 2 | [One pull during a stall hands the timer to a lone stray](one-stall-hands-the-timer-to-a-stray.md) | Fixed |
| 2 | [One pull straight to a volume made the timer replace its link](direct-pull-cuts-link-to-volume.md) | Fixed |
| 2 | [One stall gave the timer to a former run's leftover, if that run had an older file](leftover-with-an-older-file-keeps-the-timer.md) | Fixed |
| 2 | [One unreadable sector killed `restore` and every `pull`](bad-sector-kills-pull.md) | Fixed |
| 2 | [Revoking a misspelt name succeeded](misspelt-revocation-succeeds.md) | Fixed |
| 2 | [Stopping the last worker deleted its rescue file](stopping-the-last-worker-deletes-its-rescue-file.md) | Fixed |
| 2 | [The Kubernetes recipe gave every pod all the keys, and names in a public domain](pods-share-all-keys.md) | Fixed |
| 2 | [The URL that `save` had returned was deleted by another save of that step](saved-url-is-already-deleted.md) | Fixed |
| 2 | [The file that a holder's save had returned was deleted by a save of the same step](returned-name-goes-at-the-same-step.md) | Fixed |
| 2 | [The next pull destroyed a whole draft that could not be renamed](next-pull-destroys-a-whole-draft.md) | Fixed |
| 2 | [The path or URL that a late save returned could be gone within a second](returned-name-vanishes.md) | Fixed |
| 2 | [The shipped job began at step 0 beside a link to a volume that was not mounted](unmounted-checkpoint-founds-at-zero.md) | Fixed |
| 2 | [The shipped units could not save through a link to a volume](units-cannot-write-to-a-linked-volume.md) | Fixed |
| 2 | [The trials of a sweep deleted each other's rescue files](sweep-deletes-rescue-files.md) | Fixed |
| 2 | [Two operators whose calls share no survivor start two runs](two-operators-start-two-runs.md) | Closed |
| 2 | [Two writers on a full disk ended all saving for good](two-writers-end-all-saving.md) | Fixed |
| 2 | [Where a folder cannot be synced, a handover ended the run and nobody saved](handover-needs-a-folder-sync.md) | Fixed |
| 2 | [With large or tiny updates, a holder with no room never gave a stalled save up](holder-misjudges-its-backlog.md) | Fixed |
| 2 | [With no file left to create, `pull` stopped saving for good](no-inode-stops-saving.md) | Fixed |
| 2 | [With room for two checkpoints, one `worker.save` ends all saving](one-save-stops-all-checkpoints.md) | Closed |
| 2 | [With room for two files, the next pull still wrote into a whole draft](whole-draft-goes-with-room-for-two.md) | Fixed |
| 2 | [With room for two, one killed pull ended all saving](killed-pulls-link-ends-all-saving.md) | Fixed |
| 2 | [With survivors at three steps, `pull` skipped the newest that several held](salvage-skips-a-step.md) | Fixed |
| 2 | [With two runs that trained, `pull` saved the former one, or stalled](pull-takes-former-live-run.md) | Fixed |
| 2 | [Without a `handover_folder`, a crash just after going back brought the later checkpoint back](crash-just-after-going-back.md) | Fixed |
| 2 | [Without file locks, two writers of a handover's note could erase a vote](note-is-unlocked-without-flock.md) | Fixed |
| 2 | [`handover` said that it would go on without the command, before it had asked anybody](handover-says-draining-before-it-asks.md) | Fixed |
| 2 | [`pull` saved two unproven survivors' newer step, and not the one that the jurors held](unconfirmed-pair-displaces-the-jurors.md) | Fixed |
| 2 | [`recover` passes over a survivor between two runs that holds the same step](recover-passes-over-an-equal-copy.md) | Fixed |
| 2 | [`recover` said that nobody held a state while a survivor was between two runs](recover-denies-survivor-after-origin-dies.md) | Fixed |
| 2 | [`restore` gave a mixture of two steps if the file was overwritten meanwhile](restore-reads-file-twice.md) | Fixed |
| 2 | [`revoke oslo` reported success, and shut nobody out](bare-name-revokes-nobody.md) | Fixed |
| 2 | [`revoke` did not know of a cut-off standby whose address it was not given](revoke-misses-a-silent-standby.md) | Fixed |
| 2 | [`revoke` passed over the old process of a worker that had been moved](revoke-misses-a-moved-workers-old-self.md) | Fixed |
| 2 | [`revoke` succeeded although a member was dropped before it had confirmed](revoke-passes-over-a-dropped-member.md) | Fixed |
| 2 | [`revoke` took a firewall's refusal for a member's death](revoke-takes-a-firewall-for-death.md) | Fixed |
| 2 | [`revoke` with a copy of a member's key took its own word for that member's](revoke-confirms-for-its-own-key.md) | Fixed |
| 2 | [`scancel --full --signal=TERM` killed the workers unsaved](slurm-full-term-kills-workers-unsaved.md) | Fixed |
| 2 | [`should_found` was true beside a live run whose certificates had expired](founder-ignores-an-expired-run.md) | Fixed |
| 2 | [`sys.exit(0)` deleted the file of a step that had reached nobody](good-exit-deletes-the-heirs-file.md) | Fixed |
| 2 | [`sys.exit` or Ctrl-C during `apply` left no rescue file](exit-in-apply-leaves-no-file.md) | Fixed |
| 2 | [`sys.exit` with an error left no rescue file if the worker was never closed](unclosed-exit-is-not-seen.md) | Fixed |
| 2 | [`transfer.Server` never took up a renewal](server-ignores-renewal.md) | Fixed |
| 3 | [A Slurm job went on waiting for a node that was back](slurm-job-waits-for-a-node-that-is-back.md) | Fixed |
| 3 | [A certificate that was replaced between `prepare` and `join` made the join loop for ever](replaced-secret-loops-a-join.md) | Fixed |
| 3 | [A checkpoint for which the donors must stay never ended over a link that trickles](trickling-checkpoint-never-ends.md) | Fixed |
| 3 | [A checkpoint over a slow link stopped training, with memory to spare](checkpoint-stops-training.md) | Fixed |
| 3 | [A closed job waited for a person if only a holder had its newest state](closed-job-ignores-its-holders-copy.md) | Fixed |
| 3 | [A damaged checkpoint was chosen at every start](damaged-checkpoint-loops-a-closed-job.md) | Fixed |
| 3 | [A dropped worker whose trainer hung blocked every `recover`](hung-leftover-blocks-recover.md) | Fixed |
| 3 | [A fleet waits for a person if its founder's machine dies with the holders' votes](killed-founder-keeps-the-holders-votes.md) | Open |
| 3 | [A forced worker in a closed job spun in silence beside another run](forced-worker-spins-beside-another-run.md) | Fixed |
| 3 | [A foreign object with a hash in its name blocks a restore from a bucket](foreign-object-blocks-a-restore.md) | Fixed |
| 3 | [A fork on another thread hung a save to a bucket](fork-hangs-a-save-to-a-bucket.md) | Fixed |
| 3 | [A founder that failed at once spent the holders' votes, and the fleet waited for a person](failed-founder-spends-the-holders-votes.md) | Fixed |
| 3 | [A founder that was preempted before the holders had joined it kept their votes](preempted-founder-keeps-the-votes.md) | Fixed |
| 3 | [A handover passed its check on a volume that could not hold all the copies](handover-overfills-a-shared-volume.md) | Fixed |
| 3 | [A handover replaced a worker's neighbors for life](handover-forgets-the-neighbors.md) | Fixed |
| 3 | [A handover that lost its trainers never ended, and could not be cancelled](handover-waits-for-lost-trainers.md) | Fixed |
| 3 | [A join was refused while training waited for a checkpoint](join-during-checkpoint-is-refused.md) | Fixed |
| 3 | [A joiner that had been paused was refused as too slow](paused-joiner-is-refused-as-too-slow.md) | Fixed |
| 3 | [A joiner was refused during a checkpoint for which only some members stayed](join-refused-while-donors-stay.md) | Fixed |
| 3 | [A machine that fetched its secret at boot never got a worker](late-secret-ends-the-unit.md) | Fixed |
| 3 | [A machine that had missed the run after a handover blocked its restore](pending-note-blocks-a-restore.md) | Fixed |
| 3 | [A member that had missed a handover stayed in `commit` beside its saved copy](starved-member-stays-in-commit.md) | Fixed |
| 3 | [A member that misses the end of a handover stays in the old run](member-misses-the-end-of-a-handover.md) | Fixed |
| 3 | [A misbuilt newcomer left a rescue file at every restart](misbuilt-newcomer-fills-the-disk.md) | Fixed |
| 3 | [A pool's worker left one more rescue file at every restart](pools-restarts-keep-every-rescue-file.md) | Fixed |
| 3 | [A provisional note blocked a restore after all had died in a drain](death-in-a-drain-blocks-the-restore.md) | Fixed |
| 3 | [A recovery whose origin had died held up the next one](reservation-outlives-its-origin.md) | Fixed |
| 3 | [A redial hid a certificate of another run](redial-hides-a-bad-certificate.md) | Fixed |
| 3 | [A rescue file was given up when the first disk refused it](rescue-gives-up-after-the-first-disk.md) | Fixed |
| 3 | [A run that holders carry waited for a founder behind NAT](carried-run-waits-for-a-hidden-founder.md) | Fixed |
| 3 | [A sidecar outlived a trainer that died during a shortage](sidecar-outlives-its-trainer.md) | Fixed |
| 3 | [A stall of the credentials' file system stopped the group](stalled-credentials-folder-stops-run.md) | Fixed |
| 3 | [A standby could use a live worker's certificate](standby-shares-a-certificate.md) | Fixed |
| 3 | [A teacher's checkpoint of the same step became the run's ancestor](teachers-restore-steals-the-ancestry.md) | Fixed |
| 3 | [A trainer that is restarted at once fails on its own port](restart-fails-on-its-own-port.md) | Fixed |
| 3 | [A trainer that the holders could not dial ignored `founder_wait_s`](undialable-trainer-waits-for-ever.md) | Fixed |
| 3 | [A waiting machine ignored its renewed certificate](waiter-ignores-its-renewal.md) | Fixed |
| 3 | [A waiting machine took a refused certificate for silence](refused-certificate-waits-for-ever.md) | Fixed |
| 3 | [A worker that restarted during a drain was advised to restore a checkpoint](restart-in-a-drain-is-told-to-restore.md) | Fixed |
| 3 | [A worker that restarted during the drain stayed down](restart-during-handover-is-fatal.md) | Fixed |
| 3 | [A worker that was slow to leave ended its successor](leaving-worker-ends-its-successor.md) | Fixed |
| 3 | [After a fine-tune with a closed job's settings, that job must be restored by hand](fine-tune-gives-up-the-main-job.md) | Closed |
| 3 | [After an undo and a second upgrade, a restart waited for a checkpoint that never existed](second-upgrade-finds-a-stale-mark.md) | Fixed |
| 3 | [After an undo, the next handover never started its run](handover-after-an-undo-never-starts.md) | Fixed |
| 3 | [For a slow checkpoint, each donor on a host took half of the same free memory](donors-on-one-host-each-take-half.md) | Fixed |
| 3 | [In a container, file cache that was read twice counted as used memory](file-cache-counts-as-used.md) | Fixed |
| 3 | [In a hidden partition, Slurm workers had no addresses](slurm-hidden-partition-has-no-addresses.md) | Fixed |
| 3 | [Instances that joined after `handover` had looked at the group became its electors](late-joiners-become-a-handovers-electors.md) | Fixed |
| 3 | [No worker started with its standard input or output closed](closed-stdin-kills-the-sidecar.md) | Fixed |
| 3 | [One survivor's hung trainer held up `pull` and `recover` for five minutes](hung-trainer-blocks-pull-and-recover.md) | Fixed |
| 3 | [One writer's fast clock spoils the spacing of a bucket's earlier checkpoints](fast-clock-crowds-a-buckets-history.md) | Fixed |
| 3 | [Replacements were refused after 10 s beside a stopped run](replacements-refused-beside-a-stopped-run.md) | Fixed |
| 3 | [Storage that was away kept workers and holders out of a live run](storage-outage-keeps-workers-out.md) | Fixed |
| 3 | [The number of earlier checkpoints only ever rose](earlier-checkpoints-only-grow.md) | Fixed |
| 3 | [The units restarted a wrong model for ever, and left too little time to save](units-restart-for-ever.md) | Fixed |
| 3 | [Two newcomers hear of a stall only from each other, and `recover` calls the run alive](newcomers-hear-of-a-stall-only-from-each-other.md) | Fixed |
| 3 | [Under DiLoCo, `save` and a repair waited for each other](save-and-repair-wait-for-each-other.md) | Fixed |
| 3 | [Under `ulimit -v`, `prepare` hung a program that fitted without it](early-copy-takes-the-programs-addresses.md) | Fixed |
| 3 | [With a limited `--export`, no Slurm worker started](slurm-export-none-starts-no-worker.md) | Fixed |
| 3 | [With a standard stream closed, `doctor`, `pull` and a repairing worker aborted](closed-stdin-aborts-in-libuv.md) | Fixed |
| 3 | [With room for eight, one of several simultaneous saves can fail for lack of room](save-fails-on-the-advised-disk.md) | Fixed |
| 3 | [`follow` raised a bare `WorkerClosed` at a handover](follow-misses-the-handover.md) | Fixed |
| 3 | [`handover` began an endless drain among holders of 81ce9419](old-holders-drain-for-ever.md) | Fixed |
| 3 | [`handover` ended a run whose undialable instances could never vote](handover-of-hidden-instances.md) | Fixed |
| 3 | [`pull` ended in `KeyError` if a worker was replaced while it surveyed a stopped group](pull-crashes-on-a-replaced-worker.md) | Fixed |
| 3 | [`pull` named a file that it had itself moved away](pull-retires-its-own-copy.md) | Fixed |
| 3 | [`restore` took a file that had just been saved for one that was being overwritten](save-beat-fails-restore.md) | Fixed |
| 3 | [`status` says that training goes on when voters return that have been restarted](status-waits-for-restarted-voters.md) | Fixed |
| 3 | [`take-over` under a strict umask locked the worker out](take-over-under-a-strict-umask.md) | Fixed |
| 4 | [A bucket that was moved during an upload did not restore](bucket-moved-during-an-upload.md) | Fixed |
| 4 | [A bucket with no bulk delete was never pruned](bucket-without-bulk-delete-is-never-pruned.md) | Fixed |
| 4 | [A drain that only waits takes dozens of empty steps a second](waiting-drain-takes-empty-steps.md) | Open |
| 4 | [A former run's late saves were never deleted](former-runs-late-saves-stay.md) | Fixed |
| 4 | [A handover did not name the trainers that were missing at its end](handover-names-no-missing-trainer.md) | Fixed |
| 4 | [A handover's check of room misses different `handover_folder`s on one volume](unlike-folders-share-a-volume.md) | Open |
| 4 | [A joiner of an older release's run loaded the state five times, and then blamed silence](mixed-releases-are-not-named.md) | Fixed |
| 4 | [A killed worker's draft blocked a later handover](killed-handover-leaves-a-draft.md) | Fixed |
| 4 | [A lone worker that ended with an error could leave two rescue files](failed-worker-leaves-two-rescue-files.md) | Fixed |
| 4 | [A metrics port that was busy at the start was never served](busy-metrics-port-is-never-served.md) | Fixed |
| 4 | [A neighbor's ended certificate stopped a sound worker's unit for good](neighbors-expiry-stops-unit.md) | Fixed |
| 4 | [A pull that spanned a recovery or a handover saved nothing](pull-across-a-recovery-fails.md) | Fixed |
| 4 | [A pull's draft with a user's number in its name stayed for ever](per-user-draft-is-never-tidied.md) | Fixed |
| 4 | [A save after a declared edit did not replace a save of the same step](save-after-an-edit-keeps-the-old-file.md) | Fixed |
| 4 | [A save during a move made the new folder fail to restore](bucket-moved-beside-its-writer-does-not-restore.md) | Fixed |
| 4 | [A save that goes beside the checkpoint keeps the alert for old checkpoints quiet](save-beside-quiets-the-alert.md) | Fixed |
| 4 | [A stalled request to a bucket blocks the process's other saves](stalled-bucket-blocks-other-saves.md) | Fixed |
| 4 | [A starved joiner's refusal blames the MTU](starved-joiner-blames-the-mtu.md) | Fixed |
| 4 | [A variable with a byte that is not UTF-8 raised a bare error](undecodable-setting-raises-a-bare-error.md) | Fixed |
| 4 | [A worker that left by `interrupt` was listed as killed](interrupted-worker-is-listed-as-killed.md) | Fixed |
| 4 | [Each new leader began the limit of `--drain` again](new-leader-restarts-the-drain.md) | Fixed |
| 4 | [On a slow disk, `revoke` can call a standby absent that it has shut out](revoked-standby-absent-on-a-slow-disk.md) | Fixed |
| 4 | [The Kubernetes upgrade waited for pods that nothing deletes, and reset the fleet's size](kubernetes-upgrade-waits-and-resets.md) | Fixed |
| 4 | [The Slurm script gave a worker one core, and the image had no compiler for Triton](recipes-starve-a-gpu-node.md) | Fixed |
| 4 | [The key of a lab's worker could be installed under a second name](labs-key-gets-a-bare-name.md) | Fixed |
| 4 | [The last trainer wrote a rescue file beside three live holders](last-trainer-writes-beside-holders.md) | Fixed |
| 4 | [The run after a handover waited a minute for the holders' checkpoint](next-run-waits-for-the-holders-checkpoint.md) | Fixed |
| 4 | [Through a name for several hosts, `recover` refused its own operator](recover-through-service-name.md) | Fixed |
| 4 | [With 10,000 revocations, every join takes 4 to 10 s](long-revocation-list-slows-joins.md) | Open |
| 4 | [With long steps, a twin ended the sound member](twin-ends-the-incumbent-in-a-long-step.md) | Fixed |
| 4 | [Without a sampler, a drain waits for a dead worker that has been restarted](drain-waits-for-a-restarted-worker.md) | Open |
| 4 | [`cert install` replaced a valid certificate with an expired one](expired-answer-replaces-a-certificate.md) | Fixed |
| 4 | [`doctor` ignored the donors that a join would find](doctor-ignores-discovered-donors.md) | Fixed |
| 4 | [`handover` refused if a member had died since its question](death-at-the-prompt-stops-a-handover.md) | Fixed |
| 4 | [`handover` refused if a member's machine had died since its question](silence-at-the-prompt-stops-a-handover.md) | Fixed |
| 4 | [`pull` gave wrong statuses and tracebacks for odd arguments](odd-arguments-give-wrong-status.md) | Fixed |
| 4 | [`recover` named a later step than the one that it started from](recover-names-the-logs-step.md) | Fixed |
| 4 | [`revoke s1` shut out the standby `s1`, and said that no worker had that name](revoked-standby-is-called-absent.md) | Fixed |
| 4 | [`revoke` always failed if its list had a hidden member or a waiting machine](revoke-fails-for-a-listed-address.md) | Fixed |
| 4 | [`revoke` failed although all had confirmed, if a member's advertised address was out of reach](revoke-fails-through-a-tunnel.md) | Fixed |
| 4 | [`revoke` revoked nothing if the authority's folder could not be written](revoke-needs-writable-authority.md) | Fixed |
| 4 | [`sys.exit` waited for another thread's `apply`, although no file could follow](exit-waits-for-a-daemon-threads-apply.md) | Fixed |

## Training

| rank | bug | status |
| --- | --- | --- |
| 1 | [A 16-bit model's weights went on moving with no gradient](untrained-narrow-weights-wander.md) | Fixed |
| 1 | [A `collate_fn` that dropped `None` hid a partial outage](dropped-nones-hide-a-partial-outage.md) | Fixed |
| 1 | [A bit that flipped during a join or a repair reached an offer](flip-during-a-load-reaches-an-offer.md) | Fixed |
| 1 | [A broken worker got its lab's sound data skipped](broken-worker-gets-its-labs-data-skipped.md) | Fixed |
| 1 | [A crowd that joined during a spike reaches past `skip_samples`](crowd-of-joiners-reaches-past-a-skip.md) | Fixed |
| 1 | [A fatal sample can end both of a pair before either has a rescue file](pair-is-lent-one-sample-twice.md) | Fixed |
| 1 | [A faulty worker's first offers passed after a join or a handover](first-wild-offer-passes-after-a-handover.md) | Fixed |
| 1 | [A few bad samples collapsed the loss scale, and sound ones then trained nothing](bad-samples-collapse-loss-scale.md) | Fixed |
| 1 | [A held batch excused a spike on the worker that checked it](held-batch-excuses-another-spike.md) | Fixed |
| 1 | [A held worker dropped the first batch of its next lease](held-worker-drops-its-next-batch.md) | Fixed |
| 1 | [A held-back worker vouched for itself, got sound samples skipped, and kept the last batch](held-worker-is-believed.md) | Fixed |
| 1 | [A joiner that changed runs trained at the old learning rate](joiner-skips-its-check-in-the-next-run.md) | Fixed |
| 1 | [A joiner wound a list of schedulers one after the other](scheduler-list-wound-apart.md) | Fixed |
| 1 | [A learning rate that was a tensor went below zero](tensor-rate-goes-negative.md) | Fixed |
| 1 | [A leaver without a sampler sent weights that it had loaded, or a sync a second time](leaver-sends-what-it-has-not-trained.md) | Fixed |
| 1 | [A lone worker's standby died on the same sample as soon as it was recovered](fatal-sample-takes-the-standby.md) | Fixed |
| 1 | [A loss or a weight from numpy ended every DiLoCo worker](numpy-loss-ends-the-run.md) | Fixed |
| 1 | [A mixture took a data set's whole batch for a list of samples](whole-batches-flattened-in-a-mixture.md) | Fixed |
| 1 | [A model of 16 bits offered its own rounding as progress, and lost an offer's](narrow-model-offers-its-rounding.md) | Fixed |
| 1 | [A new rate on a spent schedule went negative](restore-makes-the-rate-negative.md) | Fixed |
| 1 | [A new rotary base was dropped on `meta`, although it was preferred](preferred-buffer-is-dropped-on-meta.md) | Fixed |
| 1 | [A passing outage skipped sound samples in a mixture](passing-outage-skips-samples-in-a-mixture.md) | Fixed |
| 1 | [A program's own note could put its batch back](own-note-repeats-samples.md) | Fixed |
| 1 | [A rank that died inside `editing(undo=True)` spoiled the rescue file](rank-dies-in-an-undone-edit.md) | Fixed |
| 1 | [A reset inner optimizer was not a new one](fresh-optimizer.md) | Fixed |
| 1 | [A roll-back in one process kept the later rate and moments](rollback-keeps-later-rate.md) | Fixed |
| 1 | [A sample that hung its trainer went on to hang every worker](hanging-batch-takes-every-worker.md) | Fixed |
| 1 | [A sample that stalled its trainer and then killed it ended every worker](stalling-sample-ends-every-worker.md) | Fixed |
| 1 | [A second outage skips the batches that the first put off](second-outage-skips-put-off-batches.md) | Fixed |
| 1 | [A wild worker ruined the model as soon as it was left alone](held-worker-is-released-when-alone.md) | Fixed |
| 1 | [A wild worker that came after all trainers had gone ruined the model](lone-wild-replacement-is-its-own-median.md) | Fixed |
| 1 | [A worker that started during an outage gave up sound samples](newcomer-skips-data-in-an-outage.md) | Fixed |
| 1 | [A wrapped model did not take the buffers of `synced()`](wrapped-model-keeps-its-own-buffers.md) | Fixed |
| 1 | [After a pause, two workers with a too low rate threw out the three sound ones](low-minority-throws-out-the-sound.md) | Fixed |
| 1 | [An exit on a fatal batch passed for good order, so the batch ended every worker](exit-on-a-batch-counts-as-good-order.md) | Fixed |
| 1 | [An inner optimizer's master weights undid every sync](master-weights-undo-every-sync.md) | Fixed |
| 1 | [An outage behind a cache was taken for bad samples](cached-outage-skips-data.md) | Fixed |
| 1 | [Bad fillers convict sound samples](bad-fillers-convict-sound-samples.md) | Fixed |
| 1 | [Beside holders, a drain ended once its last trainer was dropped, and lost all unsent work](holders-end-a-drain-without-paused-trainers.md) | Fixed |
| 1 | [In a drain, a plain DiLoCo worker could offer the opposite of another's work](drain-offer-undoes-anothers-work.md) | Fixed |
| 1 | [Master weights in one flat vector undid every sync](flat-master-weights-undo-every-sync.md) | Fixed |
| 1 | [One death made `OneCycleLR` end every worker at once](one-death-overruns-schedule.md) | Fixed |
| 1 | [One failed read split the ranks' random numbers](failed-read-splits-the-ranks-generators.md) | Fixed |
| 1 | [One fatal sample banned a lease of sound batches in a lab with one worker](fatal-sample-bans-a-lease.md) | Fixed |
| 1 | [One sample ended a pair of workers after every restore](fatal-sample-outlasts-checkpoints.md) | Fixed |
| 1 | [One spike and one wrong rate made a majority](spike-releases-a-wild-worker.md) | Fixed |
| 1 | [One worker with a wrong learning rate ruined the group's model](one-wrong-rate-ruins-streaming.md) | Fixed |
| 1 | [Sound samples were given up with a bad one, or after a few unlucky deaths](sound-samples-go-with-a-bad-one.md) | Fixed |
| 1 | [Streaming added each sync twice to weights that share their memory](streaming-shifts-shared-weights-twice.md) | Fixed |
| 1 | [Streaming workers that stopped at one step got different synced weights](workers-at-one-step-get-other-synced-weights.md) | Fixed |
| 1 | [The empty steps that end a DiLoCo run stepped `OneCycleLR` past its end](schedule-overruns-data.md) | Fixed |
| 1 | [The guard against wild offers threw away samples that train a rarely used part](rare-rows-are-held-back.md) | Fixed |
| 1 | [The last member's note about a fatal batch ended a worker that had just joined it](last-word-kills-the-joiner.md) | Fixed |
| 1 | [The last worker keeps a batch that it was lent before that became a danger](last-worker-keeps-a-lent-fatal-sample.md) | Fixed |
| 1 | [The last worker tried a suspect batch with an old rescue file, or with none](rescue-file-older-than-the-risk.md) | Fixed |
| 1 | [The last worker was dealt a fatal batch before the other's farewell arrived](farewell-comes-after-the-batch.md) | Fixed |
| 1 | [The manual's last line loaded nothing into a compiled model, or one in DDP](synced-weights-not-loaded.md) | Fixed |
| 1 | [The names of `checkpoint_wrapper` got into the state and its checkpoints](checkpoint-wrapper-names.md) | Fixed |
| 1 | [The quantized sum erased a lighter worker's share](sum-rounds-the-lighter-worker-away.md) | Fixed |
| 1 | [Three workers that left in good order got sound samples banned](three-leaves-ban-sound-samples.md) | Fixed |
| 1 | [Two departures left a DiLoCo group without batches for twenty rounds](two-leaves-idle-the-group.md) | Fixed |
| 1 | [Two fatal samples can end every worker of a small group that nobody refills](two-silent-samples-end-the-last-worker.md) | Fixed |
| 1 | [Two preemptions cut sound batches in half, and a loop that needed full ones lost every worker](two-preemptions-halve-sound-batches.md) | Fixed |
| 1 | [Under Accelerate, one sample that raised ended every worker](accelerate-exception-counts-as-good-order.md) | Fixed |
| 1 | [Under plain DiLoCo, a drain ended although a trainer had just returned with unsent work](plain-drain-passes-over-a-returner.md) | Fixed |
| 1 | [Under several ranks, a replaced Parameter stopped training in silence](replaced-parameter-goes-unnoticed-on-ranks.md) | Fixed |
| 1 | [Under streaming DiLoCo, samples that counted as used reached only some parts](streaming-loses-used-samples.md) | Fixed |
| 1 | [Under the DiLoCos, one bad sample in two epochs' batches ended every worker](fatal-sample-lent-in-two-epochs.md) | Fixed |
| 1 | [With two bad samples, the last worker got a batch on which another had raised an exception](two-raising-samples-end-the-last-worker.md) | Fixed |
| 1 | [Without a sampler, a handover lost the steps of a worker that was paused in its drain](drain-drops-a-late-workers-steps.md) | Fixed |
| 1 | [Without a sampler, a lone trainer dropped a stretch of large batches with the steps around it](lone-trainer-drops-a-run-of-large-batches.md) | Fixed |
| 1 | [Without a sampler, a lone trainer dropped each large batch with the steps around it](lone-trainer-drops-a-large-batch.md) | Fixed |
| 1 | [Without a sampler, a lone trainer's wild step reached the synced weights](lone-trainer-without-a-sampler-is-not-screened.md) | Fixed |
| 1 | [Without a sampler, a region with slow routes stayed muted in a drain](muted-region-never-drains.md) | Fixed |
| 1 | [Without a sampler, a repair dropped the damaged part's unsent steps, and any pull under plain DiLoCo the round's](repair-drops-some-unsent-work.md) | Fixed |
| 1 | [Without a sampler, a sound worker that pulled again lost its unsent work](pull-drops-unsent-work.md) | Fixed |
| 1 | [Without a sampler, a thin uplink never drained](thin-uplink-never-drains.md) | Fixed |
| 1 | [Without a sampler, a worker that is away for a whole drain loses its unsent steps](absent-workers-steps-miss-a-handover.md) | Open |
| 1 | [Without a sampler, a worker that leaves in order takes its unsent steps with it](leaver-keeps-its-steps.md) | Open |
| 1 | [Without a sampler, a worker that pulled in a drain could end it too soon](drain-forgets-a-dropout-after-a-pull.md) | Fixed |
| 1 | [Without a sampler, an evaluation erased a round of used steps](evaluation-drops-unsent-steps.md) | Fixed |
| 1 | [Without a sampler, the DiLoCos lose the unsent work of a worker that dies or has trained on damaged weights](death-without-a-sampler-loses-work.md) | Closed |
| 1 | [Without a sampler, the repair of one part dropped the unsent steps of all](repair-drops-all-unsent-work.md) | Fixed |
| 1 | [Workers that lived for less than a lease made the sampler give up sound batches](short-lives-give-up-sound-batches.md) | Fixed |
| 1 | [`Lookahead` pulled a restored model back to its random start](lookahead-undoes-restore.md) | Fixed |
| 1 | [`add_param_group` in `after_step` ended every worker of several ranks](ranks-add-param-group.md) | Fixed |
| 1 | [`found` replaced one rank's experts with another's](experts-on-a-narrower-mesh-are-overwritten.md) | Fixed |
| 1 | [`save` could write a flipped state, even just after it had refused that](plain-diloco-saves-a-flipped-state.md) | Fixed |
| 1 | [`skip_samples` dealt the spike's data again beside a slow lab, or after joins](skip-misses-the-spike.md) | Fixed |
| 1 | [`tokens_used` was too high after a change of `parts`](tokens-counted-twice-after-other-parts.md) | Fixed |
| 2 | [A CUDA graph that held part of the backward pass left those layers untrained in silence](cuda-graph-hides-gradients.md) | Fixed |
| 2 | [A DDP wrapper that was not handed over left its other ranks without the group's updates](hidden-ddp-ranks-drift.md) | Fixed |
| 2 | [A Parameter that a member replaced went unnoticed](replaced-parameter-goes-unnoticed.md) | Fixed |
| 2 | [A `LambdaLR`'s new function was one step late if it read an object](new-function-is-one-step-late.md) | Fixed |
| 2 | [A `collate_fn` that drops unreadable samples hid an outage, and sound samples were given up](dropping-collate-hides-an-outage.md) | Fixed |
| 2 | [A batch that was only kept from the last worker stayed out of every later epoch](spared-batch-stays-out-for-good.md) | Fixed |
| 2 | [A clamp after the last commit makes a second `found` repeat a round](clamp-after-commit-repeats-a-round.md) | Fixed |
| 2 | [A constant buffer that was assigned anew reached no joiner and no checkpoint](assigned-constant-buffer-is-not-replicated.md) | Fixed |
| 2 | [A death banned spared samples that its batch had left out](death-bans-spared-samples-it-never-saw.md) | Fixed |
| 2 | [A declared edit of an averaged frozen vector reached the group a round late](edit-of-an-averaged-parameter-comes-late.md) | Fixed |
| 2 | [A drain's empty commits, and those at the data's end, moved the schedule](idle-commits-move-the-schedule.md) | Fixed |
| 2 | [A dropped source stops the count of epochs](dropped-source-stops-the-epoch-count.md) | Fixed |
| 2 | [A few deaths near an epoch's end stalled every streaming trainer](deaths-stall-the-sampler.md) | Fixed |
| 2 | [A founder's far too high rate counted in the first sync, and always in a pair](founders-wrong-rate-passes.md) | Fixed |
| 2 | [A founder's ranks kept the random buffers that each had drawn](founders-ranks-keep-their-own-tables.md) | Fixed |
| 2 | [A gradient from before a `poll` counted for another batch](gradient-from-before-poll.md) | Fixed |
| 2 | [A gradient that an exception left behind counted in the next run](gradient-of-an-ended-block-counts-twice.md) | Fixed |
| 2 | [A joiner made with `to_empty` wiped the group's weights through its optimizer's copies](empty-joiners-masters-wipe-the-model.md) | Fixed |
| 2 | [A joiner's batch size was replaced with no word](joiner-batch-size-replaced-silently.md) | Fixed |
| 2 | [A lone replacement with 100 times the rate passed for having the run's schedule](mistyped-rate-has-the-runs-digest.md) | Fixed |
| 2 | [A lone survivor's run ends without the batches on which others died by chance](run-ends-with-owed-samples.md) | Closed |
| 2 | [A mask in a trained parameter stopped or ruined a DiLoCo run](mask-in-a-trained-parameter.md) | Fixed |
| 2 | [A moderate fault passes the screening, and without a sampler a rare sample is clipped](screening-sees-only-sizes.md) | Closed |
| 2 | [A new function in a `MultiplicativeLR` went on from the old one's rate](new-function-is-not-replayed.md) | Fixed |
| 2 | [A new rate for one group undid a plateau's reductions in all](new-rate-undoes-a-plateau.md) | Fixed |
| 2 | [A new rate is ignored beside `after_step` and a checkpoint from before 028297a](new-rate-ignored-beside-old-checkpoint.md) | Fixed |
| 2 | [A new rate restarted a schedule that counts its own steps](new-rate-restarts-the-schedule.md) | Fixed |
| 2 | [A new schedule was played through the steps in which nobody had a batch](new-schedule-counts-empty-steps.md) | Fixed |
| 2 | [A newcomer that was the only trainer was its own median after one sound offer](lone-newcomer-is-its-own-median.md) | Fixed |
| 2 | [A notice to one rank in a long step did not reach the others](notice-stays-with-one-rank.md) | Fixed |
| 2 | [A patient `Lookahead` was taken for a reference, and a joiner's random start entered the model](patient-lookahead-taken-for-a-reference.md) | Fixed |
| 2 | [A paused streaming trainer whose lease had ended founded again with steps that were dealt twice](paused-founder-counts-samples-twice.md) | Fixed |
| 2 | [A reference that only the optimizer's `__init__` makes moved with the model](reference-made-at-once-moves-with-the-model.md) | Fixed |
| 2 | [A reference whose pull had a warm-up moved with the model](late-reference-moves-with-the-model.md) | Fixed |
| 2 | [A reset left an inner optimizer's attributes as they were](reset-optimizer-keeps-its-attributes.md) | Fixed |
| 2 | [A reset of the inner optimizer kept a rate that the optimizer had adapted](reset-keeps-an-adapted-rate.md) | Fixed |
| 2 | [A reset zeroed the state of a third party's optimizer that had stepped before](reset-zeroes-a-used-optimizer.md) | Fixed |
| 2 | [A restore accepts an `extra` object that leaves out a part of its state](restore-is-not-checked-under-pytorch.md) | Fixed |
| 2 | [A restore did not compare an `extra` object that had other keys than it saved](restore-skips-object-with-other-keys.md) | Fixed |
| 2 | [A restore guessed which new settings reach an added parameter group](restore-guesses-for-added-groups.md) | Fixed |
| 2 | [A restore keeps a new random draw, or garbage, in a non-persistent buffer](restore-guesses-buffer-wrongly.md) | Fixed |
| 2 | [A restore left sound samples out of some parts, and `skipped` did not count them](spared-after-report-is-lost-uncounted.md) | Fixed |
| 2 | [A restore or a handover to other parts counted samples twice](other-parts-count-samples-twice.md) | Fixed |
| 2 | [A restore set the reference of an optimizer that had stepped before to 0](reset-zeroes-a-used-optimizers-reference.md) | Fixed |
| 2 | [A restore with a new rate decayed an added group twice](restore-decays-added-group-twice.md) | Fixed |
| 2 | [A sample that took 2 s longer than the rest was never used, and never counted](slow-sample-is-never-used.md) | Fixed |
| 2 | [A schedule in `extra` undid a new rate](extra-schedule-undoes-a-new-rate.md) | Fixed |
| 2 | [A schedule that had been stepped before the run stood still](stepped-schedule-stands-still.md) | Fixed |
| 2 | [A scheduler that holds another was copied with the whole model, and froze the rate](nested-scheduler-is-deep-copied.md) | Fixed |
| 2 | [A second `found` in one process trained a round's samples twice](founding-again-trains-samples-twice.md) | Fixed |
| 2 | [A second `found` under streaming dropped a sync that landed while the worker left](founding-again-drops-the-last-sync.md) | Fixed |
| 2 | [A second adapter counted the last round's batches twice](second-adapter-counts-batches-twice.md) | Fixed |
| 2 | [A small outage that gave `None` passed for a filter](nones-pass-for-a-filter.md) | Fixed |
| 2 | [A spike's rounding error outlasted its clipping](quantized-spike-outlasts-its-clipping.md) | Fixed |
| 2 | [A stage under Replica never got the batches that a DiLoCo had leased](next-stage-forgets-leased-batches.md) | Fixed |
| 2 | [A streaming `join` returns with a flipped bit that it has already found](join-returns-before-a-known-repair.md) | Fixed |
| 2 | [A streaming checkpoint of 22d16f27 did not restore into its own tied model](old-checkpoint-of-tied-weights-is-refused.md) | Fixed |
| 2 | [A streaming drain could end while a trainer still had work to send](drain-ends-with-work-unsent.md) | Fixed |
| 2 | [A streaming joiner with another `padding_idx` stopped the run](other-padding-rows-stop-a-pair.md) | Fixed |
| 2 | [A streaming worker that was paused near the end gave stale synced weights in silence](paused-finisher-has-stale-weights.md) | Fixed |
| 2 | [A swap of one layer through `.data` reached checkpoints](partial-swap-is-checkpointed.md) | Fixed |
| 2 | [A table that the program builds on `meta` hides a new setting](table-on-meta-hides-a-new-setting.md) | Closed |
| 2 | [A third party's optimizer that has stepped before, and copies the weights, is zeroed by a reset](used-optimizer-with-copies-is-zeroed.md) | Fixed |
| 2 | [A very small outage at the end of an epoch passes for bad samples](outage-at-an-epochs-end.md) | Closed |
| 2 | [A weight that a mask held still got its neighbors' rounding noise](masked-weights-get-noise.md) | Fixed |
| 2 | [A wild worker counted in full while the others were on their first step](slow-first-steps-let-a-wild-worker-in.md) | Fixed |
| 2 | [A worker that starts in a small outage loses the samples that `collate_fn` drops](newcomer-drops-nones-in-an-outage.md) | Fixed |
| 2 | [A worker that trained inside an `except` clause got a sound batch given up when it left](handled-exception-bans-a-sound-batch.md) | Fixed |
| 2 | [A worker that was held back still moved a quiet part more than all the others](weights-move-too-far-beside-a-held-worker.md) | Fixed |
| 2 | [A worker that was left alone was its own median](lone-survivor-is-not-screened.md) | Fixed |
| 2 | [A worker whose gradients were wild at the group's rate was not held back](wild-gradients-pass.md) | Fixed |
| 2 | [A worker with bad data was excused as having a new optimizer](bad-data-passes-for-a-new-optimizer.md) | Fixed |
| 2 | [A worker with the same program was refused when its schedule restarted](same-program-refused-at-schedules-restart.md) | Fixed |
| 2 | [A write that was undone made a second `found` train a round twice](evaluation-before-founding-again-repeats-samples.md) | Fixed |
| 2 | [A wrong rate passed in a parameter group that did not have the highest](wrong-rate-in-a-lower-group.md) | Fixed |
| 2 | [After a SIGTERM that the program had survived, any later stall ended `batches`](answered-notice-ends-batches-at-a-later-stall.md) | Fixed |
| 2 | [After a notice that was survived, the next did not reach the other ranks](second-notice-stays-with-one-rank.md) | Fixed |
| 2 | [After a pull, `commit` said `used=False` of a step that was kept](kept-step-is-called-unused.md) | Fixed |
| 2 | [After a restore with other `inner_steps`, their multiples lay in mid-round](new-round-length-ends-mid-round.md) | Fixed |
| 2 | [After a roll-back in one process, `found` added syncs that the worker had missed before](rollback-adds-missed-syncs.md) | Fixed |
| 2 | [After a second `found` in one process, the DiLoCos saved only beside the checkpoint](second-found-never-takes-the-checkpoint.md) | Fixed |
| 2 | [After an error in `after_step`, a half-changed state was saved](saved-hook-runs-twice.md) | Fixed |
| 2 | [After an error in a step, the run goes on only from its checkpoint or from a half-changed state](failed-step-leaves-no-exact-state.md) | Closed |
| 2 | [After an error in the middle of an optimizer's step, no worker could save](half-a-step-cannot-be-saved.md) | Fixed |
| 2 | [An empty joiner's `Lookahead` pulled the group's weights towards zero](empty-joiners-slow-weights-shrink-the-model.md) | Fixed |
| 2 | [An empty joiner's `Lookahead` still shrank the model if a parameter had no gradient](empty-joiner-with-an-unused-parameter.md) | Fixed |
| 2 | [An error in `after_step` ended every worker, and none could save](error-in-apply-loses-state.md) | Fixed |
| 2 | [An inner optimizer that hides the weights undid each sync in silence](own-ftrl-undoes-every-sync.md) | Fixed |
| 2 | [An inner optimizer that takes its reference when it is made decays towards a joiner's random start](joiner-decays-towards-its-random-start.md) | Fixed |
| 2 | [An inner optimizer's statistics were refused as copies of the weights](statistics-are-refused-as-copies-of-the-weights.md) | Fixed |
| 2 | [An optimizer that kept `param.grad` found the next gradient in it](kept-gradient-is-overwritten.md) | Fixed |
| 2 | [An outage cost sound samples, if `collate_fn` dropped unreadable ones and needed pairs](one-probe-hides-an-outage-in-pairs.md) | Fixed |
| 2 | [An outage costs sound samples, if `collate_fn` drops unreadable ones and needs at least two](dropping-collate-that-needs-two-hides-an-outage.md) | Fixed |
| 2 | [An outage of one server, or behind a slow cache, cost sound samples](small-or-slow-outage-skips-data.md) | Fixed |
| 2 | [An outer setting that was taken out of the program stayed in force](removed-outer-setting-stays.md) | Fixed |
| 2 | [At 2 bits, a weight that a mask holds still gets its neighbors' rounding noise](two-bits-move-masked-weights.md) | Fixed |
| 2 | [Beside large masks, streaming gave and saved buffers as they were at the start](masks-starve-the-other-buffers.md) | Fixed |
| 2 | [Both DiLoCos moved the weights that an inner optimizer decays towards](diloco-moves-reference-weights.md) | Fixed |
| 2 | [Concatenated notes blamed only the last sample](joined-notes-overwrite-each-other.md) | Fixed |
| 2 | [Each sync moved the reference of a wrapper whose rate the trial did not reach](reference-moves-if-the-trial-misses-the-rate.md) | Fixed |
| 2 | [Each sync moves the reference of an optimizer whose rate is not the `lr` of a group](reference-moves-if-the-rate-is-an-attribute.md) | Fixed |
| 2 | [FTRL undid every sync, and TRAC learned nothing under streaming](trac-and-ftrl-undo-syncs.md) | Fixed |
| 2 | [Failures that had outlasted one wait hid later outages for good](mended-data-hides-later-outages.md) | Fixed |
| 2 | [If most workers have a far too low rate, the sound one is held back](low-majority-holds-back-the-sound.md) | Fixed |
| 2 | [Making a DiLoCo changed the model, if the inner optimizer called a function that wrote to it](trial-steps-the-real-model-through-a-closure.md) | Fixed |
| 2 | [Making a DiLoCo changes the model, if the inner optimizer holds its function in a `partial` or a group](put-back-misses-a-function.md) | Fixed |
| 2 | [Many bad samples in full batches leave many sound ones owed](full-batches-leave-much-owed.md) | Open |
| 2 | [Master weights still undid every sync in an optimizer that could not be tried](untried-optimizer-undoes-syncs.md) | Fixed |
| 2 | [One NaN sample spoiled the running statistics of a module in `extra` for good](nan-stays-in-teacher-statistics.md) | Fixed |
| 2 | [One bad sample made a short outage last five minutes, and hid the next](bad-sample-prolongs-an-outage.md) | Fixed |
| 2 | [One machine that crashed on any batch had sound samples banned](one-broken-machine-bans-samples.md) | Fixed |
| 2 | [One source's bad sample uses up the tries of another's samples](last-try-convicts-another-sources-samples.md) | Fixed |
| 2 | [One trained row for padding let the other tables' rows move](one-padding-row-moves-the-others.md) | Fixed |
| 2 | [One unreadable sample of a slow data set got its workers dropped](probes-get-the-worker-dropped.md) | Fixed |
| 2 | [One unrelated exception in a pair gives up a sound batch](one-unrelated-exception-bans-a-batch.md) | Fixed |
| 2 | [One wild or huge buffer kept the others from training](wild-buffer-freezes-the-others.md) | Fixed |
| 2 | [One worker's too low rate was forced on a sound replacement](low-rate-survivor-holds-back-the-sound.md) | Fixed |
| 2 | [Plain DiLoCo counted a slow worker's samples for a fraction](plain-diloco-discounts-a-slow-workers-samples.md) | Fixed |
| 2 | [Plain DiLoCo forgot that it held a missed round's work](kept-round-loses-its-weight.md) | Fixed |
| 2 | [Plain DiLoCo sent a slow worker's stale offer, and dropped its later steps](stale-offer-drops-later-steps.md) | Fixed |
| 2 | [Quantizing made untrained weights drift in one direction](untrained-weights-drift.md) | Fixed |
| 2 | [Quantizing moved an embedding's row for padding off zero](zero-gradient-rows-move.md) | Fixed |
| 2 | [Ranks with unequal shares of a batch count their samples unequally](ranks-weigh-samples-unequally.md) | Closed |
| 2 | [Reads that timed out made a cached outage look like bad samples](timeouts-hide-a-cached-outage.md) | Fixed |
| 2 | [Samples count twice if a program edits its weights between two adapters, beside an unused parameter](edited-stage-counts-twice.md) | Fixed |
| 2 | [Slow weights in an attribute are accepted, and undo the syncs, if a second optimizer pulls to them](slow-weights-pulled-by-an-optimizer-are-accepted.md) | Fixed |
| 2 | [Slow weights that the first step makes, and that no trial sees at work, follow no sync](idle-slow-weights-of-the-first-step-stay-behind.md) | Fixed |
| 2 | [Slow weights that were idle in a trial pulled the group towards a joiner's random start](idle-slow-weights-pull-to-a-joiners-start.md) | Fixed |
| 2 | [Steps without a gradient got sound samples skipped](idle-steps-get-samples-skipped.md) | Fixed |
| 2 | [Streaming did not report a repair that ended inside `save`](streaming-hides-a-reload.md) | Fixed |
| 2 | [The first few failures of a small outage can pass for bad samples](first-failures-of-an-outage.md) | Fixed |
| 2 | [The guard against wild offers holds back a rare sample in a dense model](rare-sample-in-a-dense-model-is-held-back.md) | Fixed |
| 2 | [The manual's count for `skip_samples` could be 0](skip-by-dealt-count-misses-a-short-spike.md) | Fixed |
| 2 | [The reference of an optimizer that holds the model's parameters moved with the model](untried-optimizers-reference-moves.md) | Fixed |
| 2 | [The reference of an optimizer that no trial can step moves with the model](reference-of-an-optimizer-that-no-trial-can-step.md) | Fixed |
| 2 | [The rounding error of a worker's last offers is lost when it goes](last-offers-rounding-error-is-lost.md) | Closed |
| 2 | [The sampler took a quarter of a second of each sync among 160 workers](sampler-slows-large-groups.md) | Fixed |
| 2 | [The trials of an inner optimizer call the program's functions](trial-calls-the-programs-functions.md) | Fixed |
| 2 | [Two preemptions on one batch get it given up, in a calm group of three](two-preemptions-ban-a-batch.md) | Fixed |
| 2 | [Two wild workers of five could count in a run's first round](wild-minority-counts-in-the-first-round.md) | Fixed |
| 2 | [Under DDP, a layer that was unfrozen later trained on rank 0's samples alone](ddp-unfreeze-drops-samples.md) | Fixed |
| 2 | [Under DiLoCo, workers with equal weights ended with different models](buffers-differ-under-diloco.md) | Fixed |
| 2 | [Under FSDP2, what `after_step` did to parameters that were listed beforehand was lost](after-step-on-shards-is-undone.md) | Fixed |
| 2 | [Under LoRA, master weights in an attribute were accepted, and undid every sync](lora-hides-master-weights-in-an-attribute.md) | Fixed |
| 2 | [Under `Replica`, a damaged worker's far larger gradients counted](header-hides-a-damaged-gradient.md) | Fixed |
| 2 | [Under `Replica`, the last member's note used a step that no scheduler or hook saw](last-word-skips-a-step.md) | Fixed |
| 2 | [Under both DiLoCos, an `optimizer.step()` in the loop stepped twice](own-step-under-diloco.md) | Fixed |
| 2 | [Under plain DiLoCo, a worker that had missed a round's end had other weights between rounds](late-worker-ends-a-round-with-other-weights.md) | Fixed |
| 2 | [Under plain `DiLoCo` with a 16-bit model, an idle majority held back the only trainer](idle-majority-silences-plain-diloco.md) | Fixed |
| 2 | [Under streaming, `sampler.batch` gave a loop of its own the first batch again and again](own-loader-under-streaming.md) | Fixed |
| 2 | [Under the DiLoCos, `worker.step` ran on while nobody had a batch](steps-run-on-without-data.md) | Fixed |
| 2 | [When most streaming workers had no gradients, the others were held back](idle-majority-silences-the-trainers.md) | Fixed |
| 2 | [Wild offers were not held back under plain `DiLoCo`, in a pair, or at first](first-wild-offers-pass.md) | Fixed |
| 2 | [With fewer buffer values than parts, one wild worker froze them all](wild-buffer-freezes-a-few-buffers.md) | Fixed |
| 2 | [With ranks, one SIGTERM ran the program's handler twice](one-notice-runs-the-handler-twice.md) | Fixed |
| 2 | [With the default outer settings, three workers ended worse than one](default-outer-settings-lose.md) | Fixed |
| 2 | [Without a sampler, a flip just after missed syncs cost all parts their unsent steps](flip-in-a-long-step-drops-all-parts.md) | Fixed |
| 2 | [Without a sampler, a rare sample was lost with its worker's round](outsized-round-lost-without-a-sampler.md) | Fixed |
| 2 | [Without a sampler, a repair can still drop sound steps: a whole round's under plain DiLoCo, or a whole part's](slow-repair-drops-the-rounds-work.md) | Open |
| 2 | [Without a sampler, a sound worker's work was dropped after the syncs had gone without it](old-work-is-dropped.md) | Fixed |
| 2 | [Workers with other samples under the same indices are not found out](other-data-same-indices.md) | Closed |
| 2 | [`DiLoCo`'s thread could send an offer while the trainer was writing the next over it](diloco-offer-shares-a-buffer.md) | Fixed |
| 2 | [`Lookahead`'s slow weights in float16 followed no sync or restore](slow-weights-in-float16-are-missed.md) | Fixed |
| 2 | [`Replica`'s checks of an optimizer called the program's functions](replicas-checks-call-the-program.md) | Fixed |
| 2 | [`SparseAdam` left out a row whose mean gradient was exactly zero](sparse-adam-misses-a-decay.md) | Fixed |
| 2 | [`betas` stayed where `CyclicLR` had left them once it was replaced](betas-stay-after-cyclic.md) | Fixed |
| 3 | [A DiLoCo run whose trainers all hung looked healthy](hung-diloco-run-looks-healthy.md) | Fixed |
| 3 | [A DiLoCo worker that had missed a round crashed if its loop called `unscale_`](paused-worker-cannot-unscale.md) | Fixed |
| 3 | [A bad batch was tried for ever if only one worker was not held back](bad-batch-waits-for-a-held-witness.md) | Fixed |
| 3 | [A batch that ruined the weights at a round's end was never blamed](ruinous-batch-is-never-reported.md) | Fixed |
| 3 | [A buffer of packed four-bit floats crashed the adapter](packed-buffer-crashes-found.md) | Fixed |
| 3 | [A buffer that resizes itself crashed the first forward pass under DiLoCo](resizing-buffer-crashes-under-diloco.md) | Fixed |
| 3 | [A callback in one worker's optimizer prevented joins](one-workers-callback-prevents-joins.md) | Fixed |
| 3 | [A checkpoint did not restore once an `extra` object had gained a nested key](restore-refuses-nested-new-key.md) | Fixed |
| 3 | [A corrupt file with samples in most batches ended the worker after five minutes](corrupt-share-ends-workers.md) | Fixed |
| 3 | [A data set that cannot seek ended the worker with a bare `TypeError`](stream-is-a-bare-type-error.md) | Fixed |
| 3 | [A few corrupt samples in a small source stopped the run, or ended its founder](small-sources-bad-samples-pass-for-an-outage.md) | Fixed |
| 3 | [A join under either DiLoCo took longer the older the run was](streaming-join-grows-with-run.md) | Fixed |
| 3 | [A joiner on `meta` with `CPUOffloadPolicy` crashed in its first forward pass](cpu-offload-on-meta.md) | Fixed |
| 3 | [A joiner with another `overlap` computed other leases than the group](other-overlap-splits-the-state.md) | Fixed |
| 3 | [A joiner's new rate was replaced, and nothing was logged](joiners-rate-is-replaced-in-silence.md) | Fixed |
| 3 | [A loader's process could free pinned memory that a join had left as garbage](pinned-stage-is-garbage.md) | Fixed |
| 3 | [A loader's processes kept a second copy of the synced weights](loader-doubles-the-synced-state.md) | Fixed |
| 3 | [A member that lagged kept its batches while all others idled](lagging-member-keeps-its-batches.md) | Fixed |
| 3 | [A model with a TorchScript module ended in a bare `TypeError`](torchscript-module-bare-error.md) | Fixed |
| 3 | [A new batch size came late, or left batches of one sample](restore-cuts-batches-into-scraps.md) | Fixed |
| 3 | [A pause or a long first step took half the state again, which nothing budgeted](pause-takes-unbudgeted-memory.md) | Fixed |
| 3 | [A plain sampler after a mixture read past the end of its data set](plain-sampler-after-a-mixture.md) | Fixed |
| 3 | [A rank that exits with an error passed for one that has left in order](rank-that-exits-with-an-error-passes-for-orderly.md) | Fixed |
| 3 | [A rare sample whose batch had once failed got every worker held back](rare-sample-that-failed-holds-everybody.md) | Fixed |
| 3 | [A replacement's work counted in no sync for up to 64 steps](replacement-idle-for-half-a-round.md) | Fixed |
| 3 | [A reset of a third party's inner optimizer deleted numbers that the program had put in its groups](reset-deletes-programs-settings.md) | Fixed |
| 3 | [A restore into a `SequentialLR` of fewer phases crashed](restore-with-fewer-phases.md) | Fixed |
| 3 | [A restore refused an unchanged program's rotary table](restore-refuses-an-unchanged-programs-buffers.md) | Fixed |
| 3 | [A restore with a new rate decayed an added group from the run's first step](new-rate-decays-an-added-group-from-the-start.md) | Fixed |
| 3 | [A router's bias in a frozen Parameter ended every worker](moved-frozen-parameter-ends-the-run.md) | Fixed |
| 3 | [A run that was restored with fewer epochs could never end](fewer-epochs-never-end.md) | Fixed |
| 3 | [A schedule that is a table crashed a DiLoCo when it was made, or held its trainers up](table-schedule-crashes-or-stalls-diloco.md) | Fixed |
| 3 | [A short pause in a lab's last data threw its work away](pause-in-a-labs-tail.md) | Fixed |
| 3 | [A sound checkpoint was refused once an `extra` object had a new setting](restore-refuses-an-objects-new-setting.md) | Fixed |
| 3 | [A sound hand-written optimizer can be refused in mid-run as undoing the syncs](sound-sgd-is-refused.md) | Fixed |
| 3 | [A sound joiner with a fresh Adagrad was held back for good](fresh-optimizer-is-held-for-good.md) | Fixed |
| 3 | [A sound worker that replaced all trainers of a converged run was held back for good](fresh-replacement-is-held-for-good.md) | Fixed |
| 3 | [A sound worker with another kind of optimizer was refused for its rate](other-optimizer-refused-by-its-name.md) | Fixed |
| 3 | [A source that was opened to other labs waited for its old lab for ever](opened-source-waits-for-its-old-lab.md) | Fixed |
| 3 | [A streaming joiner of a large model missed syncs as fast as it caught up with them](joiner-chases-missed-syncs.md) | Fixed |
| 3 | [A streaming trainer that stalled as it merged a sync never counted as hung](hang-in-merge-is-not-seen.md) | Fixed |
| 3 | [A survivor that held the last steps was ended while it applied them](survivor-that-replays-is-ended.md) | Fixed |
| 3 | [A worker in a loop of its own waited for ever beside the others' last checkpoint](own-loop-ignores-the-others-last-save.md) | Fixed |
| 3 | [A worker that knows of no checkpoint waits for ever if it was paused while the others finished](own-loop-paused-at-the-end-waits.md) | Open |
| 3 | [A worker that returned after ten minutes was told that the others had left, while they trained on](returning-worker-is-ended-beside-a-live-run.md) | Fixed |
| 3 | [A worker's start could hang its whole process for good](start-hangs-in-a-collection.md) | Fixed |
| 3 | [After an outage, workers wait for bad samples](ended-outage-waits-on-bad-samples.md) | Fixed |
| 3 | [An average in an attribute was refused in bfloat16, over buffers, or over a container's layers](average-in-an-attribute-is-still-refused.md) | Fixed |
| 3 | [An error in `editing` that every rank caught could end the worker](caught-error-in-an-edit-ends-the-ranks.md) | Fixed |
| 3 | [An inner optimizer with a reference or a passive average in an attribute was refused](reference-in-an-attribute-is-refused.md) | Fixed |
| 3 | [An optimizer that checks the values it loads could never join](validating-load-fails-every-join.md) | Fixed |
| 3 | [An optimizer with a harmless copy in an attribute is refused if its step fails in miniature](average-that-reads-the-models-settings-is-refused.md) | Fixed |
| 3 | [An optimizer's step that found no memory ended its worker](optimizer-without-memory-ends-the-worker.md) | Fixed |
| 3 | [Bad batches that come last in the data take up to 160 tries each](last-bad-batches-take-long.md) | Limit |
| 3 | [Joiners that enter one step after another put the same sync off again and again](trickle-of-joiners-puts-a-sync-off.md) | Fixed |
| 3 | [Many unreadable samples overflowed a streaming worker's note](long-report-overflows-the-note.md) | Fixed |
| 3 | [On a GPU, the thread that syncs queued behind the trainer's stream](stuck-stream-holds-up-group.md) | Fixed |
| 3 | [One corrupt sample stopped workers for five minutes if `collate_fn` refused a single sample](pairing-collate-makes-one-bad-sample-an-outage.md) | Fixed |
| 3 | [Owed batches pile up in a run of many epochs](owed-batches-pile-up.md) | Fixed |
| 3 | [PEFT's LoRA on a mixture's experts ends every worker with a false `NotReproducible`](lora-on-experts-not-reproducible.md) | Fixed |
| 3 | [Ranks read different epochs from the sampler, and hung](ranks-disagree-on-epoch.md) | Fixed |
| 3 | [Several bad batches at once take thousands of steps to be given up](bad-batches-make-their-workers-look-broken.md) | Fixed |
| 3 | [Sharing a tensor again under another strategy could crash a read](sharing-again-crashes-a-read.md) | Fixed |
| 3 | [Some shortages of memory within a step still end their worker](some-shortages-in-a-step-end-the-worker.md) | Limit |
| 3 | [The code has never run on a GPU, and several platforms are untried](never-run-on-a-gpu.md) | Open |
| 3 | [The only streaming trainer never left `editing` if a joiner began to train meanwhile](streaming-edit-hangs-beside-a-joiner.md) | Fixed |
| 3 | [Two streams of a GPU shared the dither's table without any ordering](two-streams-share-the-dither.md) | Fixed |
| 3 | [Under DiLoCo, a silently fatal sample in short epochs cost 20 workers and more](fatal-samples-copies-excuse-each-other.md) | Fixed |
| 3 | [Under `DiLoCo`, a joiner or standby on a slow link was refused for a rate that no update needs](diloco-learner-judged-by-roll-calls.md) | Fixed |
| 3 | [Under `Replica`, a corrupt file that is read in order stops training for five minutes](corrupt-file-stops-the-run-five-minutes.md) | Limit |
| 3 | [Under streaming, a slow batch was taken from its trainer just as that had finished it](slow-batch-is-taken-as-it-ends.md) | Fixed |
| 3 | [Unfreezing a layer under DiLoCo ended every worker, each with a changed state](unfrozen-layer-ends-a-diloco-run.md) | Fixed |
| 3 | [With a sampler, `join` waited up to two syncs for its first batches](join-waits-for-a-lease.md) | Fixed |
| 3 | [`ZeroRedundancyOptimizer` failed under `Replica`, with advice that did not help](ddp-with-zero-optimizer.md) | Fixed |
| 3 | [`editing(undo=True)` ended every `Replica` worker under FSDP2](undone-edit-ends-a-sharded-replica.md) | Fixed |
| 3 | [`outer_device` took the synced weights' memory on every rank](outer-device-on-every-rank.md) | Fixed |
| 3 | [`save` ended a streaming worker that could have been repaired](save-ends-a-worker-that-could-be-repaired.md) | Fixed |
| 4 | [A handover before the first step made the next run skip some](handover-at-step-zero-adds-steps.md) | Fixed |
| 4 | [A restore into a portable optimizer dropped settings in silence](portable-restore-drops-settings.md) | Fixed |
| 4 | [A sound streaming worker was named as held back](sound-worker-is-named-as-held-back.md) | Fixed |
| 4 | [A streaming standby that gave up its wait for batches reported step 0](standby-that-gives-up-reports-step-0.md) | Fixed |
| 4 | [A streaming worker ended early if a recovery went back to before the data's end](end-of-data-outlasts-a-reload.md) | Fixed |
| 4 | [A streaming worker that was paused near the end could report a later last step](paused-worker-ends-at-another-step.md) | Fixed |
| 4 | [A third party's optimizer is refused on unlike machines, though its bits agree](third-partys-optimizer-needs-probe-off.md) | Limit |
| 4 | [A write through `.data` that every worker made might never raise](data-write-on-every-worker-is-not-refused.md) | Fixed |
| 4 | [After a notice, a streaming worker saved on time and then took 35 s to leave](close-waits-30s-after-giving-up.md) | Fixed |
| 4 | [After a reload, a streaming worker's step could go back](reload-takes-step-back.md) | Fixed |
| 4 | [After a restore of 160 workers' leases, each step of the group took over a second](restored-large-run-crawls.md) | Fixed |
| 4 | [After a restore with a new batch size, streaming's last round leaves short batches](last-round-keeps-its-batch-size.md) | Limit |
| 4 | [An inner optimizer with strong L2 decay was refused as one that undoes syncs](longer-trial-refuses-l2-decay.md) | Fixed |
| 4 | [Both DiLoCos end behind data-parallel training in a large group](many-replicas-trail-data-parallel.md) | Open |
| 4 | [Each sync cost the trainer time for every part](each-sync-pays-for-all-parts.md) | Fixed |
| 4 | [One bad sample costs a worker its step, if loads are slow and `collate_fn` refuses a single sample](slow-pairs-cost-a-worker-its-step.md) | Fixed |
| 4 | [One bad sample gets workers dropped, if loads are slow and `collate_fn` refuses a single sample](slow-pairs-are-probed-until-the-worker-is-dropped.md) | Fixed |
| 4 | [One death slowed every worker's `apply` for eight rounds](one-death-slows-eight-rounds.md) | Fixed |
| 4 | [One idle worker of three switched the guard against wild offers off](idle-worker-unguards-wild-one.md) | Fixed |
| 4 | [The adapter's import rests on two private symbols of PyTorch](private-symbols-of-pytorch.md) | Limit |
| 4 | [The joiner of a long table of rates copied it every few hundred steps that it played](table-joiner-copies-it-for-every-mark.md) | Fixed |
| 4 | [Under DiLoCo, `skipped` can count samples that were trained on](skipped-counts-trained-samples.md) | Fixed |
| 4 | [Under both DiLoCos, a warning of the program was shown at every step](warnings-repeat-every-step.md) | Fixed |
| 4 | [Under the DiLoCos, a DDP wrapper that was made after `found` or `join` was not refused](late-ddp-wrapper-is-not-seen.md) | Fixed |
| 4 | [With a loader's processes, a DiLoCo worker took more memory than the manual says](loader-grows-the-trainers-memory.md) | Fixed |
| 4 | [With an unknown optimizer that shares a statistic, each joiner pulls up to three times](each-joiner-tries-parts-again.md) | Open |
| 4 | [With no overlap, the pace's clock ran ahead of trainers that waited for the sums](pace-runs-ahead-of-waiting-trainers.md) | Fixed |
| 4 | [With two samplers in the state, a sound gradient after a `poll` was left out](second-sampler-drops-gradient-after-poll.md) | Fixed |
| 4 | [Work counts for more when a worker misses a sync](missed-sync-counts-for-more.md) | Fixed |

## Connectors

| rank | bug | status |
| --- | --- | --- |
| 1 | [A Lightning resume skipped the last epoch](lightning-resume-skips-last-epoch.md) | Fixed |
| 1 | [A `Trainer` subclass that added a file to its checkpoint ended the whole run](subclass-cannot-add-to-checkpoint.md) | Fixed |
| 1 | [A `break` in one Accelerate epoch ended the whole run in silence](accelerate-break-ends-the-run.md) | Fixed |
| 1 | [A `max_epochs` that a hook had raised was ignored](lightning-raised-max-epochs-ignored.md) | Fixed |
| 1 | [A callback could not call a checkpoint off, and the best one was rotated away](trainer-ignores-veto-of-save.md) | Fixed |
| 1 | [A joiner on `meta` trained with a table of zeros](meta-joiner-trains-with-zeros.md) | Fixed |
| 1 | [A kill during `save_state` over an earlier folder left a mix of two steps](killed-save-state-mixes-two-steps.md) | Fixed |
| 1 | [A kill during rotation left only a checkpoint that was refused](trainer-killed-while-rotating.md) | Fixed |
| 1 | [A new writer began Accelerate's checkpoint numbers again at 0](accelerate-checkpoint-numbers.md) | Fixed |
| 1 | [A notice that had also killed an evaluation's loader saved nothing](error-after-a-notice-saves-nothing.md) | Fixed |
| 1 | [A notice to the whole job killed a forked pool, so the program hung and saved nothing](notice-kills-a-forked-pool.md) | Fixed |
| 1 | [A paused writer woke, and deleted the run's last checkpoint](paused-writer-deletes-newer.md) | Fixed |
| 1 | [A replacement deleted the best checkpoint](trainer-replacement-deletes-best.md) | Fixed |
| 1 | [A resume with another `size` trained at a rate of 0](resized-resume-trains-at-rate-zero.md) | Fixed |
| 1 | [A resume with another number of workers ran past its schedule, or short of it](resume-with-more-workers.md) | Fixed |
| 1 | [A schedule-free run was exported at its training point](export-of-schedule-free-run.md) | Fixed |
| 1 | [A second `fit` after a reset of the epochs trained nothing](lightning-fit-after-reset-trains-nothing.md) | Fixed |
| 1 | [A stage that ended by `break` was joined by the next stage](stage-ended-by-break-is-joined.md) | Fixed |
| 1 | [A woken writer tore a checkpoint of its own step, and deleted the whole copy](woken-writer-tears-the-last-checkpoint.md) | Fixed |
| 1 | [A writer that was paused among `save_state`'s renames later spoiled a newer checkpoint](paused-save-state-mixes-two-steps.md) | Fixed |
| 1 | [An exported LoRA model loaded as random weights](export-of-lora-is-random.md) | Fixed |
| 1 | [An exported chat model never stopped](export-loses-stop-tokens.md) | Fixed |
| 1 | [An outage of the storage between two epochs ended every worker](outage-between-epochs-ends-the-run.md) | Fixed |
| 1 | [At some steps no Accelerate loop saw `group.leads`](accelerate-nobody-leads.md) | Fixed |
| 1 | [Every worker wrote a checkpoint that a callback asked for after an evaluation](trainer-all-workers-write-checkpoint.md) | Fixed |
| 1 | [No copy was kept for a `Trainer` writer that was paused before its folder had a mark](writer-paused-in-weights-has-no-mark.md) | Fixed |
| 1 | [Replacements ended a `Trainer` run early, on every worker](joiners-first-evaluation-stops-the-run.md) | Fixed |
| 1 | [The checkpoint for a preemption could not be resumed](trainer-preemption-checkpoint.md) | Fixed |
| 1 | [The export of a module that holds a model posed as that model](export-of-wrapper-with-config.md) | Fixed |
| 1 | [The workers that began a run kept their own callbacks' states](first-joiners-keep-their-own-average.md) | Fixed |
| 1 | [The writer died during the last evaluation, and nobody saved the model](writer-dies-and-nobody-saves.md) | Fixed |
| 1 | [Two writers on slow storage deleted each other's checkpoints](final-checkpoint-rotated-away.md) | Fixed |
| 1 | [With val_check_interval, Lightning never validated or saved the end of the run](lightning-final-model-not-saved.md) | Fixed |
| 1 | [Workers joined the end of the first stage's run in place of the second](second-stage-joins-the-first.md) | Fixed |
| 2 | [A Lightning hook's look at the training loader shifted `current_epoch`, or ended the run](lightning-look-shifts-the-epoch.md) | Fixed |
| 2 | [A Lightning joiner may count one validation twice in a program's own callback](lightning-joiner-counts-a-validation-twice.md) | Fixed |
| 2 | [A Lightning scheduler's `frequency` was counted in steps](lightning-frequency-counts-batches.md) | Fixed |
| 2 | [A `Trainer` checkpoint that a later run writes again loses the files that were added to it](rewritten-checkpoint-loses-added-files.md) | Fixed |
| 2 | [A `Trainer` subclass that kept a copy of its last checkpoint died, and its link dangled](stand-in-folder-breaks-subclass.md) | Fixed |
| 2 | [A `Trainer` subclass's backup became a link to the new file, and its deletions were undone](stand-in-rename-loses-backup.md) | Fixed |
| 2 | [A `WeightAveraging` subclass's hook was shown a false step of its last update](average-hook-sees-a-false-step.md) | Fixed |
| 2 | [A `save_state` before the run is passed over for the hidden copy](save-before-the-run-loses-to-the-copy.md) | Fixed |
| 2 | [A `zero_grad()` before `accumulate` threw away all but a step's last batch](zero-grad-first-drops-accumulated.md) | Fixed |
| 2 | [A `zero_grad()` before `backward`, inside `accumulate`, threw away all but a step's last batch](zero-grad-inside-accumulate-drops-samples.md) | Fixed |
| 2 | [A callback's small state lacked a step, and its checkpoints were not marked](short-callback-state-is-unmarked.md) | Fixed |
| 2 | [A closed job forgets a skip if it is lost before its next checkpoint](unsaved-skip-is-forgotten.md) | Fixed |
| 2 | [A closed job skipped a spike's samples again at each restore](automatic-restore-skips-again.md) | Fixed |
| 2 | [A command that empties a mount point deletes the spare copy too](command-clears-a-mount-point.md) | Closed |
| 2 | [A count that a loop keeps only in its checkpoints' names does not reach a joiner](own-count-in-a-folders-name.md) | Closed |
| 2 | [A donor's save makes a joiner run Accelerate's stateless hooks](a-save-makes-stateless-hooks-load.md) | Fixed |
| 2 | [A file of a killed save counted as a part of the next checkpoint in that folder](killed-saves-file-joins-the-next-checkpoint.md) | Fixed |
| 2 | [A file that a model's `save_pretrained` appended to beside its folder was replaced](model-replaces-file-beside-checkpoint.md) | Fixed |
| 2 | [A file that the program had just put in a checkpoint's folder was deleted](file-written-before-the-save-is-deleted.md) | Fixed |
| 2 | [A file with an old time, a link to a folder or an empty folder is lost when `Trainer` saves over an earlier checkpoint](older-file-is-lost-with-the-earlier-checkpoint.md) | Fixed |
| 2 | [A finished `Trainer` run that is started again deletes the files that were added to its last checkpoint](restart-deletes-files-in-the-last-checkpoint.md) | Fixed |
| 2 | [A folder that was deleted during a save came back empty](deleted-folders-come-back-empty.md) | Fixed |
| 2 | [A hook of Accelerate replaced a file that it appended to in a folder beside the checkpoint](hook-sees-no-folders-beside-checkpoint.md) | Fixed |
| 2 | [A hook that cleared a mount point deleted the spare copy too](hook-clears-a-mount-point.md) | Fixed |
| 2 | [A hook that deletes by a recursive pattern also deletes in the hidden copy](hook-deletes-inside-the-hidden-copy.md) | Fixed |
| 2 | [A hook that deletes its own folder deletes the copy, and a kill then leaves no checkpoint](hook-deletes-the-hidden-copy.md) | Fixed |
| 2 | [A hook that unlinked its folder's files hid the whole copy](hook-unlinks-the-mark.md) | Fixed |
| 2 | [A hook that unlinks its folder's files takes a paused writer's mark, and that writer then spoils the checkpoint](hook-unlinks-a-paused-writers-mark.md) | Fixed |
| 2 | [A hook's backup of a large or hidden folder was a link to the live one](renamed-large-folder-is-overwritten.md) | Fixed |
| 2 | [A joiner can load the callbacks' state of a worker that has left](joiner-loads-a-departed-workers-state.md) | Fixed |
| 2 | [A joiner ended with its own average under `EMAWeightAveraging`](lightning-ema-on-joiner.md) | Fixed |
| 2 | [A joiner lacked a state that hooks put in the checkpoint](checkpoint-hooks-state-is-not-shared.md) | Fixed |
| 2 | [A joiner lacked the state of a subclass of `ModelCheckpoint`](savers-subclass-state-is-not-shared.md) | Fixed |
| 2 | [A joiner lacked the state of a subclass of the tool's own callback](subclass-state-is-not-shared.md) | Fixed |
| 2 | [A joiner lacked the values that a callback converts for JSON](converted-callback-state-is-not-shared.md) | Fixed |
| 2 | [A joiner lacks a large state of a program's own callback or registered object](large-hooked-state-is-each-workers.md) | Fixed |
| 2 | [A joiner lacks the state of a program's own callbacks and registered objects](own-callbacks-state-is-each-workers.md) | Fixed |
| 2 | [A joiner trained against another reference model under TRL's `sync_ref_model`](synced-reference-is-not-shared.md) | Fixed |
| 2 | [A joiner trained on alone after the others had stopped early](early-stopping-with-joiner.md) | Fixed |
| 2 | [A joiner's loading hook read a wrong step from its folder's name](joiners-hook-reads-an-old-step.md) | Fixed |
| 2 | [A key that was not text kept a whole state from joiners](enum-key-hides-a-state.md) | Fixed |
| 2 | [A kill during a save destroyed a folder that a hook had only renamed](killed-writer-loses-renamed-folder.md) | Fixed |
| 2 | [A kill in a subclass's own part of `_save_checkpoint` leaves a part or a mix that is resumed from](subclass-saves-outside-the-mark.md) | Fixed |
| 2 | [A limit of steps that was never reached slowed the schedule](unreached-step-limit-slows-the-schedule.md) | Fixed |
| 2 | [A loader that reorders its batches, or changes in a later epoch, passed its trial](loaders-own-order-ignored-again.md) | Fixed |
| 2 | [A loader that tells its collator the epoch passed its trial](loader-sets-its-collator-unseen.md) | Fixed |
| 2 | [A loader's `__iter__` that changes its collator from outside goes unseen](loader-changes-outer-state-unseen.md) | Fixed |
| 2 | [A loader's own sampler or `__iter__` was replaced in silence](sampler-of-own-is-replaced.md) | Fixed |
| 2 | [A log whose name began with `checkpoint-` was replaced by its last line](trainer-replaces-checkpoint-named-log.md) | Fixed |
| 2 | [A nested clock kept the values beside it from joiners](nested-clock-hides-a-state.md) | Fixed |
| 2 | [A new run could resume from the spare of a checkpoint that its user had deleted](deleted-checkpoint-comes-back.md) | Fixed |
| 2 | [A parameter that is not reached through its module is validated without its average](listed-parameter-misses-its-average.md) | Fixed |
| 2 | [A paused worker counted an evaluation twice, and stopped early](paused-worker-counts-an-evaluation-twice.md) | Fixed |
| 2 | [A program's own callbacks lack what only other workers' hooks have seen](callbacks-miss-steps-sat-out.md) | Fixed |
| 2 | [A resume loaded a new file of a killed save](new-file-of-a-killed-save-is-loaded.md) | Fixed |
| 2 | [A resume ran an epoch's hooks once too often, or too seldom](lightning-resume-miscounts-epoch-hooks.md) | Fixed |
| 2 | [A resume with a data set of another length trained at a rate of 0](resume-with-other-length-trains-at-zero.md) | Fixed |
| 2 | [A sampler's own order in a later epoch was ignored](samplers-later-order-is-ignored.md) | Fixed |
| 2 | [A save could overlook another writer, and stamp a mix or go on with no copy](unseen-writer-mixes-a-checkpoint.md) | Fixed |
| 2 | [A save over a checkpoint could delete weights that no save had written](unlisted-weights-are-lost-beside-a-kill.md) | Fixed |
| 2 | [A save that a subclass skipped made an earlier run's checkpoint this run's](skipped-save-above-restamps.md) | Fixed |
| 2 | [A save that a subclass skipped put this run's state in an earlier run's checkpoint](skipped-save-restamps-an-earlier-checkpoint.md) | Fixed |
| 2 | [A scheduler that an Accelerate loop stepped once in an epoch was stepped at every step](accelerate-epoch-schedule-collapses.md) | Fixed |
| 2 | [A scheduler that the loop stepped late decayed too early](skipped-scheduler-steps-are-taken.md) | Fixed |
| 2 | [A scheduler that the program had put in the tool's place was replaced](own-scheduler-is-replaced.md) | Fixed |
| 2 | [A second `fit` started again at epoch 0](lightning-second-fit-starts-again.md) | Fixed |
| 2 | [A share with no label counted by its samples](trainer-batch-without-labels.md) | Fixed |
| 2 | [A short cooldown was lost at a resume with more steps](short-cooldown-is-lost-at-a-resume.md) | Fixed |
| 2 | [A slow writer forgot its best metric, and overwrote its best checkpoint](slow-writer-forgets-its-best.md) | Fixed |
| 2 | [A stage after an early stop trained on a third of its data](stage-after-an-early-stop-skips-data.md) | Fixed |
| 2 | [A stopped epoch was missing from the saved average](stopped-epoch-is-missing-from-the-average.md) | Fixed |
| 2 | [A subclass's own `training_step` got empty batches](own-training-step-gets-empty-batches.md) | Fixed |
| 2 | [A tool's checkpoint lacked the average of `ema_decay`](resume-forgets-average.md) | Fixed |
| 2 | [A trainer's data ended before its schedule, in silence](data-ends-before-the-tools-schedule.md) | Fixed |
| 2 | [A worker that was late over an epoch's end forgot its best metric](late-worker-forgets-its-best.md) | Fixed |
| 2 | [A writer that was paused replaced a log beside the checkpoints with its last line](paused-writer-replaces-appended-file.md) | Fixed |
| 2 | [A writer that woke after the run was resumed mixed two steps](former-runs-writer-mixes-a-checkpoint.md) | Fixed |
| 2 | [Accelerate's `optimizer.zero_grad()` did nothing](accelerate-zero-grad-ignored.md) | Fixed |
| 2 | [Accelerate's numbered checkpoints could not be saved on another disk](numbered-checkpoints-on-another-disk.md) | Fixed |
| 2 | [Accelerate's order of the data ignored `set_seed`](accelerate-order-ignores-seed.md) | Fixed |
| 2 | [After a join or a resume, the data set was read under the wrong epoch](trainer-joiner-loads-wrong-epoch.md) | Fixed |
| 2 | [After a pause, a worker's callback had counted an epoch twice](paused-worker-ends-an-epoch-twice.md) | Fixed |
| 2 | [After a resume, a constant offset in `scheduler.step(count)` was ignored](schedulers-offset-is-not-seen-after-a-resume.md) | Fixed |
| 2 | [After a resume, all but the founder began with fresh callbacks](resumed-joiners-begin-with-fresh-callbacks.md) | Fixed |
| 2 | [After an upgrade, a closed job repeated the skip that 81ce9419 had made](closed-job-repeats-an-old-skip.md) | Fixed |
| 2 | [After resuming a finished round, a reset of Lightning's epochs trained nothing](reset-after-finished-resume-trains-nothing.md) | Fixed |
| 2 | [An Accelerate loop that fetched ahead lost its last samples](lookahead-loses-samples.md) | Fixed |
| 2 | [An Accelerate loop that kept its iterator ended in its second epoch](kept-iterator-ends-second-epoch.md) | Fixed |
| 2 | [An earlier run's writer on a suspended machine can wake, write and die unseen](woken-writer-dies-unseen.md) | Closed |
| 2 | [An edit was outvoted by workers that had sat its step out](edit-after-a-step-that-some-sat-out.md) | Fixed |
| 2 | [An epoch's last step read the next epoch's samples too early](step-reads-the-next-epochs-samples.md) | Fixed |
| 2 | [An unfinished folder was taken for the best, and the whole best was deleted](killed-writer-costs-the-best-checkpoint.md) | Fixed |
| 2 | [Clipping some parameters clipped all of them](accelerate-clips-other-parameters.md) | Fixed |
| 2 | [Every worker drew the same noise](same-noise-on-every-worker.md) | Fixed |
| 2 | [Loops that 028297a trained rightly were refused](sound-programs-are-refused.md) | Fixed |
| 2 | [One clock in a callback's state kept all of it from joiners](state-with-a-clock-is-not-shared.md) | Fixed |
| 2 | [One optimizer's step also moved those that the loop did not step](accelerate-steps-every-optimizer.md) | Fixed |
| 2 | [Reseeding the joiners made workers disagree on the data](reseeded-joiners-shuffle-apart.md) | Fixed |
| 2 | [Saving code that kept its newest exports by their times deleted new ones](rotation-by-time-deletes-new-exports.md) | Fixed |
| 2 | [The founder's death in the first step ended every other worker](founders-death-refuses-the-first-joiners.md) | Fixed |
| 2 | [The group applied a gradient that Lightning's `optimizer_step` had rejected](lightning-applies-a-rejected-gradient.md) | Fixed |
| 2 | [The group's average was not Lightning's for a gated hook, or an epoch that was cut short](lightning-average-differs.md) | Fixed |
| 2 | [The hooks of `save_state` got a `Path` in the place of the program's `str`](save-hook-gets-a-path.md) | Fixed |
| 2 | [The length that Lightning's trainer told a program grew during the run](lightning-length-grows.md) | Fixed |
| 2 | [The step of torchtitan's containers never ran](titans-container-step-is-left-out.md) | Fixed |
| 2 | [The tools' checkpoints did not carry the revocations](tools-checkpoints-lack-revocations.md) | Fixed |
| 2 | [Trainer ignored a sampler in get_train_dataloader, and other methods of the program's](trainers-own-loader-is-ignored.md) | Fixed |
| 2 | [Under Accelerate, a change of `gradient_accumulation_steps` was ignored](accelerate-accumulation-change-ignored.md) | Fixed |
| 2 | [Under Accelerate, a longer second stage with a scheduler skips the first epochs of its new data](second-stage-skips-new-data.md) | Fixed |
| 2 | [Under Accelerate, a look at the loader after an epoch's last step merged the epochs](accelerate-look-swallows-epoch-ends.md) | Fixed |
| 2 | [Under Accelerate, a resume on another data set trained on none of it](resume-on-new-data-trains-nothing.md) | Fixed |
| 2 | [Under Accelerate, the argument of `scheduler.step` was dropped](accelerate-scheduler-argument-ignored.md) | Fixed |
| 2 | [Under Lightning, a worker with no batch in an epoch could stop a run that was improving](idle-epoch-counts-an-old-metric.md) | Fixed |
| 2 | [Under Trainer, a batch with no labels weighed by its number of microbatches](unlabelled-batches-weigh-by-accumulation.md) | Fixed |
| 2 | [Under Trainer, an epoch of a mixture repeated some samples and never used others](trainers-epochs-miss-a-mixture.md) | Fixed |
| 2 | [What a callback did to the data set at an epoch's start came late](trainer-epoch-callback-comes-late.md) | Fixed |
| 2 | [What a save wrote beside its checkpoint's folder was deleted](files-beside-checkpoint-are-deleted.md) | Fixed |
| 2 | [Where file times count whole seconds, a save could overlook its own files](coarse-file-times-hide-a-write.md) | Fixed |
| 2 | [With `drop_last` and an unreadable sample, a tool's loop went back an epoch](dropped-tail-reopens-an-epoch.md) | Fixed |
| 2 | [With `drop_last`, one bad sample cost its whole batch](drop-last-drops-sound-batches.md) | Fixed |
| 2 | [With a noisy evaluation, early stopping ended only some workers](early-stopping-splits-the-group.md) | Fixed |
| 2 | [Within `building()`, a joiner drew other random tables than the founder](building-draws-other-tables.md) | Fixed |
| 2 | [`GradientAccumulationScheduler` was ignored](lightning-accumulation-schedule-ignored.md) | Fixed |
| 2 | [`Trainer` counted only its own worker's tokens](tokens-seen-are-one-workers.md) | Fixed |
| 2 | [`Trainer` ignored a callback's `should_epoch_stop`](trainer-ignores-epoch-stop.md) | Fixed |
| 2 | [`Trainer`'s `total_flos` was one worker's](total-flos-is-one-workers.md) | Fixed |
| 2 | [`Trainer`'s checkpoint takes over files of the one that it replaces, and a resume loads them](checkpoint-inherits-an-earlier-runs-files.md) | Fixed |
| 2 | [`export --force` deleted a program's own `config.json`](export-deletes-own-config.md) | Fixed |
| 2 | [`export --force` of a LoRA run kept an older model's `config.json`](export-leaves-an-older-models-config.md) | Fixed |
| 2 | [`export --force` of an adapter or a wrapper deleted a program's own `config.json`](export-deletes-own-config-beside-adapter.md) | Fixed |
| 2 | [`on_save` was never called for a subclass that writes its checkpoints by itself](trainer-on-save-not-called.md) | Fixed |
| 2 | [`train_loss` was too low on a worker that had missed steps](trainer-train-loss-too-low.md) | Fixed |
| 2 | [torchtitan dropped samples of a batch that had fewer than its ranks](titan-drops-a-short-batchs-samples.md) | Fixed |
| 2 | [torchtitan's loader processes read the wrong tokens](titans-loaders-share-a-file.md) | Fixed |
| 3 | [A Lightning joiner died if its first epoch had no batch left for it](joiner-has-no-metric-to-stop-by.md) | Fixed |
| 3 | [A Lightning replacement did not validate its first epoch, and died for lack of a metric](replacement-skips-an-epochs-validation.md) | Fixed |
| 3 | [A PEFT run could not be resumed from a checkpoint that had a hidden copy](peft-takes-the-hidden-copy-for-an-adapter.md) | Fixed |
| 3 | [A `save_model` that did not call its parent's left an unfinished folder with no mark](own-save-model-leaves-no-mark.md) | Fixed |
| 3 | [A checkpoint that is copied without its file times can be read without the files that were added after its save](copied-checkpoint-is-read-without-added-files.md) | Fixed |
| 3 | [A copy of a checkpoint that a lower class makes during the save cannot be resumed](copy-made-inside-a-save-cannot-be-resumed.md) | Fixed |
| 3 | [A data set that gives whole batches ended every worker](batched-data-set-ends-every-worker.md) | Fixed |
| 3 | [A hook of Accelerate cannot delete a large or hidden folder beside the checkpoint](hook-cannot-delete-a-large-folder.md) | Fixed |
| 3 | [A last checkpoint that a `Trainer` subclass renames is written again](renamed-checkpoint-is-written-twice.md) | Fixed |
| 3 | [A loader whose `__iter__` only passes its batches on is refused](passing-loader-is-refused.md) | Fixed |
| 3 | [A model on the meta device ended in a bare error](trainer-joiner-on-meta.md) | Fixed |
| 3 | [A notice to one rank before the first step ended the worker with no checkpoint](early-notice-splits-the-ranks.md) | Fixed |
| 3 | [A passing loader was refused if its `collate_fn` was a method of its data set](datasets-own-collator-is-refused.md) | Fixed |
| 3 | [A paused Accelerate worker was refused for the count that it had just been given](shared-count-kills-paused-worker.md) | Fixed |
| 3 | [A pool of processes hung a worker, since its children inherited the handler of SIGTERM](child-inherits-the-notices-handler.md) | Fixed |
| 3 | [A resumed loop that rounded its count once for all epochs was refused](floored-count-is-refused.md) | Fixed |
| 3 | [A tensor in a model's `generation_config` kept a run from starting](generation-config-stops-founding.md) | Fixed |
| 3 | [A torchft heal failed while its source's forward pass ran](torchft-heal-fails-with-batchnorm.md) | Fixed |
| 3 | [A torchft heal fails if a large buffer changes through `.data`](torchft-heal-fails-with-codebook.md) | Fixed |
| 3 | [A worker that was paused while the others finished waited for ever](worker-paused-at-the-end-never-returns.md) | Fixed |
| 3 | [A worker's other ranks gave up while rank 0 waited for a closed job's machines](ranks-give-up-on-a-closed-job.md) | Fixed |
| 3 | [After a killed writer, each save to one name needed room for three, and waited 10 s](takeover-needs-a-third-copy.md) | Fixed |
| 3 | [An Accelerate run that had skipped a batch could not be resumed](resume-refused-after-a-skipped-batch.md) | Fixed |
| 3 | [Another program may read a mix during or after an unfinished save in place](other-programs-read-a-mix.md) | Closed |
| 3 | [Another program may read a part or a mix of a checkpoint that the program's own code helps to write](in-place-save-shows-a-mix.md) | Fixed |
| 3 | [DTensors on a slice of a mesh could not heal](torchft-sliced-mesh-cannot-heal.md) | Fixed |
| 3 | [Giving -1 from `on_train_batch_start` spun for ever](lightning-skipped-epoch-spins.md) | Fixed |
| 3 | [Hooks of `save_state` that need a real checkpoint got the joiner refused](save-hooks-refuse-the-joiner.md) | Fixed |
| 3 | [In a checkpoint, a subclass's `save_model` returns `None`](save-model-returns-nothing-in-a-checkpoint.md) | Fixed |
| 3 | [Lightning's validation by the clock crashed every worker](lightning-validation-by-clock-crashes.md) | Fixed |
| 3 | [Loading code that read its folder's name could not resume from a spare copy](spare-copy-has-another-name.md) | Fixed |
| 3 | [No tool's version was declared or checked](tools-versions-unchecked.md) | Fixed |
| 3 | [One batch that was None hung two workers](lightning-none-batch-hangs-workers.md) | Fixed |
| 3 | [One death ended every worker that used torchtitan's DistMuon](one-death-ends-every-muon-worker.md) | Fixed |
| 3 | [Outside the example, every torchtitan worker died after its first step](titan-needs-set-timeout.md) | Fixed |
| 3 | [The hidden copy lacked the program's other files, and could not be made on a bind mount](hidden-copy-lacks-files.md) | Fixed |
| 3 | [The package `pytorch_lightning` called the strategy an invalid name](pytorch-lightning-package.md) | Fixed |
| 3 | [Three Accelerate loops that 028297a trained rightly were refused](sound-accelerate-loops-are-refused.md) | Fixed |
| 3 | [Trainer's filler broke a custom loss and the ranks' collectives](trainers-filler-takes-another-path.md) | Fixed |
| 3 | [Under Accelerate, `next(iter(loader))` after the last epoch raises `StopIteration`](look-after-the-last-epoch-raises.md) | Fixed |
| 3 | [Valid meshes from `from_pretrained` were refused](pretrained-meshes-are-refused.md) | Fixed |
| 3 | [With shared callback state, a hang in the program's own hooks stops the group for ten minutes](hung-hook-stops-shared-callbacks.md) | Limit |
| 3 | [With shared callback state, a trainer that hung in a step stopped the group for ten minutes](hung-trainer-stops-shared-callbacks.md) | Fixed |
| 3 | [`StochasticWeightAveraging` ended in a bare `AttributeError`](lightning-swa-error-hidden.md) | Fixed |
| 3 | [`auto_find_batch_size` ended in a bare error](trainer-finds-batch-size.md) | Fixed |
| 3 | [`drop_last` was ignored, and a batch of one killed every worker](drop-last-kills-workers.md) | Fixed |
| 3 | [`export` wrote weights that only their owner could read](export-is-unreadable-for-others.md) | Fixed |
| 3 | [`push_to_hub` uploaded a killed save's spare, with its optimizer](push-to-hub-uploads-the-spare.md) | Fixed |
| 3 | [`skip_first_batches` ended in an empty `AssertionError`](accelerate-skips-first-batches.md) | Fixed |
| 3 | [`trainer.train_dataloader.dataset` was an `AttributeError`](lightning-loader-has-no-dataset.md) | Fixed |
| 4 | [A callback cannot always call off a checkpoint that is made up](made-up-checkpoint-cannot-be-called-off.md) | Limit |
| 4 | [A connector's program exited with 1 for a wrong setting, so the unit restarted it for ever](connectors-exit-with-1-for-a-wrong-setting.md) | Fixed |
| 4 | [A loader that keeps a clock in the object that collates is refused](timing-loader-refused.md) | Open |
| 4 | [A saving hook that needs an unusual folder name gets a joiner refused until its donor has saved](odd-folder-name-refuses-the-joiner.md) | Limit |
| 4 | [A tool's step count runs on while a stalled worker holds the last batch](empty-steps-beside-a-stalled-worker.md) | Fixed |
| 4 | [A writer that is taken for dead just after it has made its claim raises `FileNotFoundError`](writer-taken-for-dead-as-it-claims-raises.md) | Fixed |
| 4 | [An average over epochs is validated one update later than under Lightning alone](validation-sees-the-epochs-own-update.md) | Open |
| 4 | [Each save of a `Trainer` subclass makes a link for every file under `output_dir`](stand-in-walks-the-folder.md) | Fixed |
| 4 | [Lightning's order followed only `seed_everything`](lightning-order-ignores-seed.md) | Fixed |
| 4 | [Nobody can join a Lightning run of size 1 whose average has its own hook](own-averaging-hook-refuses-joiners.md) | Open |
| 4 | [One differing buffer threw away all that the other replicas had sent](torchft-other-replicas-wasted.md) | Fixed |
| 4 | [Two workers wrote torchtitan's last checkpoint](two-workers-write-titans-checkpoint.md) | Fixed |
| 4 | [Under Lightning, draws in the hooks after a step differed by worker](lightning-draws-apart-between-steps.md) | Fixed |
| 4 | [Under Trainer, a joiner logged an impossible rate of tokens](joiner-logs-impossible-speed.md) | Fixed |
| 4 | [Under torchft the state was read at every step](torchft-state-read-at-every-step.md) | Fixed |

## Views

| rank | bug | status |
| --- | --- | --- |
| 2 | [A join's report left out the wait for the first batches](sampler-join-waits-unreported.md) | Fixed |
| 2 | [A joiner asked only dead jurors for a second opinion](second-opinion-goes-to-the-dead.md) | Fixed |
| 2 | [A misspelt key left out a scenario's faults, and the lab reported success](misspelt-scenario-passes.md) | Fixed |
| 2 | [A standby's metric `lagging` left out members whose trainers hung](standbys-metric-misses-a-hung-trainer.md) | Fixed |
| 2 | [Another lab's `region` could forge lines in a worker's log](region-forges-log-lines.md) | Fixed |
| 2 | [Tests had been loosened or moved until they passed](tests-were-loosened.md) | Fixed |
| 2 | [`doctor` gave wrong figures on a host that runs members](doctor-misjudges-local-members.md) | Fixed |
| 2 | [`doctor` predicted 7.8 s for a join of 41 s](doctor-ignores-the-updates-streams.md) | Fixed |
| 2 | [`doctor` predicted a quick join that the budgets forbade](doctor-passes-impossible-join.md) | Fixed |
| 2 | [`doctor` said that a join of 0.4 s would never catch up](doctor-refuses-easy-join.md) | Fixed |
| 2 | [`doctor` took the worker on its own host for a measure of that host's links](doctor-measures-the-worker-beside-it.md) | Fixed |
| 2 | [`status` called a hung trainer healthy](status-hides-idle-worker.md) | Fixed |
| 2 | [`tune` said "tuned" where it was not, and took forwarded traffic](tune-misreads-routes.md) | Fixed |
| 3 | [A crowd that could not dial itself took over a minute to join](crowd-behind-nat-is-starved-of-updates.md) | Fixed |
| 3 | [A crowd's joiners dismissed their witnesses as far peers, and were refused](far-members-dismissed-as-peers.md) | Fixed |
| 3 | [A hung standby could keep a joiner's orders for good](hung-standby-keeps-its-orders.md) | Fixed |
| 3 | [A proposer whose link crawled held up a run of small updates, and was not named](slow-proposer-of-small-updates.md) | Fixed |
| 3 | [A tuned port keeps the old gateway if its follower was killed](killed-follower-leaves-a-stale-copy.md) | Open |
| 3 | [A tuned port kept the old gateway](tuned-port-keeps-old-gateway.md) | Fixed |
| 3 | [An evicted member's return stalled a sum in stripes](returning-member-stalls-a-sum.md) | Fixed |
| 3 | [An outvoted worker's repair kept every array that `apply` replaced](repair-keeps-replaced-arrays.md) | Fixed |
| 3 | [Far joiners with large updates were refused on links that were fast enough](cold-links-are-taken-for-slow.md) | Fixed |
| 3 | [Four failures were each seen once, and never traced](failures-seen-once.md) | Open |
| 3 | [Many links that slow down at once cost one long step](unequal-links-collapse-at-scale.md) | Open |
| 3 | [On a full shared link, each joiner fetched every update for itself](full-link-makes-every-peer-late.md) | Fixed |
| 3 | [With stripes, one fault can cost more than 3 s](one-fault-stalls-stripes.md) | Open |
| 3 | [`tune --undo` failed beside a route for a type of service](tune-cannot-be-undone.md) | Fixed |
| 3 | [`tune --watch` died beside containers that come and go](tune-watch-beside-pods.md) | Fixed |
| 4 | [25 joiners on the same donors stall training](crowd-stalls-training.md) | Open |
| 4 | [A crowd of over 64 on a lone founder comes in two waves](crowd-on-a-founder-comes-in-waves.md) | Fixed |
| 4 | [A crowd of tuned hosts with many cores is slower than one of stock hosts](many-cores-waste-more-of-a-pull.md) | Open |
| 4 | [A flapping link to the leader kept a dead member in the group](flapping-leaders-keep-a-dead-member.md) | Fixed |
| 4 | [A join from behind NAT can cost the group over 1 s](joins-behind-nat-are-slow.md) | Open |
| 4 | [A join from far donors is 20 to 110 ms slower than at 3bb0b7c](far-joins-became-slower.md) | Open |
| 4 | [A join of 200,000 small arrays took over 2 s](many-tensors-slow-join.md) | Fixed |
| 4 | [A joiner could ask neither a slow peer nor the members](passed-over-peer-blocks-imports.md) | Fixed |
| 4 | [A joiner left a healthy standby idle while slow members sent the rest](idle-peer-beside-slow-imports.md) | Fixed |
| 4 | [A joiner that was a step ahead of its donors waited out a checkpoint](joiner-outruns-staying-donors.md) | Fixed |
| 4 | [A joiner's first gradient is dropped unless it calls `ready`](first-gradient-is-dropped.md) | Limit |
| 4 | [A lone founder sent its state and each update once for each region](founder-sends-each-update-to-each-region.md) | Fixed |
| 4 | [A lone joiner throws its first flight away when it meets a standby or an earlier joiner](first-flight-is-dropped-for-a-finished-peer.md) | Open |
| 4 | [A peer that once measured as very slow was not used again](misread-peer-is-not-used-again.md) | Fixed |
| 4 | [A peer that was slow for all of its last second is not measured again](slow-peer-is-not-measured-again.md) | Open |
| 4 | [A peer's death printed "SSL connection is closed"](ssl-connection-is-closed.md) | Fixed |
| 4 | [A run in which no work counted looked healthy](idle-run-looks-healthy.md) | Fixed |
| 4 | [A tree of very many arrays more than doubled the time of each step](many-arrays-slow-every-step.md) | Fixed |
| 4 | [A tuned port stayed untuned after the host's only link had gone for a moment](follower-ends-with-a-link-flap.md) | Fixed |
| 4 | [A whole pull that lost the donors' room idled for a step](loser-of-the-room-idles.md) | Fixed |
| 4 | [An `apply` that began to replace its arrays after some steps doubled the memory](late-replacement-doubles-memory.md) | Fixed |
| 4 | [An observer that pulled was listed as joining, and `revoke` did not know it](views-misreport-an-observer.md) | Fixed |
| 4 | [Arrays in Fortran order made a join slow](transposed-arrays-slow-a-join.md) | Fixed |
| 4 | [Arrays in Fortran order stall donors](transposed-arrays-stall-donors.md) | Fixed |
| 4 | [Forty joiners behind one link pulled the state across it twice](large-crowd-crosses-its-link-twice.md) | Fixed |
| 4 | [Joiners were refused because others came too](crowd-is-refused.md) | Fixed |
| 4 | [Joiners were refused just as their founder came up](founder-comes-as-the-patience-ends.md) | Fixed |
| 4 | [Joins of 2 GB or more take over 2 s](large-joins-are-slow.md) | Open |
| 4 | [Members outside the leader's region did not hear of standbys](other-regions-hear-of-no-standby.md) | Fixed |
| 4 | [One member's slow uplink set the pace of the whole group](one-slow-uplink-slows-all-unnamed.md) | Fixed |
| 4 | [One replaced array slowed every later step of a tree with many arrays](one-replacement-slows-every-step.md) | Fixed |
| 4 | [Several mended faults still cost more time than they need to](faults-that-still-cost-time.md) | Open |
| 4 | [Several targets for time and memory are missed](other-speeds-are-missed.md) | Open |
| 4 | [Some bad values waited for ever, gave a traceback, or passed](bad-values-wait-or-pass.md) | Fixed |
| 4 | [The error for a wrong address did not say where it came from](address-error-names-no-source.md) | Fixed |
| 4 | [The first joiner from outside a NAT waits 4 s](first-joiner-behind-nat-waits.md) | Open |
| 4 | [The lab passes a run that it could not judge, and the check has blind spots](judges-excuse-too-much.md) | Open |
| 4 | [The leader's plans could not be logged as the manual said](leaders-plans-cannot-be-logged.md) | Fixed |
| 4 | [The manual's pages contradicted each other in 15 places](pages-contradict-each-other.md) | Fixed |
| 4 | [The queue at a fast joiner's link reaches 7 ms](fast-joiners-queue-reaches-7-ms.md) | Open |
| 4 | [Training waits for a checkpoint that the donors' budgets cannot hold](checkpoint-waits-under-a-budget.md) | Open |
| 4 | [Transposed arrays hash slowly, and transposed tensors are copied whole](transposed-states-cost-more.md) | Open |
| 4 | [Two socket options did harm on older kernels](socket-options-harm-older-kernels.md) | Fixed |
| 4 | [Under `torchrun`, the manual's sync of a 7B model could not keep pace](sync-under-torchrun-is-too-slow.md) | Fixed |
| 4 | [`doctor` waited 30 s for a donor that had died, and could blame the MTU](doctor-blames-the-path-for-a-dead-donor.md) | Fixed |
| 4 | [`status --json` gave a loss that was not finite as null](json-status-hides-a-nan.md) | Fixed |
| 4 | [`status --watch` froze for 3 s for each hidden member](watch-waits-for-hidden-members.md) | Fixed |
| 4 | [`status` called healthy trainers lagging](healthy-trainers-are-called-lagging.md) | Fixed |
| 4 | [`status` shows a finished run as stopped, and counts holders as workers](finished-run-looks-stalled.md) | Open |
