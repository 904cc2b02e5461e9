# Surviving the preemption of nearly everybody

## The problem

Nine of 160 workers vote. If a random half is preempted, five voters are among them half the time, and the run waits for an operator.

| option | against it |
| --- | --- |
| More voters | Half of any number is lost half the time. |
| The survivors vote among themselves | They cannot tell death from a partition, so there could be two histories. |
| A separate service holds the votes | One more thing to run, and it would not have the state that replacements need. |
| **Labs mark the machines that are not preemptible** | Somebody has to know which they are. |

Only the choice of the next voters changes, and a record could always name any set. Paxos is untouched.

## A standby that votes

A member with no rank could already vote, lead, serve and receive stripes, since every joiner is one for a step. So a stable standby is admitted
and never asks for a rank. It has no gradient to earn a juror's seat with, and acts for the jurors when none is left.

## What went wrong

- **The votes passed too early.** In 1 of 2,000 seeds, three stable founders behind two NATs got the votes before any knock had failed. One died, and the
  other two had no link. A stable member now counts from 4 s after its admission. The founder, which reached both, saw a majority, so `recover` was refused
  as well. It now asks whether any voter does.
- **With only standbys left, the gap was 3.0 to 5.1 s** (7 runs of 160). Nobody can be skipped when nobody is left to make a step, so it waited for the evictions.
  Dropping their second of grace made it worse: they went in up to nine records, each of which changed the witnesses or the proposer, and 3 of 14 runs stopped for good.
  They now go in one record or by the usual rule, and the proposer keeps its seat when five voters become three: 2.0 to 2.8 s in 14 runs.
- **Those three stops had another cause.** Of four stable standbys only three vote. The fourth followed as a learner, and tried dead members in turn, at 0.9 s each, from a list
  of 64 that held no live one. After two misses a learner now takes a member that it hears. Ordinary standbys and joiners had the same fault.
- **Standbys gave way to joiners that were still pulling**, in 3 of 2,000 seeds. With a large state that would have been minutes without a step.
- **A replacement never found the first new juror** (seeds 830102043 and 830108229). It looked for a witness among the dead that its pull had heard of, at a second each.
  While no juror answers, the members that are named now come first.

## Figures

In the simulator, with 160 workers in five regions 80 ms apart, one stable member and all 155 others died silently at once. Seven runs each:

| the five stable | longest gap |
| --- | --- |
| workers | 1.8 to 2.1 s |
| three workers and two standbys | 1.7 to 2.4 s |

With the lab's stand-in trainer in 40 real workers on one 8-core VM, 80 ms between five regions and 30 MB of state, 36 died at once. The gap was 1,807 ms with
five stable workers, and 1,980 ms with three and two standbys. Five replacements then joined together from the four survivors in 0.5 to 1.2 s. With four
standbys as the only survivors, which were not to train, they joined in 0.3 to 1.2 s and the run went on. One run each.

## One seat for a machine

A trainer and the holder beside it could both vote. With three stable members on two machines, the loss of one machine stopped the run.

| how to tell a machine | verdict |
| --- | --- |
| Its address or host name | Labs share private addresses and names, and each container has its own. |
| `/etc/machine-id` | Cloned disks and container images share it. |
| A setting | It is easily forgotten, as was the advice to mark only one of the two as stable. |
| **The kernel's boot id** | Chosen. Machines that were resumed from one memory snapshot share it, which costs only seats. |

A strict rule would leave a group on one or two machines with one voter, whose crash would stop the run. So it applies from three machines on.
