# No checkpoint could be pulled through a lab's one open port

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of certificates and networks, by a model.

**How it showed.** From outside a NAT, `pull` failed with "1 of the 2 members needed", although a join worked and the
manual promises it.

**Cause.** A checkpoint never took the one reachable juror's word.

**Fix.** It does, after the same 4 s as a join, and the file says that one worker vouched for it.

**Cost.** An operator who reaches only one member of a healthy run gets an unconfirmed file in place of an error. The
last confirmed one stays beside it.

**Test.**
`tests/transfer/test_roster.py::test_a_checkpoint_takes_the_word_of_the_one_proven_member_that_can_be_dialled`
