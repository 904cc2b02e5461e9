# In about one simulated run in 12,000, flipped bits and other faults defeat the audit

Subject: States. Rank 2. Open.

**Found by** [50,000 fresh seeds](../fresh-seeds.md) at 2ccecce9. None has been tried on real processes.

| seed | how it shows |
| --- | --- |
| 28006263 | The run is recovered from a wrong state. The judge may be at fault: it takes a restarted worker for the dead senior member of that name, in a story of three against three. |
| 28022494 | A wrong state wins an audit on one worker's word. Two workers were misbuilt alike, which the judge may have missed. |
| 28040116 | A step is declared a tie, though its holder could have checked it. An unranked worker's bit flipped after its seal, and nothing seems to have checked it before `apply`. |
| 28049663 | A sound worker is stopped, since its copy differs from the root that the lost members logged. [Agreeing standbys](agreeing-standbys-stop-for-a-trainers-flip.md) meet the same rule. |

Of these, 28006263, 28022494, 28040116, 28049663 still fail. Seeds drift, so one that passes is not thereby shown to be mended.

**Left to try.** Stage each as a story, and fix its cause. The judge was not changed.

**Test.** `tests/known/test_fresh_seeds.py`
