"""The rules of a rename over a file, as pure functions of rows and headers. `pointers.py` describes its steps.

| The deciding file's header | The rename is |
|---|---|
| A pointer to the heir, or one that has ended | Done: the heir has the name, and the other row stands for nothing |
| Any other pointer with the rename's turn or a later one, or a closed one | Called off, or its rows are out of date |
| `CALLED_OFF` with its turn or a later one | Called off |
| Anything else | Open: each row stands for itself, and either outcome can follow |
"""

from typing import NamedTuple

from tenfold.client.directory.entry import MAX_POINTERS, Entry, Renaming, mark_of
from tenfold.client.directory.names import fold
from tenfold.format import pointer
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Succession(NamedTuple):
    """What a rename that is done has made of the replaced entry's caps."""

    leads_on: bool
    """They lead to the heir. Otherwise they have stopped working."""
    ended: bool
    """Its own file has become a pointer. Otherwise that lives on under another name, or is lost."""
    turn: int
    is_needed: bool = False
    """Another pointer may still lead through its file."""


class Pair(NamedTuple):
    """The two rows of a rename, without their marks."""

    old: Entry
    heir: Entry
    decider: Cap
    name: str
    """The one that the heir has if the rename is done."""

    def is_done(self, section: bytes) -> bool:
        return has_passed(section, self.heir)

    def shown(self, section: bytes) -> list[Entry]:
        """What the two rows stand for, given the pointer that the deciding file is, if any."""
        if not self.is_done(section):
            return [self.old, self.heir]
        # Older pointers lead through the deciding file, whether or not they have been turned.
        succession = Succession(section != pointer.ENDED, self.decider == self.old.cap, self.old.turn)
        return [inherited(self.old, self.heir, succession).but(name=self.name)]


def marked(old: Entry, heir: Entry, decider: int, turn: int, *, keeps_name: bool) -> tuple[Entry, Entry]:
    def mark(row: Entry, other: Entry) -> Entry:
        fields = Renaming(fold(other.name), turn=turn, is_heir=row is heir, decider=decider, keeps_name=keeps_name)
        return row.but(renaming=fields)

    return mark(old, heir), mark(heir, old)


def pair(one: Entry, other: Entry | None) -> Pair | None:
    """None if the marks do not match, which only a faulty writer can bring about. They then mean nothing."""
    if not ((mark := one.renaming) and other and not other.hidden):
        return None
    old, heir = (other, one) if mark.is_heir else (one, other)
    if (old, heir) != marked(old, heir, mark.decider, mark.turn, keeps_name=mark.keeps_name):
        return None
    if mark.decider >= len(old.caps) or not old.counted:
        return None
    name = heir.name if mark.keeps_name else old.name
    return Pair(old.but(renaming=None), heir.but(renaming=None), old.caps[mark.decider], name)


def next_turn(old: Entry, heir: Entry, decider: Header) -> int:
    return max(old.turn, heir.turn, _last_turn(decider)) + 1


def is_open(decider: Header, turn: int) -> bool:
    return _last_turn(decider) < turn and not pointer.is_closed(decider)


def may_turn(header: Header, turn: int) -> bool:
    return pointer.turn_of(header) < turn and not pointer.is_closed(header)


def has_passed(section: bytes, heir: Entry) -> bool:
    """Whether a deciding file that is this pointer has given its name to the heir."""
    return section == pointer.ENDED or bool(heir.cap and pointer.leads_to(section, heir.cap))


def stays(old: Entry, succession: Succession) -> bool:
    """Whether the replaced file is kept as one of the name's pointers."""
    is_wanted = old.given or not old.pointers or succession.is_needed
    return succession.leads_on and succession.ended and is_wanted and len(old.pointers) < MAX_POINTERS


def inherited(old: Entry, heir: Entry, succession: Succession) -> Entry:
    """The heir with the pointers of the name that it takes, ahead of its own."""
    passed = (*old.pointers, *old.caps[: stays(old, succession)]) if succession.leads_on else ()
    if not passed:
        return heir
    pointers = tuple(dict.fromkeys([*passed, *heir.pointers]))[:MAX_POINTERS]
    was = heir.was or (() if heir.may_be_known or heir.register else old.was)
    heir = heir.but(by_name=(heir.by_name or old.by_name) and not (heir.has_bare_cap or old.has_bare_cap))
    heir = heir.but(pointer_given=heir.pointer_given or old.pointer_given or old.given)
    marks = {mark_of(cap.index) for cap in (*heir.caps[:1], *pointers)}
    heir = heir.but(ids=tuple({one.key: one for one in (*heir.ids, *old.ids) if one.key in marks}.values()))
    return heir.but(pointers=pointers, turn=succession.turn, was=was, predecessor=_predecessor(old, succession))


def _predecessor(old: Entry, succession: Succession) -> bytes:
    """A file that lives on under another name is passed over, so that this name keeps no key of it."""
    if succession.ended and old.pointers and isinstance(name := old.pointers[0], WriteCap):
        return pointer.naming_predecessor(name, old.write_cap)
    return old.predecessor


def _last_turn(header: Header) -> int:
    return max(pointer.turn_of(header), int.from_bytes(header.section(Tag.CALLED_OFF)))
