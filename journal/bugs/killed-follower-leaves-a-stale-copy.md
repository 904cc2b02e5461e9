# A tuned port keeps the old gateway if its follower was killed

Subject: Views. Rank 3. Open.

**Found by** a model, as what [the fix](tuned-port-keeps-old-gateway.md) leaves. A container that
runs `tune` and ends takes the background process with it.

**Cause.** Routes and rules outlive the process that made them. The shipped unit undoes them
afterwards, and nothing else does.

**Test.**
`tests/known/test_views.py::test_a_tuned_port_follows_a_new_gateway_after_its_follower_was_killed`
