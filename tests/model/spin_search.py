"""Searches all states of a Promela model with spin."""

import pathlib
import re
import subprocess


def list_break_macros(model_path):
    return sorted(set(re.findall(r"BREAK_[A-Z_]+", model_path.read_text())))


def get_model_path(name):
    return pathlib.Path(__file__).with_name(name)


def run_verifier(model_path, directory, macros):
    subprocess.run(["spin", *(f"-D{macro}" for macro in macros), "-a", model_path], cwd=directory, check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(["./pan", "-E", "-m100000", "-w24"], cwd=directory, capture_output=True, text=True).stdout


def assert_no_violation(model_path, directory, macros=()):
    output = run_verifier(model_path, directory, macros)
    print(output)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "max search depth too small" not in output


def assert_violation(model_path, directory, macros):
    output = run_verifier(model_path, directory, macros)
    assert "assertion violated" in output and "invalid array index" not in output
