"""Making a removed hard link a real name again, while it is still in its trash.

A restore does so before it moves the entry. An unsharing does so because only real names get the fresh keys.
"""

import logging
from contextlib import suppress
from functools import partial

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import NoSuchEntryError, preparing
from tenfold.client.directory.links.link_copies import adopt, download, undo_changes, upload
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making, may_owe
from tenfold.client.directory.stored.asking import Presence, exists, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import UNKNOWN
from tenfold.client.directory.trees.items import Item
from tenfold.client.directory.trees.walking import look
from tenfold.client.local.scratch import scratch_file
from tenfold.errors import BygoneError, NotFoundError, RefusedError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash

log = logging.getLogger(__name__)


async def give_file(session: Session, item: Item) -> bool:
    """The entry is counted again, or takes its copy if its file has ended. Returns False if its content is gone."""
    if copy := item.entry.link_copy:
        return await _link_again(session, item, copy) or await _take_copy(session, item, copy)
    return await _count_again(session, item)


async def _count_again(session: Session, item: Item) -> bool:
    """Has a hard link's entry keep its file alive again. Returns False if that has ended.

    Every session gives it the same token, and does so before that is counted, so no token is ever without an entry.
    """

    def counted(now: Entry | None) -> Entry | None:
        if not (now and now.names_same(entry)):
            return now
        return now.but(owned=now.owned or now.kind is Kind.FILE, register=number, token=token).noting(former_register=0)

    entry = item.entry
    number = entry.register or entry.trash.former_register
    token = int.from_bytes(tagged_hash("restored", entry.name.encode())[:8]) >> 1 or 1
    is_as_removed = entry.register and entry.token != token
    if is_as_removed and item.label:  # Nobody who has seen its row can stop counting it after this.
        with preparing(), suppress(NotFoundError):
            await Register(session, entry).settle()
    if not number or (is_as_removed and entry.token in await Register(session, entry).tokens()):
        return True
    register = Register(session, entry.but(register=number, token=token))
    with preparing():
        if await exists(register.file) and await register.tokens():
            now, _, _ = await Table(session, item.holder).edit(lambda rows: rows.swap(entry.name, counted))
            if now and now.names_same(entry) and await register.count_again():
                return True
    if not await look(session, item):
        raise NoSuchEntryError(f"{item.name!r} has just left the trash")
    return False


async def _link_again(session: Session, item: Item, copy: Entry) -> bool:
    """Returns False if the file has ended, or if the copy shows that someone has begun to end it.

    An unsharing makes the copy and then reads the register, so one of the two sees the other.
    """

    async def is_copied() -> bool:
        return await presence(file) is Presence.EXISTS

    file = session.file(copy.write_cap)
    if not isinstance(item.entry.cap, WriteCap):  # See `unshare/outward_links.py`.
        return False
    if await is_copied() or not await _count_again(session, item) or await is_copied():
        return False
    with preparing():
        await file.delete(missing_ok=True, itself=True)
    return True


async def _take_copy(session: Session, item: Item, copy: Entry) -> bool:
    """Gives a hard link's entry a file of its own. Returns False if its content is gone.

    That gets a fresh key, since whoever could write beside the link's other name can work out the copy's.
    """

    async def fetch() -> int | None:
        is_unsure = False
        for source in copy, item.entry, copy:  # Whoever is ending the file may not have copied it yet.
            if source is item.entry and await _has_lost_its_register(session, source):
                continue
            try:
                assert source.cap
                return await session.file(source.cap).look(partial(download, source, content))
            except NotFoundError as error:
                is_unsure |= isinstance(error, UnvouchedError)
        if is_unsure:
            raise BygoneError(f"the content of {item.path!r}")
        return None

    async def give(new: Entry, rows: Rows) -> None:
        old = await rows.found(copy.name, item.entry)
        await rows.set(old.name, new.but(ctime_ns=old.ctime_ns).noting(fingerprint=UNKNOWN))
        await rows.discard(old.noting(copy_key=b"") if new == copy else old)

    async def receive(rows: Rows) -> None:
        await give(await rows.receive(arrival), rows)

    trash = Directory(session, item.holder)
    fresh = copy.but(cap=trash.new_entry("", Kind.FILE).cap, was=item.entry.lineage)
    with preparing(), scratch_file(session.folder) as content:
        mtime_ns = await fetch() if await undo_changes(session, copy) else None
        if not ((now := await look(session, item)) and now.names_same(item.entry)):
            return True  # Another restore has come first.
        if mtime_ns is None:
            return False
        try:
            async with trash.expecting(fresh) as arrival:
                await making(partial(upload, session, fresh.write_cap, content, mtime_ns), may_owe)
                await trash.edit(receive)
        except RefusedError as refusal:
            if not (refusal.short_bytes and await presence(session.file(copy.write_cap)) is Presence.EXISTS):
                raise
            await adopt(session, copy.write_cap)
            await trash.edit(partial(give, copy))
            log.warning("%r had no room for a fresh key; if its other name was shared, unshare it", item.path)
    return True


async def _has_lost_its_register(session: Session, link: Entry) -> bool:
    """Then its file has ended. If it leads to one all the same, an unsharing has turned it to that file's heir."""
    if not isinstance(link.cap, WriteCap):
        return False
    register = Register(session, link.but(register=link.register or link.trash.former_register))
    return not await exists(register.file)
