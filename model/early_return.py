"""Histories that undo a save which returned before its notice was stored. Run it with `python -m model.early_return`.

X is the save, and Y a higher twin from a copy of its device. Each history is played once as a design that returns early
allows it: the device dies, and its notice reaches nobody. It is then played as the product allows it, once for each set
of seven holders that may have confirmed the notice. Liars confirm everything and keep nothing of X. Repair is stalled.
At the end a writer hears the holders, and chooses its base.

Like `twins.py`, it runs the product's own rules: for storing, voting, joining, refuting and choosing. These are single
histories and no search, so they show that a design fails, and not that the product is safe. `notices.py` searches the
second round, and `journal/seven-notices.md` describes the designs.

Three of the histories need four holders that deny X. Those that a design does not wait for do so honestly, and liars
make up the rest. So each further acknowledgement costs the adversary one more liar, and no more.
"""

from functools import partial
from itertools import combinations

from msgspec.structs import replace

from model import one_round
from model.notices import SIGNER, grant
from model.twins import BASE, HIGH, HOLDERS, LOW, QUORUM, START, choice, repaired
from tenfold.format.statements import Notice
from tenfold.protocol.file import accept, twins
from tenfold.protocol.membership import adoption, refutation
from tenfold.protocol.wire.group_messages import History, Past

X, Y = LOW, HIGH
NOTICE = Notice.sign(SIGNER, X.version)
SLOTS = range(HOLDERS)
DENIERS = range(6, HOLDERS)
KEPT, UNAVAILABLE, CONFLICT, LOST = "kept", "unavailable", "left as a conflict", "silently lost"

DESIGNS = {
    "permits": "any seven",
    "a named nine": "eight of a named nine",
    "any nine": "any nine",
    "all ten": "all ten",
}
"""The rule of `one_round.py` by which each returns."""


class Group:
    """The ten holders as the device dies. The last `missed` lack X, and the `liars` come just before those."""

    def __init__(self, liars, missed, noticed=()):
        self.liars = range(HOLDERS - missed - liars, HOLDERS - missed)
        self.states = [repaired(START, X) if slot < self.liars.start else START for slot in SLOTS]
        honest = (slot for slot in SLOTS if accept.acknowledges(self.states[slot], X, 0))
        self.acknowledging = {*honest, *self.liars}
        for slot in set(noticed).difference(self.liars):
            self.states[slot] = accept.with_notice(self.states[slot], NOTICE)
        self.emptied, self.silent = set(), set()
        self.away = {}
        """The disks of the holders that have a stand-in."""

    def send_twin(self):
        """Even holders with the notice get it, since it may have come between the write and the notice."""
        self.states = [repaired(state, Y) for state in self.states]

    def _join(self, slot, sources):
        told = [self.states[source] for source in sources]
        self.states[slot] = accept.without_votes(adoption.adopt(START, BASE.index, told, all_verified=True))

    def stand_in(self, slot, sources):
        self.away[slot] = self.states[slot]
        self._join(slot, sources)

    def come_back(self, slot):
        self.states[slot] = accept.with_votes_of(self.away.pop(slot), self.states[slot], returning=True)

    def lose_disk(self, slot):
        """The holder knows it, and catches up from all nine others."""
        self.emptied.add(slot)
        self._join(slot, _others(slot))

    def _past(self, slot):
        """What `server/membership/doubts.py` answers about X."""
        state = self.states[slot]
        if state.floor() >= X.version or state.find(X.id, 0):
            return Past.MAYBE
        return Past.LOST if slot in self.emptied else Past.NEVER

    def settle_doubts(self):
        heard = {bytes([slot]): History(0, self._past(slot)) for slot in SLOTS}
        if refutation.is_refuted(tuple((0, key) for key in heard), heard, ()):
            self.states = [accept.without_doubt(state, X) for state in self.states]

    def fate(self):
        """What the next writer does with X, once a notice is overdue."""
        heard = (slot for slot in SLOTS if slot not in self.silent)
        answers = [replace(grant(self.states[slot], slot), stands_in=slot in self.away) for slot in heard]
        base = choice(answers, overdue=True)
        if base in (X, None):
            return KEPT if base else UNAVAILABLE
        return CONFLICT if X in twins.displaced(base, answers, BASE.version) else LOST


def _others(slot):
    return [other for other in SLOTS if other != slot]


def blind_joins(group, crashed=3):
    """Six that have X are away. Stand-ins for those that crashed join from the other four. The rest then return."""
    for slot in range(crashed):
        group.stand_in(slot, DENIERS)


def refuted_doubts(group):
    """Four that have X lose their disks in turn. They adopt X as a doubt, and then ask whether it was ever saved."""
    for slot in range(4):
        group.lose_disk(slot)
    group.settle_doubts()


def four_denials(group):
    """Y arrives. It is the first twin at those that missed X, and the liars say the same of themselves."""
    group.send_twin()


def lost_votes(group, disks):
    """Y arrives second. Holders then lose their disks in turn, and their votes against Y with them."""
    group.send_twin()
    for slot in range(disks):
        group.lose_disk(slot)


def flipped_votes(group, absences):
    """Y arrives second. One lying spare stands in for holders in turn, and hands each a vote against X."""
    group.send_twin()
    for slot in range(absences):
        group.stand_in(slot, _others(slot))
        group.states[slot] = replace(group.states[slot], votes=twins.Votes((X.version,)))
        group.come_back(slot)


COUNTEREXAMPLES = {
    # The history, how many holders lie, and how many missed X.
    ("permits", "blind joins"): (partial(blind_joins, crashed=4), 1, 3),
    ("permits", "refuted doubts"): (refuted_doubts, 1, 3),
    ("a named nine", "blind joins"): (blind_joins, 2, 2),
    ("a named nine", "refuted doubts"): (refuted_doubts, 2, 2),
    # Only for a writer that lacks this design's own rule for twins, as the product's do.
    ("a named nine", "four denials"): (four_denials, 2, 2),
    ("any nine", "blind joins"): (blind_joins, 3, 1),
    ("any nine", "refuted doubts"): (refuted_doubts, 3, 1),
    ("any nine", "four denials"): (four_denials, 3, 1),
    ("any nine", "lost votes"): (partial(lost_votes, disks=6), 0, 1),
    ("any nine", "flipped votes"): (partial(flipped_votes, absences=3), 0, 1),
    ("all ten", "lost votes"): (partial(lost_votes, disks=7), 0, 0),
    ("all ten", "flipped votes"): (partial(flipped_votes, absences=4), 0, 0),
}


def played(history, liars, missed, noticed=()):
    group = Group(liars, missed, noticed)
    history(group)
    return group


def fate_after_early_return(design, history, liars, missed):
    """None if the call would not have returned."""
    group = played(history, liars, missed)
    return group.fate() if one_round.confirms(DESIGNS[design], group.acknowledging) else None


def fates_after_notices(history, liars, missed, notices=QUORUM):
    return {played(history, liars, missed, noticed).fate() for noticed in combinations(SLOTS, notices)}


if __name__ == "__main__":
    for (design, name), faults in COUNTEREXAMPLES.items():
        early, waited = fate_after_early_return(design, *faults), " or ".join(sorted(fates_after_notices(*faults)))
        print(f"{design:13}{name:15}{early:19} after seven notices: {waited}")
