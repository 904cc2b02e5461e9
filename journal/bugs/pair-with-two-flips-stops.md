# A pair stopped when a bit flipped in each worker within one step

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of this journal's remarks, by a model.

**How it showed.** Both workers wrote rescue files and raised `NotReproducible`.

**Cause.** A state other than streaming's has one root, and small streaming parts shared one. A worker knew that something under that root had changed, but not what, and so offered none of it.

**Fix.** Each of streaming's synced parts has a root of its own, however small. Any other state keeps the hashes of its 64 KiB blocks from each seal, which the root is made of anyway.
When an audit finds no right state, a worker with just one changed block tries each of its bits until the hash matches, and puts that bit back.
A larger change in both may be the program's, and stops the pair as any disagreement of two does.

**What lost.** A whole copy from each seal worked only up to 1 MiB of host memory, and cost a copy in each step. Parities would cost a second pass.

**Cost.** 16 bytes for each block, or 6 MB for 24 GB, twice. The search takes up to 1.2 s of hashing, and two more hashes of the state. It has not been run on a GPU.

**Tests.** `tests/worker/test_two_flips.py`
