"""Carrying out the addition of a directory with its contents, which `new_trees.py` plans."""

import asyncio
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import starmap

from msgspec.structs import replace

from tenfold.base import system
from tenfold.client.directory.adding.copier import Copier
from tenfold.client.directory.adding.planting import Names, NewDirectory, Planted
from tenfold.client.directory.directory import Upload
from tenfold.client.directory.entry import Entry, Kind
from tenfold.errors import TenfoldError
from tenfold.frontends.sync.acting import undoing
from tenfold.frontends.sync.acting.checks import Checks
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.system import make_durable
from tenfold.frontends.sync.grid.grid_tree import node_of
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.planning.planner import Step
from tenfold.frontends.sync.reporting.progress import Meter
from tenfold.frontends.sync.trees import Attempt, Local, Remote, Synced, Times, parent_of


class TreeSteps:
    """`read` gives the content that the plan saw of a step's file, or raises."""

    def __init__(
        self,
        folder: Folder,
        local: LocalTree,
        remote: RemoteTree,
        copier: Copier,
        meter: Meter,
        read: Callable[[Step], Awaitable[bytes]],
    ) -> None:
        self._folder, self._local, self._remote = folder, local, remote
        self._copier, self._meter, self._read = copier, meter, read
        self._record, self._check = folder.record, Checks(folder, local, remote)

    async def add(self, step: Step) -> bool:
        """Returns False if nothing is added, and the directory is to go alone, as when the tree is changing."""

        async def before_naming(planted: Planted) -> None:
            await asyncio.to_thread(make_durable, [self._local.on_disk(parts[names][0]) for names in planted])
            await check_holder()
            for path, _ in map(parts.__getitem__, planted):
                self._check.still_allowed(path)
            for path, node in map(parts.__getitem__, planted):
                self._record.begin(path, Attempt(sent=replace(node, stamp="", settled=False)))
                if node.kind is Kind.FILE:
                    recent.note_work(undoing.worked_s(Step(step.do, path, node), self._record))
                    recent.note_arrival(path)
            self._folder.origin.flush()

        assert step.local
        holder, recent = self._remote.holder(step.path), self._folder.origin.recent
        check_holder = partial(self._remote.check_shared, parent := parent_of(step.path), self._remote.entries[parent])
        parts: dict[Names, tuple[str, Local]] = {(): (step.path, step.local)}
        tree, planted = dict[Names, NewDirectory | Upload](), Planted()
        await check_holder()
        with suppress(ChangedError, FileNotFoundError, NotADirectoryError), self._remote.changing(holder):
            spelt: dict[str, Names] = {}
            for path, node in (parts[()], *step.contents):
                self._check.place(one := Step(step.do, path, node))
                place = self._local.on_disk(path)
                spelt[path] = names = (*spelt[parent_of(path)], os.path.basename(place)) if spelt else ()
                parts[names], tree[names] = (path, node), self._new(one, place)
            name, size = os.path.basename(self._local.on_disk(step.path)), sum(one.size for _, one in step.contents)
            planted = await self._copier.plant(holder, name, tree, size, before_naming)
        if planted:
            agreed = self._note(parts, planted)
            await check_holder()
            self._record.put(agreed)
            times = {parts[names][0]: entry for names, (entry, _) in planted.items()}
            self._record.put_times(
                {
                    at: Times(*[one.mtime_ns] * 2) if one.kind is Kind.FILE else Times(None, 0)
                    for at, one in times.items()
                }
            )
        return bool(planted)

    async def still_there(self, step: Step) -> dict[str, Entry]:
        """Those of a step's `directories` that the grid has at this moment. They share the reads of all above them."""

        async def checked(path: str, node: Remote) -> Entry | None:
            with suppress(ChangedError, TenfoldError):  # A step of its own finds out why.
                return await self._remote.check_shared(path, self._remote.entry(path, node))
            return None

        entries = await asyncio.gather(*starmap(checked, step.directories))
        return {path: entry for (path, _), entry in zip(step.directories, entries, strict=True) if entry}

    def note_first_content(self, step: Step, entry: Entry) -> None:
        """If the addition is never recorded, this shows that the file's later versions were made on this content."""
        assert step.local
        self._folder.origin.first_contents.note(step.path, node_of(entry).identity, step.local.content)

    def _new(self, step: Step, place: str) -> NewDirectory | Upload:
        @asynccontextmanager
        async def opened() -> AsyncIterator[bytes]:
            yield await self._read(step)

        found, progress = os.lstat(place), partial(self._meter.note_sent, step)
        if step.local and step.local.kind is Kind.DIRECTORY:
            return NewDirectory(system.mode_of(found), found.st_mtime_ns)
        new = Upload(os.path.basename(place), opened, system.mode_of(found), found.st_mtime_ns, progress=progress)
        return new._replace(on_saved=partial(self.note_first_content, step))

    def _note(self, parts: dict[Names, tuple[str, Local]], planted: Planted) -> dict[str, Synced]:
        """Returns what is to be recorded."""
        agreed, origin = {}, self._folder.origin
        for names, (entry, stat) in planted.items():
            path, node = parts[names]
            remote = node_of(entry, stat.last_change if node.kind is Kind.FILE else "")
            if node.kind is Kind.FILE:
                self._remote.note(remote.identity, stat)
                self._meter.note_ended(path, has_failed=False)
            origin.unfinished.note_saved(path, remote.identity, node.content, is_unfinished=False)
            origin.sent.note(path, remote.identity, node.content)
            origin.note_added(path, remote.identity)
            agreed[path] = Synced(node, remote)
        return agreed


def make_directories(made: dict[str, str], entries: dict[str, Entry]) -> dict[str, str]:
    """Under those that have just been `made`. Adds the places of those that the disk takes, by their paths."""
    for path, entry in entries.items():
        if above := made.get(parent_of(path)):
            with suppress(OSError):
                os.mkdir(place := os.path.join(above, entry.name), entry.mode & 0o777 | 0o700)
                made[path] = place
    return made
