# Huge pages were taken to have 2 MiB

Subject: States. Rank 4. Fixed.

**Found by** a model's reading of NVIDIA's tuning guide for Grace, which recommends base pages of 64 KiB. Their huge pages have 512 MiB.

**How it would show.** Streams take turns at each 2 MiB of a buffer, so up to 16 of them would each clear the same 512 MiB. This has not been seen on such a machine.

**Fix.** The native module reads `hpage_pmd_size` once, and asks for no huge pages if it exceeds 2 MiB. Five places in Python that gave the advice themselves now go through that one function.
A host that gives huge pages to every mapping is not helped.

**Test.** `tests/state/test_huge_pages.py` mounts a file over the kernel's, and reads the mapping's flags.
