# A stream that led back to its own end counted as open

Subject: Group. Rank 3. Fixed.

**Found by** a program from an earlier release, which a model ran again.

**How it showed.** Four containers on different machines all had the address 172.17.0.2, and none set `advertise`. After a join, each step of 0.15 s took 1.9 s, for 12 s or more, in four of four runs.
87b1b0e9 had the same fault, but it lost one such step at most, in one run of three.

**Cause.** A newcomer dialled the owner of the stripes before it had learnt that the owner's own address leads elsewhere, and so reached itself. An end that gets no answer begins to accept, in case its peer must dial.
Both ends have one key, so it accepted its own streams, and never dialled again. The sender did the same, and sent the total to itself. The newcomer then got each total only after the leader had waited for it in vain.

**Fix.** A sender that dials adds a byte to the key's identity, and an end accepts only its opposite. The failed stream is dialled again, by then at the right address. In four more runs, no step after the join took over 0.4 s.

**Test.** `tests/transfer/test_records.py::test_an_end_whose_dial_leads_back_to_itself_opens_no_stream`
