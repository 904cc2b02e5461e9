# A large first window for one port

A far join of 300 MB took about 13 round trips, and eight were slow start. A round of work on streams and planning moved the p95 only from
992 to 925 ms. A sketch that gave every route a large `initcwnd` and paced four streams reached 556. No socket option sets that window, so
the question was how a host could grant it without harming its other programs.

| option | numbers | verdict |
| --- | --- | --- |
| `initcwnd` on the host's own routes | On 12 shared cores, with large buffers and no pacing, the p95 fell from 1,496 to 884 ms. With pacing, 665. | Every program on the host would open with megabytes, unpaced. |
| Sysctls | | None sets the first window. `tcp_rmem` can enlarge the first receive window, but for everyone, and `SO_RCVLOWAT` does it for one socket. |
| A BPF sockops program, with `TCP_BPF_IW` | Not built. | It would need no copy of the routes, which is a real gain. But it needs a compiled program, a loader, a cgroup and more than `CAP_NET_ADMIN`, and cannot be loaded in a user namespace, so the lab could not run the real thing. |
| QUIC, whose first window needs no root | The transport alone, MsQuic against paced TCP: 306 and 363 ms on `far`, 381 and 478 with every donor at 80 ms, 1,738 and 1,645 for 3 GB. It spent 4.3 core-seconds on each GB, against 1.7. | It saves a round trip, and costs the processor time that already limits 24 GB. It also needs a UDP port and a build from source. Unsteered, it held a neighboring 256 KB message for 412 ms, against 122. |
| **A rule by source port, to a copy of the main table** | One run takes about half a second, mostly Python's start. Looking for the rule takes 25 µs. | Chosen. Its weakness is that a copy can go stale. |

## Keeping the copy honest

One rule to a copy with a default route would hide every route added later, such as a VPN's. So each prefix length has two rules: the main
table if it has something longer, and then the copy if it has something that long. New destinations then win with no refresh. Nothing of
that kind notices a new gateway for the same destination, which is why [a process follows the routes](bugs/tuned-port-keeps-old-gateway.md).

Other policy tables are not copied. Their rules come first and still win, and their traffic starts as on a stock host.

Routes are copied as `ip`'s text. Its JSON would be easier to parse, but the text can be handed back to it, with options that this code has
never heard of. Whatever it refuses becomes a `throw`.

Three guesses were wrong:

- A copy could share the original's next-hop object, and so follow its changes. The test that compares another port's route before and after
  found `initcwnd 3000` there too: the kernel caches the route, metrics and all, with the next hop. Copies now spell their hops out.
- `ip` reads back what it prints. It does not read `rto_min lock 50ms`.
- `TCP_WINDOW_CLAMP` would show whether `SO_RCVLOWAT` had widened the first window. It showed nothing on a kernel where the window was in fact
  megabytes. The check is now the kernel's version and the buffer's size, and a test compares it with the window that a peer sees.

## The links that are not a join's

The rule cannot tell services apart, so the group's accepted links get the window too, and no option takes it back. Later payloads on such a
link with BBR, from `benchmarks/join/accepted_links.py` on a busy machine:

| limit | 64 MiB at 10 Gbps and 2 ms | 2 MiB at 100 Mbps: worst ms, drops | drops at 20 Mbps |
| --- | --- | --- | --- |
| a stock host | 150 to 190 ms | 220; 30 to 400 | 0 |
| 1.5 Gbps for good | 372 | 349; 1,238 | 1,170 |
| none | 132 | 353; 1,214 | 1,171 |
| three times the best rate | 164 | 232; 672 | 420, and 2,637 with CUBIC |
| **that, 1.1 times on a full link, and more after a payload that met no queue** | 149 to 219 | 219; 80 | 0, with either |

Three times the best rate also made 256 KiB over 80 ms take 125 ms under CUBIC, against 85, since a short payload shows a low rate on any link.
Raising the limit after a clean payload brought that to 92. A queue alone does not lower the limit, because a join beside the link may be
causing it. Steps of three far members took the same on both kinds of host, within 5%, with 8 MB at 5 Gbps and with 500 KB at 50 Mbps.

On the near link under CUBIC the paced link seemed slower than a stock one, 213 ms against 166 as the median of nine runs, so a link that has
carried 1.5 Gbps now loses its limit. Nine more runs gave 210 against 168, with single runs from 129 to 477 on an overloaded machine. That
neither shows a gain nor rules out a cost, and wants an idle machine.

Such a link is no longer padded, since a pause shrinks no window below the route's first. It is still warmed: the dialer's receive window and
the limit both have to grow, and the other direction has a stock window.
