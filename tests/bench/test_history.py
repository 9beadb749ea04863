"""Cutting a large file's history into regions hides no wrong answer from the checker."""

import os

import pytest

from bench.scale.history import REGION_BYTES, FileHistory, check_bytes
from tests.history.record import Call, Outcome

OLD = os.urandom(3 * REGION_BYTES + 5)
AT = REGION_BYTES - 10
NEW = OLD[:AT] + b"x" * 20 + OLD[AT + 20 :]


def write(start_s, sequence):
    return Call(
        "f",
        "a",
        "write",
        start_s,
        AT,
        data=b"x" * 20,
        end_s=start_s + 1,
        outcome=Outcome.DONE,
        version=(sequence, "v"),
        size=len(OLD),
    )


def read(start_s, answer):
    return Call("f", "b", "read", start_s, 0, len(OLD), answer, end_s=start_s + 1, outcome=Outcome.DONE)


def violations(writes, reads):
    history = FileHistory(len(OLD))
    history.writes, history.reads = writes, reads
    return history.violations(OLD)


def test_right_answers_pass():
    calls = [write(10, 5), read(1, OLD), read(10.5, OLD), read(10.6, NEW), read(20, NEW)]
    assert not violations(calls[:1], calls[1:])
    assert not list(check_bytes(OLD, calls))


@pytest.mark.parametrize("wrong", [read(20, OLD), read(1, NEW), read(20, NEW[:REGION_BYTES] + OLD[REGION_BYTES:])])
def test_stale_early_and_half_applied_answers_are_caught_both_ways(wrong):
    assert violations([write(10, 5)], [wrong])
    assert list(check_bytes(OLD, [write(10, 5), wrong]))


def test_a_short_answer_is_caught():
    assert violations([], [read(1, OLD[:REGION_BYTES])])


def test_a_version_that_goes_back_is_caught_across_regions():
    later = write(20, 4)
    later.offset = 2 * REGION_BYTES
    assert violations([write(10, 5), later], [])
