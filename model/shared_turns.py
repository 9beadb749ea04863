"""A save whose own notice is late is covered by a later version's. Run it with `python -m model.shared_turns`.

A turn carries several versions, and the last one's notice ends it. That may overtake an earlier notice, which then
comes after a rival's claim. `Saver._is_covered` lets the earlier call return all the same.

As in `notices.py`, a holder's history is an order of some of these events, under the product's own rules:

    v  the version arrives     f  its follower arrives     w  a twin of either arrives
    n  the covering notice arrives     c  a rival's claim is granted

The version's own notice never arrives, and turns play no part: a claim may be granted at any time. Three liars say yes
to the writer, and show the rival only the twin or the base. If the call returns, the rival must build on its edit.
"""

from itertools import combinations_with_replacement, permutations
from typing import NamedTuple

from model.notices import CLAIM, SIGNER, grant
from model.twins import BASE, FAULTS, FOLLOWER, HIGH, HOLDERS, LOW, QUORUM, START, choice, repaired, signed
from tenfold.format.statements import Notice
from tenfold.protocol.file import accept, twins
from tenfold.protocol.file.state import FileState

RULES = {
    "notice": "seven acknowledgements of both versions are not enough: seven must store the later one's notice",
    "in time": "those seven had granted no higher claim",
    "built on": "the covering version is built on this one, and is not just another of its turn",
}


class Holder(NamedTuple):
    acknowledged: frozenset[str]
    vouched: bool
    granted_with: FileState | None


def following(header, tag):
    return signed(header.sequence + 1, twins.tag_of(header)[0], tag, parent=header.id, saved=BASE.version)


def holder_after(history, headers, without):
    cover = BASE if without == "built on" else headers["f"]
    state, acknowledged, vouched, granted_with = START, set(), without == "notice", None
    for event in history:
        if event == "c":
            granted_with, state = state, accept.with_claim(state, CLAIM)
        elif event == "n":
            state = accept.with_notice(state, Notice.sign(SIGNER, cover.version))
            vouched |= without == "in time" or accept.is_noticed_in_time(state, cover.version)
        elif not accept.is_superseded(state, header := headers[event]):
            state = repaired(state, header)
            acknowledged |= {event} if accept.acknowledges(state, header, 0) else set()
    return Holder(frozenset(acknowledged), vouched, granted_with)


def failure(version, twin, without=""):
    headers = {"v": version, "f": following(version, 6), "w": twin}
    histories = (order for count in range(6) for order in permutations("vfwnc", count))
    holders = dict.fromkeys(holder_after(history, headers, without) for history in histories)
    unheard = HOLDERS - QUORUM  # At worst, these have acknowledged and vouched.
    for heard in combinations_with_replacement([one for one in holders if one.granted_with], QUORUM - FAULTS):
        acknowledgements = (sum(event in holder.acknowledged for holder in heard) for event in "vf")
        if min(*acknowledgements, sum(holder.vouched for holder in heard)) + unheard + FAULTS < QUORUM:
            continue
        for lie in START, repaired(START, twin):
            states = [holder.granted_with for holder in heard] + [lie] * FAULTS
            base = choice([grant(state, share) for share, state in enumerate(states)], overdue=True)
            if base and twins.tag_of(version) not in base.editors:
                return "a confirmed edit is dropped"
    return ""


def any_failure(without=""):
    """The twin has the version's number, or follows one that has, or is a second follower of the version."""
    pairs = (
        (version, twin)
        for version, other in ((LOW, HIGH), (HIGH, LOW))
        for twin in (other, FOLLOWER, following(other, 7), following(version, 7))
    )
    return next(filter(None, (failure(*pair, without) for pair in pairs)), "")


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", any_failure(rule) or "safe")
