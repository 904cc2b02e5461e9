"""The stories with bad data, outages and broken workers."""

import logging

import pytest

from tests.outer.bad_data_stories import BadDataStory


@pytest.mark.parametrize("seed", range(12))
def test_each_sample_ends_as_used_proven_bad_skipped_on_request_or_owed(seed, caplog):
    caplog.set_level(logging.ERROR, "swarmfill")
    BadDataStory(seed).play()
