# One worker with a wrong learning rate ruined the group's model

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. A fourth worker with a rate 100 times too high joined a converged run. Nothing
limited an offer below 1e18, and nothing named the worker.

Offers are summed on the way, so no other worker can leave one out. Each worker now says how large its offer is, the state keeps each part's
median, and a worker whose next offer is over five times that lowers its own weight by the square of the excess. A warning names it.

Clipping the offer would still add noise at five times the usual size. Refusing another rate would forbid inner optimizers that differ,
which the manual allows, and would miss bad data. Lowering weights does no harm when all offers grow together, as in a warm-up. The upper
median is used, since with the lower one a worker that hardly moves would take over a pair.

The first version judged each offer alone, which [threw away rare samples](rare-rows-are-held-back.md). It now takes most of a worker's recent offers. Plain `DiLoCo` [has no such guard](first-wild-offers-pass.md).

Costs: a pair is not protected, and neither are a run's first two rounds. The samples of a worker that is held back count for less.

Test: `tests/torch/test_streaming.py::test_one_workers_wild_offers_are_held_back`.
