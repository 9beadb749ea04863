"""Who holds a group's ten slots. A slot is a share number, and always belongs to exactly one server.

Every part of a view only ever rises, so views merge in any order and nobody has to agree on anything.
`quorum.py` says when a view can be relied on, and `certificates.py` when a peer's view is believed.
"""

import enum
import hashlib
from functools import cached_property
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.keepers import Signature as Signature
from tenfold.protocol.membership.placement import COUNCIL_SIZE, Group
from tenfold.protocol.membership.roster import Key, Roster
from tenfold.protocol.wire.features import PROTOCOL_7

NO_SLOT = -1
NO_VIEW = -1
"""In place of a request's stamp: the reply is to have no view, since other holders send theirs."""
MAX_COUNCILS = 32
MAX_FORMER = 2 * TOTAL_SHARES
_GENERATION_SHIFT = 32
_ERA_SHIFT = 22
ERAS = 1 << (_GENERATION_SHIFT - _ERA_SHIFT)

Number = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
Era = Annotated[int, msgspec.Meta(ge=0, lt=ERAS)]
Slot = Annotated[int, msgspec.Meta(ge=0, lt=TOTAL_SHARES)]
SlotOrNone = Annotated[int, msgspec.Meta(ge=NO_SLOT, lt=TOTAL_SHARES)]
_TEN = msgspec.Meta(min_length=TOTAL_SHARES, max_length=TOTAL_SHARES)


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class Certificate(Record, frozen=True):
    """Servers' signatures. They hold for `group` and for the groups that it later splits into."""

    group: Group
    signatures: Annotated[tuple[tuple[Key, Signature], ...], msgspec.Meta(max_length=8)]


class Tenure(Record, frozen=True):
    """One server's spell in a slot. It has one certificate as a bid and another as a holder; a founder's has none."""

    number: Number
    """Its high bits are its generation, so any tenure of a later generation outranks it. Then comes its era."""
    server: Key
    certificate: Certificate | None = None

    @property
    def rank(self) -> tuple[int, bytes]:
        return self.number, self.server

    @property
    def generation(self) -> int:
        return self.number >> _GENERATION_SHIFT

    @property
    def era(self) -> int:
        return (self.number >> _ERA_SHIFT) % ERAS

    def next_number(self, generation: int, era: int) -> int:
        return max(self.number + 1, max(self.generation, generation) << _GENERATION_SHIFT | era << _ERA_SHIFT)


class Term(Record, frozen=True):
    """One run of a server within a tenure. Each start is a new run, because its disk may have gone back in time."""

    tenure: Tenure
    run: Number = 0
    nonce: Number = 0
    certificate: Certificate | None = None

    @property
    def rank(self) -> tuple[int, bytes, int, int]:
        return self.tenure.number, self.tenure.server, self.run, self.nonce


class Stage(enum.IntEnum):
    """What a council's certificate says."""

    UNSTAGED = 0
    """The founders' council, or one from before `protocol-7`. Anyone may drop those before it."""
    NAMED = 1
    """It serves beside those before it."""
    ALONE = 2
    """It has all that was published without it, so those before it may be dropped."""


class Council(Record, frozen=True):
    """The servers that remember a group's view, as drawn from the roster with this serial, which is its generation."""

    serial: Number
    members: Annotated[tuple[Key, ...], msgspec.Meta(min_length=1, max_length=COUNCIL_SIZE)]
    certificate: Certificate | None = None
    stage: Stage = Stage.UNSTAGED

    @classmethod
    def of(cls, roster: Roster, group: Group) -> Self:
        stage = Stage.NAMED if PROTOCOL_7 in roster.features else Stage.UNSTAGED
        return cls(roster.serial, roster.placement.councillors(group), None, stage)


class View(msgspec.Struct, frozen=True, array_like=True, dict=True):
    bids: Annotated[tuple[Term, ...], _TEN]
    """For each slot, the highest term that anyone has asked for. No lower term's word counts toward a save."""
    holders: Annotated[tuple[Tenure, ...], _TEN]
    """For each slot, the highest tenure whose server has caught up."""
    councils: Annotated[tuple[Council, ...], msgspec.Meta(min_length=1, max_length=MAX_COUNCILS)]
    """Oldest first. There are several only while one hands over to the next."""

    @classmethod
    def first(cls, roster: Roster, group: Group) -> Self:
        """The view with which the grid was founded. Every other view is above it."""
        members = roster.founding.councillors(group.at(roster.founding.bits)[0])
        holders = tuple(Tenure(0, key) for key in members[:TOTAL_SHARES])
        return cls(tuple(Term(holder) for holder in holders), holders, (Council(0, members),))

    @cached_property
    def stamp(self) -> int:
        """A short name for the bids, the councils and the era, never 0."""
        return _name(([bid.rank for bid in self.bids], [(c.serial, c.members) for c in self.councils], self.era))

    @cached_property
    def era(self) -> int:
        """It rises when the group starts afresh, having lost too many disks to know its files. See `eras.py`.

        Generations that a holder has left behind have no say, because revoked keys can still sign for them.
        """
        newest = max(holder.generation for holder in self.holders)
        tenures = *self.holders, *(bid.tenure for bid in self.bids)
        return max(tenure.era for tenure in tenures if tenure.generation >= newest)

    @cached_property
    def mark(self) -> int:
        """A short name for the whole view."""
        return _name((self.stamp, [holder.rank for holder in self.holders]))

    @cached_property
    def servers(self) -> tuple[bytes, ...]:
        """The holders' keys, by share number."""
        return tuple(holder.server for holder in self.holders)

    @cached_property
    def bidders(self) -> tuple[bytes, ...]:
        """Whose word can count, by share number. A bidder differs from the holder only while it takes over."""
        return tuple(bid.tenure.server for bid in self.bids)

    @cached_property
    def newcomers(self) -> frozenset[bytes]:
        """The bidders that have no certificate yet for holding their slots."""
        return frozenset(bidder for bidder, holder in zip(self.bidders, self.servers, strict=True) if bidder != holder)

    @cached_property
    def everyone(self) -> tuple[bytes, ...]:
        """Holders, bidders and councillors, once each."""
        councillors = (member for council in self.councils for member in council.members)
        return tuple(dict.fromkeys((*self.servers, *self.bidders, *councillors)))

    def slot_of(self, key: bytes) -> int:
        return self.servers.index(key) if key in self.servers else NO_SLOT

    def merged(self, other: "View") -> "View":
        """What both know. This very object, if the other adds nothing."""
        bids = tuple(b if b != a and b.rank > a.rank else a for a, b in zip(self.bids, other.bids, strict=True))
        holders = tuple(
            b if b != a and b.rank > a.rank else a for a, b in zip(self.holders, other.holders, strict=True)
        )
        by_serial = {council.serial: council for council in self.councils}
        for council in other.councils:
            if not (own := by_serial.get(council.serial)) or own.stage < council.stage is Stage.ALONE:
                by_serial[council.serial] = council
        oldest = max(self.councils[0].serial, other.councils[0].serial)
        councils = tuple(by_serial[serial] for serial in sorted(by_serial) if serial >= oldest)
        same = (bids, holders, councils) == (self.bids, self.holders, self.councils)
        return self if same else View(bids, holders, councils)

    def includes(self, other: "View") -> bool:
        return self is other or self.merged(other) is self

    def with_bid(self, slot: int, term: Term) -> "View":
        return self.merged(replace(self, bids=(*self.bids[:slot], term, *self.bids[slot + 1 :])))

    def with_holder(self, slot: int, tenure: Tenure) -> "View":
        return self.merged(replace(self, holders=(*self.holders[:slot], tenure, *self.holders[slot + 1 :])))

    def only(self, slot: int) -> "View":
        """With the lowest possible value for every other part, which needs no certificate and changes no view."""
        nobody = Tenure(0, bytes(32))
        least = View((Term(nobody),) * TOTAL_SHARES, (nobody,) * TOTAL_SHARES, (Council(0, (nobody.server,)),))
        return least.with_bid(slot, self.bids[slot]).with_holder(slot, self.holders[slot])

    def with_council(self, council: Council) -> "View":
        return self.merged(replace(self, councils=(*self.councils, council)))

    def handed_to(self, council: Council) -> "View":
        """Without the councils before this one."""
        return self.merged(replace(self, councils=(council,)))


def _name(parts: object) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(parts)).digest()[:8]) >> 1 | 1


class Standing(Record, frozen=True):
    """What a server says of its place in a group, with every answer that may count toward a quorum."""

    slot: SlotOrNone
    witness: bool
    """It has caught up under the highest bid for its slot."""
    stamp: int
    roster: int = 0
    """The serial of its roster."""
    addresses: int = 0
    """The digest of the changes of address that it knows."""
    view: View | None = None
    """Sent only when the request's stamp was another, and not `NO_VIEW`."""
    since: Era = 0
    """It knows of everything that its slot has acknowledged in this era and the later ones."""
    former: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_FORMER)] = ()
    """If it lacks some of its share of the file: servers that the view no longer names, and that may have shares."""
