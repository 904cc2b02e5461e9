# Many slow links among many members

## The questions

They were written before any machine was borrowed. [The bug's entry](bugs/unequal-links-collapse-at-scale.md) has the collapse.

- Why does a member fall silent once its downlink is full, and what fills that link? The simulator has no queue that drops, and one machine holds too few such workers.
- Why is a step planned again? The old logs do not say.
- Do the changes mend it? Old and new take turns on the same 64 machines, and then on 160, where the collapse was seen.
- Should links that keep pace rest while the group is behind? That is timed among the 160.

## The method

`benchmarks/fleet` ran with `--billions 1.08 --inner-steps 40 --overlap 33` on virtual machines of 4 cores, in four regions 30 to 80 ms apart, with packets of 60,000 bytes. That gives the syncs of [the earlier runs](where-the-time-goes.md#the-method), 14.5 MB every 0.4 s, on half the cores.
So `commit` costs more, and a calm group trains for only 91 to 94%. Sixteen of 64 links, or 30 of 160, fell to 400 Mbit/s both ways, which is 1.4 times the needed rate. A sound worker was killed 25 s later. Each slow machine also sent 25 small UDP echoes a second to a neighbor, to count what its link dropped.

## What was wrong

1. **The meter read 700 Mbit/s on a link of 400.** It multiplied the delivered packets by their largest size. A block of 64 KiB takes one full packet and one short one, so it counted 1.8 times. Slow members therefore kept stripes, and stayed inner nodes of the control trees. The simulator tells each member its rate, and so never showed this.
2. **A link that had just slowed did not look full.** Its sockets were used to a fast link, and took each burst whole, so nothing seemed to wait. Some members needed 12 s to notice.
3. **The leader ignored the rates of members in their first twelve steps.** After a crowd's entry that was everybody, for half a minute.
4. **A dozen owners overflowed each slow downlink.** It dropped 10 to 25% of the echoes, so TCP's timeouts made silences of seconds. [We had held that the way down needs no limit](full-links.md), which stopped being true once totals ran ahead of the log.
5. **A member that had missed a total fetched it from sixteen others,** beside the later totals from its owners. Its link then dropped 35%, and brought it 20 to 200 Mbit/s of use. In the earlier run one such member received at its full rate for 30 s, which is twenty steps' worth, and gained three.
   They were then sent away as too slow, by a trial that did not count the stripes, and that measured them against a group which was repaying a backlog.
6. **The lead moved by the leader's own choice.** All four changes that we traced were of one kind, which the earlier logs fit too. None was an election, and no slow member led. A leader that has not heard a member for 2.5 s takes that for a cut route, and hands over to a witness that still hears it. The witnesses are the first voters, so the lead went back and forth between two.
   Each new leader also left all resting members out of its first plan, which made them fetch.
7. **Lost connections passed for lost streams,** and those called for plans with the same roles.

## The changes

A link is **tight** if it has under three times the needed rate, or the log names it as slow.

| for | change |
| --- | --- |
| 1 | The sums' streams count acknowledged bytes. |
| 2 | Bytes also wait if their round trip is 20 ms longer than the least. |
| 3 | With deposits, a member's rate counts after four steps. |
| 4 | If a tight link's member owns nothing, its edges have a window in both directions. Together they keep in flight what twice the needed rate brings in two round trips and 10 ms. This replaces the pace. |
| 5 | A tight link fetches from two near members, and one total at a time while the owners keep the rest. A member's trial starts anew when stripes come, and asks only for the training's rate. |
| 6 | The silence of full or resting links moves the lead after 15 s. A new leader knows the period from the last plan. |
| 7 | A tight link's streams call for no plan. The deadlines still apply. |

| option for the way down | verdict |
| --- | --- |
| Pace the totals at the receiver's rate | The plan knows only the uplink's, to a quarter, and the link has a margin of 38%. A late owner could not use the room that the others leave. Not built. |
| Let each owner adapt to its own resends | One edge has about 50 packets a second, so chance would decide. Not built. |
| Bear longer silences | It treats the sign, and slows the notice of every death. Not built. |
| **A window** | It needs no exact rate, and follows the link by itself. A wrong guess still allows about four times the needed rate. Chosen. |

## What they gave

Each row is one run, and its figures are for the minute after the links slowed. Runs with the same letter had the same machines.

| machines | code | calm | training | own work counts | further plans | changes of leader | echoes lost |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 64, A | before | 92.1% | 80.9% | 95% | 6 | 0 | 10.5% |
| 64, B | 1 alone | 94.0% | 86.1%, but eleven slow members had been sent away | 91% | 18 | 4 | 26.5% |
| 64, B | 1, 4 and the first half of 6, soon after the crowd's entry | 91.2% | **42.0%** | 87% | 15 | 0 | 7.9% |
| 64, C | all | 94.1% | 91.6% | 82% | 3 | 0 | 0.6% |
| 64, C | all | 93.2% | 90.8% | 85% | 3 | 0 | 0.7% |
| 160, D | all | 92.7% | 90.3% | 86% | 4 | 0 | 0.5% |
| 160, D | all, and links over 1.15 times the needed rate do not rest for a backlog; the overlap was already spent | 91.2% | 79.4% | 98% | 6 | 0 | 1.0% |
| 160, E | before | 92.3% | **72.6%** | 95% | 9 | 1 | 13.8% |
| 160, E | all (f23db18d) | 92.3% | **91.4%** | 89% | 3 | 0 | 0.4% |

With all changes, the echoes that were lost fell in the first ten seconds, and nobody was sent away. **The changes were not timed one by one.** The second row shows that a true meter alone makes things worse for the slow members, since they then rest and meet point 5.
The third row met point 3, so its leader knew no rate, and its windows came too late. Points 2, 3, 5 and 7 were added together after it. The workers were killed at the end of each run, so their final states were not compared.

## What stands in the way

- **Slow members rest too often.** While the group is behind, a link under 1.6 times the needed rate rests, and each rest and each return ends the series. So 11 to 18% of the group's offers wait for a later sync, where 5% did.
  Lowering `_FULL` in `leader/remedies.py` to 1.15 kept nearly all of them counting, but steps then took 2.1 s for 2 s of training, so the backlog was never repaid. That run began with its overlap spent, which makes it no fair comparison. We kept 1.6.
- **Such a step is far from its limit of 1.5 s.** A slow member commits only once it holds the last total, and its link was idle for about a quarter of the time.
- **The first step after the links slow takes 3 to 7 s,** and up to four plans.
- **One start stalled.** In the last run, 96 joiners came while the first 63 were entering and the founder was still the only voter. One step took 28 s, the founder did not answer, and many joiners pulled again. The cause was not traced, and three like starts on earlier code had no such stall.
