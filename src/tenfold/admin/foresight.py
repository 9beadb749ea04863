"""What a roster would do to the running grid, found out before the servers get it.

A roster that retires a server moves its groups to their new councils even if those have nobody to spare, since that
shuts the key out. Admitted servers that have never run then count as down, and a council cannot be taken back.
"""

import asyncio
from collections.abc import Mapping, Sequence

from tenfold.admin.census import Census
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.view import Council
from tenfold.protocol.wire.group_messages import Poll, Seen
from tenfold.protocol.wire.status_messages import Status


async def missed_under(
    roster: Roster, census: Census, statuses: Mapping[ServerEntry, Status | None]
) -> list[ServerEntry]:
    """The silent servers for lack of which saves that work now would fail."""
    up = {server.key: server for server, status in statuses.items() if status}

    async def missed(group: Group) -> Sequence[bytes]:
        council = Council.of(roster, group)
        running = [up[key] for key in council.members if key in up]
        if len(running) < quorum.majority(council) or quorum.can_save(council, up):
            return ()
        replies = await census.ask_all(running, Poll(group))
        named = [seen.view.councils[-1] for seen in replies if isinstance(seen, Seen) and seen.view]
        harmed = sum(one.serial < roster.generation(group) and quorum.can_save(one, up) for one in named)
        return council.members if 2 * harmed > len(named) else ()

    groups = Group(0, 0).at(roster.placement.bits) if roster.founded else ()
    keys = {key for some in await asyncio.gather(*map(missed, groups)) for key in some if key not in up}
    return [server for server in statuses if server.key in keys]
