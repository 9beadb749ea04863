"""COPY. WsgiDAV's own empties the destination first, through links too, so a failure would lose it.

Here nothing is removed until all is copied. What must replace a thing of another kind waits under a passing name.
"""

import secrets
from collections.abc import Callable, Container
from contextlib import nullcontext, suppress
from functools import partial
from typing import NamedTuple

from tenfold.base.database_files import side_files_of
from tenfold.client.directory import databases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.database_uploads import uploading
from tenfold.client.directory.directory import Upload
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.errors import ConflictError, DeletedError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.webdav import replacing

FILES_AT_ONCE = 8


class Terms(NamedTuple):
    replace: bool
    versions: set[str] | None
    """If given, no other version of any file is overwritten."""
    on_copied: Callable[[Cap, Cap], None]
    on_made: Callable[[Cap], None] = lambda made: None
    """For a copy whose name was free."""


async def copy(trail: list[Entry], source: GridPath, target: GridPath, terms: Terms, *, deep: bool) -> None:
    """Makes `target` the same as `source`, which has that `trail`. A file that is there already keeps its cap.

    One with hard links is replaced instead. Another of its names may be part of this copy, and get other content.
    """
    job = _Copying(terms)
    try:
        await job.add(trail, source, target, deep=deep)
        await job.clear_the_way()
    except TenfoldError:
        for copied, _, _ in job.waiting:
            with suppress(TenfoldError):  # It was never made, or else stays in sight.
                await copied.remove(recursive=True)
        raise


class _Copying:
    def __init__(self, terms: Terms) -> None:
        self.waiting: list[tuple[GridPath, GridPath, Entry]] = []
        """Each copy that has a passing name, its place, and what has that now."""
        self._extra: list[GridPath] = []
        self._terms = terms

    async def add(
        self, trail: list[Entry], source: GridPath, target: GridPath, *, deep: bool, also: Container[str] = ()
    ) -> None:
        """`also` has the names beside the target that this copy replaces or removes."""
        entry, replace = trail[-1], self._terms.replace
        old = await target.find() if replace else None
        if old and (old.kind is not entry.kind or (old.kind is Kind.DIRECTORY and not old.sole_name)):
            passing = target.parent / f"being copied {secrets.token_hex(4)}"
            self.waiting.append((passing, target, old))
            target, old = passing, None
        if not entry.cap:
            await target.symlink(entry.target, mtime_ns=entry.mtime_ns, replace=replace)
        elif entry.kind is Kind.FILE:
            await source.using(partial(self._add_file_following, target, old, also), entry)
        else:
            await self._add_directory(trail, source, target, old, deep=deep)

    async def clear_the_way(self) -> None:
        while self.waiting:
            copied, target, old = self.waiting[-1]
            async with replacing.vacated(target, old):
                await copied.rename(target, replace=False)
            self.waiting.pop()
        await each(self._extra, lambda there: there.remove(recursive=True))

    async def _add_file_following(
        self, target: GridPath, old: Entry | None, also: Container[str], entry: Entry
    ) -> None:
        async def add(_: Entry) -> None:
            await self._add_file(target, old, also, entry)

        await target.parent.using(add)

    async def _add_file(self, target: GridPath, old: Entry | None, also: Container[str], entry: Entry) -> None:
        if not entry.cap:
            raise PathError(f"{entry.name!r} is no longer a file")
        source, holder, versions = target.grid.path(entry.cap), await target.holder(), self._terms.versions
        mtime_ns = (await source.measure(entry)).mtime_ns
        guard = databases.unused(target.grid, old, old.name) if old else nullcontext()
        async with (
            source.downloaded() as data,
            uploading(target, data, also),
            guard if databases.may_be_database(data) else nullcontext(),
        ):
            if not old:
                upload = Upload(target.name, partial(replacing.rewound, data), entry.mode, mtime_ns)
                made, was_free = await replacing.create(holder, upload, replace=self._terms.replace)
                cap: Cap = made.write_cap
                if was_free:
                    self._terms.on_made(cap)
            elif await _can_edit(target, old, conditional=versions is not None):
                file = await target.open()
                version = None if versions is None else (await file.stat()).last_change
                if versions is not None and version not in versions:
                    raise ConflictError(f"another device has saved {old.name!r} since it was read")
                cap, stat = file.cap, await file.replace(data, if_version=version)
                await holder.set_attributes(target.name, mode=entry.mode, mtime_ns=mtime_ns, stat=stat, before=old)
            else:
                cap = (await target.create(data, mode=entry.mode, mtime_ns=mtime_ns, replace=True)).cap
        self._terms.on_copied(entry.cap, cap)

    async def _add_directory(
        self, trail: list[Entry], source: GridPath, target: GridPath, old: Entry | None, *, deep: bool
    ) -> None:
        async def add_child(child: Entry) -> None:
            way = [Entry.for_cap("", cap), *trail, child]  # A link may lead into the copy as well as into the source.
            await self.add(way, source / child.name, target / child.name, deep=True, also=also)
            for log in (target / name for name in side_files_of(child.name)):
                if log.name in extra:  # At once, or a later failure would leave it beside another database.
                    await log.remove(recursive=True)
                    self._extra = [place for place in self._extra if place != log]

        cap = await target.mkdir(mode=trail[-1].mode, exist_ok=self._terms.replace)
        entered = {cap.index, *(above.cap.index for above in trail if above.cap)}
        assert trail[-1].cap
        self._terms.on_copied(trail[-1].cap, cap)
        children = await source.entries(trail[-1]) if deep else []
        children = [child for child in children if not (child.cap and child.cap.index in entered)]
        also = {fold(child.name) for child in children}
        extra = {there.name for there in await target.entries() if fold(there.name) not in also} if old else set()
        if old:
            self._extra += [target / name for name in extra]
            also |= set(map(fold, extra))
        else:
            self._terms.on_made(cap)
        files = [child for child in children if child.kind is not Kind.DIRECTORY]
        names = [file.name for file in files]
        await databases.in_pairs(names, lambda turn: each([files[at] for at in turn], add_child, FILES_AT_ONCE))
        await each([child for child in children if child.kind is Kind.DIRECTORY], add_child, 1)


async def _can_edit(target: GridPath, old: Entry, *, conditional: bool) -> bool:
    """A name whose file was deleted by its cap gets a new one, unless the request is about a version of the old."""
    try:
        if await (await target.holder()).has_other_names(old):
            return False
        await (await target.open()).stat()
    except DeletedError:
        if conditional:
            raise
        return False
    return True
