# The field's usual words

## The problem

The code had grown a vocabulary of its own, much of it from a courtroom. The source said "juror" 321 times and "verdict" 318 times, and "verdict" meant two
different things. A newcomer had to learn each metaphor before reading the logic. One script renamed them, with no change of logic.

Older entries of this journal keep the words that they were written in. This table translates them.

| Older entries say | The code says | Meaning |
| --- | --- | --- |
| juror, jury, a juror's seat | proven member | A member whose own `apply` has matched the group's, so its root counts in a vote |
| bench, seating, `heir.py` | `ProvenSet`, `ProvenMembers`, `proven_members.py` | Who the proven members are after a record |
| verdict, in the group | audit result | The right root of an audited step, and who differed from it |
| verdict, in DiLoCo | screening | Which offers are too large to count |
| ruling, `jury.py` | selection, `selecting.py` | Which of a round's contributions make the step |
| testimony, hearing | root report, `RootCollector` | The root of a worker that gives no gradient |
| camp | candidate | One root, with all the workers that claim it |
| voice | independent vote, author | A worker that computed a root, and did not only copy it |
| credence | verification status | How far a worker's own state and `apply` have been checked |
| patrol, spot, turn | scrub, scrub range, full pass | The check of a large state, one range in each step |
| petition, wish, petitioner | membership request, request kind, requester | A request to be admitted, to get a rank, to resign or to leave |
| beat, stance | heartbeat, peer state | What a worker tells its peers several times a second |
| hidden | undialable | A member that accepts no connection, as behind NAT |
| parcel | large payload | A payload that travels on several streams |
| steward | sum coordinator | The leader's side of a sum in stripes |
| sounder | pinger | Measures a link's round trip |
| chronicle | change log | Logs the changes of membership |
| desk, visit | server or `admin.py`, session | |
| keeper, agenda | state reader, read queue | |
| bundle, fellow | part group, peer joiner | |
| delegate, caller, syncer | sync thread | |

## What kept its name

Scripts and stored files depend on a few of the old words, so those stay: the stall cause `jury`, the keys `juror` and `hidden` of a member in
`status --json`, and the key `strays` in a checkpoint's notes on buffers. A word in its ordinary sense stays too, such as a hidden folder or a
netfilter verdict.

Class and field names are tags on the wire, so the group's protocol has a new version.

## Classes with one name

29 internal classes that shared a name with another got a longer one, such as `ShardPool` and `BatchPool`, or `LearnerPace` and `SyncPace`. 114 public class
names still stand in more than one module. Some are wire tags, documented names or the simulator's stand-ins, and the rest are yet to be renamed.
