"""What a worker that comes back learns of its last offers."""

from swarmfill.outer.counted import Counted


def test_a_name_that_was_forgotten_never_passes_for_one_whose_offer_did_not_count():
    counted = Counted()
    for sync in range(20_000):
        counted.note(sync, [f"spot+{sync}", "stays"])
    counted = Counted(stored := counted.stored())
    assert len(stored) < 100_000
    assert all(counted.has(f"spot+{sync}", sync) for sync in range(20_000))
    assert not any(counted.has(f"spot+{sync}", sync + 1) for sync in range(18_000, 20_000))
    assert counted.has("stays", 19_999) and not counted.has("new", 19_999)


def test_its_bytes_do_not_depend_on_the_order_of_the_names():
    one, other = Counted(), Counted()
    one.note(3, "ab")
    other.note(3, "ba")
    assert one.stored() == other.stored() != Counted().stored() == b""
