"""Evening out how full the disks get. The cooperative runs this whenever its servers change, and signs the result.

The rings give each server only roughly its part. So a server with too many groups sheds one to a councillor of that
group, which may in turn shed another, until the chain ends at a server with room. The chains are as short as can be,
and a server that is near enough to its part is left alone, because every step moves a whole group's shares.

Before that, handicapped servers shed the groups in which there are too many of them. No chain undoes this.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.handicaps import HANDICAPPED_SHARES
from tenfold.protocol.membership.placement import ZONE_SHARES, Group, Placement
from tenfold.protocol.membership.roster import Roster, ServerEntry

TOLERANCE = 0.055
"""How far a server's number of groups may be from its part."""

_Step = tuple[Group, bytes, bytes]
"""A group passes from one server to another."""


def balanced(roster: Roster) -> Roster:
    """The same roster, with the groups that each server now gains and sheds."""
    if len(roster.placement.servers) <= TOTAL_SHARES:
        return roster
    adjusted = {server.key: server for server in _adjusted(roster.placement)}
    return replace(roster, servers=tuple(adjusted.get(server.key, server) for server in roster.servers))


def _adjusted(placement: Placement) -> list[ServerEntry]:
    layout = _Layout(placement)
    parts = _parts(placement, layout.limit_handicapped())
    near = {key: (math.ceil(part * (1 - TOLERANCE)), math.floor(part * (1 + TOLERANCE))) for key, part in parts.items()}
    # Groups are whole, so it may not be possible to bring every server that near. First come those that are far off.
    for down, up in (math.floor, math.ceil), (round, round):
        layout.fit({key: (min(near[key][0], down(part)), max(near[key][1], up(part))) for key, part in parts.items()})
    plain = Placement(
        [replace(server, gains=(), sheds=()) for server in placement.servers], placement.bits, placement.rings
    )
    by_rings = {group: set(plain.councillors(group)[:TOTAL_SHARES]) for group in layout.holders}
    return [
        replace(
            server,
            gains=tuple(
                group for group in layout.seats[server.key] if server.key in layout.holders[group] - by_rings[group]
            ),
            sheds=tuple(
                group for group in layout.seats[server.key] if server.key in by_rings[group] - layout.holders[group]
            ),
        )
        for server in placement.servers
    ]


def _parts(placement: Placement, most_handicapped: int) -> dict[bytes, float]:
    """How many groups each server should hold, if the handicapped ones may have only so many slots in all."""
    groups, servers = 1 << placement.bits, placement.servers
    parts = _shared_out(TOTAL_SHARES * groups, servers, groups)
    handicapped, others = [one for one in servers if one.handicaps], [one for one in servers if not one.handicaps]
    if sum(parts[server.key] for server in handicapped) <= most_handicapped:
        return parts
    rest = TOTAL_SHARES * groups - most_handicapped
    return _shared_out(most_handicapped, handicapped, groups) | _shared_out(rest, others, groups)


def _shared_out(slots: int, servers: Sequence[ServerEntry], groups: int) -> dict[bytes, float]:
    """By capacity, but at most one share of each group."""
    shares_left, parts = float(slots), {}
    capacity_left = sum(max(server.capacity_bytes, 1) for server in servers)
    for server in sorted(servers, key=lambda server: -server.capacity_bytes):
        parts[server.key] = min(groups, shares_left * max(server.capacity_bytes, 1) / capacity_left)
        shares_left -= parts[server.key]
        capacity_left -= max(server.capacity_bytes, 1)
    return parts


class _Layout:
    def __init__(self, placement: Placement) -> None:
        self._councils = {group: placement.councillors(group) for group in Group(0, 0).at(placement.bits)}
        self._zones = {server.key: server.zone or server.key for server in placement.servers}
        self._capacities = {server.key: max(server.capacity_bytes, 1) for server in placement.servers}
        self._handicapped = {server.key for server in placement.servers if server.handicaps}
        self.holders = {group: set(council[:TOTAL_SHARES]) for group, council in self._councils.items()}
        self.seats: dict[bytes, list[Group]] = {server.key: [] for server in placement.servers}
        """The groups on whose council each server is."""
        for group, council in self._councils.items():
            for key in council:
                self.seats[key].append(group)
        self._counts = Counter(key for holders in self.holders.values() for key in holders)

    def limit_handicapped(self) -> int:
        """Returns how many slots such servers may have in all. The fullest make way for the emptiest."""

        def fill(key: bytes) -> float:
            return self._counts[key] / self._capacities[key]

        for group, holders in self.holders.items():
            while len(holders & self._handicapped) > HANDICAPPED_SHARES:
                per_zone = max(ZONE_SHARES, *Counter(self._zones[key] for key in holders).values())
                swaps = [
                    (giver, taker)
                    for giver in self._councils[group]
                    for taker in (self._councils[group] if giver in self._handicapped else ())
                    if taker not in self._handicapped and self._may_pass(group, giver, taker, per_zone)
                ]
                if not swaps:
                    break
                self._pass(group, *min(swaps, key=lambda swap: fill(swap[1]) - fill(swap[0])))
        return sum(max(HANDICAPPED_SHARES, len(holders & self._handicapped)) for holders in self.holders.values())

    def _pass(self, group: Group, giver: bytes, taker: bytes) -> None:
        self.holders[group] ^= {giver, taker}
        self._counts.update({giver: -1, taker: 1})

    def fit(self, bounds: dict[bytes, tuple[int, int]]) -> None:
        """Bring as many servers as can be within their least and most number of groups."""
        counts = self._counts
        self._mend(lambda key: counts[key] - bounds[key][1], self._ways_out)
        self._mend(lambda key: bounds[key][0] - counts[key], self._ways_in)

    def _mend(self, excess: Callable[[bytes], int], ways: Callable[[bytes], Iterator[tuple[bytes, _Step]]]) -> None:
        hopeless: set[bytes] = set()
        for start in self.seats:
            while excess(start) > 0 and start not in hopeless:
                chains: dict[bytes, list[_Step]] = {start: []}
                queue = deque([start])
                while queue and excess(queue[0]) >= 0:
                    key = queue.popleft()
                    for other, step in ways(key):
                        if other not in chains and all(step[0] != earlier[0] for earlier in chains[key]):
                            chains[other] = [*chains[key], step]
                            queue.append(other)
                if not queue:
                    hopeless.update(chains)
                for step in chains[queue[0]] if queue else ():
                    self._pass(*step)

    def _ways_out(self, giver: bytes) -> Iterator[tuple[bytes, _Step]]:
        for group in self.seats[giver]:
            for taker in self._councils[group] if giver in self.holders[group] else ():
                if self._may_pass(group, giver, taker):
                    yield taker, (group, giver, taker)

    def _ways_in(self, taker: bytes) -> Iterator[tuple[bytes, _Step]]:
        for group in self.seats[taker]:
            for giver in reversed(self._councils[group]):
                if self._may_pass(group, giver, taker):
                    yield giver, (group, giver, taker)

    def _may_pass(self, group: Group, giver: bytes, taker: bytes, per_zone: int = ZONE_SHARES) -> bool:
        holders, zones = self.holders[group], self._zones
        if giver not in holders or taker in holders:
            return False
        adds_handicap = taker in self._handicapped and giver not in self._handicapped
        if adds_handicap and len(holders & self._handicapped) >= HANDICAPPED_SHARES:
            return False
        return zones[giver] == zones[taker] or sum(zones[key] == zones[taker] for key in holders) < per_zone
