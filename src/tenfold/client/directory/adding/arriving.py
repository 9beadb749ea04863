"""Giving a new file its name.

`put` and `cp` edit a file that exists, and so keep its caps. If one gets the name while they upload a new file, they do
the same: the upload is copied into it, and then freed.
"""

from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.renames import pointers
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Arrival, Rows
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.copying import copy_content
from tenfold.errors import BygoneError, TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash


async def put(entry: Entry, rows: Rows, *, replace: bool) -> Entry:
    """Gives a new entry its name. A file that had it goes to the trash. Returns the entry that has the name then."""
    if old := await rows.check(entry, replace=replace):
        if entry.is_link_to(old):
            return old  # A link must not take the place of the file that it leads to.
        await pointers.displace(rows, old)
    else:
        rows.session.chores.births.note(entry, rows.session.peers.host.wall_us())
    await rows.set(entry.name, entry)
    return entry


async def name_upload(rows: Rows, arrival: Arrival, *, replace: bool, keep_cap: bool) -> Entry:
    """The same for a file that was expected. If the result is another file, `merge_upload` must follow."""
    old = await rows.check(arrival.entry, replace=replace)
    if keep_cap and old and old.kind is Kind.FILE and old.counted:
        await pointers.make_if_new(rows.session, old)
        with suppress(BygoneError):
            if await presence(rows.session.file(old.write_cap)) is Presence.EXISTS:
                return old
    return await put(await rows.receive(arrival), rows, replace=replace)


async def merge_upload(holder: Holder, arrival: Arrival, named: Entry) -> Entry:
    """Saves the upload's content in the file that has its name, unless that is the upload itself."""

    async def finish(rows: Rows) -> None:
        await rows.discard(await rows.receive(arrival))
        if (now := await rows.get(named.name)) and now.names_same(named):
            now = now.timed(new.mtime_ns, saved) if new.sequence else now
            await rows.set(now.name, now.but(mode=new.mode))

    if not named.names_same(new := arrival.entry):
        file = holder.session.file(await pointers.lasting_cap(holder.session, named) or named.write_cap)
        saved = await arrival.file.look(lambda version: file.commit(partial(copy_content, version)))
        with suppress(TenfoldError):  # The content is saved, and the upload's row runs out.
            await holder.edit(finish)
    return named


async def copy_as_conflict(holder: Holder, name: str, version: Snapshot, outdated: Entry | None = None) -> Entry | None:
    """Keeps a version of the file with this name beside it, in place of an `outdated` copy. Returns the new entry.

    Whoever copies this version gives it the same name, so there is only one.
    """

    async def name_it(rows: Rows) -> None:
        await rows.receive(arrival)
        if await rows.get(copy.name):
            await rows.discard(copy)
            return
        await rows.set(copy.name, copy)
        if outdated and await rows.get(outdated.name) == outdated:
            await rows.remove(outdated)

    beside = conflict_name(name, tagged_hash("conflict", version.header.index + version.stat.version.encode()))
    if await holder.get(beside):
        return outdated
    heir, cap = await holder.get(name), WriteCap(holder.session.peers.host.random.randbytes(KEY_BYTES))
    copy = Entry.for_cap(beside, cap, heir.mode if heir else None, owned=True)
    async with holder.expecting(copy) as arrival:
        await arrival.file.create(b"", None, new_key=True)
        await arrival.file.commit(partial(copy_content, version))
        await holder.edit(name_it)
    return copy
