# With a lab mate first in `neighbors`, a second lab could not join

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of networks, by a model. Two workers advertised `192.168.1.5:7400`,
and the second was refused after four pulls.

**Cause.** The label that tells such workers apart was added only if the first neighbor was on
another subnet.

**Fix.** Every address that a worker chooses for itself has a label unless it is public. Looking at
all the neighbors lost, since a worker may list only lab mates. The label is now the worker's name,
because containers share host names too.

**Cost.** `worker.address` has a label in more cases.

**Test.**
`tests/net/test_advertising.py::test_a_private_address_bears_the_workers_name_since_another_lab_may_have_it_too`
