"""Giving what has one path another."""

from contextlib import suppress

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Location, Places
from tenfold.client.directory.register import Register
from tenfold.client.history import former_keys
from tenfold.errors import TenfoldError


async def link_from(target: Location, source: Location) -> Entry:
    """The source has a name in a directory. See `Directory.link`."""
    holder, trail = await target.way_to_holder()
    above = await source.parent.trail()
    await former_keys.check_arrival(source, above, target, trail)
    entry = await holder.link(target.name, source.parent.directory_of(above[-1]), source.name)
    if entry.register and await _may_differ_in_removal(target.grid, trail, above):
        await Register(target.grid, entry).doubt_all()
    return entry


async def _may_differ_in_removal(grid: Places, one: list[Entry], other: list[Entry]) -> bool:
    """Whether only one of two trails may end in a removed tree."""
    if not all(entry.counted for entry in (*one[1:], *other[1:])):
        return True
    with suppress(TenfoldError):
        return one[0].cap != other[0].cap and not {one[0].cap, other[0].cap} <= await grid.aliases.tops()
    return True
