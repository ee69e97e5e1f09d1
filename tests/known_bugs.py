"""Marks the tests of the bugs that the README lists as known issues.

    @known_bugs.expect_failure("X15: commits stop while one member restarts and another is down")
    def test_example(cluster):
        ...                                  a failure here fails the test
        with known_bugs.check_promise():
            assert ...                       a failure here is expected, and a success fails the test
"""

import contextlib

import pytest


class KnownBug(AssertionError):
    pass


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownBug, reason=reason)


@contextlib.contextmanager
def check_promise():
    try:
        yield
    except AssertionError as error:
        raise KnownBug(str(error)) from error
