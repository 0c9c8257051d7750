"""Tests of the bugs in docs/reference/known-issues.md."""

import pytest


class BugShown(AssertionError):
    """The system broke the promise that the test is about, as opposed to a failed set-up."""


def expect(condition, message):
    """Asserts the promise that a known bug breaks."""
    if not condition:
        raise BugShown(message)


def known_bug(what, strict=True):
    """Marks a test as expected to fail in `expect`. Any other failure still fails it.

    A strict test also fails once it passes, so that a fix must remove the mark. Only a bug that
    does not show every time is not strict.
    """
    return pytest.mark.xfail(reason=what, raises=BugShown, strict=strict)
