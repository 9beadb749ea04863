"""`model/twins.py`, and that the product's rule is the model's."""

import pytest

from model import twins
from model.twins import BASE, FOLLOWER, HIGH, LOW, Chooser, Setup
from tenfold.protocol.file.reading import Answer, Verdict, choose
from tests.protocol.versions import session, version


def test_a_confirmed_twin_is_dropped_only_if_a_holder_lies_and_no_notice_comes():
    assert twins.failure() == ""
    assert twins.drop(Setup(LOW, liars=1), overdue=True, noticed=False)


@pytest.mark.parametrize(
    ("rule", "failure"),
    [
        ("first-come", "both twins are confirmed"),
        ("followers", "dropped among honest holders"),
        ("notice", "dropped in spite of its notice"),
        ("wait", "dropped before its notice was overdue"),
        ("own-loser", "dropped before its notice was overdue"),
        ("count", "dropped among honest holders"),
    ],
)
def test_the_search_finds_a_fault_without_a_rule(rule, failure):
    assert twins.failure(rule) == failure


@pytest.mark.parametrize("followed", [LOW, HIGH])
@pytest.mark.parametrize(
    "chooser",
    [Chooser(), Chooser(overdue=True), Chooser(saved=LOW), *(Chooser(own=frozenset([own])) for own in (LOW, HIGH))],
)
def test_a_writer_chooses_as_the_model_does(followed, chooser):
    base = version(1)
    siblings = (version(2, saved=base, parent=base.id, editors={session(tag): 2}) for tag in (1, 2))
    headers = [base, *sorted(siblings, key=lambda header: header.id)]
    parent = headers[followed]
    headers.append(version(3, saved=base, parent=parent.id, editors=parent.editors | {session(3): 3}))
    own = [headers[number].id for number in chooser.own]
    for heard in (heard for heard in twins.all_answers() if len(heard) in (7, 8)):
        answers = []
        for share, held in enumerate(heard):
            copies = [(headers[number], share) for number in (BASE, *sorted(held))]
            known = {header.version: header for header, _ in copies}
            answers.append(Answer(bytes([share]), True, copies, known, headers[chooser.saved].version, 0))
        if any(0 < sum(number in held for held in heard) < 3 for number in (LOW, HIGH, FOLLOWER)) or (
            chooser.saved and not any(chooser.saved in held for held in heard)
        ):
            continue  # The model leaves out what happens to a version with too few shares.
        choice = choose(answers, more=True, overdue=chooser.overdue, writing=True, unconfirmed=own)
        chosen = headers.index(choice.header) if choice.verdict is Verdict.FOUND else twins.WAIT
        assert chosen == twins.choose(Setup(followed, 0), heard, chooser), heard
