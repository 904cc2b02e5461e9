# A tuned port keeps the old gateway if its follower was killed

Subject: Views. Rank 3. Open.

**Found by** a model, as what [the fix](tuned-port-keeps-old-gateway.md) leaves. A container that
runs `tune` and ends takes the background process with it.

**Cause.** Routes and rules outlive the process that made them. The shipped unit undoes them
afterwards, and nothing else does.

**Tried,** with `ip` in a network namespace on Linux 7.3, to have the kernel end the copy with its process.

| way | result |
| --- | --- |
| `expires` on each copy, renewed by the follower | IPv6 honors it. IPv4 accepts the word and keeps the route. |
| A preferred source on each copy, whose address has a lifetime that the follower renews | The address expired, and the IPv4 route in the port's table stayed. |
| A second, dead next hop on a tun device that the follower holds | It works for IPv4: packets use the live hop with the large window, and the route goes when the descriptor closes. |

The tun device was not built into `tune`. It needs `/dev/net/tun`, which a container usually lacks, and a container is where the
follower is killed. It adds an interface for network managers to act on, and makes every route multipath. The device must
be up while a route is added, and connections that hash to it are then lost. That is more risk than a stale copy.

**Not tried.** A BPF program that sets the first window needs no copy, but [has its own costs](../tuning.md). An nftables rule could mark the port's packets so that they are routed
again by the main table, which would leave the copy only the window. That costs a second lookup for each packet, and a mark that VPNs and container networks may use too.

No way helps in the moment between a new gateway and the refresh. No process can close that, since the kernel tells of
a change only after it has made it.

**Test.**
`tests/known/test_views.py::test_a_tuned_port_follows_a_new_gateway_after_its_follower_was_killed`
