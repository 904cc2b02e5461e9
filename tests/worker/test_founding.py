import pytest

import swarmfill


@pytest.mark.parametrize("terms", [{"size": 5000}, {"size": 2.5}, {"size": "3"}, {"step": 1.5}])
def test_a_run_that_could_never_start_is_refused_at_once(terms):
    with pytest.raises(swarmfill.ConfigError, match="Cannot found a run"):
        swarmfill.found({}, print, swarmfill.Config(credentials="missing"), **terms)
