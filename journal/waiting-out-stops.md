# Short stops are waited out, and a worker judges its own

## The problem

Where stops of 0.8 s [wander over the machines](bugs/starved-members-set-the-pace.md), the syncs carried a third of the training. The leader gave up on a member about as late as waiting would have ended.
That voided all open sums, and so did the member's return. But only waiting loses a quarter where the same machines stay starved. From outside, the two look alike until it is too late, and both look like a bad link.

## The design

The worker itself knows, since its clock sees each pause. `group/stops.py` turns that into one of three words, which its heartbeats carry up to the leader.

| word | when | under streaming |
| --- | --- | --- |
| steady | Otherwise | Its silence is waited out for 2 s, if its values are in an open sum. |
| fitful | It has stopped twice within 2 s of running. | It still counts and owns. Its children report round it, and the lead leaves it. What it last said accuses nobody, and the judge holds no wait against it. |
| starved | Its stops have taken a third of about the last 15 s, and until they take a sixth. | The step goes without it at once, and it is not tried again while it says so. That does not hold if over a third of the group is starved, or in a drain. |

After 45 s a starved worker starts afresh, so that [its work counts now and then](bugs/starved-member-is-never-tried.md).

Two more changes let the group absorb the waits.

- **Beside a fitful member, a step in a backlog carries up to eleven syncs, or 5 s,** where it carried five, or 2 s. Each step waits for each fitful member once or twice, whatever it carries.
  At first any backlog had such steps. Beside slow links they gained nothing, took up to 8 s, and left the trainers none of their overlap.
- **The pace keeps its own clock.** In a backlog, each trainer's stops used to pull the median back for good, and the sound ones then waited for it. A trainer now says by how many steps it trails.

## Each change's gain

Sixteen real workers ran on a busy machine, and two at a time were in a burst of 4 s. Each row is one or two runs. The pace is the training that the syncs carry in a second.

| | pace |
| --- | --- |
| before | 0.37 |
| long steps alone | 0.40 |
| silence is waited out | 0.60 |
| ... and the others go round a fitful member | 0.73 to 0.75 |
| ... and the pace's clock, and [fixed roles](fixed-roles.md) | 0.77 |

[Alternating runs on a quiet machine](../docs/benchmarks.md#training-beside-starved-machines) have the figures to quote. In those the sound trainers spent 81 to 99% of their time training, where they had spent 41 to 65%.

**The cost** is that a machine which keeps stopping is left out later. In the simulator the highest lag beside it rose from 13 steps to 17, which the usual overlap of 32 hides.

## What stands in the way

The aim was 0.9. A step needs a few messages in turn from each contributor and owner, and a member that runs for 0.2 s in each second answers about one in a second. With two such members at all times, each step waits for several of their stops.
Taking them out does not help, since that voids the open slots, and the burst is over before a new deal begins. What is left is [a new try for single slots](fixed-roles.md#what-was-not-built), or several open steps.

Stops of under 0.25 s are not seen by the worker's clock, and look like a slow link.
