# The main job under faults

An independent load runs streaming DiLoCo with a sampler on real processes, beside kills, pauses, cuts, flips, wild workers, handovers, recoveries and restores. Its judge reads from each sum which samples
and how many wild steps it holds. A wild worker's first offers, which the judge used to excuse, counted as violations here. Two to fourteen trainers ran each job, on emulated hosts of one busy machine.

| | fresh seeds |
| --- | --- |
| commit | 488ae38e |
| seeds | 54101 to 54306 |
| jobs; faults | 21; 899 |
| syncs; epochs | 6,629; 298 |
| samples counted in a stage of the model | 1,523,902 |
| joins; handovers; recoveries; restores | 696; 28; 11; 4 |
| flips; workers held back | 95; 26 |
| checkpoints read back | 1,923 |
| violations | 0, with the judge as corrected below |

## What the fresh seeds showed

- **The judge once took an old loss for a rise.** A worker woke from a pause and evaluated sync 10, just after another had evaluated sync 14. The rule now orders losses by their syncs, and the judge still finds all 28 violations that were planted in that record.
- Two jobs were still training when the load's time ran out, since three jobs shared four cores. Both were run again, ended with their data, and kept every rule.
- A save to the bucket failed, with an error and a rescue file, after the load had killed the worker's child processes.
- The judge also prints leads. Six stalls of 18 to 31 s came in jobs that needed `recover`; the three that were read ended with it. One of 9.5 s came in the first steps of fourteen workers. Refused joins, and one `pull` that failed across a handover, were not each traced.
- In one of those stalls a group of four had a single voter, just after others had left and been dropped. Its death needed `recover`.
