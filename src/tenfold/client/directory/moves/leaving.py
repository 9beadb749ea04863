"""Which shares a move leaves or enters.

A *share* is a directory whose cap others may have: it has been handed out, or the path reaches it by a link, a bare cap
or an alias that was added by its cap. The member's own aliases and mounts make no share.
"""

from collections.abc import Sequence

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Location
from tenfold.client.directory.trees.nesting import is_on

HOME = "home"
"""The alias that joining makes for a member's own files."""

End = tuple[Location, Sequence[Entry]]
"""A path, and the entries from its root down to the directory in question."""


def shares_off(source: Sequence[Entry], target: Sequence[Entry]) -> list[Entry]:
    """The shares on the first trail that are not on the second, the outermost first."""
    return [entry for entry in source if entry.may_be_known and not is_on(target, entry)]


async def shares_left(source: End, target: End) -> list[Entry]:
    """The same for two paths. An alias may stand for a private directory, or for one inside another alias."""
    if not shares_off(source[1], target[1]) or source[0].root == target[0].root:
        return shares_off(source[1], target[1])
    return shares_off(await _from_the_top(*source), [*await _from_the_top(*target), *target[1]])


async def _from_the_top(path: Location, trail: Sequence[Entry]) -> Sequence[Entry]:
    if trail and isinstance(path.root, str) and (above := await path.grid.aliases.own_trail(path.root)):
        return [*above, *trail[1:]] if above[-1].cap == trail[0].cap else trail
    return trail


def leaves_share(source: Sequence[Entry], target: Sequence[Entry]) -> bool:
    """For two trails from one root."""
    return bool(shares_off(source, target))
