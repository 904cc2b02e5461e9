# A socket that was made during another thread's fork reached the child

Subject: Group. Rank 3. Fixed.

**Found by** the project's own record of forks. Its peer would have seen silence in place of a
close.

**Cause.** A socket was made first and registered as private afterwards, and a fork could come
between.

**Fix.** Both happen under the gate that a fork waits for.

**Test.**
`tests/transfer/test_forks.py::test_a_socket_that_is_made_during_another_threads_fork_does_not_reach_the_child`
