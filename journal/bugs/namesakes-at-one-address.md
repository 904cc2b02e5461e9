# Two live workers with one certificate and one address broke each other's links

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Containers on two hosts both call themselves 172.17.0.2, or a host's name moves with its worker. A successor was then dropped several times a second until its predecessor had saved and left, while the others trained on. Of two twins that both stayed, the earlier could be the one that was ended.

**Cause.** The group kept links by address, and took a new link as proof that the old one was dead. So each was dropped for a broken link, and not as displaced.

**Tried.** A leaver stopped dialling once its log showed a successor at its address. Over a save of 30 s, that cut the joins only from 109 and 135 to 42 and 47, so it was not kept.
A label for the host or the process in the address was not built. A worker that has lost its run finds the others at their old addresses, which a restart would then change.

**Fix.** A link displaces only its own process's, or a silent one. A second live process at an address keeps its link under a label. The plain address leads to whichever of the two the log names as the member,
so they change places at an admission. The group then treats them like namesakes at two addresses.

Only one of the two can be dialled. A standby with a live member's name and address is therefore still not told, but it no longer disturbs that member.

**Tests.** `tests/group/test_namesakes.py`
