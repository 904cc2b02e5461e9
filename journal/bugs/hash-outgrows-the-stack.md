# A worker crashed at its first hash while address space was short

Subject: States. Rank 3. Fixed.

**How it showed.** With `RLIMIT_AS` used up before the first step, the trainer died of a segmentation fault.

**Cause.** 1287138a gave every scan a second buffer of 68 KiB on the stack. The main thread's stack then had to grow past its first 128 KiB, which the limit refused.

**Fix.** Only a scan that packs has that buffer. It runs on a donor's reading thread, whose stack is mapped whole.

**Tests.** `tests/worker/test_shortage.py`.
