"""Two data sets of one length differ only by what the programs say of them."""

import pytest
import torch

from swarmfill import ConfigError, LayoutMismatch, Sampler, restore
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.data.updates import restored, update
from tests.torch.support import send

SCHEMES = {
    Replica: {},
    DiLoCo: {"inner_steps": 1},
    StreamingDiLoCo: {"inner_steps": 4, "parts": 2},
}


def adapter(scheme, fingerprint):
    model = torch.nn.Sequential(torch.nn.Linear(16, 16), torch.nn.Linear(16, 16))
    sampler = Sampler(40, 2, fingerprint=fingerprint)
    return scheme(model, torch.optim.SGD(model.parameters()), sampler=sampler, **SCHEMES[scheme])


@pytest.mark.parametrize("scheme", SCHEMES)
@pytest.mark.parametrize(("theirs", "ours"), [("a", "b"), ("a", None), (None, "b")])
def test_a_joiner_with_another_fingerprint_is_refused(scheme, theirs, ours):
    send(adapter(scheme, theirs).state, adapter(scheme, theirs).state)
    with pytest.raises(LayoutMismatch, match="the data's fingerprint"):
        send(adapter(scheme, theirs).state, adapter(scheme, ours).state)


def test_without_an_adapter_it_gets_no_sample():
    sampler = Sampler(40, fingerprint="b")
    sampler.state.update(Sampler(40, fingerprint="a").state)  # As a join does.
    with pytest.raises(ConfigError, match=r"fingerprint 'b', and the run's has 'a'"):
        sampler.batch(0, 1)


@pytest.mark.parametrize(("before", "now"), [("a", "b"), ("a", None), (None, "b")])
def test_a_restore_takes_the_new_fingerprint_and_repeats_no_sample(before, now):
    saved = Sampler(40, 4, fingerprint=before)
    saved.advance(update(1, [0]))
    sampler = restored(saved.state_dict(), Sampler(40, 4, fingerprint=now))
    assert sampler.batch(0, 1) == saved.batch(0, 1) and sampler.state["fingerprint"] == now


@pytest.mark.parametrize("scheme", SCHEMES)
@pytest.mark.parametrize(("before", "now"), [("a", "b"), ("a", None), (None, "b")])
def test_a_restored_run_admits_the_new_fingerprint_only(configs, tmp_path, scheme, before, now):
    with adapter(scheme, before).found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    restore((founder := adapter(scheme, now)).state, path)
    send(founder.state, (joiner := adapter(scheme, now)).state)
    assert joiner.sampler.state["fingerprint"] == now
    with pytest.raises(LayoutMismatch, match="the data's fingerprint"):
        send(founder.state, adapter(scheme, before).state)


@pytest.mark.parametrize("bad", ["", "x" * 257, b"bytes", 7, "two\nlines", "\ud800"], ids=ascii)
def test_a_bad_fingerprint_is_refused_by_name(bad):
    with pytest.raises(ConfigError, match="fingerprint must be"):
        Sampler(40, fingerprint=bad)
