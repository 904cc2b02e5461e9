"""A repair loads the replicated state, and leaves what differs by worker."""

import torch
from torch import nn

from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, Replica
from swarmfill.transfer import Puller, Server
from tests.torch.state.boxes import Box
from tests.torch.support import replicated


def built(number):
    model, teacher = (nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)) for _ in range(2))
    optimizer, box = torch.optim.SGD(model.parameters(), 0.1), Box(seed=number)
    replica = Replica(model, optimizer, extra={"teacher": teacher}, seeded={"box": box})
    for each in (model, teacher):
        each[1].running_mean.fill_(number)
        each[1].num_batches_tracked.fill_(number)
    return replica.state


def test_a_repair_leaves_buffers_statistics_and_seeded_objects(tmp_path):
    keys, donor, member = throwaway_run(tmp_path, ["a", "b"]), built(1), built(2)
    own = member.copy_seeded()
    with Server(keys["a"], "127.0.0.1:0") as server, Puller(keys["b"], [server.address]) as puller:
        server.publish(1, donor)
        puller.pull(member, keeps_seeded=True)
        assert replicated(member) == replicated(donor) and member.copy_seeded() == own
        puller.pull(member)
        assert member.copy_seeded() == donor.copy_seeded()


def test_what_a_load_writes_is_not_the_programs_choice(configs):
    def training():
        model = nn.Sequential(*(nn.Linear(300, 300) for _ in range(4)), nn.BatchNorm1d(300))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        counts = model[-1].num_batches_tracked
        return DiLoCo(model, optimizer, inner_steps=2, after_load=lambda: counts.add_(1))

    with training().found(configs[0]), training().standby(configs[1]) as standby:
        engine = standby.core._engine
        with engine._reseeder.waiting(engine._state):
            assert not engine._reseeder.is_chosen
