"""A short seeded run on a real cluster."""

import pathlib
import re
import subprocess
import sys


def test_seeded_faults_break_no_promise():
    result = subprocess.run([sys.executable, pathlib.Path(__file__).with_name("campaign.py"), "--seeds=1",
                             "--duration-s=30"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert re.search(r"^[1-9]\d* faults:", result.stdout, re.MULTILINE)
    assert re.search(r"^1 progress windows:", result.stdout, re.MULTILINE)
    assert "put 201" in result.stdout and "get 200" in result.stdout
