"""How a member stays one when the keeper who invited them is replaced. `model/keepers.py` checks these rules.

That keeper can derive the key of the member's invitation. But a member also has an *own key*, which follows from the
secret that they made on joining.

1. Once there are trustees, each device *enrols* that key with its member's *registrars*: the council of the group in
   which the member's id falls. They note when it came, and never forget or replace an enrolment.
2. The successor asks all servers. An enrolment counts if four registrars had it before the key was stolen, so three
   liars can neither invent nor backdate one. Of several, the last counts: the member has joined anew.
3. The successor's roster names the list of these *inherited* members, which every server keeps. A former keeper's pass
   then admits only a member on that list, who signs with the own key. The list also vouches for their names.
4. A new registrar copies the enrolments that count. The copy is as of the day on which it is made, since whoever has
   the keeper's key can pass for four registrars and name any date. Their date only says which key is a member's last.
"""

import bisect
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from functools import cached_property
from statistics import mode
from typing import Annotated, Self

import msgspec

from tenfold.format.authors import is_badge, name_in
from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import PASS_BYTES, Pass
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.membership.keepers import KeeperTerm, Key, TimeS
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster

MAX_MEMBERS = 120_000
"""Their list has to fit in one message."""
AUTHORS = "authors"
"""The roster's section with the root of a hash tree over the list."""
_MARK_BYTES = 16

Badge = Annotated[bytes, msgspec.Meta(max_length=128)]
Marks = Annotated[bytes, msgspec.Meta(max_length=MAX_MEMBERS * _MARK_BYTES)]


class Enrolment(msgspec.Struct, frozen=True, array_like=True):
    """With the pass and the badge, so that a successor can rebuild a lost list of members."""

    admission: Annotated[bytes, msgspec.Meta(min_length=PASS_BYTES, max_length=PASS_BYTES)]
    own_key: Key
    badge: Badge
    term: KeeperTerm
    time_s: TimeS
    first_s: TimeS | None = None
    """In a copy, the time that its sources gave."""

    @property
    def member(self) -> bytes:
        return Pass.parse(self.admission).key

    @property
    def pair(self) -> bytes:
        return self.member + self.own_key

    @property
    def since_s(self) -> int:
        return self.time_s if self.first_s is None else self.first_s

    def counts(self, roster: Roster, inherited: "Inherited | None", stolen_at_s: int | None = None) -> bool:
        """The roster's list has settled the enrolments of earlier terms. If it is lost, they are judged once more."""
        if inherited and inherited.has(self.member, self.own_key):
            return True
        thefts_s = stolen_at_s, *(one.stolen_at_s for one in roster.successions if one.term > self.term)
        is_timely = all(theft_s is None or self.time_s < theft_s for theft_s in thefts_s)
        return is_timely and (self.term >= roster.term or not inherited)


class Inherited:
    """Sorted hashes: of each member with their own key, and as far as there is room, of those two with their name."""

    def __init__(self, marks: bytes = b"") -> None:
        self.marks = marks
        self.digest = tagged_hash("inherited", marks)

    @classmethod
    def of(cls, enrolments: Iterable[Enrolment], keepers: Sequence[bytes] = ()) -> Self:
        """It vouches only for a name that one of those keepers has signed."""
        listed = list(enrolments)
        named = (one for one in listed if not one.badge or is_badge(one.badge, one.member, *keepers))
        authors = [author_mark(one.member, one.own_key, name_in(one.badge)) for one in named]
        members = [_mark(one.member, one.own_key) for one in listed]
        return cls(b"".join(sorted(members + authors[: max(0, MAX_MEMBERS - len(members))])))

    def has(self, member: bytes, own_key: bytes) -> bool:
        return self._position(_mark(member, own_key)) is not None

    @property
    def root(self) -> bytes:
        return self._tree[-1][0]

    def path_to(self, mark: bytes) -> tuple[int, bytes] | None:
        """Its position and its path, for `root_of`. None unless it is in the list."""
        if (at := self._position(mark)) is None:
            return None
        return at, b"".join(level[at >> height ^ 1] for height, level in enumerate(self._tree[:-1]))

    def _position(self, mark: bytes) -> int | None:
        starts = range(0, len(self.marks), _MARK_BYTES)
        at = bisect.bisect_left(starts, mark, key=lambda start: self.marks[start : start + _MARK_BYTES])
        return at if self.marks.startswith(mark, at * _MARK_BYTES) else None

    @cached_property
    def _tree(self) -> list[list[bytes]]:
        leaves = [self.marks[at : at + _MARK_BYTES] for at in range(0, len(self.marks), _MARK_BYTES)]
        tree = [leaves + [bytes(_MARK_BYTES)] * ((1 << len(leaves).bit_length()) - len(leaves))]
        while len(below := tree[-1]) > 1:
            tree.append([_node(below[at], below[at + 1]) for at in range(0, len(below), 2)])
        return tree


def root_of(mark: bytes, position: int, path: bytes) -> bytes:
    for height, at in enumerate(range(0, len(path), _MARK_BYTES)):
        other = path[at : at + _MARK_BYTES]
        mark = _node(other, mark) if position >> height & 1 else _node(mark, other)
    return mark


def author_mark(member: bytes, own_key: bytes, name: str) -> bytes:
    return tagged_hash("inherited-author", member + own_key + name.encode())[:_MARK_BYTES]


def _mark(member: bytes, own_key: bytes) -> bytes:
    return tagged_hash("inherited-member", member + own_key)[:_MARK_BYTES]


def _node(left: bytes, right: bytes) -> bytes:
    return tagged_hash("inherited-node", left + right)[:_MARK_BYTES]


def registrars(roster: Roster, member: bytes) -> tuple[bytes, ...]:
    return roster.placement.councillors(Group.of(member, roster.placement.bits))


def enough_of(registrars: int) -> int:
    """How many must have an enrolment before the device leaves it at that."""
    return max(WRITE_QUORUM, 2 * registrars // 3)


def copied(counting: Enrolment, roster: Roster, now_s: int) -> Enrolment:
    return msgspec.structs.replace(counting, term=roster.term, time_s=now_s, first_s=min(now_s, counting.since_s))


def is_handed_over(
    enrolment: Enrolment, roster: Roster, pairs: Mapping[bytes, Container[bytes]], excused: Container[bytes]
) -> bool:
    """Whether seven registrars have it, or all if there are fewer, without those that leave or can take no copy."""
    staying = [key for key in registrars(roster, enrolment.member) if key not in excused]
    return sum(enrolment.pair in pairs.get(key, ()) for key in staying) >= min(WRITE_QUORUM, len(staying))


def believed(
    reports: Mapping[bytes, Iterable[Enrolment]], roster: Roster, inherited: Inherited | None, stolen_at_s: int | None
) -> dict[bytes, list[Enrolment]]:
    """By member, oldest first, the enrolments that count among those which each server has reported.

    `inherited` is the roster's own list, unless no server has it.
    The pass and the badge, which give a rebuilt list its quotas and names, are those that most servers have.
    """
    heard: defaultdict[tuple[bytes, bytes], dict[bytes, Enrolment]] = defaultdict(dict)
    for server, enrolments in reports.items():
        for one in enrolments if server not in roster.barred else ():
            member, counts = one.member, one.counts(roster, inherited, stolen_at_s)
            if counts and roster.has_sat(server, Group.of(member, roster.placement.bits)):
                heard[member, one.own_key].setdefault(server, one)
    found: defaultdict[bytes, list[Enrolment]] = defaultdict(list)
    for (member, own_key), by_server in heard.items():
        copies = sorted(by_server.values(), key=lambda one: one.since_s)
        admission, badge = mode((one.admission, one.badge) for one in copies)
        if inherited and inherited.has(member, own_key):
            found[member].append(Enrolment(admission, own_key, badge, copies[len(copies) // 2].term, 0))
        elif len(copies) > LIARS:
            found[member].append(msgspec.structs.replace(copies[LIARS], admission=admission, badge=badge))
    return {member: sorted(own, key=lambda one: one.since_s) for member, own in found.items()}
