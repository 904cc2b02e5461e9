# Leavers were killed before heirs on slow downlinks had the votes or the last step

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. Of five members with updates of 4 MB, two had downlinks of
2 Mbit/s. The other three got SIGTERM, and SIGKILL 10 s later. The run stopped with 2 of 5 voters. The leavers had been told of step 17,
and the survivors held step 16.

**Cause.** The three fast voters were a majority, so they confirmed a step that the heirs lacked. Its update took 16 s to cross, and the
record that handed the votes over came after it.

**Fix.**

- An update of 16 KiB or more that goes by tree is spread first. No voter accepts it until every member that took part in the step, and is
  still heard, holds it. That includes members with no vote. Each says so to its parent, and the heads say so to the voters.
- If a voter leaves or dies while an update has been spreading for 1.5 s, the leader withdraws it with a new ballot, and changes the voters
  first. Accepting late and opening a ballot are both plain Paxos, so agreement does not depend on either rule.
- A record with no update overtakes a payload on a connection of its own, as [votes do](vote-waits-behind-a-gradient.md).
- A sum in stripes was proposed once two members held the total. It now takes two thirds of them.
- Such a sum was also closed without any number of slow members, one after another. With updates of 6 MB and a notice after 8 s, both
  heirs were nine steps behind. It now goes without a third at most, as the manual says, and the votes go to an heir that is level.

On real processes, the case above lost step 16 and stopped at 22d16f27. It now loses nothing, and the heirs go on.

**What lost.** Counting a step as chosen only once every heard voter had voted lost no step in 39 simulated moments, against 11. But the run
stopped in 12 either way, and it did nothing for heirs without a vote. Never proposing a striped sum early made one stuck stream cost
5.7 s, where it costs under 3. Letting only the leader say that an update has spread cost a second crossing.

**Cost.** A step by tree crosses between regions four times instead of three, and an admission that meets it waits that much longer. A sum
in stripes loses the crossing that its [early proposal](../early-plans.md) saved. A withdrawn update is sent again. If over a
third of the links are slow, they set the pace in stripes too. Links that heal one
after another now get 4 s instead of 2.5, since a dial that has just failed is repeated only after 3.9 s.

**Tests that changed.** Three stories still hold with updates of 256 KiB, but no longer fail without their rules: a lone voter cannot
decide such an update, and a flip that is timed by the decision now lands at another moment. They run at both sizes. A joiner beside a
standby takes 10 to 13% of the state from afar by seed, as at 22d16f27, and the test's seed moved to the upper end. One test counted a
fourth slow step when it was decided, 10 s before the last member had it, and now counts the three that all have applied.

**What remains** is [a member that the group does not wait for](unawaited-heir-lacks-the-last-steps.md).

**Test.** `tests/lab/simulator/test_slow_heirs.py`
