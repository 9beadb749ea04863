"""Whether enough servers have a feature for it to be switched on, and what it costs to leave it off."""

from collections.abc import Collection

from tenfold.admin.groups import counted
from tenfold.admin.overview import Overview
from tenfold.errors import RefusedError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.features import PROTOCOL_6, PROTOCOL_7, REQUIRED

NAMED_SERVERS = 10


def cost_of_waiting(features_on: Collection[str]) -> str:
    """What members risk until the keeper switches features on. Empty if all are on."""
    if lacking := ", ".join(sorted(REQUIRED.difference(features_on))):
        return (
            f"this release cannot use a grid whose roster lacks {lacking}; the keeper must run 'tenfold coop enable',"
            " with --stopped if the servers are"
        )
    if PROTOCOL_6 not in features_on:
        return (
            "a stolen device can still erase files for good, and older releases can still lose some; once servers and"
            " members have upgraded, 'tenfold coop enable' ends both"
        )
    if PROTOCOL_7 not in features_on:
        return (
            "while servers come and go, one liar can still bring back a file's older version; once servers and members"
            " have upgraded to 0.9.0, 'tenfold coop enable' ends that"
        )
    return ""


def check_enough_have(feature: str, roster: Roster, overview: Overview) -> None:
    """Nine in ten must, and enough of every group for a save. A server that is down is taken to lack it.

    A retired server counts for as long as it hands over, in every group that it may have shares of.
    """
    ids = {server.id for server in overview.servers if feature in server.features}
    busy = {server.id for server in overview.servers if server.state not in ("left", "down")}
    placement = roster.placement
    placed = {server.key for server in placement.servers}
    leaving = [server for server in roster.servers if server.key not in placed and server.key.hex() in busy]
    servers = [*placement.servers, *leaving]
    lacking = [server.name for server in servers if server.key.hex() not in ids]

    def is_short(group: Group) -> bool:
        holders = (
            *placement.councillors(group)[:TOTAL_SHARES],
            *(one.key for one in leaving if roster.has_sat(one.key, group)),
        )
        return sum(key.hex() not in ids for key in holders) > TOTAL_SHARES - WRITE_QUORUM

    short = sum(map(is_short, Group(0, 0).at(placement.bits)))
    if 10 * len(lacking) > len(servers):
        cause = "it needs nine servers in ten"
    elif short:
        cause = f"{counted(short, 'group')} of files would have fewer than {WRITE_QUORUM} holders with it"
    else:
        return
    names = ", ".join(lacking[:NAMED_SERVERS]) + (", ..." if lacking[NAMED_SERVERS:] else "")
    raise RefusedError(
        f"{feature!r} stays off: {cause}, and {len(lacking)} of {len(servers)} lack it or are down ({names})"
    )
