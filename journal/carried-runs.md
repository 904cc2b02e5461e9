# Holders carry a run across fresh machines

## The problem

A spot fleet upgrades by replacing its image, which loses every trainer's `handover_folder`. The holders had saved the last step, but only trainers could vote or found.
So fresh trainers waited for ever, and the holder advised `take-over`, which then refused it. An instance of a pool has no folder at all.

## Who founds

| option | verdict |
| --- | --- |
| A holder founds, and trainers just join. | It has no model, so it could not fit the state to a new `parts`, `bits` or program. That is what a handover is for. |
| Fresh trainers vote among themselves. | Nobody knows how many there are, and two halves of a fleet would each find a majority. |
| Keep the trainers' vote, and add the holders' beside it. | The two majorities need not overlap, so an old trainer and a fresh one could both found. |
| **The last record names one electorate: the holders, if there are any that can save.** | Chosen. A named founder that kept its disk and a fresh trainer compete for the same single votes. |

It is the default, since nobody knows at the handover which machines will come back. The price is that most of the holders must return even if every trainer does.
`--founder` keeps the trainers' vote. Of an even number of holders one has no vote, so that none is tied, but it still offers its copy.

A vote goes to a name and a number that the trainer draws at each start. With the name alone, a founder that was replaced under the same name, while its run went on out of the holders'
reach, found the votes still standing and began a second run. The stories show that within 100 seeds if the number is taken out.

## Spending the votes well

A vote never moves, unless [its own candidate returns it](ending-a-handover.md#a-founder-that-fails), and 160 trainers may arrive together. If all asked at once, the votes would split. If each first fetched the copy, the holders would send 160 of them.
So a holder first **nominates** one trainer, in memory, for as long as that one asks again within 15 s. All trainers ask the first holder that answers, and only its nominee goes on to the rest.
The nominee fetches and restores the copy, and asks for the votes last. So the time in which its death needs a person is a few round trips and the start of a sidecar, whatever the state's size.
A holder dials a trainer before it nominates it, because nobody could join a founder behind NAT. None of this bears on safety.

The copy travels as a file over eight links of the status service to each holder, into a file that has no name. The transfer layer needs both ends to have one layout, so it could not be used.
At first all came from the holder whose address sorted first, which among links of 1 to 25 Gbps may take 25 times as long as the best. The holders' files differ only in their headers as a rule, so the
header now comes from that one, and each piece of the tensors from whoever is free. The restore checks every byte, and after a failure each copy is tried alone. This was not timed on unequal links.

A plain `join` asks nobody first, since that would cost every join a round trip. At first it looked for holders only when its pull had failed, which made each upgrade 10 s longer. A waiting holder
says what it is when it refuses a pull, so the start now hears of it at once. A joiner also looks after a refusal. An independent test, by a model, had found that one whose run ended under its pull gave up beside waiting holders.

A trainer that started while the old members were still saving pulled the ended run, and got `HandedOver`. Those members now refuse a newcomer, which waits for the next run. One that was joining before the end
still gets `HandedOver`, on purpose. It may run the old program, and since it is up already, it would be nominated before any restarted trainer, and undo the upgrade.

## The check

`tests/start/fleet.py` adds one to five holders to the seeded stories. Trainers lose their disks, keep their names, race, and are cut off, paused and killed, and a founder is replaced while its run
goes on out of reach. The judge is the same: one live run at a time, never from an earlier step unasked, and a start with no person whenever most holders have yet to vote.
It notices if one vote is made enough, or if a restart may use the votes again.

100 seeds were played without crashes, 100 with crashes at random writes, and 70 with a closed list. [A run of 40 real workers](fleets.md#a-recorded-run) went through one upgrade.

The stories changed the design twice. The only elector of two holders had lost its copy while the other had one, so every holder now offers its copy.
And a holder gave up after `founder_wait_s` and was restarted in the middle of a fetch. One that has a copy now waits for as long as the vote is open.
