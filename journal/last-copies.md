# Not losing the last good copy

Four faults each cost the only good copy of a state. A timer saved a ruin over it. `pull` believed one corrupt
member. Another user's file stopped every later save. A repair overwrote it, and then its donors died.

## Which earlier checkpoints to keep

One flipped exponent bit left a state huge but finite, so the check for NaN passed it. No check can tell a ruin
from training in general, so a person has to be able to go back, however late they look.

Each rule was run over 90 days of pulls, one every 15 minutes, with six earlier files. A cell is the age in hours
of the newest file from before the ruin: the median, and the worst. "None" means that every file was ruined.

| rule | noticed after 1 h | after 12 h | after 64 h |
| --- | --- | --- | --- |
| The last six | 1, 1 | none, none | none, none |
| Towers of Hanoi | 1.25, none | none, none | none, none |
| A file for each digit of a counter | 1.75, none | 33, none | 194, none |
| Drop the file between the closest ages; the first stays for good | 1.75, 6.25 | 23, 117 | 152, 642 |
| The same; the oldest stays until another is a week old | 1.75, 3.75 | 21, 71 | 117, 368 |
| The same, with three days. Chosen. | 1.5, 3.75 | 20, 57 | 116, 171 |

- The counters fail at a carry, when the old files turn over. The chosen rule needs no counter and no regular timer.
- The oldest file's own clause looked like a special case, and I tried a made-up neighbor of a fixed age in its
  place. With six files that was as good. With two, which is what a small disk leaves, it never had one 64 hours old.
- With four files the worst case after 12 hours was 180 hours, and with eight 32. Six cost 144 GB at 24 GB each.
- Age is time and not steps. A restore goes over the same steps again, and a person notices after a night.
- Whether a file is superseded is decided once, and put in its name. Deciding at each pull would scan the last file
  of every former run for NaN each time.
- A state with NaN takes no place in the history, or a night of them would thin out the good ones.

**A full disk** gives up history, the least useful first, since a timer that stops saving loses more with every
hour. My first version looked only at free space, which does not show a quota, so it now also acts on the refusal.
With room for two files, no design keeps an old one, keeps the latest whole and writes the next. Saving goes on.

## Another user's files

`sudo cp` leaves a file that `fs.protected_hardlinks` forbids the service to link. The same kind of fault was in
four more places: a file system with no links, a draft that another user left, a file that `--resume` cannot read,
and a name that cannot be replaced or deleted in a sticky folder. A trial with real owners found a fifth, which
the mocked refusals had missed: the argument parser itself turned down a file that it could not read.

| to keep the old file | verdict |
| --- | --- |
| A hard link | First choice: free, and the name is never missing. |
| `renameat2` with `RENAME_EXCHANGE` | Not used. It needs native code, and a file system may lack it too, so the copy would still be needed. |
| A copy | Second. |
| Two renames | Last, for a file that is unreadable or does not fit. The shipped job refuses to begin at step 0 beside such a file. |

## Saving a stopped group

The transfer counts only jurors' votes, so one member beat two standbys. A second vote inside the transfer would
have been the recovery's rule written twice. `pull` now has the survivors hashed, calls that rule, and names a holder
of the chosen root as the authority. Listing only the holders is not enough, since a puller that is short of votes
dials the other members.

- Where the rule gives up, `recover` asks a person. A timer cannot, so it saves the contenders.
- Both commands saw a standby only if the operator listed it. They now ask the members for theirs.
- A group can stop between the look and the pull, so a copy with one witness is followed by a second look.

## A repair's copy

Measured with `benchmarks/group/backup.py` on 4 GB, on a shared virtual machine with an AMD EPYC, so the figures are noisy.
The chosen rows are of five runs, and the others of three.

| where | to keep: median, worst | to put back: median |
| --- | --- | --- |
| Memory, one thread | 3.5 s, 3.9 s | 1.9 s |
| Memory, one thread, huge pages | 2.9 s, 6.5 s | 0.7 s |
| Memory, four threads, huge pages. Chosen first. | 0.65 s, 6.0 s | 0.5 s |
| A file, left in the page cache | 3.8 s, 13.3 s | 1.3 s |
| A file, synced every 256 MiB. Chosen second. | 4.7 s, 4.8 s | 7.8 s |

I had expected a file alone to do, with the page cache as its memory. It was six times slower than memory, and
hardly quicker than syncing, which bounds the dirty pages and reports a failed write while the state is still whole.

- Free memory is read again for each 256 MiB. A cut strands all of a host's workers at once, and each would have seen
  the same free memory at the start.
- Keeping only the blocks that differ would be cheaper after a flipped bit. But a worker that fell behind differs
  nearly everywhere, and the copy would have to sit inside the transfer.
- **If it fits nowhere, the repair goes on.** A donor has just offered a newer state. Refusing would keep an old copy at
  the price of never having a current one, on every such host.

## The manual's other caveats

| caveat | outcome |
| --- | --- |
| Renewing a certificate needs a restart | A fault. Once all had expired, nothing could connect to save the run, and a restart could not join. Workers now take up a new certificate as they run. |
| An expired worker that is cut off ends | It stays. Its program gets the error with the state whole, and accepting an expired certificate would undo expiry. |
| The job deletes `found` before it founds | It did not sync the folder, so a power cut could have begun a second history. It does now. |
| One witness may be wrong | With one copy there is nothing to compare. Its file never displaces the last confirmed one. |
| Seeded state, and a tensor that held infinity before, are not examined | Seeded state is one donor's, and refusing it would hold back sound weights. Earlier checkpoints cover both. |
| Steps that only the missing members had are lost | No copy of them can be reached. |
| `recover` cannot tell dead members from cut-off ones, and a survivor with its own majority stays in the old run | Silence looks the same either way. The runs have different ids and never mix, and `pull` keeps a file of each. |
| A revocation takes time to reach everyone | A worker that is cut off cannot be told. |
