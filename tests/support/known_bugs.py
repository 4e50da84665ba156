"""Separates the assertion that an open bug violates from the assertions of a test's setup."""

from collections.abc import Iterator
from contextlib import contextmanager


class KnownBugError(Exception):
    """The `raises` of an expected failure. A plain AssertionError then fails the test."""


@contextmanager
def check_required_behavior() -> Iterator[None]:
    """Raise KnownBugError if an assertion in the block fails."""
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error
