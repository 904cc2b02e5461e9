# A damaged message could make a learner ask for a terabyte

Subject: Group. Rank 3. Fixed.

**Found by** the project's fuzz of messages, once the simulator's greetings had changed its draws.
The sidecar ended with `MemoryError`, where a malformed message should cost only its link.

**Cause.** The size of a listed update was never compared with its record.

**Fix.** A size that is not the record's is a `ProtocolError`.

**Test.**
`tests/group/test_fetching.py::test_an_update_that_is_listed_with_another_size_than_its_records_is_refused`
