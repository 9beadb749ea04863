"""Whether members could read and save under a roster. Both `publish` and `take-over` ask this before they send one.

`up` is always the servers that have answered to the keys which that roster gives them. Being listed proves nothing.
Those that have `left` still answer polls, but take no slot.
"""

from collections.abc import Collection, Container, Set

from tenfold.protocol.file.quorums import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import Council, View


def _can_save(council: Council, up: Container[bytes], left: Container[bytes]) -> bool:
    return (
        quorum.can_save(council, up) and sum(key in up and key not in left for key in council.members) >= WRITE_QUORUM
    )


def short_councils(roster: Roster, up: Container[bytes], left: Container[bytes]) -> dict[Group, Council]:
    """The roster's councils that have too few servers up for a save."""
    councils = {group: Council.of(roster, group) for group in Group(0, 0).at(roster.placement.bits)}
    return {group: council for group, council in councils.items() if not _can_save(council, up, left)}


def relied_on(
    view: View,
    group: Group,
    roster: Roster,
    up_now: Container[bytes],
    up: Container[bytes],
    leaving: Set[bytes],
    owing: Collection[bytes] = (),
) -> tuple[bytes, ...]:
    """The servers of which the roster would leave too few, in a group that has enough now. None if it does no harm.

    A roster that ends a key moves the group to its new council, if a majority of that is there to take it over.
    Each of those that it shuts out while they are `owing` shares may have the only copy of some holder's.
    """
    former = [key for key in owing if key not in view.servers]
    if sum(key in up for key in view.servers) - len(former) < READ_QUORUM <= sum(key in up_now for key in view.servers):
        return *view.servers, *former
    present, named = view.councils[-1], Council.of(roster, group)
    can_move = sum(key in up for key in named.members) >= quorum.majority(named)
    future = named if can_move and present.serial < roster.generation(group) else present
    left = leaving - {*view.servers}
    return future.members if _can_save(present, up_now, left) and not _can_save(future, up, left) else ()
