# A recipe for large groups

## The problem

At 160 replicas, [the toy](streaming-curves.md) ended 21% above data-parallel training on the same
tokens. The question was which settings narrow that without more traffic, and whether they hold for a
larger model and in the real `StreamingDiLoCo`.

Commit dadb1514 has the search's code and every result, in `benchmarks/curves/`. Its steps ran in a
C++ kernel, whose gradients match PyTorch's within one part in a million. Settings were chosen on
half of the held-out pages, and these losses are from the other half. A gap is to tuned data-parallel
AdamW. Seeds differ by up to 1.4%, and a cell is one seed unless it says otherwise.

## The search

It had 33,000 parameters, 160 replicas of 32 tokens, and 2,000 steps in rounds of 50. The baseline
reaches 1.652, and 1.638 with SOAP.

| change | gap |
| --- | --- |
| none | 21.0% |
| beta2 of 0.9998, or half or twice the inner rate | 22 to 23% |
| an outer heavy ball, momentum that warms up, or a step divided by its running size | 21 to 23% |
| Muon | 16.8% |
| SOAP | 14.4% |
| rounds of 10 | 13.7% |
| **the recipe:** SOAP at half the rate, with beta1 0 and decay 0.03, an outer rate of 2 and momentum 0.8 | 10.4%, and 9.6% over three seeds |
| the recipe, with rounds of 10 | 5.4% |
| two levels of syncing, with AdamW | 8.7% |
| two levels, with SOAP | 3.6%, and 3.1% over three seeds |

The recipe's settings gained nothing with AdamW. An outer rate of 4 ruined it at 64 replicas.
Replacing 5% of the replicas in each round cost it 0.5%, as it does AdamW.

**Two levels are not built.** Each region of 40 syncs every 5 steps, and the regions every 50. That
takes ten times the bandwidth within a region, or 20 Gbps for each worker at 7B.

## Does it hold?

| 160 simulated replicas | the defaults | the recipe |
| --- | --- | --- |
| 33,000 parameters | 21.0% | 10.4% |
| 115,000 | 26.8% | 11.0% |
| 246,000 | 29.9% | 11.0% |
| 33,000, with 256 tokens for each replica | 12.4% | 9.1% |
| 33,000, merged after 10 steps and not 2 | 23.3% | 11.9% |

At 246,000 parameters the defaults had the best of four inner rates, the baseline the better of two
(1.443), and the recipe one guess. The defaults' gap grows with the model, and the recipe's does not.

`benchmarks/curves/real.py` then ran the small model on eight real workers, with pytorch_optimizer's
SOAP, on busy cores. It reads other held-out windows, on which the baseline reaches 1.662.

| 8 workers | real | simulated, merged after 2 steps | after 10 |
| --- | --- | --- | --- |
| the defaults | 1.744 | 1.739 | |
| the recipe | **1.805** | 1.738 | 1.809 |
| the recipe's SOAP, with the default outer settings | 1.710 | | |

**The recipe harms a small group.** The first simulation had said that it made no difference there.
A later merge gives the real figure, and a real worker may merge up to `overlap` steps late, which
was 16 here. So the 160 were run again with that delay. The recipe still halves their gap, and SOAP
with the default outer settings reaches only 17.7%.

So no default changes. The manual gives the outer settings only for large groups.

## Limits

These models say little about 7B. No real group was larger than 8, and where between 8 and 160 the
outer rate of 2 begins to pay is not known. The recipe had more tuning than the defaults. Rounds of
100 were not run with it.

SOAP's steps took four to five times as long as AdamW's in the simulation, where a batch is tiny. It
keeps two Gram matrices and their bases for each weight, which is 140 GB in float32 for Llama 7B's
layers. pytorch_optimizer's fails on DTensors, so it ran only in one process and under DDP.
