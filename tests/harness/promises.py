"""The assertion that a reproduction makes, and the marks for one that still fails."""

import pytest


class BrokenPromiseError(AssertionError):
    """The behavior under test is wrong. A failed set-up raises any other exception."""


known_bug = pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="known bug")
intermittent_bug = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=False, reason="known bug that depends on timing"
)


def check_promise(condition, message):
    if not condition:
        raise BrokenPromiseError(message)


def check_equal(actual, expected):
    check_promise(actual == expected, f"expected {expected!r}; got {actual!r}")


def require_timing(condition, reason):
    """Skips the test if a step has missed its time window, as it can on a busy machine."""
    if not condition:
        pytest.skip(reason)
