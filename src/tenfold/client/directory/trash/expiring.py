"""What becomes of an entry of the trash after its 30 days.

They are over once both this device's clock and the servers' say so. The entry is then deleted, unless someone has saved
to it since its removal (see `fingerprints.py`). In that case it gets its name back instead. A directory takes its own
trash with it, so it stays until everything in that can go too, and comes back if any of that does.
What cannot be read stays.
"""

from contextlib import nullcontext, suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.links.removed_links import held_back
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.removal import notices
from tenfold.client.directory.removal.closing import reopen
from tenfold.client.directory.session import Session
from tenfold.client.directory.trash.discarding import discard
from tenfold.client.directory.trash.fingerprints import has_new_work
from tenfold.client.directory.trash.restoring import Restoring, is_gone
from tenfold.client.directory.trash.trashed import KEPT_S, How
from tenfold.client.directory.trees.items import Item
from tenfold.client.directory.trees.walking import Walk, listing
from tenfold.errors import (
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap
from tenfold.format.crypto import tagged_hash


def seems_due(session: Session, since_us: int) -> bool:
    return since_us + KEPT_S * 10**6 <= session.peers.host.wall_us()


async def is_worked_in(session: Session, item: Item) -> bool:
    if item.how is How.CLOSED or not await has_new_work(session, item.entry, item.since_us or item.removed_us):
        return False
    return not await is_gone(session, item)


async def due_among(session: Session, items: list[Item]) -> list[Item]:
    with suppress(UnavailableError):
        if due := [item for item in items if item.since_us and seems_due(session, item.since_us)]:
            servers_us = await session.servers_clock.now_us(due[0].holder.index)
            return [item for item in due if item.since_us + KEPT_S * 10**6 <= servers_us]
    return []


async def expire(session: Session, walk: Walk) -> set[Item]:
    """Deals with all that the walk has found, or leaves that for later. Returns what is no longer in the trash."""

    async def sort(item: Item) -> None:
        with suppress(TenfoldError):
            (wanted if await is_worked_in(session, item) else unwanted).add(item)

    async def check_version(cap: Cap) -> None:
        with suppress(TenfoldError):
            if (await listing(session, cap.write_cap())).version == walk.versions.get(cap):
                still.add(cap)

    def can_go(top: Item) -> bool:
        items = walk.under(top)
        return items is not None and all(item in unwanted for item in items if item.label)

    def lists_under(top: Item) -> list[Cap]:
        places = [item.inside for item in walk.under(top) or () if item.inside and item.entry.counted]
        return [cap for place in places for cap in (place.directory, place.trash) if cap and cap in walk.versions]

    wanted, unwanted, still = set[Item](), set[Item](), set[Cap]()
    await each(due := await due_among(session, walk.items), sort)
    held = await held_back(session, walk, gone := [item for item in due if can_go(item)])
    gone = [item for item in gone if item not in held]
    # A name that has gone to or from an inner trash since the walk may have been seen in neither place.
    await each({cap: None for item in gone for cap in lists_under(item)}, check_version)
    gone = [item for item in gone if still.issuperset(lists_under(item))]
    with suppress(TenfoldError):
        await discard(session, gone, judged_by=walk)
    for item in due:
        if wanted.intersection(walk.under(item) or [item]):
            with suppress(TenfoldError):
                gone += [item] * await bring_back(session, item)
    return set(gone)


async def bring_back(session: Session, item: Item) -> bool:
    """It cannot if its directory is gone. Under its own name, a spent log would be played into its database."""
    if not item.place.directory or item.how is How.CLOSED:
        return False
    directory, name = Directory(session, item.place.directory), item.name
    if item.how is How.SPENT or await directory.get(name):
        name = conflict_name(name, tagged_hash("conflict", item.entry.name.encode()))
    await reopen(session, directory.cap)  # If it was removed too, it comes back in its turn.
    is_in_trash = notices.is_removed(await directory.file.own_header())
    with notices.refilling(session, directory.cap) if is_in_trash else nullcontext():
        await Restoring(session, item).put_back(directory, name)
    return True
