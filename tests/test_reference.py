"""The reference's example of parts, and the fields that its tables name."""

import re

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.pages import DOCS, example


def test_the_example_of_parts_advances_each_part(tmp_path):
    config = swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="127.0.0.1:0")
    slices = {"first": slice(1000), "second": slice(1000, 2000)}
    names = {"swarmfill": swarmfill, "np": np, "config": config, "names": slices, "slices": slices}
    exec(example("reference.md", "Parts").replace(".join(", ".found("), names)
    with names["worker"] as worker:
        assert worker.commit(np.repeat([1.0, 2.0], 1000)).used
    layers = names["state"]["layers"]
    assert np.allclose(layers["first"], -0.0999) and np.allclose(layers["second"], -0.1998)


@pytest.mark.parametrize(
    ("header", "kind"),
    [
        ("`Update` field", swarmfill.Update),
        ("`Commit` field", swarmfill.Commit),
        ("call", swarmfill),
    ],
)
def test_the_tables_name_only_what_exists(header, kind):
    table = (DOCS / "reference.md").read_text().split(f"\n| {header} |")[1].split("\n\n")[0]
    listed = re.findall(r"`(\w+)", " ".join(row.split("|")[1] for row in table.splitlines()[2:]))
    known = getattr(kind, "__dataclass_fields__", {})
    assert listed and [name for name in listed if not (name in known or hasattr(kind, name))] == []
