"""What is kept between captures never hides a change."""

import pytest
import torch
from torch import nn

from swarmfill.errors import UnsupportedValue
from swarmfill.torch import TorchState
from tests.torch.state.boxes import Box


def set_data(change):
    return lambda content: setattr(content["w"], "data", change(content["w"].data))


CHANGES = {
    "written": lambda content: content["w"].add_(1),
    "replaced": lambda content: content.update(w=content["w"] + 1),
    "renamed": lambda content: content.update(v=content.pop("w")),
    "overlapped": lambda content: content.update(other=content["w"][0]),
    "moved": set_data(lambda data: data + 1),
    "turned": lambda content: content["w"].t_(),
    "reshaped": set_data(lambda data: data.view(1, 9)),
    "retyped": set_data(lambda data: data.view(torch.int64)),
    "conjugated": lambda content: content.update(w=content["w"].conj()),
    "shared": lambda content: content["w"].share_memory_().add_(1),
    "counted": lambda content: content.update(step=1),
}


def made():
    box = Box(step=0, other=torch.ones(3) * 1j, w=torch.arange(9.0).view(3, 3) * 1j)
    return box, TorchState(nn.Identity(), {"box": box})


def contents(state):
    capture = state.capture()
    return capture.describe(), [bytes(buffer) for buffer in capture.buffers()]


@pytest.mark.parametrize("change", CHANGES)
def test_each_capture_sees_what_has_changed(change):
    (box, state), (unread, reference) = made(), made()
    before = contents(state)
    CHANGES[change](box.content)
    CHANGES[change](unread.content)
    reference._layout.__init__(())
    after = contents(state)
    assert after == contents(reference) != before
    assert (after[0].tensors is before[0].tensors) == (after[0].tensors == before[0].tensors)


def test_a_tensor_that_turns_sparse_is_named():
    box, state = made()
    contents(state)
    box.content["w"] = box.content["w"].to_sparse()
    with pytest.raises(UnsupportedValue, match=r"'box\.w'.*sparse"):
        contents(state)


def test_views_are_reused_only_while_they_are_in_use():
    _, state = made()
    first = state.capture().buffers()[0]
    assert state.capture().buffers()[0] is first
    for _ in range(20):
        state.capture()
    assert state.capture().buffers()[0] is not first
