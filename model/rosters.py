"""Rosters and lists of quotas spread as patches, among liars and servers that come back old. Can either be undone?

The machines are the product's address books, and talk by its `spreading.py`. The keeper sets a quota, moves quotas out
of the roster, lowers that one, and revokes a key. An outdated copy of the keeper's folder raises the quota instead, and
signs on past the true serial. Liars have it all, and send any roster with any list, as patches or whole, to anyone.
A message that is lost or withheld is a step that is not taken.

    python -m model.rosters
"""

from collections import deque
from contextlib import nullcontext, suppress
from functools import cache
from itertools import permutations, product
from typing import NamedTuple
from unittest import mock

from model.search import Result, unwound
from tenfold.format.crypto import Signer
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.editions import Edition
from tenfold.protocol.membership.quotas import SECTION, QuotaList
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.group_messages import Changes, News

RULES = {
    "signed": "what patches make is checked for the cooperative's signature",
    "same-line": "and must descend from the roster here",
    "hash": "a list counts only if the roster has its hash",
    "no-waiting": "a roster is taken without its list",
    "keep-earlier": "the earlier quotas stay in force until the list comes",
    "keep-asking": "a server that lacks the list asks for it",
}
KEEPER, MEMBER, THIEF = Signer(bytes(32)), b"m" * 32, b"t" * 32
IN_PASS = 100
SERVERS, DEVICE = (0, 1), 2
_BULK = tuple(Signer(bytes([n]) * 32).key for n in range(1, 200))
"""Patches are kept only for a document that is large beside them."""


def _next(book, quota=None, **changes):
    quotas = book.quotas.changed(dict.fromkeys(_BULK, 1) | {MEMBER: quota}) if quota else book.quotas
    roster = book.roster.amended(quotas={}, sections={SECTION: quotas.root}, **changes)
    (book := book.copy()).advance(roster, roster.sign(KEEPER))
    book.quotas = quotas
    return book


@cache
def _signed():
    """The true line, and the outdated copy's last."""
    first = Roster(KEEPER.key, 1, (), revoked=_BULK, quotas={MEMBER: 50})
    line = [AddressBook(first, first.sign(KEEPER))]
    for quota in 50, 10:
        line.append(_next(line[-1], quota))
    line.append(_next(line[-1], revoked=(*_BULK, THIEF)))
    return line, _next(_next(_next(line[1], 99)))


class Machine(NamedTuple):
    book: AddressBook
    quota: int
    """That of the last roster that it had together with its list."""

    @property
    def name(self):
        return self.book.roster_raw, self.book.quotas.edition.name, self.quota


def _started(file, *, is_server=True):
    book = AddressBook(Roster.verify(file, KEEPER.key), file)
    book.needs_quotas = is_server
    return book


def _told(machine, news):
    book = machine.book.copy()
    with suppress(Refusal):
        spreading.take(book, news)
    return Machine(book, machine.quota if book.lacks_quotas else book.quota_of(MEMBER, IN_PASS))


def _asked(machine, other):
    if not spreading.wants(machine.book, other.book.roster.serial):
        return machine
    return _told(machine, spreading.reply(other.book, spreading.question(machine.book)))


def _lies(book):
    """Each with the serial that it must bring the machine to. A rival is only tried once it would undo something."""
    line, rival = _signed()
    forged = Edition(line[-1].roster.amended(revoked=()).sign(Signer(THIEF)))
    rosters = [(one.roster.serial, one.edition) for one in line] + [(0, forged)]
    rosters += [(0, rival.edition)] * (not book.roster.line <= rival.roster.line)
    lists = [None, *(one.quotas.edition for one in (line[1], line[2], rival))]
    for (which, (serial, roster)), (its_list, listed) in product(enumerate(rosters), enumerate(lists)):
        quotas = listed.patches_from(book.quotas.edition.name) if listed else ()
        for how, base in enumerate((book.edition.name, b"", line[1].edition.name)):
            news = News(99, changes=Changes(b"", None, 0, roster.patches_from(base), quotas))
            yield (which, its_list, how), news, serial * (how < 2)


def _alone(machine):
    """What liars and faults make of a machine, each with the least serial that it may then have."""
    serial = machine.book.roster.serial
    for lie, news, least in _lies(machine.book):
        yield ("lie", *lie), _told(machine, news), max(serial, least)
    for old in _signed()[0][: serial - 1] if machine.book.needs_quotas else ():
        yield ("comes back old", old.roster.serial), _told(Machine(_started(old.file()), 0), News()), old.roster.serial
        for keys, disk in permutations((old.file(), machine.book.file())):
            (book := _started(keys)).restore(disk)
            yield ("one folder is old", old.roster.serial), machine._replace(book=book), serial


def _steps(state, known):
    for n, machine in enumerate(state):
        if (n, machine.name) not in known:
            known[n, machine.name] = list(_alone(machine))
        yield from ((n, *step) for step in known[n, machine.name])
        for other in set(range(len(state))) - {n}:
            newest = max(machine.book.roster.serial, state[other].book.roster.serial)
            yield n, ("asks", other), _asked(machine, state[other]), newest


def _fault(machine, least):
    line, _ = _signed()
    book = machine.book
    if book.roster_raw not in [one.roster_raw for one in line]:
        return "a false roster is taken"
    if book.roster.serial < least:
        return "a true roster is not taken"
    quota = book.quota_of(MEMBER, IN_PASS)
    true = line[book.roster.serial - 1].quota_of(MEMBER, IN_PASS)
    if book.needs_quotas and (quota > machine.quota or (quota != true and not book.lacks_quotas)):
        return "a lowered quota is dodged"
    return ""


def _never_settles(state):
    """With no more lies, each must get the newest roster, and each server its list if either has that."""
    newest = max(machine.book.roster.serial for machine in state)
    has_list = any(state[n].book.roster.serial == newest and not state[n].book.lacks_quotas for n in SERVERS)
    state = list(state)
    for n, other in [*permutations(range(len(state)), 2)] * 2:
        state[n] = _asked(state[n], state[other])
    return any(one.book.roster.serial < newest or (has_list and one.book.lacks_quotas) for one in state)


def _without(rule):
    take, advance = spreading.take, AddressBook.advance

    def take_any_list(book, raw):
        book.quotas = QuotaList(Edition(raw))
        return True

    def take_both_or_none(book, news):
        take(trial := book.copy(), news)
        return not trial.lacks_quotas and take(book, news)

    def forget(book, roster, raw):
        advance(book, roster, raw)
        book.quotas = QuotaList() if book.lacks_quotas else book.quotas

    return {
        "": nullcontext(),
        "signed": mock.patch("tenfold.protocol.membership.roster.verify"),
        "same-line": mock.patch.object(Roster, "continues", return_value=True),
        "hash": mock.patch.object(AddressBook, "take_quotas", take_any_list),
        "no-waiting": mock.patch.object(spreading, "take", take_both_or_none),
        "keep-earlier": mock.patch.object(AddressBook, "advance", forget),
        "keep-asking": mock.patch.object(spreading, "wants", lambda book, serial: serial > book.roster.serial),
    }[rule]


def exhaust(without=""):
    first = _signed()[0][0].file()
    start = tuple(Machine(_started(first, is_server=n in SERVERS), 50) for n in (*SERVERS, DEVICE))
    visited, queue = {tuple(one.name for one in start)}, deque([(start, None)])
    known = {}
    with _without(without):
        while queue:
            state, path = queue.popleft()
            if _never_settles(state):
                return Result(len(visited), 0, "a machine never catches up", unwound(path))
            for n, step, machine, least in _steps(state, known):
                if fault := _fault(machine, least):
                    return Result(len(visited), 0, fault, unwound((path, (n, *step))))
                after = (*state[:n], machine, *state[n + 1 :])
                if (name := tuple(one.name for one in after)) not in visited:
                    visited.add(name)
                    queue.append((after, (path, (n, *step))))
    return Result(len(visited), 0)


if __name__ == "__main__":
    for rule in "", *RULES:
        result = exhaust(rule)
        print(f"without {rule or 'nothing'}: {result.count} states, {result.failure or 'all is well'}", *result.trace)
