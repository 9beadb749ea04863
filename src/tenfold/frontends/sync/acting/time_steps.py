"""Carrying out the steps that `times.py` plans."""

import asyncio
import os
from contextlib import suppress

from tenfold.client.directory.entry import Entry, Kind
from tenfold.frontends.sync.acting.checks import Checks
from tenfold.frontends.sync.disk.content import ChangedError, stamp_of
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.system import make_durable
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.planning.planner import Step
from tenfold.frontends.sync.planning.times import of_directory
from tenfold.frontends.sync.trees import Times

LATEST_NS = 2**63 - 1
"""An entry holds no later time."""


class TimeSteps:
    def __init__(self, folder: Folder, local: LocalTree, remote: RemoteTree) -> None:
        self._folder, self._local, self._remote = folder, local, remote
        self._record, self._check = folder.record, Checks(folder, local, remote)

    async def on_grid(self, step: Step) -> None:
        assert step.remote
        entry, holder = self._remote.entry(step.path, step.remote), self._remote.holder(step.path)
        await self._remote.check_shared(step.path, entry)
        if not (seen := self._remote.stats.get(step.remote.identity)):
            raise ChangedError
        mtime_ns = (found := self._as_planned(step)).st_mtime_ns
        with self._remote.changing(holder):
            held_ns = max(-LATEST_NS, min(mtime_ns, LATEST_NS))
            entry = await holder.set_attributes(entry.name, mtime_ns=held_ns, stat=seen, same_as=entry)
        self._note_times(step, found, entry, held_ns)

    async def in_folder(self, step: Step) -> None:
        assert step.remote
        await self._check.around(step, step.path)
        entry = self._remote.entry(step.path, step.remote)
        if (mtime_ns := self._remote.time_of(step.path)) is None:
            raise ChangedError
        found, place = self._as_planned(step), self._local.on_disk(step.path)
        with suppress(PermissionError, OverflowError):  # Only its owner may, and not every disk holds every time.
            os.utime(place, ns=(found.st_atime_ns, mtime_ns))
        found = os.lstat(place)
        await asyncio.to_thread(make_durable, [place])
        self._note_times(step, found, entry, mtime_ns)

    def _as_planned(self, step: Step) -> os.stat_result:
        assert step.local
        self._check.place(step)
        found = os.lstat(self._local.on_disk(step.path))
        if step.local.kind is Kind.FILE:
            is_same = stamp_of(found) == step.local.stamp
        else:
            is_same = (found.st_mtime_ns, found.st_ctime_ns) == self._local.directory_times.get(step.path)
        if not is_same:
            raise ChangedError
        return found

    def _note_times(self, step: Step, found: os.stat_result, entry: Entry, remote_ns: int) -> None:
        times = Times(found.st_mtime_ns, remote_ns)
        if entry.kind is Kind.DIRECTORY:
            times = of_directory(found.st_mtime_ns, found.st_ctime_ns, entry, keeps_ctime=self._folder.keeps_ctime)
        self._record.put_times({step.path: times})
