"""Who can reach a place. `share add`, `remove`, `forget` and `list` say only what this shows.

A place is judged by the path where it lives, however it was named, since no other path shows all that is above it.
Someone reaches it if they have it, a directory above it, or a share with a link that leads to one of those.
"""

import enum
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, mark_of
from tenfold.client.directory.path import GridPath, Paths
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.nesting import way_down
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.sharing import rules
from tenfold.client.sharing.receiving import living_cap
from tenfold.client.sharing.records import Access, People, Share, people_of
from tenfold.errors import BadInputError, DeletedError
from tenfold.format.caps import Cap, WriteCap


class How(enum.Enum):
    HERE = "the place itself"
    ABOVE = "a directory above it"
    LINK = "a link to the place itself, which fresh keys would end"
    LINK_ABOVE = "a link to a directory above it"
    INSIDE = "something in it, which opens only that part"


class Way(NamedTuple):
    """By which a place is reached."""

    how: How
    path: GridPath
    """Of what was given out, or of the link in that."""
    share: Share | None
    """Without one, a cap of it has been handed out as it is, to whoever that was."""
    most: Access = "write"

    def gives_more(self, name: str, access: Access | None) -> bool:
        """Than that, to this person. Someone whose removal is unfinished may still have any key."""
        if not self.share:
            return False
        has = "write" if name in self.share.stale else self.share.people.get(name)
        return rules.exceeds(has, access) and rules.exceeds(self.most, access)


class Found(NamedTuple):
    """A share that has not ended."""

    share: Share
    cap: Cap
    path: GridPath | None
    """Where it lives. None if that is in a trash, or under none of the member's own aliases."""

    @property
    def counts(self) -> bool:
        return bool(self.path) or not self.share.left_by


async def ways_to(home: GridPath, book: People, *, inside: bool = False) -> list[Way]:
    """`home` is from `at_home`. Looking `inside` takes a walk through the place for each other share."""

    async def by_links(share: Share) -> list[Way]:
        if share.left_by or not (cap := await _living_cap(home.grid, share)) or not cap.directory:
            return []
        items = (await Walk(home.grid, links=True).through([Place.of(cap.write_cap())])).items
        leading = [(one, to) for one in items if (to := one.entry.cap) and to.index in hows and not one.removed_us]
        top = (await _path_of(home.grid, share, cap) or home.grid.path(cap)) if leading else home
        return [
            Way(hows[to.index], top / one.path, share, "write" if isinstance(to, WriteCap) else "read")
            for one, to in leading
        ]

    async def from_inside(share: Share) -> list[Way]:
        cap = await _living_cap(home.grid, share)
        way = cap and rows[-1].cap and await way_down(home.grid, rows[-1].cap, cap)
        if not (way and all(edge.entry.name and not edge.entry.hidden for edge in way)):  # It may be in a trash.
            return []
        names = (edge.entry.name for edge in reversed(way))
        return [Way(How.INSIDE, GridPath(home.grid, home.root, (*home.names, *names)), share)]

    rows = [await GridPath(home.grid, home.root).row(), *(await home.trail())[1:]]
    ways: list[Way] = []
    hows: dict[bytes, How] = {}
    for depth, row in enumerate(rows):
        is_here, path = row is rows[-1], GridPath(home.grid, home.root, home.names[:depth])
        how, shares = How.HERE if is_here else How.ABOVE, rules.shares_of(book, row.caps)
        ways += [Way(how, path, share) for share in shares]
        if row.has_bare_cap or (row.is_shared and not shares):
            ways.append(Way(how, path, None))
        if row.has_bare_cap or row.register:  # Whoever makes a link leaves one of these marks.
            hows |= dict.fromkeys((cap.index for cap in row.caps), How.LINK if is_here else How.LINK_ABOVE)
    others = [share for share in book.shares if not any(way.share is share for way in ways)]
    for look, is_needed in (by_links, bool(hows)), (from_inside, inside):
        ways += [way for found in await each(others if is_needed else (), look) for way in found]
    return ways


async def find(grid: Paths, share: Share) -> Found | None:
    """None if it has ended."""
    if cap := await _living_cap(grid, share):
        return Found(share, cap, await _path_of(grid, share, cap))
    return await _half_unshared(grid, share)


async def has_ended(grid: Paths, share: Share) -> bool:
    return not (await _living_cap(grid, share) or await _half_unshared(grid, share))


async def home_of_cap(grid: Paths, cap: Cap) -> GridPath | None:
    names = [entry.name for entry in await grid.aliases.trail_to(cap)]
    return GridPath(grid, names[0], tuple(names[1:])) if names else None


async def _half_unshared(grid: Paths, share: Share) -> Found | None:
    """An `unshare` closes the top first. If it is cut off, the share's people still reach the rest."""
    path, row = await _last_seen(grid, share)
    if not (path and row and row.is_unsharing and mark_of((share.next or share.cap).index) in row.was):
        return None
    return Found(replace(share, people={}, stale=dict.fromkeys(share.people, 0) | share.stale), row.write_cap, path)


async def _path_of(grid: Paths, share: Share, cap: Cap) -> GridPath | None:
    path, row = await _last_seen(grid, share)
    return await path.at_home() if path and row and cap in row.caps else await home_of_cap(grid, cap)


async def _last_seen(grid: Paths, share: Share) -> tuple[GridPath | None, Entry | None]:
    with suppress(BadInputError, DeletedError):
        return (path := grid.path(share.path)), await path.row()
    return None, None


async def _living_cap(grid: Paths, share: Share) -> Cap | None:
    return await living_cap(grid, share, people_of(grid, grid.secret))
