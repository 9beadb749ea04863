"""Bringing the list of people and their grants back after lost disks.

Each of those files goes back to the newest version that is left of it, so the list may be behind a grant. The list's
serial is then raised above the grant's, which would otherwise ignore its changes. A right that the grant has already
lost is taken from the list too. A share that only the grant knows of is named, since nothing else tells who has it.
"""

import logging
from contextlib import suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.path import Paths
from tenfold.client.sharing import rules
from tenfold.client.sharing.giving import Giving
from tenfold.client.sharing.records import Grant, People, Record
from tenfold.errors import DeletedError
from tenfold.format.caps import WriteCap

log = logging.getLogger(__name__)


async def revive_people(grid: Paths) -> bool:
    """Returns whether anything was saved anew. It can be cut off anywhere, and repeated."""

    async def revive_grant(name: str) -> bool:
        is_revived = await (record := Record(grid, book.people[name].grant, Grant)).revive()
        with suppress(DeletedError):
            grants[name] = await record.read()
        return is_revived

    giving, grants = Giving(grid), dict[str, Grant]()
    is_revived = await giving.book.revive()
    book = await giving.book.read()
    if is_revived and not book.serial:
        log.warning("your list of people starts empty; whoever had a share keeps it until you unshare that")
    is_revived |= any(await each(book.people, revive_grant))
    book = await giving.book.read()  # Another device may have changed it, and then a grant.
    if ahead := {name: grant for name, grant in grants.items() if grant.serial > book.serial and name in book.people}:
        _name_forgotten(book, ahead)
        book = await giving.book.change(partial(_catch_up, ahead=ahead))
    await giving.publish(book, grants)
    return is_revived


def _name_forgotten(book: People, ahead: dict[str, Grant]) -> None:
    for name, grant in ahead.items():
        known = {share.cap for share in rules.grant_for(book, name).shares}
        for share in grant.shares:
            if share.cap not in known and share.cap not in {cap.read_cap() for cap in known}:
                log.warning("your list has forgotten that %r has %r; share it again, or unshare it", name, share.name)


def _catch_up(book: People, ahead: dict[str, Grant]) -> None:
    book.serial = max(book.serial, *(grant.serial for grant in ahead.values()))
    for name, grant in ahead.items():
        kept = {share.id: isinstance(share.cap, WriteCap) for share in grant.shares}
        for share in book.shares:
            if name in share.people and not kept.get(share.id):
                rules.set_access(book, share, name, "read" if share.id in kept else None)
