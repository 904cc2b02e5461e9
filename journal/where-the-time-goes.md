# Where the main job's time goes

## The question

It was written before any machine was borrowed. With 160 workers on machines of their own, and the largest model that those hold, what takes the time in
a start, a lone join, a crowd, a sync and a fault, and how far is each from what the hardware allows? One machine of 32 cores holds only four such workers.
