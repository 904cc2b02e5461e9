# A router's bias in a frozen Parameter ended every worker

Subject: Training. Rank 3. Fixed.

**Found by** a model, from another system's bug report.

**How it showed.** Under either DiLoCo, the loop nudged the bias, as AFMoE, ERNIE 4.5 and Laguna need. Every worker then raised `NotReproducible`, which blamed `apply` and the hardware.

**Cause.** Every Parameter that the optimizer did not train was replicated, and only buffers were averaged.

**Fix.** [Short frozen vectors among trained weights are averaged like buffers](../frozen-parameters-that-move.md), and `averaged_parameters` names any others.

**Tests.** `tests/torch/schemes/test_frozen_parameters.py`
