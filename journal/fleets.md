# Pools and observers

## The problem

Machines come 40 times a day, and each needed a certificate that somebody had issued for it. Replicas of one image refused
each other, so a real fleet worked only with the lab's key on every machine. And any certificate, an evaluator's too, could end the run.

## A pool is an end certificate that signs proxies

Existing authorities allow no further level: the run's has a path length of 1, and a lab's of 0.

| option | verdict |
| --- | --- |
| Make the pool an authority with a name constraint. | Every run would need a new root and new labs. As an authority under the run, it would also look like a lab to code that checks revocations. |
| Share one certificate, and let each worker declare a suffix. | Instances would have no keys of their own, and the name would come from a message on each service, not from the handshake. |
| A service that signs at boot. | It is a server to run, and a single point of failure. |
| **Proxy certificates (RFC 3820).** | Chosen. An end certificate may sign one whose subject is its own with one name added. It does not count toward path lengths, and OpenSSL enforces the rule in the handshake. |

A pool's subject is `O=lab, OU=pool, CN=spot`, and an instance adds `CN=` and 64 random bits. Only that shape is accepted for a proxy, so a
worker or an observer cannot make one, and the pool's own certificate opens no link. X.509 ignores case and blanks where it compares the two
subjects, so the pool `spot` could sign for `SPOT`, and escape its revocation. Pools' names are therefore lower case, as labs' are.
The name is `lab/spot+id`. No earlier name can hold a `+`, so a revocation of `lab/spot` covers exactly these.

## An instance lives in memory

| option | verdict |
| --- | --- |
| Store the key beside the pool, or in a state folder. | The first start is the only one that a spot machine has, so it saves no time. A secret is often read-only or shared, and an image made after a trial run would copy the instance. |
| Store only the id in `handover_folder`, so that a restart keeps its vote. | Machines that share the folder would need a lock to tell whose id is free, and a copied folder would vote twice. |
| **A new instance at each start.** | Chosen. Nothing can be copied, and nothing is left behind. [Holders carry the run](carried-runs.md) through a handover. |

The trainer signs with `cryptography`, and hands the result to its sidecar, which imports that only for a renewal. The import
falls while the sidecar is starting, or into `prepare`. A join of a tiny state took a median of 160 ms with a worker's certificate and 171 ms
from a pool, in seven tries each on busy cores, with ranges of 147 to 218 and 147 to 216.

## An observer's rights are a list

`net/roles.py` lists what an observer may send on each service, and `Link.receive` checks every message against it. A new message is
closed to observers until somebody adds it. Nobody accepts an observer at the end that was dialled, so it answers no question and serves no byte.
An instance has the opposite kind of list, of the five requests that are orders. It passes the group's own messages on like any member, and members are trusted.

A list of messages was not enough, because an observer must send heartbeats to be fed. About 25 loops read every peer's heartbeat, for a
later record, a root, a plan or a vacancy. A flag would have needed a clause in each. Instead the driver gives an observer's link an address that
no worker can have, and the node keeps such peers in a second table, which only feeding and heartbeats read. That also stops an observer from
displacing the link of a member whose address it claims. So `status` cannot list observers from the log. Each member reports those that have a link to it instead.

## Every message from every role

`tests/ops/test_every_role.py` was written by a model that had not written the roles. It finds each service's messages in their decoders, and makes each once plain and once with every optional
field set. It sends them to a real member, and those of the status service also to a waiting holder, from eleven kinds of certificate. It runs each of the nine commands that take a certificate with ten of them. The rights
are written out from the manual, and not read from `net/roles.py`. No role got more than the manual gives it, and no message gave a traceback. Three things were found:

| find | mend |
| --- | --- |
| A copy of a running instance took the original's place twice before one of them ended, as a worker's successor may. | No instance's name comes back, so a joiner that finds its own in the view ends with an error, and asks for nothing. |
| Any `pull` from a stopped run, an observer's too, replaced the root that `recover` had compared. A bit that flipped between the two became the new run's state. | `Recover` carries the root. |
| A pool's secret under a worker's file names was refused only as naming no worker. | The error says what it is. |

An instance that is a member passes a handover's motion on like any other, so an altered program with the secret could make one up. That is a member that lies, which nothing here guards against.

## What 87b1b0e9 makes of them

This was run twice, the second time also with pools of observers, against a build of that commit, under an authority and a lab that it had made.

| case | result |
| --- | --- |
| An instance calls its worker, or its tool calls an instance. | The handshake fails: "proxy certificates not allowed". |
| An observer calls its worker, or its tool is given an observer's folder. | "The certificate does not name a worker." |
| Its tool is given a pool's folder. | "There is no worker.pem". |
| A revocation is signed with a pool's key. | It is refused. |
| A worker's certificate, in either direction. | `status` works. |

## What grows with instances that came and went

300 workers of new names joined, paused, left and died in the simulator beside three stable members, for each of three kinds of sum. Every object of the
three was then searched for the names of the departed. The most that any held was 51, all in lists with fixed limits, such as the 32 outcasts and the recent departures.
No metric has a label for a departed worker. Two tables did grow:

- A sidecar remembered for good who had shown it the current list of revocations, and sent those names in each answer. It now forgets them after ten minutes.
- The sampler, and so every checkpoint, kept the members of each earlier run, since no update says that those have departed. Reading the code had missed that. Streaming's seeded stories showed
  it once every worker had a new name: after 9,395 instances and many restores, the state held 341 departed names. It now holds 20 at most in the same story.

`python -m tests.faults.turnover LAYER 100000` then put 100,000 instances through one run of each layer, and took 20 looks. A real trainer for each would take days, so each layer has stand-ins for the others.

| layer | what an instance does | measured | the most in the first quarter | in the rest |
| --- | --- | --- | --- | --- |
| `group` | It joins three stable members in the simulator, and leaves, dies or vanishes. The group rests for 180 s before each look. | Objects that a node keeps | 5,202 | 5,175 |
| | | Objects that a donor keeps | 122 | 122 |
| | | Bytes of the view, which the records carry | 3,273 | 3,338 |
| | | Bytes of a status | 3,292 | 3,296 |
| `state` | It trains for about five rounds on a mixture with reserves, by its notes to a real outer state. One in twenty dies. | Characters of the sampler's state | 51,388 | 53,231 |
| | | Characters of the checkpoint's other values | 3,498 | 3,556 |
| `links` | It signs itself a real certificate, follows a real worker's run, opens a pull and hangs up. | Bytes of `status --json` | 15,553 | 16,900 |
| | | Bytes of the metrics | 6,748 | 6,750 |
| | | The sidecar's memory, in MB | 91.2 | 93.3 |

Those characters count each number as one. A first run counted bytes, which rose from 70 to 82 KB as the positions gained digits, and so failed the check.

When a fifth of the workers died in each round, the sampler's state levelled off at about 330 KB. When workers lived for less than a lease, it grew, and [sound batches were given up](bugs/short-lives-give-up-sound-batches.md), which has since been fixed.

## A recorded run

`python -m tests.faults.fleet FOLDER` runs real streaming workers over loopback, with a tiny model and steps of 1 s, beside three stable holders and an observer. Each records its batches and every update, and each sum is decoded into the samples that it holds.
This was one run on 11 busy cores.

| what happened | result |
| --- | --- |
| 40 workers started from one secret. | All trained after 3.0 s. They were forked from a process that had imported PyTorch. |
| They were killed or stopped and replaced for 60 s, some ten at once. | The first epoch ended 32 s later. |
| A handover, after which all were replaced by a build with other protocol versions and other `inner_steps`. | The next run began at the old one's last step, with its weights. All 40 trained 4.2 s after they were started. |
| They were replaced for 30 s more. One instance was revoked, and then the pool. | They ended 0.3 s and 1.5 s after the command. A new instance was refused, and a second pool trained to the end of the third epoch. |

Of 156 instances, all who applied one of the 276 steps had the same update, weights and sampler. Each sample reached each part once in each epoch, and none was skipped. Each of 45 checkpoints and of the observer's 113 readings was a real
step's. The only errors were those of the revoked and the handed over. The judge refuses seven forged records.

An earlier run of this kind, with one host name for all neighbors, ended no epoch. Other recorded runs, by a model that had not written the code, made 16 such handovers under faults and tried 70 forbidden orders, and broke no rule.
