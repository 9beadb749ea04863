"""Putting what `tenfold mv -f` is about to replace into the trash. A program's rename is a save, and keeps nothing.

The file itself cannot go there: its caps are to show the one that takes its name, and content is signed for one key.
So the trash gets a copy first, and without one nothing is replaced.
"""

from contextlib import aclosing
from functools import partial
from typing import IO

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.moving import ATTEMPTS
from tenfold.client.directory.overdraft import Sections, making
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.upkeep import Upkeep
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import ConflictError, NotFoundError, RefusedError, UnavailableError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.sections import Tag


async def keep_replaced(source: GridPath, target: GridPath) -> None:
    """A copy can take minutes, so this goes on until the name still has the file that was copied last."""
    kept = None
    for left in reversed(range(ATTEMPTS + 1)):
        moved, old = await each([source, target], GridPath.find)
        if not (moved and old) or Kind.DIRECTORY in (moved.kind, old.kind) or moved.names_same(old):
            return
        if moved.is_link_to(old) or (kept and kept.names_same(old)):
            return
        if not left:
            raise ConflictError(f"someone else keeps replacing {target}")
        _, holder = await each([source, target], GridPath.holder)
        try:
            with preparing():
                # A hard link is copied too, since its other names may be replaced at the same moment.
                await (_trash_copy(target, holder, old) if old.counted else holder.edit(partial(Rows.trash, entry=old)))
        except (RefusedError, UnavailableError) as error:
            error.args = (f"the trash got no copy of {target}, so it stays; 'tenfold rm' needs no copy ({error})",)
            raise
        kept = old


async def _trash_copy(target: GridPath, holder: Upkeep, old: Entry) -> None:
    async def download(version: Snapshot) -> Stat:
        content.seek(0)
        content.truncate()
        async with aclosing(version.stream()) as parts:
            async for part in parts:
                content.write(part)
        return version.stat

    with scratch_file(target.grid.folder) as content:
        try:
            stat = await holder.session.file(old.write_cap).look(download)
        except UnvouchedError:
            raise
        except NotFoundError:
            return
        if stat.size:
            await making(partial(_trash_content, holder, old, stat, content))
        holder.session.chores.copied[old.write_cap] = stat.sequence


async def _trash_content(holder: Upkeep, old: Entry, stat: Stat, content: IO[bytes], sections: Sections) -> None:
    """No trash gives way for the copy, since the move frees as much again."""

    async def end_overdraft(draft: Draft) -> None:
        draft.sections[Tag.OVERDRAFT] = b""

    async def trash(rows: Rows) -> None:
        await rows.receive(arrival)
        await rows.trash(copy.timed(old.modified_ns(stat), arrival.file.last_seen))

    cap = WriteCap(holder.session.peers.host.random.randbytes(KEY_BYTES))
    copy = Entry.for_cap(old.name, cap, old.mode, owned=True)
    async with holder.expecting(copy) as arrival:
        content.seek(0)
        await arrival.file.create(content, None, new_key=True, sections=sections)
        if any(sections.values()):
            await arrival.file.edit(end_overdraft)
        await holder.edit(trash)
