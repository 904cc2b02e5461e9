# A juror that voted twice made its flipped bit the run's

Subject: States. Rank 1. Fixed.

Found by an independent test of checkpoints and joins, by a model. The cause is that of [the checkpoint's
double vote](reset-witness-votes-twice.md), met by a joiner. With two witnesses its copy counted as a voice of
its own, so the next audit saw two camps of two. The senior's won, and both sound members stopped.

The same fix mends it, and the same test shows it.
