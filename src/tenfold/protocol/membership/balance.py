"""Evening out how full the disks get. The cooperative runs this whenever its servers change, and signs the result.

The rings give each server only roughly its part. So a server with too many groups sheds one to a councillor of that
group, which may in turn shed another, until the chain ends at a server with room. The chains are as short as can be,
and a server that is near enough to its part is left alone, because every step moves a whole group's shares.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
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
    parts = _parts(placement)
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


def _parts(placement: Placement) -> dict[bytes, float]:
    """How many groups each server should hold: by its capacity, but at most one share of each."""
    groups, parts = 1 << placement.bits, {}
    shares_left = float(TOTAL_SHARES * groups)
    capacity_left = sum(max(server.capacity_bytes, 1) for server in placement.servers)
    for server in sorted(placement.servers, key=lambda server: -server.capacity_bytes):
        parts[server.key] = min(groups, shares_left * max(server.capacity_bytes, 1) / capacity_left)
        shares_left -= parts[server.key]
        capacity_left -= max(server.capacity_bytes, 1)
    return parts


class _Layout:
    def __init__(self, placement: Placement) -> None:
        self._councils = {group: placement.councillors(group) for group in Group(0, 0).at(placement.bits)}
        self._zones = {server.key: server.zone or server.key for server in placement.servers}
        self.holders = {group: set(council[:TOTAL_SHARES]) for group, council in self._councils.items()}
        self.seats: dict[bytes, list[Group]] = {server.key: [] for server in placement.servers}
        """The groups on whose council each server is."""
        for group, council in self._councils.items():
            for key in council:
                self.seats[key].append(group)
        self._counts = Counter(key for holders in self.holders.values() for key in holders)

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
                for group, giver, taker in chains[queue[0]] if queue else ():
                    self.holders[group] ^= {giver, taker}
                    self._counts.update({giver: -1, taker: 1})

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

    def _may_pass(self, group: Group, giver: bytes, taker: bytes) -> bool:
        holders, zones = self.holders[group], self._zones
        if giver not in holders or taker in holders:
            return False
        return zones[giver] == zones[taker] or sum(zones[key] == zones[taker] for key in holders) < ZONE_SHARES
