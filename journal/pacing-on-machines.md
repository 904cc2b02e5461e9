# The new pacing on separate machines

## The questions

They were written before the machines were borrowed. One machine of 32 cores holds four such workers, and the simulator has neither real queues nor hosts that withhold cores.

- Do [several open deals](fixed-roles.md) and longer steps work with syncs of 14 MB on real links, through a crowd's entry, slow links and a cut, and do all workers end with one state? That takes 40 machines.
- Among 160, how long do the trainers wait, with 81ce9419 and with this code in turn on the same machines? Does a crowd of 134 now come in one wave? Only that size has shown either fault.
