"""`model/twins.py`, which runs the product's own rules, and that it fails without each of them."""

import pytest

from model import twins
from tests.simulation.planted import edit, swap


@pytest.mark.parametrize("higher", [twins.HIGH, twins.FOLLOWER], ids=["same number", "follower"])
def test_no_answers_make_the_rules_lose_a_confirmed_twin(higher):
    assert twins.Search((twins.LOW, higher)).failure() == ""


def rule(function, old, new):
    return edit(f"protocol.file.twins.{function}", old, new)


BUGS = {
    "a second twin is acknowledged": (
        edit("protocol.file.accept.acknowledges", "not has_twin(header, state.headers(), floor)", "True"),
        "both twins are confirmed",
    ),
    "a lost disk votes": (
        swap("protocol.file.accept.without_votes", lambda state: state),
        "dropped among honest holders",
    ),
    "a restart loses the vote": (
        edit("protocol.membership.adoption.adopt", "accept.with_votes(own, state)", "state"),
        "an older version is chosen",
    ),
    "the notice is not awaited": (
        rule("_beats", "not (overdue or lower.id in own)", "False"),
        "dropped before its notice was overdue",
    ),
    "the higher always wins": (
        rule("_beats", "if is_outvoted:", "if True:"),
        "dropped among honest holders",
    ),
    "seven answers are enough for the lower": (
        rule("_beats", "< TOTAL_SHARES", "< WRITE_QUORUM"),
        "an older version is chosen",
    ),
    "three holders decide": (rule("_verdicts", "return sum(", "return 1 + sum("), "dropped on the word of three"),
    "the loser is not kept": (rule("at_risk", "< WRITE_QUORUM", "< READ_QUORUM"), "dropped and not kept"),
    "stand-ins settle it": (rule("_beats", "w.stands_in and", "False and"), "dropped while its holders are away"),
    "a higher loser is not kept": (
        rule("at_risk", "floor < version", "floor < version < base.version"),
        "dropped in silence",
    ),
    "shares that are away are not awaited": (
        swap("protocol.file.twins.out_of_reach", lambda *_: []),
        "dropped in silence",
    ),
    "the winner does not fit beneath": (
        swap("protocol.file.accept._outranks", lambda *_: False),
        "the winner lacks shares",
    ),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_search_finds_a_planted_bug(bug):
    planted, failure = BUGS[bug]
    with planted():
        assert twins.failure() == failure
