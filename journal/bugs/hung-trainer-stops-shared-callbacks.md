# With shared callback state, one hung trainer stops the group for ten minutes

Subject: Connectors. Rank 3. Open.

**Found by.** A model that compared the manual's pages.

**How it shows.** The group waits 600 s for such a trainer, where it waits about three steps for any other.

**Cause.** [The group waits on purpose](../callbacks-states.md#the-group-waits-and-whoever-missed-a-step-is-a-joiner). A slow save looks like a hang, and a worker that misses steps for one may lose what only it has noted.

**Tried.** Nothing since that design. A worker that has missed steps already takes another's states, so a shorter wait needs a way to tell a slow hook from a hung one.

**Test.** `tests/known/test_connectors.py::test_a_group_with_shared_callback_state_goes_on_without_a_hung_trainer`
