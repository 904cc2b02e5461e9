# Two live workers with one certificate and one address break each other's links

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** Containers on two hosts both call themselves 172.17.0.2, or a host's name moves with its worker. A successor is then dropped several times a second until its predecessor has saved and left, while the others train on. Of two twins that both stay, the earlier may be the one that is ended, and a standby that nobody can dial is never told.

**Cause.** The group keeps links and peers by address, and takes a new link as proof that the old one is dead. So each is dropped for a broken link, and not as displaced.

**Tried.** A leaver stopped dialling once its log showed a successor at its address. Over a save of 30 s, that cut the joins only from 109 and 135 to 42 and 47, so it was not kept.

**Left to try.** Keep links by process, or put something of the host in an address's label. The second changes a worker's address at each reboot, and does not help with `advertise`.

**Test.** `tests/known/test_namesakes.py`
