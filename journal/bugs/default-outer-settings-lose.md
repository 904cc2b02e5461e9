# With the default outer settings, three workers ended worse than one

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. A momentum of 0.9 makes the outer step up to ten times the workers' own, and goes
on pushing while the inner rate falls.

The default is now 1 - 2/workers, between 0.5 and 0.9. From twenty workers on it is 0.9 as before, so the [curves at 32 and
160](../streaming-curves.md) stand. At 8 replicas those already had 0.8 ahead of 0.9. A restore keeps the saved run's settings unless the
program names others, so a run of 028297a goes on at 0.9.

Held-out loss of the finder's network of 676 parameters, with rounds of 20 steps, for two seeds. The workers were simulated in one process,
with an outer rate of 1.0 and no quantizing.

| workers, momentum | 8 rounds | 50 rounds |
| --- | --- | --- |
| plain training | 0.053, 0.055 | 0.0083, 0.0077 |
| 1, 0.9 | 0.195, 0.188 | 0.0229, 0.0221 |
| 1, 0.5 | 0.044, 0.051 | 0.0074, 0.0072 |
| 3, 0.9 | 0.148, 0.127 | 0.0102, 0.0104 |
| 3, 0.5 | 0.040, 0.045 | 0.0067, 0.0065 |
| 8, 0.81 | 0.063, 0.053 | 0.0080, 0.0071 |
| 160, 0.9 | 0.128, 0.093 | 0.0085, 0.0085 |
| 160, 0.5 | 0.038, 0.042 | 0.0062, 0.0061 |

The guess was that only small groups overshoot. On this easy task large ones do too, while the language model at 160 replicas wants 0.9. So
a large group on a short, easy run still does better with a named 0.5. A momentum that warms up might serve both. It was not tried, since it
changes the curves at 160 and those would have to be run again.

Costs: new runs of under twenty workers train differently from 028297a. A joiner must name the same outer settings as the group, or leave
out the same ones.

Test: `tests/torch/schemes/test_outer.py`.
