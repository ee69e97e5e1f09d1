"""An empty argument, as from an unset shell variable, is a usage error and never counts as absent."""

import pytest

from harness import run_fta


@pytest.mark.parametrize("arguments, cause", [
    (["tape", "ls", "--pool", ""], "--pool"),
    (["tape", "ls", "--pool=", "--json"], "--pool"),
    (["tape", "ls", "--library", ""], "--library"),
    (["tape", "add", "--library", "library-0", "--count", "1", "--pool", ""], "--pool"),
    (["class", "set", "/raw", ""], "argument 4"),
    (["queue", "requests", "--user", ""], "--user"),
    (["deletes", "--user", ""], "--user"),
    (["drive", "down", "drive-0", ""], "argument 4"),
    (["cluster", "kill", ""], "argument 3"),
])
def test_empty_value_is_a_usage_error(tmp_path, arguments, cause):
    result = run_fta(*arguments, "--dir", tmp_path, check=False)
    assert result.returncode == 2 and "the value is empty" in result.stderr and cause in result.stderr
