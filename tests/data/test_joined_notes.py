"""Notes about one batch add up when they are concatenated."""

from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill import Sampler
from swarmfill.data.batch_notes import decode_notes

NOTES = st.lists(st.tuples(st.integers(0, 2), st.booleans(), st.lists(st.integers(0, 9))))


@settings(derandomize=True, deadline=None)
@given(NOTES, st.integers(0, 200), st.binary(max_size=4))
def test_concatenated_notes_blame_all_that_any_of_them_blames(notes, at, noise):
    joined = b"".join(Sampler.put_back(step, faulty=f, samples=s) for step, f, s in notes)
    decoded = decode_notes(joined)
    assert decoded.keys() == {step for step, _, _ in notes}
    for step, note in decoded.items():
        own = [each[1:] for each in notes if each[0] == step]
        assert note.faulty == any(faulty or samples for faulty, samples in own)
        assert {*note.samples} == {index for _, samples in own for index in samples}
    assert len(decode_notes(joined[:at] + noise + joined[at + 1 :])) <= len(notes)
