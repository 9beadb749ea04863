"""Putting what `tenfold mv -f` is about to replace into the trash. A program's rename is a save, and keeps nothing.

The file itself cannot go there: its caps are to show the one that takes its name, and content is signed for one key.
So the trash gets a copy first. That is left out where it would hold the rename up for minutes, or prevent it.
"""

from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.upkeep import Upkeep
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES

LARGEST_COPY_BYTES = 16 << 20


async def keep_replaced(source: GridPath, target: GridPath) -> None:
    moved, old = await each([source, target], GridPath.find)
    if not (moved and old) or Kind.DIRECTORY in (moved.kind, old.kind) or moved.names_same(old):
        return
    _, holder = await each([source, target], GridPath.holder)
    with suppress(RefusedError), preparing():
        if not old.counted:
            await holder.edit(lambda rows: rows.trash(old))
        else:  # A hard link too, since its other names may be replaced at the same moment.
            await _trash_copy(holder, old)


async def _trash_copy(holder: Upkeep, old: Entry) -> None:
    async def read(version: Snapshot) -> tuple[Stat, bytes | None]:
        return version.stat, await version.read(0, version.size) if version.size <= LARGEST_COPY_BYTES else None

    async def trash(rows: Rows) -> None:
        await rows.receive(arrival)
        await rows.trash(copy.timed(old.modified_ns(stat), arrival.file.last_seen))

    session = holder.session
    try:
        stat, content = await session.file(old.write_cap).look(read)
    except UnavailableError:
        return  # Replacing a file that is lost must succeed.
    if content:
        copy = Entry.for_cap(old.name, WriteCap(session.peers.host.random.randbytes(KEY_BYTES)), old.mode, owned=True)
        async with holder.expecting(copy) as arrival:
            await arrival.file.create(content, None, new_key=True, sections={})  # No trash gives way for it.
            await holder.edit(trash)
