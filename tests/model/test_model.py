"""Checks life_cycle.pml exhaustively with spin, as designed and with each rule removed."""

import pathlib
import re
import subprocess

import pytest

MODEL_PATH = pathlib.Path(__file__).with_name("life_cycle.pml")


def run_verifier(directory, *definitions):
    subprocess.run(["spin", *definitions, "-a", MODEL_PATH], cwd=directory, check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(["./pan", "-E", "-m100000", "-w24"], cwd=directory, capture_output=True, text=True).stdout


def test_design_keeps_the_promises(tmp_path):
    output = run_verifier(tmp_path)
    print(output)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "max search depth too small" not in output


@pytest.mark.parametrize("macro", sorted(set(re.findall(r"BREAK_[A-Z_]+", MODEL_PATH.read_text()))))
def test_removed_rule_breaks_a_promise(tmp_path, macro):
    assert "assertion violated" in run_verifier(tmp_path, f"-D{macro}")
