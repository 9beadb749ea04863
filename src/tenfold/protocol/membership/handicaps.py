"""Servers that a save should never have to wait for.

The roster names each one's *handicaps*. Whatever they are, such servers together get at most three of a group's ten
slots, so seven acknowledgements can always come from the others. Zones count first, and a group whose council has
too few other servers takes as many of these as it must.

Only the cooperative applies the limit, in `balance.py`, and it signs the outcome as groups gained and shed. So councils
do not change, and a release that knows of no handicaps still prefers the same ten.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.membership.placement import ZONE_SHARES, spread
from tenfold.protocol.membership.roster import ServerEntry

HANDICAPPED_SHARES = TOTAL_SHARES - WRITE_QUORUM
CLOSED = "closed"
"""Calls reach it only through introducers."""


def marked(servers: Iterable[ServerEntry], handicap: str, keys: Collection[bytes]) -> tuple[ServerEntry, ...]:
    """The same servers, of which exactly those with these keys have that handicap."""

    def mark(server: ServerEntry) -> ServerEntry:
        others = {*server.handicaps} - {handicap}
        return replace(server, handicaps=tuple(sorted({*others, handicap} if server.key in keys else others)))

    return tuple(map(mark, servers))


def best_ten(preferred: Sequence[ServerEntry], stand_ins: Sequence[ServerEntry]) -> list[ServerEntry]:
    """The preferred servers and the first stand-ins, passing over handicapped ones that would exceed the limit."""
    room = max(0, HANDICAPPED_SHARES - sum(bool(server.handicaps) for server in preferred))
    last = [server for server in stand_ins if server.handicaps][room:]
    return spread(
        [*preferred, *(server for server in stand_ins if server not in last), *last], TOTAL_SHARES, ZONE_SHARES
    )
