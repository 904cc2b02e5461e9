# With shared callback state, a trainer that hung in a step stopped the group for ten minutes

Subject: Connectors. Rank 3. Fixed.

**Found by.** A model that compared the manual's pages.

**How it showed.** The group waited 600 s for such a trainer, where it waits about three steps for any other.

**Cause.** [The group waits on purpose](../callbacks-states.md#the-group-waits-and-whoever-missed-a-step-is-a-joiner), since a slow save looks like a hang. It did so wherever the trainer was.

**Fix.** The connectors know when a trainer loads a batch, runs a forward or backward pass, or waits for its device. There the group waits 30 s, or three of its steps if that is longer. A trainer that wakes takes another's states, as before.
The usual 2.4 s would make lateness ordinary again, and each time a large state would be fetched. A first step may compile, and keeps the long wait, as do [the program's own hooks](hung-hook-stops-shared-callbacks.md).

**Cost.** Such a trainer sends its sidecar two small messages around each of those phases. One that stalls there for over 30 s now misses steps, and so loses what it alone had noted in a large state.
In a group of two, the epoch's end waits as long again for the hung trainer's batch, since a trainer is dropped after twice its deadline.

**Test.** `tests/torch/integrations/test_hangs.py`
