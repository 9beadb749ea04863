"""The one table of a member's own lists: the files whose caps follow from their secret, and which no path leads to.

Joining, `revive` and `rekey` go through it. A feature that keeps such a file adds its row here.
"""

import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, NamedTuple

from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.shortages.remnants import begin_if_unvouched, revive_if_made
from tenfold.client.directory.stored_list import StoredList
from tenfold.client.sharing.after_theft import carry_accepted, end_grants
from tenfold.client.sharing.records import accepted_of, people_of
from tenfold.client.sharing.reviving import revive_people
from tenfold.client.weblinks.register import Register
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap

log = logging.getLogger(__name__)


class OwnList(NamedTuple):
    stored: Callable[[Grid], StoredList[Any]] | None
    """Unless it is a directory. Those see to their own making."""
    revive: Callable[[Grid], Awaitable[bool]]
    """After lost disks: the list, and the hidden files that it names. Returns whether any was saved anew."""
    leave: Callable[[Grid, bytes], Awaitable[None]] | None
    """After a theft, with the new secret, before the aliases move. Without it, the new list starts empty."""


async def revive_trash_lists(grid: Grid) -> bool:
    """Every removal depends on them."""
    return any([await revive_if_made(grid, cap) for cap in grid.trash.lists])


async def _revoke_links(grid: Grid, _: bytes) -> None:
    """The thief has their keys, and can spoil their list, so a failure stops nothing."""
    try:
        await grid.links.revoke_all()
    except TenfoldError as error:
        log.warning("some of your links may work until they expire, or a gateway's host blocks them: %s", error)


OWN_LISTS = {
    "aliases": OwnList(
        stored=None,
        revive=lambda grid: grid.aliases.revive(),
        leave=None,  # Its move is the last step of `rekeying.py`, and tells the other devices that all are done.
    ),
    "trashes": OwnList(stored=None, revive=revive_trash_lists, leave=None),
    "people": OwnList(
        stored=lambda grid: people_of(grid, grid.secret),
        revive=revive_people,
        leave=lambda grid, _: end_grants(grid),
    ),
    "accepted": OwnList(
        stored=lambda grid: accepted_of(grid, grid.secret),
        revive=lambda grid: accepted_of(grid, grid.secret).revive(),
        leave=carry_accepted,
    ),
    "links": OwnList(
        stored=lambda grid: Register(grid, grid.secret),
        revive=lambda grid: grid.links.revive(),
        leave=_revoke_links,
    ),
}


async def begin_all(grid: Grid) -> None:
    """For a new secret. Where disks were once lost, servers cannot vouch that a list was never made, so it is made."""

    async def begin(cap: Cap) -> None:
        with suppress(TenfoldError):  # `revive` does it later.
            await begin_if_unvouched(grid, cap)

    await each([one.stored(grid).file.cap for one in OWN_LISTS.values() if one.stored], begin)


async def revive_all(grid: Grid) -> bool:
    """One that fails holds up none of the others."""
    is_revived, errors = False, []
    for one in OWN_LISTS.values():
        try:
            is_revived |= await one.revive(grid)
        except TenfoldError as error:
            errors.append(error)
    if errors:
        raise errors[0]
    return is_revived


async def leave_all(grid: Grid, new_secret: bytes) -> None:
    for one in OWN_LISTS.values():
        if one.leave:
            await one.leave(grid, new_secret)
