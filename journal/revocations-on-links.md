# Revocations travel on the links

A new worker must refuse the revoked names before it serves anybody. It serves parts to other joiners
while it is still pulling, so that is early.

| option | why it lost or won |
| --- | --- |
| Ask a member for the list before listening | It adds a handshake to every join, and the member that is asked may be a newcomer too. |
| Put the list in the donors' `Opened` | It reaches the trainer, and the sidecar serves. A link that `prepare` opened earlier would miss later entries. |
| Exchange digests when a link opens | The first messages overtake the answer. |
| **Send the unsent entries ahead of each message** | Chosen. Whoever reads a message has enforced all that its sender had, so the order of joins no longer matters. |

A sidecar serves only once it has a view of a run, and a view comes over such a link. Open links now also
spread a revocation with their next heartbeat, to members that cannot be dialled too.

Each link carries the whole list once, at about 90 bytes an entry. The status service is left out,
because releases ask each other through it across a handover.
