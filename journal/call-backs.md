# Pulls from members that cannot be dialled

A pull dials its donors: one control link, and native streams beside it. A worker whose only donors are behind NAT could therefore
[not be repaired](bugs/damaged-worker-cannot-dial-a-copy.md), although they had all dialled its sidecar.

| option | outcome |
| --- | --- |
| Carry the state in the group's messages | Not built. It would queue heartbeats and votes behind the state, on one stream. |
| Teach the control link and the streams to be dialled by the donor | Not built. The puller is in the trainer's process and the port is the sidecar's, so it needs descriptors passed between them, and a second way to open each kind of connection. |
| Pass the bytes of a call back to a port on loopback | Chosen. The transfer's protocol and its encryption stay as they are, from end to end. |

A repair that gets no connection within a second asks its sidecar for another way. If that member has dialled the sidecar, the sidecar opens a
port on loopback. For each connection there it sends the member a random token, and the member dials back with it and serves the call like any
other. The token only pairs the two sockets: the certificates are still checked by the puller and the donor.

**Cost.** A second of waiting where SYNs are dropped, and one more copy of each byte in the sidecar's event loop. Its rate was not measured.
A first join never uses it, since no member has dialled a newcomer. Two workers behind different NATs still cannot serve each other.
