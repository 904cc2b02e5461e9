"""A repair loads the replicated state, and leaves what differs by worker."""

import torch
from torch import nn

from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, Replica
from swarmfill.transfer import Puller, Server
from swarmfill.worker.joining.reseeding import Reseeder
from tests.torch.state.boxes import Box
from tests.torch.support import Net, adamw, replicated, send, train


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
        with engine._arrays.reseeder.waiting(engine._arrays.state):
            assert not engine._arrays.reseeder.is_chosen


def test_a_repair_takes_the_buffers_that_after_step_has_written(tmp_path):
    def make(seed):
        model = Net(seed)
        model.register_buffer("mask", torch.ones(4))
        model.register_buffer("own", torch.full((4,), seed))
        return adamw(seed, model, after_step=lambda step: step == 2 and model.mask.data.zero_())

    first, donor, member = map(make, range(3))
    train([first], range(3))
    send(first[2].state, donor[2].state)  # It joins after that step.
    keys = throwaway_run(tmp_path, ["a", "b"])
    with Server(keys["a"], "127.0.0.1:0") as server, Puller(keys["b"], [server.address]) as puller:
        server.publish(3, donor[2].state)
        puller.pull(member[2].state, keeps_seeded=True)
    assert (member[0].mask.tolist(), member[0].own.tolist()) == ([0] * 4, [2] * 4)


def test_a_promotion_keeps_only_the_object_and_the_buffer_that_the_program_has_set():
    def make(number):
        model, box = nn.BatchNorm1d(2), Box(seed=number, position=number)
        for buffer in model.buffers():
            buffer.fill_(number)
        return model, box, Replica(model, torch.optim.SGD(model.parameters()), seeded={"box": box})

    (model, box, replica), reseeder = make(0), Reseeder(None)
    reseeder.joined(replica.state)
    box.load_state_dict({"seed": 7, "position": 0})
    model.num_batches_tracked.fill_(7)
    with reseeder.waiting(replica.state):
        reseeder.fetched = make(1)[2].state.capture().describe().seeded
        reseeder.load(replica.state)
    assert box.state_dict() == {"seed": 7, "position": 0}
    assert [each.tolist() for each in model.buffers()] == [[1, 1], [1, 1], 7]
