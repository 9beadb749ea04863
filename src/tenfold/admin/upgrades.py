"""Whether enough servers have a feature for it to be switched on."""

from collections.abc import Container
from contextlib import suppress

from msgspec.structs import replace

from tenfold.admin.groups import counted
from tenfold.admin.overview import Overview
from tenfold.errors import RefusedError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.quotas import QUOTA_LIST
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.features import HISTORY, PROTOCOL_5

NAMED_SERVERS = 10


def cost_of_waiting(features_on: Container[str]) -> str:
    """What members risk until the keeper switches features on, which a grid from release 0.5.0 lacks. Or nothing."""
    if PROTOCOL_5 not in features_on:
        return (
            "no earlier versions are kept, so every overwrite is final, and devices before release 0.6.0 can still lose"
            f" files; once the members have upgraded, 'tenfold coop enable {PROTOCOL_5}' ends both"
        )
    if HISTORY not in features_on:
        return (
            "no earlier versions are kept, so every overwrite is final; upgrade the last servers, and run"
            f" 'tenfold coop enable {HISTORY}'"
        )
    return ""


def lacks_only_history(features_on: Container[str]) -> bool:
    return PROTOCOL_5 in features_on and HISTORY not in features_on


def can_keep_history(roster: Roster, overview: Overview) -> bool:
    """Whether enough servers are known to have it, and none to lack it, once older devices are shut out."""
    with suppress(RefusedError):
        check_enough_have(HISTORY, replace(roster, features=(PROTOCOL_5,)), overview)
        return all(HISTORY in server.features or server.state == "down" for server in overview.servers)
    return False


def check_enough_have(feature: str, roster: Roster, overview: Overview) -> None:
    """Nine in ten must, and enough of every group for a save. A server that is down is taken to lack it."""
    harm = {HISTORY: "could read no new file", QUOTA_LIST: "would show wrong quotas"}.get(feature)
    if harm and PROTOCOL_5 not in roster.features:
        raise RefusedError(
            f"{feature!r} stays off: devices before release 0.6.0 are still let in, and {harm}; "
            f"have the members upgrade, and run 'tenfold coop enable {PROTOCOL_5}' first"
        )
    ids = {server.id for server in overview.servers if feature in server.features}
    having = {key for key in roster.by_key if key.hex() in ids}
    placement = roster.placement
    lacking = [server.name for server in placement.servers if server.key not in having]
    short = sum(
        len(having.intersection(placement.councillors(group)[:TOTAL_SHARES])) < WRITE_QUORUM
        for group in Group(0, 0).at(placement.bits)
    )
    if 10 * len(lacking) > len(placement.servers):
        cause = "it needs nine servers in ten"
    elif short:
        cause = f"{counted(short, 'group')} of files would have fewer than {WRITE_QUORUM} holders with it"
    else:
        return
    names = ", ".join(lacking[:NAMED_SERVERS]) + (", ..." if lacking[NAMED_SERVERS:] else "")
    raise RefusedError(
        f"{feature!r} stays off: {cause}, and {len(lacking)} of {len(placement.servers)} lack it or are down ({names})"
    )
