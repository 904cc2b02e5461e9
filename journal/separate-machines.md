# Workers on separate machines

## The questions

Every figure so far came from one machine of 32 cores, where the workers, the joiners and the lab's
forwarder share the cores and the memory bus. That leaves three questions, written before any
machine was borrowed.

1. Do a worker's own cores sustain syncs of the real size, 36 MB every 0.4 s, with the real
   arithmetic? `torch_links.py` pads a tiny model's offers, because one machine holds only two real
   workers.
2. What does a join, and a crowd of joins, cost donors that share no cores with the joiners? On one
   machine the joiners take the donors' cores, so a loss of training there says little.
3. Does a group of 160 real processes in four regions train, admit joiners, and survive the loss and
   replacement of a region? That size has only been simulated. The simulator leaves out the adapter,
   the sampler, TLS and TCP.

Twenty machines answer the first two. The third needs 160, and is run once the first two hold.
`benchmarks/fleet` has the worker and the report.

## The machines

They were virtual machines on shared AMD EPYC hosts, with stock settings. Their traffic went through
tunnels that use their own cores, in packets of 60,000 bytes. Plain TCP brought 2 to 4.5 Gbit/s into
one machine. The hosts were busy: in one 21 s sample, they withheld from 0.1 to 22 core-seconds of a
machine's 168. So small differences mean nothing here.

## The first run: syncs fell into a spiral

At 537a0507, seven workers of 8 cores in two regions 80 ms apart trained 3.35 billion parameters in
50 parts. That gives syncs of the real size, and fits a machine's 32 GB. They trained for 71 to 89%
of the time at first, and then for 25 to 61%. The cores were not the limit: a worker used 0.6 to 1.7
of them, and its sync thread waited for the sum in 81 to 86% of the samples.

The kernel's counters showed what the lab's links had hidden. Each worker had 72 to 161 streams that
sent to the other region, and all but one were in BBR's startup, since every pause restarted BBR. Each
sum therefore began as a burst of many times the path's rate, and 17 to 40% of the far bytes were sent
twice. A late sum makes the next step carry more parts, and a longer step was given more streams.

We tried the causes one at a time, on eight machines, with a tiny model whose offers were padded to
36 MB. Each row is one run of 65 s. The lag is how many steps a trainer was past the last sync.

| far streams | how many | lag | of all packets, resent |
| --- | --- | --- | --- |
| unchanged | 50 | 5 to 16 | 3 to 7% |
| BBR is never restarted | 30 to 38 | 3 to 10 | 2 to 5% |
| sized for 0.4 GB/s, not 1.5 | 13 to 16 | 4 to 9 | 0 to 6% |
| both | 5 to 14 | 2 to 6 | 0 to 2% |
| CUBIC | 29 | 3 to 32, and up to 16% of training lost | 2 to 5% |

Two more faults showed. Four far joiners of the tiny model were refused within seconds as too slow,
because they fetched updates at 0.35 Gbit/s over a path that carries 2. And a worker whose syncs lagged
took up to 28.8 GB, for 19.8 GB of state and model.

One thing held. A lone join of 13.2 GB took 22.5 s, and plain TCP from the same donors 23.6 s at best.

## Twenty machines: whole regions owned no stripes

At 449f461f, or rather just before its last rebase, two sums were in flight and the streams were sized
by need. Two regions had four machines each. A third had twelve, 80 ms away, behind a cap of 6 Gbit/s.

These machines could not carry syncs of the real size. When each sent to one neighbor by plain TCP,
all at once, they received 0.75 to 2.6 Gbit/s, with a median of 1.05. The syncs need 1.44 on average. So
the first question has only half an answer: the cores suffice, and this network does not.

| | 3.35 billion, syncs of 36 MB | 1.7 billion, syncs of 9 MB |
| --- | --- | --- |
| time spent training, among twenty | 11 to 29% | 96 to 97%, also while the third region was lost and replaced |
| twelve join at once behind the cap | 34 to 44 s | 14 to 21 s |
| times that the state crossed to them | 1.44 | 1.09 |
| their work counted after | 13 to 32 s | 1.8 to 5.5 s |
| a lone join; plain TCP's better of two tries, three minutes later | | 13.6 s; 21.3 s |

The larger run was still far below what the network allowed, and a table of who sent how much to whom
showed why. The third region owned no stripes. Each of its members sent its whole offer to another
region, and two members there moved ten times the update each. In the smaller run that lasted for
minutes, and cost nothing only because the links had room. The lab had missed it, since all of its
workers were there from the first step.

## 160 machines

At 9e8ed6bf, 160 machines of 4 cores trained 0.85 billion parameters, an eighth of the real job, in four regions 30 to 80 ms
apart. One region was behind caps of 3 Gbit/s in all. The group trained for 96 to 97% of the time. With equal
links the answer to the third question was yes at the first try. The busiest member sent 1.15 times the median, a sampled worker resent 21
packets of 18,579, and all 160 ended with the same state. Two things failed.

**The replaced region took 53 to 63 s**, though a lone join there took 15. The joiners threw away 17 GB, mostly half-fetched parts of peers
that had paused. At 626a795d, which keeps those and opens fewer far streams, the same forty machines took 17 to 23 s, from twelve donors.

**Unequal links stopped the training.** We capped 24 members at 400 Mbit/s and six at 125, which is 3.2 and 1 Gbit/s at the real size. The share
of training fell to between 0 and 39%, and stayed there for the 150 s that we watched. The lab, with eight workers, had lost 1% on such links.
First the slow members were found one at a time, each with a restart of the sum. After that they owned nothing, yet a step of 22 MB took over 5 s where
their links needed 1.45. Each sent on eleven unpaced streams into a queue of about 80 ms, and resent as much as it delivered. Packets of 60,000 bytes
make that worse than it would be on an ordinary network.

We tried remedies on groups of 36 machines in one region, of which eight had 400 Mbit/s and two 125. Each row is one run of 90 to 100 s at 626a795d, with padded
offers. The shares are of periods of 20 s, after the first. An edge's share is its part of the update.

| each edge's pace | time spent training | resent by a slow member | note |
| --- | --- | --- | --- |
| none within a region | 10 to 53% | 26% | |
| none, and BBR is never restarted | 51 to 95% | 7% | The two slow members were made to stand aside. |
| its share of the slower end's link, given by hand | 98.8% | 0% | The lag settled at 5. |
| its share of 1.3 times the rate that training needs | 66 to 99% | 0% | It caught up slowly after the start. |
| ... of 1.7 times | 98.0 to 98.3% | 1% | The lag settled at 5. |
| ... of 2.5 times | 20 to 38% | 11% | |

Our wrong guess was that the slow members had kept their stripes. The table of traffic showed that they had given them up.

## Pacing helped 36 machines and hurt 160

49d96c2c paced every edge at 1.7 times the needed rate whenever two sums overlapped. A draft of it ran on 36 machines in two regions, with the caps set in mid-run.
Training fell from 98.6% to 88% for 20 s, and came back. So we went back to 160, and ran three builds in turn on the same machines. In each, 148 workers joined twelve at once.

| build | on equal links, after the crowd | the crowd's work counted after, median | with the caps |
| --- | --- | --- | --- |
| f2aa69be without 49d96c2c | 97% | 4.7 s | not run |
| f2aa69be, which paces | 95%, then 51 to 63% | 13.0 s | a stall of over 20 s, then 41 to 97% |
| 5738f35b and one more line, so that a paced link no longer looks full | 85 to 94% | 13.6 s | a stall of 45 s, then rising to 88% |

With pacing, the busiest member sent up to five times the median. The likely reason is that a paced stream says little about its link, so the shares were dealt badly. A paced group also
works off its backlog slowly, so its sums go on overlapping, and it stays paced. In the lab, pacing hid a member at 0.5 Gbit/s, which then cost 48%.

Pacing within a region was therefore taken out again. It clearly helps slow links with short queues, but it costs every large group, and we saw the collapse only with packets of 60,000 bytes.
Two things are left to try. One is to pace only the edges of members whose streams resend, at the rate that they deliver. The other is to find all slow members in one sum, since every
build found them one at a time, and stalled for 20 to 45 s meanwhile. A run with packets of 1,500 or 9,000 bytes would show how much of this an ordinary network has.

## Pacing only the links that overflow

Both remedies were then built, and tried among 16 workers on one machine. The last remedy had also passed in a small group, and failed only among 160.
So the question needed 160 machines: does the group now keep training with the same 30 slow links, and still reach 96% on equal ones?

We ran ce35ac24 and 98d69d8e, before their last rebase, once. On equal links the group trained 96.6 to 97.5% of the time. After the caps were set,
the periods of 20 s gave 56, 81, 88 and 58%, and then 97% until the end, 90 s later. The same caps had given 27% with no recovery. So the change was kept.
The two remedies were not run apart, and the first 80 s were not traced.
