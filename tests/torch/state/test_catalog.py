"""The table of known optimizers, against what the installed ones really do."""

import functools
import inspect

import pytest
import torch

from swarmfill import ConfigError, UnsupportedValue
from swarmfill.torch import Replica, optim
from swarmfill.torch.compat import catalog, sleepers
from tests.torch.runs import Run, with_scheduler
from tests.torch.state.by_hand import advance, roll
from tests.torch.support import Net, bits, replicated

pytestmark = pytest.mark.filterwarnings("ignore")
library = pytest.importorskip("pytorch_optimizer")


def classes_in(*modules):
    found = (each for module in modules for each in vars(module).values() if inspect.isclass(each))
    kinds = (each for each in found if issubclass(each, torch.optim.Optimizer))
    return {f"{each.__module__.partition('.')[0]}.{each.__name__}": each for each in kinds}


STOCK = classes_in(torch.optim, optim)
ALL = STOCK | classes_in(library)


def stepped(kind, seed, steps):
    model = Net(seed).to(memory_format=torch.contiguous_format)
    params = [each for each in model.parameters() if each.ndim == 2 or kind.__name__ != "Muon"]
    member = model, Replica(model, kind(params))
    for step in range(steps):
        advance(*member, step)
    return member


def test_every_installed_optimizer_that_is_given_parts_rolls_bit_equal():
    right, wrong = [], []
    for name, kind in ALL.items():
        try:
            donor, joiner = stepped(kind, 0, 3), stepped(kind, 1, 0)
        except Exception:  # It is refused, or needs other arguments or another model.
            continue
        if donor[1].state.parts:
            roll(donor, joiner[1], seed=0)
            joiner[1].state.complete()
            same = replicated(joiner[1].state) == replicated(donor[1].state)
            (right if same else wrong).append(name)
    assert not wrong
    assert len(right) > 80


@pytest.mark.parametrize("kind", [library.Prodigy, type("Own", (library.Prodigy,), {})])
def test_a_known_inseparable_optimizer_is_one_part_beforehand(kind):
    state = stepped(kind, 0, 0)[1].state
    assert state.parts is None
    assert state.unparted.startswith(f"'optimizer' ({kind.__name__}) gives other bits")


def test_every_entry_for_an_installed_library_names_a_class():
    tables = catalog._INSEPARABLE, catalog._NEED_A_CLOSURE, catalog._NEED_SECOND_DERIVATIVES
    names = set().union(*tables, catalog._KEEP_OBJECTS, catalog._START_FROM_ZEROS)
    known = ALL | classes_in(library.optimizer, pytest.importorskip("schedulefree"))
    assert names - known.keys() == {"dadaptation", "prodigyopt"}


@pytest.mark.parametrize("name", catalog._KEEP_OBJECTS)
def test_an_optimizer_that_is_listed_for_its_objects_keeps_them(name, monkeypatch):
    key = catalog._KEEP_OBJECTS[name]
    monkeypatch.delitem(catalog._KEEP_OBJECTS, name)
    with pytest.raises(UnsupportedValue, match=key):
        stepped(ALL[name], 0, 1)


@pytest.mark.parametrize("name", sorted(catalog._START_FROM_ZEROS))
def test_zeros_are_what_a_listed_optimizer_would_have_started_from(name):
    def run(made_ahead):
        torch.manual_seed(0)
        params = [torch.randn(3, 2, requires_grad=True) for _ in range(2)]
        optimizer = STOCK[name](params, **({"momentum": 0.9} if "SGD" in name else {}))
        for awake in (1, 2, 2):
            for param in params[:awake]:
                grad = torch.randn(3, 2)
                param.grad = grad.to_sparse(1) if "Sparse" in name else grad
            optimizer.step()
            if made_ahead:
                sleepers.fill_in(optimizer, lambda _: True)
                assert optimizer.state[params[1]]
        return bits(params)

    assert run(made_ahead=True) == run(made_ahead=False)


def settings_that_are_off():
    for name, kind in STOCK.items():
        for key, each in inspect.signature(kind).parameters.items():
            needs_more = key in ("capturable", "differentiable", "nesterov") or "Sparse" in name
            if type(each.default) in (bool, int, float) and not (each.default or needs_more):
                yield name, key, 0.5 if each.default is not False else True


@pytest.mark.parametrize(("name", "key", "value"), list(settings_that_are_off()))
def test_a_restore_refuses_just_the_settings_with_which_the_next_step_would_fail(name, key, value):
    def run(**options):
        return Run(with_scheduler(lambda _: None, functools.partial(STOCK[name], **options)))

    by_hand = run().train(1)
    by_hand.optimizer.param_groups[0][key] = value
    try:
        by_hand.train(1)
    except KeyError:
        with pytest.raises(ConfigError, match=key):
            run(**{key: value}).restore(run().train(1))
    else:
        assert run(**{key: value}).restore(run().train(1)).train(1).learned() == by_hand.learned()
