# The Kubernetes recipe gave every pod all the keys, and names in a public domain

Subject: Operators. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** One Secret held six private keys, so revoking one pod shut nobody out. The neighbors' names ended in `.run`, which a resolver looks up in public while a pod has no address.

**Cause.** The pods of a StatefulSet all mount the same Secrets, and the Service was named `run`.

**Fix.** Each pod has its own StatefulSet and Secret, and the Service is named `swarmfill`. A `subPathExpr` into one Secret lost, since such a mount gets no renewals.

**Cost.** Six StatefulSets would all roll at once, so they restart only when their pods are deleted.

**Test.** `tests/deploy/test_kubernetes.py`
