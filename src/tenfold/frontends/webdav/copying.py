"""COPY. WsgiDAV's own empties the destination first, through links too, so a failure would lose it."""

from collections.abc import Callable
from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.errors import ConflictError, DeletedError
from tenfold.format.caps import Cap
from tenfold.frontends.replaced import by_name

FILES_AT_ONCE = 8


class Terms(NamedTuple):
    replace: bool
    versions: set[str] | None
    """If given, no other version of any file is overwritten."""
    on_copied: Callable[[Cap, Cap], None]


async def copy(trail: list[Entry], target: GridPath, terms: Terms, *, deep: bool) -> None:
    """Makes `target` the same as the last entry of `trail`. A file that is there already keeps its cap.

    One with hard links is replaced instead. Another of its names may be part of this copy, and get other content.
    """
    grid, entry, (replace, versions, on_copied) = target.grid, trail[-1], terms
    if not entry.cap:
        await target.symlink(entry.target, mtime_ns=entry.mtime_ns, replace=replace)
        return
    old = await target.find() if replace else None
    if old and not (old.sole_name and old.kind is entry.kind) and Kind.DIRECTORY in (old.kind, entry.kind):
        await target.remove(recursive=True)

    async def copy_file(entry: Entry) -> None:
        if not entry.cap:
            raise PathError(f"{entry.name!r} is no longer a file")
        mtime_ns = (await grid.path(entry.cap).info(entry)).mtime_ns
        async with grid.path(entry.cap).downloaded() as data:
            if old and await _can_edit(target, old, conditional=versions is not None):
                file = await target.open()
                version = None if versions is None else (await file.stat()).last_change
                if versions is not None and version not in versions:
                    raise ConflictError(f"another device has saved {old.name!r} since it was read")
                stat, holder = await file.replace(data, if_version=version), await target.holder()
                await holder.set_attributes(target.name, mode=entry.mode, mtime_ns=mtime_ns, stat=stat, before=old)
            else:
                file = await target.create(data, mode=entry.mode, mtime_ns=mtime_ns, replace=replace)
        on_copied(entry.cap, file.cap)

    if entry.kind is Kind.FILE:
        assert trail[-2].cap
        return await by_name(GridPath(grid, trail[-2].cap, (entry.name,)).entry, copy_file, entry)

    source = grid.path(entry.cap)
    cap = await target.mkdir(mode=entry.mode, exist_ok=replace)
    inside, entered = grid.path(cap), {cap.index, *(above.cap.index for above in trail if above.cap)}
    on_copied(entry.cap, cap)
    children = [child for child in await source.entries() if deep and not (child.cap and child.cap.index in entered)]

    async def copy_child(child: Entry) -> None:
        way = [Entry.for_cap("", cap), *trail, child]  # A link may lead into the copy as well as into the source.
        await copy(way, inside / child.name, terms, deep=True)

    await each([child for child in children if child.kind is not Kind.DIRECTORY], copy_child, FILES_AT_ONCE)
    await each([child for child in children if child.kind is Kind.DIRECTORY], copy_child, 1)
    if old:
        copied = {fold(child.name) for child in children}
        extra = [there for there in await inside.entries() if fold(there.name) not in copied]
        await each(extra, lambda there: (inside / there.name).remove(recursive=True))


async def _can_edit(target: GridPath, old: Entry, *, conditional: bool) -> bool:
    """A name whose file was deleted by its cap gets a new one, unless the request is about a version of the old."""
    try:
        if old.kind is not Kind.FILE or await (await target.holder()).has_other_names(old):
            return False
        await (await target.open()).stat()
    except DeletedError:
        if conditional:
            raise
        return False
    return True
