"""A sync runs no more Python for having more parts, and stores what it always has."""

import copy
import random
import sys

import pytest

from swarmfill.outer.excuses import Excuse
from swarmfill.outer.judging import judge
from swarmfill.outer.medians import Medians, Offered
from swarmfill.outer.offers import Work
from swarmfill.outer.screening import Claim, Memory
from swarmfill.outer.unsent import Unsent
from swarmfill.state import codec


def lines_run(work):
    count = 0

    def trace(*_):
        nonlocal count
        count += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return count


def test_a_screening_and_its_encoding_run_as_many_lines_for_any_number_of_parts():
    def lines(parts):
        offer = Offered(1.0, 4)
        memory, claims = Memory.of(parts), dict.fromkeys("ab", Claim(offer, True, offer))
        memory.plain()
        return lines_run(lambda: codec.encode(judge(memory, 0, claims).memory.plain()))

    assert lines(1000) == lines(10)


def test_so_does_a_look_at_the_whole_state():
    torch = pytest.importorskip("torch")
    from swarmfill.torch import StreamingDiLoCo

    def lines(parts):
        model = torch.nn.Linear(100, 100)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        state = StreamingDiLoCo(model, optimizer, inner_steps=parts).state
        assert len(state.capture().buffers()) == parts
        return lines_run(lambda: state.capture().buffers())

    assert lines(1000) < 1.1 * lines(10)


def test_the_parts_kept_views_lie_among_the_others_in_order_and_follow_an_adoption():
    torch = pytest.importorskip("torch")
    from swarmfill.torch import StreamingDiLoCo

    model = torch.nn.ParameterList([torch.randn(40), torch.randn(5, 7).T, torch.randn(3)])
    model[1].requires_grad = model[2].requires_grad = False
    optimizer = torch.optim.SGD([model[0]], 0.1)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=4, precision=torch.float32)
    synced = replica._synced
    for _ in range(2):
        capture = replica.state.capture()
        wanted = [each.detach().contiguous().numpy().tobytes() for each in capture.tensors()]
        assert [bytes(each) for each in capture.buffers()] == wanted
        new = (torch.randn(20).numpy().data.cast("B") for _ in synced.names)
        synced.adopt(dict(zip(synced.names, new, strict=True)))


def test_the_medians_have_the_bytes_of_a_plain_list_through_any_changes():
    rng, plain = random.Random(1), [Offered()] * 20
    medians = Medians(plain)
    for _ in range(500):
        part = rng.randrange(len(plain))
        plain[part] = size = Offered(rng.choice([0.0, 1.0, rng.random()]), rng.randrange(300))
        medians, floor = medians.with_part(part, size), Offered(rng.random(), 3)
        assert [*medians] == plain and medians.largest == max(plain)
        assert [*medians.at_least(floor)] == [max(each, floor) for each in plain]
        assert medians.at_least(floor).largest == max(*plain, floor)
        assert codec.encode(medians.listed) == codec.encode([list(each) for each in plain])
    stored = Memory(medians).plain()
    assert Memory.of(len(plain), codec.decode(codec.encode(stored))) == Memory(medians)
    assert codec.encode(copy.deepcopy(stored)) == codec.encode(stored)


@pytest.mark.parametrize("parts", [1, 8, 9, 70])
def test_unsent_work_adds_up_as_each_part_would_alone(parts):
    rng, unsent, plain = random.Random(parts), Unsent(parts), [Work()] * parts
    for _ in range(200):
        work = Work(1, rng.random(), 1, Excuse(*(rng.random() for _ in Excuse._fields)), 2.0)
        carried = rng.choice([0, rng.getrandbits(parts)])
        unsent.add(work, carried)
        plain = [each if carried >> at & 1 else each.plus(work) for at, each in enumerate(plain)]
        part = rng.randrange(parts)
        unsent[part] = plain[part] = Work()
        assert [unsent[at] for at in range(parts)] == plain
        assert bool(unsent) == any(each.steps for each in plain)
