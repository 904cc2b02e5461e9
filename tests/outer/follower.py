"""Follows a streaming run with no model and no PyTorch, from nothing but what the group sent."""

import pickle
import sys

import swarmfill
from swarmfill.data.lending import Lender
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.state import OuterState
from swarmfill.state import codec


def follow(specs, values, contents, updates):
    values = codec.decode(values)
    settings, lengths = values["swarmfill"]["settings"], [spec.shape[1] for spec in specs]
    schedule = Schedule.of(int(settings["inner_steps"]), len(specs), None, sum(lengths))
    sampler = swarmfill.Sampler(values["sampler"]["length"])
    sampler.load_state_dict(values["sampler"])
    dealer = Dealer(sampler, Lender(sampler), schedule)
    state = OuterState(lengths, specs[0].dtype, int(settings["bits"]), dealer)
    state.load_state_dict(values["outer"])
    for array, content in zip(state.arrays, contents, strict=True):
        array.data.cast("B")[:] = content
    for update in updates:
        state.apply(swarmfill.Update(**update))
    return state.state_dict(), sampler.state_dict(), [each.tobytes() for each in state.arrays]


if __name__ == "__main__":
    result = follow(*pickle.load(sys.stdin.buffer))
    assert "torch" not in sys.modules
    pickle.dump(result, sys.stdout.buffer)
