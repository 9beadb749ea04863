"""A restore by path passes no link to what has escaped from the tree.

Any writer can move a file or a directory out and leave a link to it. It then gets no fresh keys with the tree, so what
is restored there is open to that writer. A link counts as such if either holds:

- It has taken the place of a real name.
- It leads to something of the member's own, and the time is before a theft. That covers links which the member made.
"""

from dataclasses import replace

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Location
from tenfold.client.history.held import DAY_US
from tenfold.client.history.names import Names
from tenfold.errors import RefusedError
from tenfold.format.caps import WriteCap
from tenfold.format.deed import owner_of
from tenfold.protocol.file.holding import nights_held


async def refuse_escapes(path: Location, way: list[Entry], time_us: int) -> None:
    """`way` is the part of the present trail that the restore leaves in place and writes under."""
    names = Names(path.grid)  # The command's own would report on these lookups.
    for depth, entry in enumerate(way):
        if depth and not entry.counted and isinstance(entry.cap, WriteCap):
            link = replace(path, names=path.names[:depth])
            if await _was_real(names, link, time_us) or await _is_own_and_stolen(names, link, entry.cap, time_us):
                raise RefusedError(
                    f"nothing was changed, since {link} is now a link to something whose keys others may have. If that"
                    " is as you want it, restore it by the path where it lives. If not, remove the link with"
                    " 'tenfold rm -r' and restore the path that it had then, which gives it fresh keys"
                )


async def _was_real(names: Names, link: Location, time_us: int) -> bool:
    """Its directory's version of that very time may not be kept, so the midnights that are held since count too.

    So do all kept versions since. A file's first version is older than its name.
    """
    holder = (await link.parent.entry()).cap
    rows = await names.held_by(holder, link.name) if isinstance(holder, WriteCap) else []
    if any(row.counted and at_us > time_us for at_us, row in rows):
        return True
    midnights = (night * DAY_US for night in nights_held(link.grid.peers.host.wall_us() // 10**6))
    for at_us in time_us, *(one for one in midnights if one > time_us):
        if (await names.held(link, at_us)).then[-1].counted:
            return True
    return False


async def _is_own_and_stolen(names: Names, link: Location, cap: WriteCap, time_us: int) -> bool:
    if not (isinstance(link.root, str) and await names.was_stolen(link.grid, time_us)):
        return False
    return owner_of((await link.grid.file(cap).own_header()).deed).key == link.grid.peers.key
