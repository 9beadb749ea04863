"""Missing disks come back after newcomers have taken the founders' slots. Do the files of their era come back too?

The moves are those of the product's planner, and what a joiner then knows is for its `Reach` to say. A recall is a join
like any other, so `protocol.py` and `reaches.py` show that it cannot cause a stale read. This checks that endorsers
agree to it, that it ends, and what it lets liars take.
"""

from functools import cache
from itertools import product
from typing import NamedTuple
from unittest import mock

from model.search import Result
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import LIARS, READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import eras, succession
from tenfold.protocol.membership.eras import Reach
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.membership.view import NO_SLOT, Council, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Seen

RULES = {
    "asked-back": "former holders are invited to slots again if they would make seven that reach back",
    "endorsed": "an endorser lets such a one unseat a preferred holder that answers",
    "own-poll": "but only if its own poll shows the same",
}
ERA = 1
SLOTS = range(TOTAL_SHARES)
_MOST_MOVES = 4 * TOTAL_SHARES


class Case(NamedTuple):
    """The roster prefers the newcomers, and then the founders that have kept their slots."""

    taken: int
    """How many slots newcomers have."""
    moved: int
    """So many of the former holders last held another former holder's slot, as stand-ins."""
    early: int
    """So many had lost their slots before the era ended, and may have missed its last saves."""
    gone: int
    """So many are away."""


def _key(n):
    return bytes([n])


def _founder(slot):
    return _key(TOTAL_SHARES + slot)


@cache
def _view(holders):
    tenures = tuple(Tenure(Tenure(0, key).next_number(0, ERA), key) for key in holders)
    return View(tuple(map(Term, tenures)), tenures, (Council(0, holders),))


class Group:
    def __init__(self, case, without):
        self.without = without
        self.holders = [_key(slot) if slot < case.taken else _founder(slot) for slot in SLOTS]
        self.council = [*self.holders, *map(_founder, range(case.taken))]
        self.reaches = {_key(slot): Reach(slot, ERA, ERA) for slot in range(case.taken)}
        for slot in range(case.gone, TOTAL_SHARES):
            last = case.taken - 1 - (slot - case.gone) if slot < case.gone + case.moved else slot
            sealed = 0 if case.taken - case.early <= slot < case.taken else ERA
            self.reaches[_founder(slot)] = Reach(last, 0, sealed)
        self.aims = {}
        self.trace = []

    @property
    def view(self):
        return _view(tuple(self.holders))

    def answers(self):
        return {
            key: Seen(0, 0, 0, 0, 0, None, kept=reach.slot, since=reach.since, aim=self.aims.get(key, NO_SLOT))
            for key, reach in self.reaches.items()
        }

    def vouched(self):
        return eras.vouched_since(ERA, (self.reaches[key].since for key in self.holders))

    def invitation(self):
        council = [ServerEntry(key, "", 1, "") for key in self.council]
        with mock.patch.object(eras, "recalled", (lambda *_: {}) if self.without == "asked-back" else eras.recalled):
            return next(iter(succession.plan(self.view, council, self.answers(), (), {})), None)

    def is_endorsed(self, slot, asker, answers):
        """As `server/membership/endorsing.py` decides it, for an incumbent that answers and wants to stay."""
        incumbent, place = self.holders[slot], self.council.index
        if place(incumbent) >= TOTAL_SHARES and place(asker) < place(incumbent):
            return True
        if self.without == "endorsed" or incumbent not in answers or not answers[incumbent].since:
            return False
        return self.without == "own-poll" or eras.recalled(self.view, answers).get(slot) == asker

    def join(self, slot, key):
        self.trace.append(("join", key[0], slot))
        self.reaches[key] = self.reaches[key].after_join(slot, self.vouched(), ERA, stayed=self.holders[slot] == key)
        self.holders[slot] = key

    def settle(self):
        """What goes wrong, if anything, before there is nothing left to do."""
        for _ in range(_MOST_MOVES):
            for slot, key in enumerate(self.holders):
                if self.vouched() < self.reaches[key].since:
                    self.join(slot, key)
            if not (change := self.invitation()):
                return ""
            self.aims = {change.server: change.slot}
            if not self.is_endorsed(change.slot, change.server, self.answers()):
                return "an invitation is refused for ever"
            self.aims = {}
            self.join(change.slot, change.server)
        return "slots move for ever"


def cases():
    for taken, moved, early, gone in product(range(TOTAL_SHARES + 1), repeat=4):
        if 2 * moved + gone <= taken and early + gone <= taken:
            yield Case(taken, moved, early, gone)


def _honest_failure(group, case):
    placed = set(group.holders)
    if failure := group.settle():
        return failure
    if set(group.holders) != placed:
        return "the newcomers do not get their slots back"
    knowing = TOTAL_SHARES - case.gone - case.early
    is_back = not any(group.reaches[key].since for key in group.holders)
    if is_back != (knowing >= WRITE_QUORUM):
        return "an era returns on too few" if is_back else "the old files stay away"
    return ""


def _liars_failure(group, case):
    """Three more councillors claim to be former holders of the slots that no honest one would come back to."""
    liars = {_key(2 * TOTAL_SHARES + slot): slot for slot in range(min(LIARS, case.taken))}
    honest = sum(not reach.since for reach in group.reaches.values())
    group.council += liars
    group.reaches |= {key: Reach(slot, 0, ERA) for key, slot in liars.items()}
    answers = group.answers()
    # An endorser stops at the first answers that will do, and the liars are quick.
    order = [*liars, *(key for key in reversed(answers) if key not in liars)]
    for (key, slot), heard in product(liars.items(), range(len(order))):
        polled = {one: answers[one] for one in (*order[: heard + 1], group.holders[slot])}
        if honest < READ_QUORUM and group.is_endorsed(slot, key, polled):
            return "a liar takes a slot"
    return ""


def exhaust_recalls(without=""):
    count = 0
    for count, case in enumerate(cases(), 1):
        for check in _honest_failure, _liars_failure:
            if failure := check(group := Group(case, without), case):
                return Result(count, 0, f"{failure}, in {case}", tuple(group.trace))
    return Result(count, 0)
