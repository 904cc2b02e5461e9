# A proposer whose link crawled held up a run of small updates, and was not named

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. Four workers had quantized updates of 0.2 MB, and the proposer's link fell to 1.2 Mbit/s
with a queue of 3.5 s. Three steps a second became 0.2 to 0.5, for as long as that lasted.

**Cause.** Links were timed only in sums of 512 KiB or more, and blamed only from 256 KiB, since a busy host makes smaller ones look slow.
See [slow members](../slow-members.md).

**Fix.** A smaller update counts too if its link needs a second or more for it. The proposer is now named after 6 s, and the others are
back at three steps a second.

**Tests.** `tests/lab/simulator/test_slow_links.py::test_a_leader_is_blamed_for_a_small_update_only_if_its_link_cannot_keep_pace` and
`tests/group/test_link_meter.py`
