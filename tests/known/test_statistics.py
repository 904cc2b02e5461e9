"""An open bug of repairs under PyTorch. The test asserts what should happen."""

import pytest

from swarmfill.net.authority import throwaway_run
from swarmfill.transfer import Puller, Server


@pytest.mark.xfail(reason="Only NaN and infinity are undone.", raises=AssertionError, strict=True)
def test_a_repair_undoes_the_statistics_that_the_flipped_weight_gave(tmp_path):
    torch = pytest.importorskip("torch")
    from swarmfill.torch import Replica

    def built():
        model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
        return model, Replica(model, torch.optim.SGD(model.parameters(), 0.1))

    keys, (_, donor), (model, member) = throwaway_run(tmp_path, ["a", "b"]), built(), built()
    model[0].bias.data[0] = 1e35
    model(torch.ones(4, 2))
    member.seeded.repair()  # As its commit does, before it finds the flip.
    with Server(keys["a"], "127.0.0.1:0") as server, Puller(keys["b"], [server.address]) as puller:
        server.publish(1, donor.state)
        puller.pull(member.state, keeps_seeded=True)
    assert model[1].running_mean.abs().max() < 100
