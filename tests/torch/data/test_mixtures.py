"""Loading a mixture's batches, on real workers and beside a source whose storage is away."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch.utils.data import IterableDataset

import swarmfill
from swarmfill import ConfigError, LayoutMismatch, Sampler, Source
from swarmfill.data import outages
from swarmfill.data.outages import Usual
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.data.loader import Loader
from tests.data.updates import update
from tests.pages import example
from tests.ports import free_address
from tests.torch.data.storage import Storage, train
from tests.torch.support import send

SCHEMES = {DiLoCo: {"inner_steps": 2}, StreamingDiLoCo: {"inner_steps": 4, "parts": 2}}
DATA = {"web": range(90), "own": range(100, 130), "more": range(200, 220)}


def adapter(scheme, **sources):
    model = torch.nn.Linear(16, 16)
    sources = {"web": Source(90), "own": Source(30, labs=["oslo"])} | sources
    sampler = Sampler(sources, 3, inner_steps=2 if scheme is DiLoCo else 1)
    optimizer = torch.optim.SGD(model.parameters())
    return scheme(model, optimizer, sampler=sampler, **SCHEMES.get(scheme, {})), model


def run(worker, model, names, stop=None):
    seen = []
    for batch in worker.batches({name: DATA[name] for name in names}):
        model(torch.ones(16)).sum().backward()
        seen += batch.tolist() if worker.commit().used else []
        if len(seen) == stop:
            break
    return seen


@pytest.fixture
def labs(tmp_path):
    first, (oslo, lima) = free_address(), throwaway_run(tmp_path, ["oslo/a", "lima/b"]).values()
    others = {"listen": "127.0.0.1:0", "neighbors": [first]}
    return swarmfill.Config(credentials=oslo, listen=first), swarmfill.Config(
        credentials=lima, **others
    )


@pytest.mark.usefixtures("unhurried")
@pytest.mark.parametrize("scheme", SCHEMES)
def test_two_labs_train_on_all_and_one_keeps_its_own(labs, scheme):
    def life(config, *names):
        replica, model = adapter(scheme)
        with replica.join(config) if config.neighbors else replica.found(config, size=2) as worker:
            return run(worker, model, names)

    with ThreadPoolExecutor(1) as pool:
        lima = pool.submit(life, labs[1], "web")
        assert {*life(labs[0], "web", "own"), *lima.result()} == {*DATA["web"], *DATA["own"]}
    assert lima.result()


def test_a_restore_adds_a_source_and_skips(labs, tmp_path):
    replica, model = adapter(StreamingDiLoCo)
    with replica.found(labs[0]) as worker:
        before = run(worker, model, ["web", "own"], stop=30)
        path = worker.save(tmp_path / "saved")
        followed = run(worker, model, ["web", "own"], stop=12)
    replica, model = adapter(StreamingDiLoCo, more=Source(20))
    step = swarmfill.restore(replica.state, path, skip_samples=24)
    with replica.found(labs[0], step=step) as worker:
        after = run(worker, model, DATA)
        assert worker.samples_used == worker.core.controls.meter.dealt == 140
    assert not {*after} & {*followed} and {*after} >= {*DATA["more"]}
    # The last steps before the checkpoint may have reached no part, and are then skipped too.
    assert 0 <= replica.sampler.skipped - (140 - len({*before, *after})) <= 12


def test_only_a_state_with_a_sampler_can_skip(configs, tmp_path):
    model = torch.nn.Linear(2, 2)
    replica = Replica(model, torch.optim.SGD(model.parameters()))
    with replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    for count, said in (5, "needs one sampler"), (-1, "skip_samples must"):
        with pytest.raises(ConfigError, match=said):
            swarmfill.restore(replica.state, path, skip_samples=count)


@pytest.mark.parametrize(
    "own", [Source(31, labs=["oslo"]), Source(30), Source(30, labs=["oslo"], fingerprint="2"), None]
)
def test_a_joiner_with_another_source_is_refused(own):
    with pytest.raises(LayoutMismatch, match=r"the source own|the sampler's length"):
        send(adapter(StreamingDiLoCo)[0].state, adapter(StreamingDiLoCo, own=own)[0].state)


def test_a_replica_refuses_a_labs_source():
    with pytest.raises(ConfigError, match="StreamingDiLoCo or DiLoCo"):
        adapter(Replica)


class Stream(IterableDataset):
    def __iter__(self):
        return iter(range(90))


class Counted(Stream):
    def __len__(self):
        return 90


def test_data_sets_that_do_not_fit_are_named(labs):
    replica, _ = adapter(StreamingDiLoCo)
    with replica.found(labs[0]) as worker:
        for given, said in [
            (range(120), "takes a dict"),
            ({"web": range(90)}, "oslo/a may be dealt samples of the source 'own'"),
            ({"web": range(91)}, "'web' has 91 samples, and its source 90"),
            ({"wbe": range(90)}, "no source 'wbe'"),
            ({"web": Counted()}, "'web', of type Counted, is a stream that cannot seek"),
        ]:
            with pytest.raises(ConfigError, match=said):
                worker.batches(given)


@pytest.mark.parametrize("stream", [Stream(), Counted(), iter([1])])
def test_a_stream_is_refused_with_what_to_use(stream):
    with pytest.raises(ConfigError, match=r"cannot seek.*__getitem__.*streaming=True"):
        Loader(Sampler(90), stream, {})


def test_a_source_that_gives_whole_batches_is_refused_in_a_mixture():
    class Columns(list):
        def __getitems__(self, indices):
            return {"ids": indices, "labels": indices}

    sampler = Sampler({"a": Source(8), "b": Source(8)}, 4)
    loader = Loader(sampler, dict.fromkeys("ab", Columns(range(8))), {"collate_fn": list})
    with pytest.raises(ConfigError, match="'a' gives a whole batch"):
        loader.load(0, 1, 0)


@pytest.mark.usefixtures("unhurried")
def test_plain_diloco_waits_for_a_pause_in_a_labs_last_data(labs):
    def life(config, *names):
        own = Source(30, labs=["oslo"], weight=1)
        replica, model = adapter(DiLoCo, web=Source(90, epochs=0.1, weight=100), own=own)
        with replica.join(config) if config.neighbors else replica.found(config, size=2) as worker:
            tried = []
            for batch in worker.batches({name: DATA[name] for name in names}):
                tried += batch.tolist()
                time.sleep(5 * (sum(each >= 100 for each in tried) == 24))
                model(torch.ones(16)).sum().backward()
                worker.commit()
            return [each for each in tried if each >= 100]

    with ThreadPoolExecutor(1) as pool:
        pool.submit(life, labs[1], "web")
        assert sorted(life(labs[0], "web", "own")) == list(DATA["own"])


def test_each_source_is_told_its_own_epoch():
    class Epochs(list):
        def set_epoch(self, epoch):
            self.epoch = epoch

        def __getitem__(self, index):
            return len(self), self.epoch, index

    sampler = Sampler({"a": Source(4, epochs=3), "b": Source(9)}, 3)
    loader = Loader(sampler, {"a": Epochs(range(4)), "b": Epochs(range(9))}, {"collate_fn": list})
    seen = []
    while not sampler.done:
        seen += loader.load(0, 1, 0)
        sampler.advance(update(1, [0]))
    wanted = [(4, epoch, at) for epoch in range(3) for at in range(4)]
    assert sorted(seen) == wanted + [(9, 0, at) for at in range(9)]


@pytest.mark.parametrize("weight", [0.002, 0.3])
def test_an_outage_of_one_sources_storage_is_waited_for(monkeypatch, weight):
    storage = Storage(monkeypatch)
    sources = {"web": Source(10**6, weight=1), "far": Source(len(storage), weight=weight)}
    sampler, datasets = Sampler(sources, 16), {"web": range(10**6), "far": storage}
    reader = train(sampler, datasets, 100)
    storage.go_away(lambda _: True)
    train(sampler, datasets, 100, reader)
    assert storage.waited_s >= 20 and not sampler.returned() and not sampler.skipped


def test_a_bad_sample_is_skipped_under_its_sources_name(monkeypatch, caplog):
    (storage := Storage(monkeypatch)).length, storage.ruined = 300, [7]
    sampler = Sampler({"web": Source(600), "far": Source(300)}, 16)
    train(sampler, {"web": range(600), "far": storage}, 200)
    assert sampler.done and sampler.skipped == 1 and "far[7]" in caplog.text
    assert not storage.waited_s


def test_a_few_bad_samples_of_a_small_source_pass_for_no_outage(monkeypatch):
    (storage := Storage(monkeypatch)).length, storage.ruined = 500, range(0, 500, 16)
    sampler = Sampler({"web": Source(9500), "notes": Source(500)}, 20)
    while not sampler.done:  # Each time it is a joiner, which goes by the others' reads.
        train(sampler, {"web": range(9500), "notes": storage}, 100)
    assert sampler.skipped == 32 and not storage.waited_s


def test_a_small_sources_bad_sample_in_the_first_batch_ends_no_founder(monkeypatch):
    (storage := Storage(monkeypatch)).length, storage.ruined = 100, range(0, 100, 10)
    sampler = Sampler({"web": Source(6300), "notes": Source(100)}, 64, shuffle=False)
    train(sampler, {"web": range(6300), "notes": storage}, 200)
    assert sampler.done and sampler.skipped == 10


def test_one_sources_bad_sample_does_not_get_anothers_outage_blamed(monkeypatch):
    (ruined := Storage(monkeypatch)).ruined, away = [800], Storage(monkeypatch)
    sampler = Sampler(dict.fromkeys("ab", Source(len(away))), 16, shuffle=False)
    reader = train(sampler, {"a": ruined, "b": away}, 100)
    away.go_away(lambda _: True)
    assert reader.load(0, 1, 0).samples == [800]


def test_a_joiner_is_told_how_each_sources_reads_have_fared():
    usual, lengths = {"a": Usual(1, 50, 0.0), "b": Usual(0, 9, 0.5)}, {"a": 70, "b": 80}
    assert outages.loaded(outages.stored(usual, lengths), lengths | {"b": 81}) == {"a": usual["a"]}
    assert outages.loaded([70, 1, 50, 0.0], {"data": 70}) == {"data": usual["a"]}


def test_the_manuals_examples_run(labs):
    model, data = torch.nn.Embedding(9, 64), torch.arange(9).repeat(20, 1)
    names = dict.fromkeys(["web", "wiki", "clinical"], data) | {"clinical_length": 20}
    names |= {"swarmfill": swarmfill, "model": model, "config": labs[0]}
    names["optimizer"] = torch.optim.SGD(model.parameters())
    exec(example("data.md", "Mixtures").replace(".join(", ".found("), names)
    assert names["worker"].samples_used == 120
    exec(example("data.md", "Changing the weights and the batch size"), names)
    assert names["sampler"].extent == (16, 9_000_000)
