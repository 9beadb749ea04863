"""A quick run of `model/replays.py`. `python -m model.replays` is the long one."""

import pytest

from model.replays import BEAT, CLAIM, READ, RULES, WRITE, Setup, exhaust

FORKED_READS, FORKED_CLAIMS, FORKED_WRITES = (
    Setup(kind, forks=1, reopenings=0, rosters=0) for kind in (READ, CLAIM, WRITE)
)
BARRED_READ = Setup(READ, requests=1)
REOPENED_WRITE = Setup(WRITE, requests=1, rosters=0)
BARRED_WRITE = Setup(WRITE, requests=1, reopenings=0)
READMITTED_WRITE = Setup(WRITE, requests=1, losses=0, rosters=2)
HEARTBEAT = Setup(BEAT, requests=1, losses=2)

STORED, TWICE = "a refused write is stored", "a heartbeat is heard twice"
FAULTS = [
    ("random-tag", FORKED_READS, "a read is old"),
    ("random-tag", FORKED_CLAIMS, "a claim is revived"),
    ("random-tag", FORKED_WRITES, "a confirmed write is not stored"),
    ("epoch", HEARTBEAT, TWICE),
    ("numbers", HEARTBEAT, TWICE),
    ("servers-wait", HEARTBEAT, TWICE),
    ("highest-claim", FORKED_CLAIMS, "a claim is revived"),
    ("roster", BARRED_READ, "a barred key is served"),
    ("no-refusals", REOPENED_WRITE, STORED),
    ("no-refusals", BARRED_WRITE, STORED),
    ("no-refusals", READMITTED_WRITE, STORED),
]


@pytest.mark.parametrize("setup", dict.fromkeys(setup for _, setup, _ in FAULTS))
def test_no_replay_makes_an_answer_untrue(setup):
    result = exhaust(setup)
    assert (result.failure, result.trace) == ("", ())


@pytest.mark.parametrize(("rule", "setup", "failure"), FAULTS)
def test_the_search_finds_a_fault_without_a_rule(rule, setup, failure):
    assert exhaust(setup._replace(without=rule)).failure == failure


def test_every_rule_is_shown_to_be_needed():
    assert {rule for rule, _, _ in FAULTS} == set(RULES)
