"""The benchmark that bounds a sync's processor time still runs, and can fail."""

import pytest

from benchmarks.group import sync


@pytest.mark.parametrize("precision", ["bfloat16", "float32"])
def test_it_fails_only_above_its_bound(precision, capsys):
    small = ["--values", "100000", "--repeats", "1", "--precision", precision]
    sync.main([*small, "--most-ms", "inf"])
    assert "portable" in capsys.readouterr().out
    with pytest.raises(SystemExit, match="A sync takes"):
        sync.main([*small, "--most-ms", "-1"])
