# A tuned port kept the old gateway

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. After `tune` without `--watch`, a new gateway cut the
worker's port off. A later rule at priority 32765 was bypassed too.

**Cause.** Only a route can give the first window, and nothing refreshed the copy of the routes.

| option | verdict |
| --- | --- |
| A copy that the kernel keeps current | None was found. Rules cannot compare gateways, and a shared next hop gives every program the window. |
| Without `--watch`, tune only routes with no gateway | It would tune no far link. |
| Always stay in the foreground | Scripts that follow the manual would hang. |
| **Leave a background process** | Chosen. It ends once the port is not tuned, and undoes its work if it is stopped or would be all that keeps its namespace alive. |

**Cost.** One process for each tuned port. The port keeps the old way until the refresh, so the
original program, which looks at once, still fails. With a wait of 3 s it passes. A process that is
[killed outright](killed-follower-leaves-a-stale-copy.md) refreshes nothing.

**Test.**
`tests/net/test_tuning.py::test_a_port_that_was_tuned_once_follows_a_new_gateway_and_a_new_rule_until_undone`
