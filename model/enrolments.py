"""A member's enrolment passes from registrar to registrar while they are away. `python -m model.enrolments`

It runs the product's own rules (`protocol/membership/enrolment.py`) in every order. All ten founders are told to leave,
and ten newcomers take their places. A copier or leaver may miss three answers. Three of the newcomers lie: they show a
thief's key with any date, and have the member's only while a leaver asks. At some moment the keeper's key is stolen,
and from then on the thief can make any honest server copy the false key. In each state a successor asks all.
"""

from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from model.keepers import FIRST, signer
from tenfold.format.deed import Pass, Role
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.membership import enrolment
from tenfold.protocol.membership.enrolment import Enrolment, Inherited, believed, copied, is_handed_over
from tenfold.protocol.membership.placement import free_spot
from tenfold.protocol.membership.roster import Roster, ServerEntry

LOST, FORGED = "the member is shut out", "the thief is let in"
ENROLLED_S, COPIED_S, STOLEN_S, LATER_S = 10, 20, 30, 40
TRUE = Enrolment(Pass.issue(FIRST, Role.MEMBER, signer("member").key).raw, signer("own").key, b"", 0, ENROLLED_S)
FALSE = replace(TRUE, own_key=signer("thief").key, time_s=ENROLLED_S + 1)
KEYS = [signer(f"server {number}").key for number in range(20)]
FOUNDERS, LYING, HONEST = KEYS[:10], KEYS[10 : 10 + LIARS], KEYS[10 + LIARS :]


class Setup(NamedTuple):
    leaver_needs: int = WRITE_QUORUM
    founders: int = WRITE_QUORUM
    """The honest ones that have the enrolment."""
    keeps_date: bool = False
    """A copy has its sources' time."""


class State(NamedTuple):
    """Servers of one kind are alike, so they are only counted."""

    founders: int
    copies: int = 0
    false_copies: int = 0
    is_stolen: bool = False
    late_copies: int = 0


def _roster():
    entries = []
    for key in KEYS:
        entries.append(ServerEntry(key, "", 1, "", key.hex(), free_spot(entries)))
    first = Roster(FIRST.key, 1, tuple(entries[:10]))
    return first.amended(servers=tuple(replace(one, retired=one.key in FOUNDERS) for one in entries))


def _reports(setup, state, roster, lies):
    def copy(source, now_s):
        return source if setup.keeps_date else copied(source, roster, now_s)

    reports = {key: [TRUE] for key in FOUNDERS[: state.founders]} | dict.fromkeys(LYING, lies)
    for at, key in enumerate(HONEST):
        true = [copy(TRUE, COPIED_S if at < state.copies else LATER_S)] * (at < state.copies + state.late_copies)
        reports[key] = true + [copy(FALSE, LATER_S)] * (at < state.false_copies)
    return reports


def _own_keys(reports, roster, stolen_at_s=None):
    return [one.own_key for one in believed(reports, roster, Inherited(), stolen_at_s).get(TRUE.member, ())]


def successors(setup, state, roster):
    reports = _reports(setup, state, roster, [TRUE, FALSE])
    seen, pairs = _own_keys(reports, roster), {key: {one.pair for one in told} for key, told in reports.items()}
    yield state._replace(is_stolen=True)
    if TRUE.own_key in seen and state.copies + state.late_copies < len(HONEST):
        kind = "late_copies" if state.is_stolen else "copies"
        yield state._replace(**{kind: getattr(state, kind) + 1})
    if (state.is_stolen or FALSE.own_key in seen) and state.false_copies < len(HONEST):
        yield state._replace(false_copies=state.false_copies + 1)
    for missed in range(LIARS + 1) if state.founders else ():
        heard = {
            key: told for key, told in _reports(setup, state, roster, []).items() if key not in FOUNDERS[1:][:missed]
        }
        if TRUE.own_key not in _own_keys(heard, roster) or is_handed_over(TRUE, roster, pairs, ()):
            yield state._replace(founders=state.founders - 1)


def failures(setup):
    """A copy from after the theft does not count, by design. `take-over` then names the member as needing a key."""
    found, states, stack, roster = set(), {State(setup.founders)}, [State(setup.founders)], _roster()
    with mock.patch.object(enrolment, "WRITE_QUORUM", setup.leaver_needs):
        while stack:
            state = stack.pop()
            reports = _reports(setup, state, roster, [FALSE])
            if TRUE.own_key not in _own_keys(reports, roster):
                found.add(LOST)
            if FALSE.own_key in _own_keys(reports, roster, STOLEN_S if state.is_stolen else None):
                found.add(FORGED)
            stack += (fresh := set(successors(setup, state, roster)) - states)
            states |= fresh
    return found


if __name__ == "__main__":
    for setup in Setup(), Setup(leaver_needs=WRITE_QUORUM - 1), Setup(keeps_date=True), Setup(founders=4):
        print(setup, ", ".join(failures(setup)) or "ok")
