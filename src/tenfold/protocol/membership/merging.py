"""Joining two rosters of which neither descends from the other, because one was signed from an outdated folder.

Nobody can tell which of them is right where they differ, so the result shuts out whoever either shuts out. A server
that only one of them had ended has gone on signing in the other, so it ends only with the result.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from tenfold.protocol.membership.placement import free_spot
from tenfold.protocol.membership.roster import Roster


def parted_at(one: Roster, other: Roster) -> int:
    """The serial of the last roster from which both descend."""
    return max((serial for serial, _ in one.line & other.line), default=min(one.traced_from, other.traced_from))


def merged(own: Roster, grid: Roster, device_keys: Mapping[bytes, bytes], salt: bytes) -> Roster:
    """A roster that continues both. Where they differ in a quota or a server's entry, `grid` counts."""
    servers = [
        replace(server, retired=server.retired or own.by_key.get(server.key, server).retired) for server in grid.servers
    ]
    for server in own.servers:
        if server.key not in grid.by_key:
            servers.append(replace(server, spot=free_spot(servers), gains=(), sheds=()))
    both = replace(
        grid,
        serial=max(own.serial, grid.serial),
        least_bits=max(own.placement.bits, grid.placement.bits),
        reaches=_larger(own.reaches_so_far(), grid.reaches_so_far()),
        ends={key: end for key, end in _larger(own.ends, grid.ends).items() if key in own.ends and key in grid.ends},
    )
    roster = both.amended(
        salt,
        servers=tuple(servers),
        revoked=tuple(dict.fromkeys([*grid.revoked, *own.revoked])),
        quotas=own.quotas | grid.quotas,
        device_keys=dict(device_keys),
        features=tuple(sorted({*own.features, *grid.features})),
        sections=own.sections | grid.sections,
    )
    return replace(
        roster, ancestors=tuple(sorted(own.line | grid.line)), traced_from=max(own.traced_from, grid.traced_from)
    )


def _larger(one: dict[bytes, int], other: dict[bytes, int]) -> dict[bytes, int]:
    return {key: max(one.get(key, 0), other.get(key, 0)) for key in one | other}
