# Where the main job's time goes

## The question

It was written before any machine was borrowed. With 160 workers on machines of their own, and the largest model that those hold, what takes the time in
a start, a lone join, a crowd, a sync and a fault, and how far is each from what the hardware allows? One machine of 32 cores holds only four such workers.

## The method

`benchmarks/fleet` ran the real adapter and sampler on 160 virtual machines of 8 AMD EPYC cores and 32 GiB, with stock settings, in four regions 30 to 80 ms apart. A step is a sleep of 0.4 s.
**The model had 2.7 billion parameters, and not 7.** No larger machines could be had in that number, and `found` refused 3.35 billion for lack of memory. So the state was 10.8 GB, or 7.7 packed, and a sync 14.3 MB.
Every figure is of one run.

The machines were uneven. While all sent to a neighbor at once, plain TCP brought the slowest 0.21 Gbit/s, a tenth of them under 0.74, the median 1.49, and a tenth over 2.31. A member that owns no stripe needs 0.29.
Scaled to 7B, that is 0.5 to 6 Gbit/s, which is the poor end of the links that the project is meant for. The traffic was tunnelled on the machines' own cores, in packets of 60,000 bytes, and their hosts withheld up to five cores of eight.

Each machine read its kernel's counters four times a second. Such a quarter second counts as **sending** if the link carried half of that machine's plain rate, in either direction. Otherwise it is **computing** if 0.8 cores were busy,
**disk** if the disk was busy for half of it, and else **waiting**. The disk never had over 1%, so it is left out below. `benchmarks.fleet.phases` prints the figures.

The limits are counted so:

- **A join** needs the packed state at the joiner's plain rate, which is 41 s for the median machine. The imports can overlap that. The probe loads a link both ways, so a pull can beat it slightly. Work can count two steps later.
- **A step of the group** moves twice its bytes through each owner, at the median rate, and crosses the regions four times, which takes 0.16 s.

## The first table

It is of 0.5.0 (87b1b0e9) with the fixes of its known losses, before any work on speed. Times are in seconds, from the process's start for joins, and from the median member's offer for steps.

| phase | limit | half | 90% | last | sending; computing; waiting, up to the 90% | why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| **25 join 135:** imports end | 0 | 7.1 | 12.6 | 25.5 | 1; 97; 2% | Slower machines |
| ... the pull ends | 41 | 40.5 | 58.6 | 134 | 94; 6; 0% | Their hosts withheld five cores. |
| ... members | 41 | 40.7 | 58.8 | 135 | 5; 66; 28% | The same |
| ... work counts | 42 | **78.6** | 79.1 | over 160 | 8; 18; **74%**, for the sums | The same two, and the sums |
| **One joins 134:** a member; its work counts | 49; 50 | 70; 84 | | | In the pull 99; 1; 0% | 10 s of imports, and 0.7 GB fetched twice |
| **122 join 12:** imports end | 0 | 5.5 | 8.0 | 13.5 | 2; 97; 1% | Slower machines |
| ... members | 41 | 49.6 | **105** | 154 | In the pull 95; 5; 0% | 19 were refused after a whole pull, and started again. |
| ... work counts | 42 | **never** | | | 2; 7; **91%**, for one step | The run had stopped for good. |
| **A step among 12,** of 2 syncs: typical | 0.41 | 0.73 | 0.75 | 0.76 | 44; 39; 17% | Nobody stands out. |
| ... the slowest 1% | | 2.49 | 2.56 | 2.62 | | |
| **A step among 30 to 158,** of 5 syncs, while waves of 30 join: typical | 0.93 | **6.7** | 7.1 | 8.3 | 34; 20; **46%**, for a few overloaded owners | Starved machines |
| ... the slowest 1% | | 33.8 | 34.4 | 35.4 | | |
| **A step among 160** afterwards, of 5 syncs: the only one in 50 s | 0.93 | **16.5** | 16.8 | 17.5 | 21; 20; **58%** | |

| trainers' time | in steps | computing in `commit` | waiting |
| --- | ---: | ---: | ---: |
| 12 workers | 95.6% | 2.4% | 1.9% |
| 30 to 158, while the waves join | **16.7%** | 0.7% | 82.7% |
| 160, afterwards | **9.3%** | 0.4% | 90.3% |

No fault was injected. We had planned slow links, a death and a cut, but the group never reached a state from which those could be measured.

## What it says

**The pull is at its limit, and the coordination is far from it.** Among 160, links carried 0.35 of 1.5 Gbit/s and one core of eight was busy, while the trainers waited for nine tenths of their time.

1. **Sums start again just before they would end.** In one step of 37 s, the mean member sent twelve times what it had to, in about seven tries. In each, all sent for 2 s, and then most were idle for 3 or 4 s while a few members of one region sent at their full rate.
   The wait for the last offer is the smaller part, at 1.7 s in a typical step. We first took it for the larger, because we had counted newcomers that enter in the middle of a step, and whom nobody awaits.
2. **A backlog feeds itself.** From twelve members on, every step had the most syncs that it may, which are 2 s of training, and all but one took longer than that.
3. **The leader blamed the wrong members.** It rested 18, all of one region and most with over 1.2 Gbit/s, and none of the five slowest.
4. **Pulls take the syncs' room.** 122 joiners filled the uplinks of the 12 members, and training had stopped within 30 s.
5. **A stalled group then keeps itself stalled.** Two minutes after the pulls had ended, the first twelve members' sidecars each used 65 to 100% of a core, and two that we counted had 1,500 and 2,200 connections. A quarter of their samples
   described the group's status, and a seventh were handshakes. They missed heartbeats, the lead changed about every 5 s, and each leader began the sum again.
6. **Joiners whose donors were all fellow joiners were refused,** since too few members vouched for their step.

The same design had trained 97% among 160 with a third of these bytes, [on links that were never near full](separate-machines.md). So the order of work is the sums, then the donors' and voters' load in a crowd, and only then the single join,
where pulling during the imports can save 5 to 10 s of 41 here.
