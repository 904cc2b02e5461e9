# A state of a million arrays could train and join, and not be saved

Subject: Operators. Rank 2. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** The header passed the 100 MB that the safetensors library opens, and was refused.

**Cause.** That library's limit was taken for the format's.

**Fix.** Such a file is written, with a warning, and restores. Packing small tensors together would keep the library's
promise, and lost as a new format for a rare state.

**Cost.** The safetensors library and earlier releases cannot open such a file.

**Test.**
`tests/checkpoint/test_writers.py::test_more_tensors_than_the_library_opens_are_saved`
