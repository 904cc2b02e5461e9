# The main job under faults

An independent load runs streaming DiLoCo with a sampler on real processes, beside kills, pauses, cuts, flips, wild workers, handovers, recoveries and restores. Its judge reads from each sum which samples
and how many wild steps it holds. A wild worker's first offers, which the judge used to excuse, counted as violations here. Two to fourteen trainers ran each job, on emulated hosts of one busy machine.

| | fresh seeds | the jobs' own seeds |
| --- | --- | --- |
| commit | 488ae38e | A later one, with the screening's change for new optimizers |
| seeds | 54101 to 54306 | 8101 to 8306 |
| jobs; faults | 21; 899 | 21; 905 |
| syncs; epochs | 6,629; 298 | 6,638; 295 |
| samples counted in a stage of the model | 1,523,902 | 1,508,166 |
| joins; handovers; recoveries; restores | 696; 28; 11; 4 | 717; 27; 11; 7 |
| flips; workers held back | 95; 26 | 83; 37 |
| checkpoints read back | 1,923 | 1,967 |
| violations | 0, with the judge as corrected below | 3, of which one is the product's |

## What the fresh seeds showed

- **The judge once took an old loss for a rise.** A worker woke from a pause and evaluated sync 10, just after another had evaluated sync 14. The rule now orders losses by their syncs, and the judge still finds all 28 violations that were planted in that record.
- Two jobs were still training when the load's time ran out, since three jobs shared four cores. Both were run again, ended with their data, and kept every rule.
- A save to the bucket failed, with an error and a rescue file, after the load had killed the worker's child processes.
- The judge also prints leads. Stalls of 18 to 31 s came only in jobs that needed `recover`, and the three that were read ended with it. One of 9.5 s came in the first steps of fourteen workers. Refused joins, and one `pull` that failed across a handover, were not each traced.
- In one of those stalls a group of four had a single voter, just after others had left and been dropped. Its death needed `recover`.

## What the jobs' own seeds showed

No sample was lost or counted twice, and no wild step counted.

- [One save returned a URL that was not there.](bugs/late-saves-url-was-missing-once.md)
- A flip seemed never to be repaired. It was found and repaired within two steps, and that worker's state equalled the others' from then on. The load clears its mark only when a repair changes the bytes, and the flip, low in a momentum, had gone in the next outer step's rounding.
- Three workers seemed to stay in their loops. The load's time ran out 0.1 s after the first two had finished.
- Two more jobs were still training when the time ran out, and were not run again.
- In the job of fourteen, a joiner was left out for 23 s, which was not traced. One sidecar [gained threads](bugs/sidecars-may-grow.md).
