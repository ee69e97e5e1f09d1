"""The growth criterion of bench/soak.py, on synthetic readings of a 30-minute run."""

import importlib
import pathlib

import pytest

DURATION_S = 1800
QUARTER_S = DURATION_S // 4
MEMORY = "memory_bytes:tape-0.ftad"
BASE_BYTES = 25e6  # GROWTH_LIMITS allows 4.6 MB more.
BURST_BYTES = 10e6


@pytest.fixture
def list_failures(monkeypatch):
    monkeypatch.syspath_prepend(pathlib.Path(__file__).resolve().parents[2] / "bench")
    soak = importlib.import_module("soak")

    def check_series(name, get_value):
        """`get_value` maps a reading's time in seconds, a multiple of 0.25, to the value of the metric `name`."""
        samples = [[{name: get_value(start_s + index * soak.SAMPLE_INTERVAL_S / soak.READING_COUNT)}
                    for index in range(soak.READING_COUNT)] for start_s in range(0, DURATION_S, soak.SAMPLE_INTERVAL_S)]
        if not name.startswith(("memory_bytes:", "descriptors:")):
            samples = [[sample[0], *[{}] * (soak.READING_COUNT - 1)] for sample in samples]
        return soak.check_samples(samples)

    return check_series


def get_level_bytes(time_s):
    """A constant with a burst of one reading every 30 s."""
    return BASE_BYTES + BURST_BYTES * (time_s % 30 == 1)


@pytest.mark.parametrize("get_bytes", [
    pytest.param(get_level_bytes, id="periodic_bursts"),
    pytest.param(lambda time_s: BASE_BYTES + BURST_BYTES * (time_s == 1500), id="one_burst_in_the_last_quarter"),
    pytest.param(lambda time_s: get_level_bytes(time_s) * min(1, time_s / QUARTER_S), id="first_quarter_growth")])
def test_level_memory_is_accepted(list_failures, get_bytes):
    assert list_failures(MEMORY, get_bytes) == []


@pytest.mark.parametrize("backend_bytes, period_s, is_accepted", [
    (4.1e6, 90, True), (4.6e6, 90, False), (8e6, 90, False), (4.2e6, 2.5, False), (4.2e6, 0.25, False)])
def test_only_rare_backends_of_the_status_connections_size_are_accepted(list_failures, backend_bytes, period_s,
                                                                        is_accepted):
    failures = list_failures("memory_bytes:catalog-1.postgres",
                             lambda time_s: 17.2e6 + backend_bytes * (time_s >= 1350 and time_s % period_s == 0))
    assert (failures == []) == is_accepted


@pytest.mark.parametrize("get_added_bytes", [
    pytest.param(lambda time_s: 10e6 * time_s / QUARTER_S, id="linear_leak"),
    pytest.param(lambda time_s: 8e6 * (time_s >= 1400), id="step"),
    pytest.param(lambda time_s: 15e6 * max(0, time_s - 1680) / 120, id="late_leak"),
    pytest.param(lambda time_s: 15e6 * (1505 <= time_s < 1520), id="peak_of_15_s"),
    pytest.param(lambda time_s: 15e6 * time_s / QUARTER_S * (time_s % 30 == 1), id="growing_bursts"),
    pytest.param(lambda time_s: 8e6 * time_s / QUARTER_S + 40e6 * (1000 <= time_s < 1010), id="leak_after_a_peak"),
    pytest.param(lambda time_s: 8e6 * (time_s >= 1780), id="late_step_below_the_bursts"),
    pytest.param(lambda time_s: 8e6 * (1505 <= time_s < 1507), id="peak_of_2_s"),
    pytest.param(lambda time_s: 15e6 * time_s / QUARTER_S * (time_s % 150 == 1), id="rare_growing_bursts")])
def test_memory_growth_is_rejected(list_failures, get_added_bytes):
    failures = list_failures(MEMORY, lambda time_s: get_level_bytes(time_s) + get_added_bytes(time_s))
    assert failures and all(MEMORY in failure for failure in failures)


@pytest.mark.parametrize("name, base_value, growth_per_quarter", [
    ("descriptors:buffer-0.ftad", 50, 35), ("dead_bytes", 400e6, 100e6), ("unarchived_bytes", 20e6, 45e6),
    ("table_bytes:files", 2e6, 150e3), ("index_bytes:segments", 2e6, 150e3)])
def test_other_metric_is_rejected_only_if_it_grows(list_failures, name, base_value, growth_per_quarter):
    assert list_failures(name, lambda _: base_value) == []
    failures = list_failures(name, lambda time_s: base_value + growth_per_quarter * time_s / QUARTER_S)
    assert failures and all(name in failure for failure in failures)
