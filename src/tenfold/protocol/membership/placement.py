"""Which servers a file prefers.

Storage indexes fall into groups by their first bits, and groups and servers are points on a ring. A group ranks
the servers by distance divided by capacity. So a server's part of the data roughly follows its capacity, a new server
changes no ranking except by entering it, and a server only ever deals with its neighbours. `balance.py` makes the
parts exact.

On a single ring, the servers that a storm happens to leave in one stretch would have to supply the repair of all their
groups at once, and find room for it among themselves. So each quarter of the groups has a ring of its own, with the
servers in another order. Grids that were founded with one ring keep it.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Annotated, Self

import msgspec

from tenfold.format.chunks import TOTAL_SHARES

if TYPE_CHECKING:
    from tenfold.protocol.membership.roster import ServerEntry

BUCKET_BITS = 16
COUNCIL_SIZE = 21
ZONE_SHARES = 3
ZONE_COUNCILLORS = 7

_RING = 1 << 64
_STEPS = 0x9E3779B97F4A7C15, 0x6A09E667F3BCC909, 0xBB67AE8584CAA73B, 0x4D82B446159F360F
"""For each ring, the part of a turn from one spot to the next: the golden ratio, √2, √3 and (√13 - 3) / 2.

Their multiples spread evenly round a ring, however many of them are taken.
"""
RINGS = len(_STEPS)
_Place = tuple[int, int]
"""A server's point on one ring, and its capacity."""
_SMALL_DISK = 0.75
"""As a part of the mean."""


def bucket_of(index: bytes) -> int:
    """A bucket is the first bits of a storage index: the finest unit of placement and of digests."""
    return int.from_bytes(index[:2])


def prefix_of(index: bytes, bits: int) -> int:
    return (index[0] << 8 | index[1]) >> (BUCKET_BITS - bits)


class Group(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """The storage indexes whose first `bits` bits are `prefix`."""

    bits: Annotated[int, msgspec.Meta(ge=0, le=BUCKET_BITS)]
    prefix: Annotated[int, msgspec.Meta(ge=0)]

    def __post_init__(self) -> None:
        if self.prefix >> self.bits:
            raise ValueError("a group's prefix is longer than its bits")

    def __str__(self) -> str:
        return f"{self.prefix}/{1 << self.bits}"

    @classmethod
    def of(cls, index: bytes, bits: int) -> Self:
        return cls(bits, prefix_of(index, bits))

    @property
    def lo(self) -> int:
        """The first of its buckets."""
        return self.prefix << (BUCKET_BITS - self.bits)

    @property
    def hi(self) -> int:
        return (self.prefix + 1) << (BUCKET_BITS - self.bits)

    def holds(self, index: bytes) -> bool:
        return self.lo <= bucket_of(index) < self.hi

    def covers(self, other: "Group") -> bool:
        return self.lo <= other.lo and other.hi <= self.hi

    def at(self, bits: int) -> list["Group"]:
        """The groups of that many bits which overlap this one."""
        shift = BUCKET_BITS - bits
        return [Group(bits, prefix) for prefix in range(self.lo >> shift, ((self.hi - 1) >> shift) + 1)]


def bits_for(servers: int) -> int:
    """One or two groups for each server. Ten servers all hold everything, so one group will do."""
    return 0 if servers <= TOTAL_SHARES else min(BUCKET_BITS, (servers - 1).bit_length())


def extra_bits(servers: Sequence["ServerEntry"], rings: int) -> int:
    """A small disk holds so few groups that one more or less matters, so a grid with such disks has twice as many."""
    sizes = [server.capacity_bytes for server in servers]
    return int(rings > 1 and len(sizes) > TOTAL_SHARES and min(sizes) * len(sizes) < _SMALL_DISK * sum(sizes))


def free_spot(servers: Iterable["ServerEntry"]) -> int:
    """The spot for the next server to be admitted: the lowest that is not in use, which keeps the ring even."""
    used = {server.spot for server in servers if not server.retired}
    return next(spot for spot in range(len(used) + 1) if spot not in used)


def spread(ranked: Sequence["ServerEntry"], count: int, per_zone: int) -> list["ServerEntry"]:
    """The first `count` servers with at most `per_zone` in one zone, or with as few more as it takes."""
    while True:
        chosen = []
        zones: dict[str | bytes, int] = {}
        for server in ranked:
            zone = server.zone or server.key
            zones[zone] = zones.get(zone, 0) + 1
            if zones[zone] <= per_zone:
                chosen.append(server)
                if len(chosen) == count:
                    return chosen
        if len(chosen) == len(ranked):
            return chosen
        per_zone += 1


class Placement:
    def __init__(self, servers: Sequence["ServerEntry"], bits: int, rings: int = 1) -> None:
        self.bits = bits
        self.rings = rings
        self.servers = servers
        self._places = [_places(servers, ring) for ring in range(rings)]
        self._councils: dict[Group, tuple[ServerEntry, ...]] = {}
        self._groups: dict[bytes, list[Group]] = {}

    def council(self, group: Group) -> tuple["ServerEntry", ...]:
        """The group's ten preferred servers, and then up to eleven stand-ins, best first."""
        council = self._councils.get(group)
        if not council:
            ring, point = self._point(group)
            remoteness = _remoteness(self._places[ring], point)
            ranked = [self.servers[at] for at in sorted(range(len(remoteness)), key=remoteness.__getitem__)]
            nearest = _preferred_first(ranked)
            members = spread(nearest, COUNCIL_SIZE, ZONE_COUNCILLORS)
            members.sort(key=lambda server: _covers(server.sheds, group) - _covers(server.gains, group))
            council = self._councils[group] = tuple(_preferred_first(members))
        return council

    def councillors(self, group: Group) -> tuple[bytes, ...]:
        """The council's keys, in the same order."""
        return tuple(server.key for server in self.council(group))

    def preferred(self, group: Group) -> tuple["ServerEntry", ...]:
        return self.council(group)[:TOTAL_SHARES]

    def groups_of(self, key: bytes) -> Iterator[Group]:
        """The groups that prefer a server. Each takes some milliseconds to find, on a large grid and the first time."""
        found = []
        for group in self._groups.get(key) or self._find_groups(key):
            found.append(group)
            yield group
        self._groups[key] = found

    def _find_groups(self, key: bytes) -> Iterator[Group]:
        server = next((server for server in self.servers if server.key == key), None)
        if not server:
            return
        places: dict[int, list[_Place]] = {}
        for group in Group(0, 0).at(self.bits):
            # A whole council of others that are all nearer rules it out, which saves ranking the whole grid.
            ring, point = self._point(group)
            if ring in places:
                own, *others = _remoteness(places[ring], point)
                if max(others) < own:
                    continue
            rivals = self.council(group)
            places[ring] = _places((server, *rivals), ring)
            if server in rivals[:TOTAL_SHARES]:
                yield group

    def buckets_away(self, server: "ServerEntry", group: Group) -> int:
        """How far round the group's ring it is from a server to the start of the group."""
        ring, point = self._point(group)
        distance = (server.spot * _STEPS[ring] - point) % _RING
        return min(distance, _RING - distance) // (self.rings * (_RING >> BUCKET_BITS))

    def _point(self, group: Group) -> tuple[int, int]:
        """The group's ring, and where on that it starts."""
        return divmod(group.lo * self.rings * (_RING >> BUCKET_BITS), _RING)


def _preferred_first(ranked: list["ServerEntry"]) -> list["ServerEntry"]:
    preferred = spread(ranked, TOTAL_SHARES, ZONE_SHARES)
    keys = {server.key for server in preferred}
    return preferred + [server for server in ranked if server.key not in keys]


def _covers(groups: Iterable[Group], group: Group) -> bool:
    return any(group.bits >= one.bits and group.prefix >> group.bits - one.bits == one.prefix for one in groups)


def _places(servers: Iterable["ServerEntry"], ring: int) -> list[_Place]:
    return [(server.spot * _STEPS[ring] % _RING, max(server.capacity_bytes, 1)) for server in servers]


def _remoteness(places: Iterable[_Place], point: int) -> list[float]:
    """Distance round the ring, divided by capacity. A large grid works out millions, so it calls nothing for each."""
    half = _RING // 2
    return [(gap if (gap := abs(at - point)) < half else _RING - gap) / capacity for at, capacity in places]
