# A crowd is a swarm

## The problem

When a region's 25 workers were replaced behind one shared link, none of them joined. Each fetched the state and every update across that link for itself.
Joiners served each other only below two fixed rates, chose eight peers at random, and did not divide the parts among them.

## The state

A donor that serves several joiners names them to each other, and so does each joiner. A joiner dials them all, and keeps those within a region's round trip, or no farther than its nearest donor.
To *import* a part group is to fetch it from the members.

| who imports what | result |
| --- | --- |
| Each joiner owns the part groups that hash to it. | A sketch did this. Everybody must first agree on who is in the crowd, and a slow or dead owner holds everybody up. |
| **Each announces its imports, and takes only what nobody has announced.** | It needs no agreement, and a faster joiner imports more. Two claims can cross, and the lower priority then yields within a local round trip. |

## The updates

Each slice of an update ranks the near joiners by rendezvous hashing. The first fetches it from the members, and the others ask that one, which answers once it has the slice.
A request only ever goes up that order, so none can form a circle, whatever peers each joiner knows.
