"""A save's second round, among three liars and a copy of the device. Run it with `python -m model.notices`.

Like `twins.py`, it runs the product's own rules. A holder's history is an order of some of these events:

    v  the version arrives     w  its twin arrives     n  the version's notice arrives     c  a rival's claim is granted
    p  a late holder puts the version and its notice off, and answers "busy"    s  it stores both, and tells nobody

A notice that arrives after `p` is the one that the writer repeats.
The liars say yes to the writer. They show the rival only the twin, or only the base. For every set of seven honest
histories in which the writer's call returns, no seven grants may lead the rival to anything but that version.
"""

from functools import cache
from itertools import combinations, combinations_with_replacement, permutations
from typing import NamedTuple

from model.twins import BASE, FAULTS, FOLLOWER, HIGH, HOLDERS, LOW, QUORUM, START, answer, choice, repaired
from tenfold.format.crypto import Signer
from tenfold.format.statements import Claim, Notice
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FileState

RULES = {
    "notice": "a call returns only when seven holders have stored its notice",
    "in time": "those seven had granted no higher claim",
    "busy": "a holder that has put the notice off is not one of them, although it may store it later",
}
EVENTS = "vwncps"
SIGNER = Signer(bytes(32))
CLAIM = Claim.sign(SIGNER, 100, bytes(8))


class Holder(NamedTuple):
    acknowledged: bool
    vouched: bool
    """Its reply to the notice counts."""
    granted_with: FileState | None


@cache
def notice_of(version):
    return Notice.sign(SIGNER, version.version)


def holder_after(history, version, twin, without):
    state, acknowledged, vouched, granted_with = START, False, without == "notice", None
    notice = notice_of(version)
    for event in history:
        if event == "c":
            granted_with, state = state, accept.with_claim(state, CLAIM)
        elif event == "p":
            vouched |= without == "busy"
        elif event == "s":
            state = state if accept.is_superseded(state, version) else repaired(state, version)
            state = accept.with_notice(state, notice)
        elif event == "n":
            state = accept.with_notice(state, notice)
            vouched |= without == "in time" or accept.is_noticed_in_time(state, version.version)
        elif not accept.is_superseded(state, header := version if event == "v" else twin):
            state = repaired(state, header)
            acknowledged |= event == "v" and accept.acknowledges(state, version, 0)
    return Holder(acknowledged, vouched, granted_with)


def grant(state, share):
    told = answer(state, share)
    told.floor = state.floor()
    return told


def failure(version, twin, without=""):
    histories = (order for count in range(7) for order in permutations(EVENTS, count))
    holders = list(dict.fromkeys(holder_after(history, version, twin, without) for history in histories))
    granting = [holder for holder in holders if holder.granted_with]
    unheard = HOLDERS - QUORUM  # At worst, these have acknowledged and vouched.
    for heard in combinations_with_replacement(granting, QUORUM - FAULTS):
        votes = min(sum(holder.acknowledged for holder in heard), sum(holder.vouched for holder in heard))
        if votes + unheard + FAULTS < QUORUM:
            continue
        for lie in START, repaired(START, twin):
            states = [holder.granted_with for holder in heard] + [lie] * FAULTS
            if choice([grant(state, share) for share, state in enumerate(states)], overdue=True) in (twin, BASE):
                return "a confirmed version is dropped"
    return ""


def any_failure(without=""):
    pairs = (pair for twins in combinations((LOW, HIGH, FOLLOWER), 2) for pair in (twins, twins[::-1]))
    return max(failure(*pair, without) for pair in pairs)


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", any_failure(rule) or "safe")
