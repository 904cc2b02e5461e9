# Workers on separate machines

## The questions

Every figure so far came from one machine of 32 cores, where the workers, the joiners and the lab's
forwarder share the cores and the memory bus. That leaves three questions, written before any
machine was borrowed.

1. Do a worker's own cores sustain syncs of the real size, 36 MB every 0.4 s, with the real
   arithmetic? `torch_links.py` pads a tiny model's offers, because one machine holds only two real
   workers.
2. What does a join, and a crowd of joins, cost donors that share no cores with the joiners? On one
   machine the joiners take the donors' cores, so a loss of training there says little.
3. Does a group of 160 real processes in four regions train, admit joiners, and survive the loss and
   replacement of a region? That size has only been simulated. The simulator leaves out the adapter,
   the sampler, TLS and TCP.

Twenty machines answer the first two. The third needs 160, and is run once the first two hold.
`benchmarks/fleet` has the worker and the report.
