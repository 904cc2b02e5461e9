# `handover` said that it would go on without the command, before it had asked anybody

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** A worker was paused just after that line. The command waited 10 s for it before it asked, so the drain began without that worker and its unsent steps. A command that was stopped meanwhile left no handover.

**Cause.** The line was printed before the command had opened its questions about the saved copies.

**Fix.** It is printed once the request has been sent. A worker that is dropped before then [still loses its steps](absent-workers-steps-miss-a-handover.md).

**Test.** `tests/cli/test_carried_runs.py::test_a_command_that_is_stopped_before_it_has_asked_promises_no_handover`
