# Trust between labs: names, keys and revocation

## Keeping a lab to its own names

Each lab signs for its own workers, and the group knows a worker only by its name. A lab that could
sign another's name could displace that worker.

| option | verdict |
| --- | --- |
| Read the lab from the verified chain | Python 3.11 has no public call for the chain. |
| Read the leaf's issuer field | A lab can sign a second authority of its own, so the field needs more rules to be trusted. |
| An X.509 name constraint, `O=lab`, on the lab's certificate | Chosen. OpenSSL enforces it inside the handshake, in any program. |

The constraint leaves three gaps, which `identify` closes by taking exactly `CN` or `O, CN`: it
ignores case, it matches a prefix (`O=oslo, O=lima` passes), and it does not apply to an empty
subject. The tests sign each of these with a lab's key. The name is `lab/worker`, so a name alone
says whose it is.

## The key type did not matter

A join makes a handshake with every neighbor, so we expected the key type to show. CPU time of a
mutual handshake in memory, both ends together, median of 150 interleaved, with OpenSSL 3.0.19 on a
busy machine:

| ms | signed by the run | signed by a lab |
| --- | --- | --- |
| ECDSA P-256 | 6.04 | 6.04 |
| Ed25519 | 5.94 | 5.73 |
| RSA-2048 | 6.24 | 6.13 |

All are within 9%, and a lab's level costs nothing: without one, OpenSSL sends the root instead.
The likely cost is OpenSSL 3.0's parsing of certificates, which we did not profile. Listing the root
in the worker's file, to spare the chain's construction, gained 2 to 5% and was left out. P-256
stays, because every TLS stack and key store takes it.

## Judging our own certificate

In TLS 1.3 a client finishes its handshake before the server has judged it, so a bad certificate
shows up as a dropped connection. `cryptography` could check it at start, but is too slow to import
during a join. So `Credentials.load` makes one handshake with itself in memory, and gets exactly a
peer's verdict. The whole load takes 9 ms of CPU, on the same busy machine.

## Revocation

| option | verdict |
| --- | --- |
| X.509 revocation lists | OpenSSL then wants a fresh list from every issuer, so one lab's late list stops its workers. They name serials, and do nothing about open connections. |
| One numbered list, signed by the run | A lab could not revoke its own worker, and two operators would race for the number. |
| A record in the group's history | It cannot be decided while the group is stopped, and standbys need it too. |
| Entries signed one by one, merged by union | Chosen. No order, replay or stale copy can undo one. The price is that none can be withdrawn. |

They name workers and labs, not serials, since a revoked lab can still sign new serials.

The first plan spread them as notes on the group's connections, but those reach only members with
an open link, and tell the operator nothing. Now the member that is told pushes to all and reports
who confirmed, and every worker compares digests with a random member about every 10 s. Until its
first comparison, a new worker knows only the list in its folder.

Running it showed three things that the design had missed:

- A revoked worker said only that the group had stopped, and suggested `recover`. It now logs the
  refusal that it gets when it compares lists.
- Revoking a lab with most of the votes stops the rest, while the revoked train on among
  themselves. `recover` would have found them and called the run alive. It now leaves them out,
  and `revoke` asks before it stops a run.
- A paused sole voter woke after a recovery and trained on alone. The new run now calls the missing
  members too, for 10 s. Nothing can rule this out for longer pauses, so `recover` asks first.

## A revocation must outlive the run

The list lived in the workers' folders. A run that was restored on a machine that had never run
let a revoked worker in, and kept it: workers only asked for entries, and never offered theirs.

| option | verdict |
| --- | --- |
| Tell operators to copy `revoked.json` | The default stays unsafe. |
| Put the list in the replicated state | A stopped group could not revoke, and the digest would depend on it. |
| `restore` returns it, for `found` | Released programs would silently drop it. So would a subclass of `int`, at the first sum. |
| The checkpoint holds it, and `restore` leaves it for the process's next workers | Chosen. It is global, but harmless: entries are signed, and a worker takes only its own run's. |

Lists are now compared both ways, by workers and by `pull` and `recover`.

## Ending a revoked or expired worker

Logging the refusal left the worker in `commit` for good. Ending it on a peer's word would let one
mistaken peer end them all, so the refusal carries the signed entry and the worker checks that.

A test of a thief in the middle of a pull had passed only because its callback was slow. With a quick
one, the thief got blocks in 3 of 16 runs, from a member of its own revoked lab that had not yet heard.
`revoke` now tells the revoked too before it returns, and that gave 0 of 24.

Ending a worker at its certificate's last second was the obvious rule, and wrong: certificates signed
together expire together, and the run would end with nothing able to connect and save it. Open
connections still work, so a worker ends only once it is also cut off.
