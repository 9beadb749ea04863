"""What a roster would do to the running grid, found out before the servers get it.

A roster that retires a server moves its groups to their new councils even if those have nobody to spare, since that
shuts the key out. Admitted servers that have never run then count as down, and a council cannot be taken back.
"""

import asyncio
from collections.abc import Mapping, Sequence

from tenfold.admin.census import Census, listed_servers
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.prospects import relied_on, short_councils
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.group_messages import Poll, Seen
from tenfold.protocol.wire.status_messages import Status


async def shut_out_of(
    present: AddressBook, census: Census, statuses: Mapping[ServerEntry, Status | None]
) -> list[ServerEntry]:
    """The servers that answer by the roster in force, and did not by the new one, which gave the `statuses`."""
    up = {server.key for server, status in statuses.items() if status}
    changed = [server for server in listed_servers(present) if server.key not in up and server not in statuses]
    return [server for server, status in zip(changed, await census.statuses(changed), strict=True) if status]


async def missed_under(
    roster: Roster,
    census: Census,
    statuses: Mapping[ServerEntry, Status | None],
    shut_out: Sequence[ServerEntry] = (),
) -> list[ServerEntry]:
    """The servers, silent or shut out, for lack of which reads or saves that work now would fail."""
    up = {server.key: server for server, status in statuses.items() if status}
    up_now = up | {server.key: server for server in shut_out}
    leaving = {server.key for server, status in statuses.items() if status and status.leaving}
    told = zip(shut_out, await census.statuses(shut_out), strict=True)
    owing = [server.key for server, status in told if status and status.owed_files]

    async def missed(group: Group) -> set[bytes]:
        former = [key for key in owing if roster.has_sat(key, group)]
        asked = [key for key in roster.placement.councillors(group) if key in up]
        asked += (server.key for server in shut_out if roster.has_sat(server.key, group))
        replies = await census.ask_all([up_now[key] for key in asked], Poll(group))
        views = [seen.view for seen in replies if isinstance(seen, Seen) and seen.view]
        harmed = [keys for view in views if (keys := relied_on(view, group, roster, up_now, up, leaving, former))]
        return {key for keys in harmed for key in keys} if 2 * len(harmed) > len(views) else set()

    if not roster.founded:
        return []
    short = short_councils(roster, up, leaving)
    groups = (
        group
        for group in Group(0, 0).at(roster.placement.bits)
        if group in short or any(roster.has_sat(server.key, group) for server in shut_out)
    )
    keys = {key for some in await asyncio.gather(*map(missed, groups)) for key in some if key not in up}
    return [server for server in roster.servers if server.key in keys]
