# One unreadable sector killed `restore` and every `pull`

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Both died of SIGBUS with no message.

**Cause.** The file was hashed through a mapping.

**Fix.** It is checked with `pread`, which returns the error. `restore` maps it only after that. Taking EIO for damage
lost, since on a network it passes.

**Cost.** While `FILE` cannot be read, each pull saves beside it and exits 1.

**Test.**
`tests/checkpoint/test_writers.py::test_a_file_that_cannot_be_read_just_now_keeps_its_name`
