"""Locks that hold between devices.

Among one device's programs they are the usual ones. Between devices, any lock needs the file's lease, so even two
shared locks exclude each other: programs such as SQLite share memory as well as files, and that cannot cross.
Taking a lock brings the file up to date, and everything in its folder is saved before the lease goes back.
All who hold locks under a lease share one view, even if they opened different versions.
"""

import asyncio
import contextlib
import errno
from dataclasses import replace
from fcntl import F_UNLCK
from functools import partial

from tenfold.base.waiting import abandon
from tenfold.errors import NotFoundError
from tenfold.frontends.lease import TERM_S, Lease
from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.clock import now
from tenfold.frontends.mount.companions import Companions
from tenfold.frontends.mount.deadlocks import Waits
from tenfold.frontends.mount.errors import FAILURES, os_error
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.handles import Handle, OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.ranges import Lock

_LINGER_S = 0.02
"""A program that unlocks often locks again at once."""
_BRIEF_WAIT_S = 0.3
"""Even a lock that must not block waits this long, for a lease that is already on its way back."""
_MAX_POLL_S = 0.25


class Locking:
    def __init__(self, nodes: Nodes, files: Files, channel: Channel) -> None:
        self.companions = Companions(channel)
        self._nodes = nodes
        self._files = files
        self._pages = files.pages
        self._lingering: dict[OpenFile, asyncio.TimerHandle] = {}
        self._changed = asyncio.Event()
        self._waits = Waits(files.leased)

    async def set(self, handle: Handle, lock: Lock, *, wait: bool) -> None:
        # `flock` lets go of the old lock before it waits, or two readers who both want to write would wait for ever.
        if lock.kind == F_UNLCK or (lock.flock and handle.shared.ranges.in_the_way(lock)):
            self.unlock(handle, replace(lock, kind=F_UNLCK))
        if lock.kind != F_UNLCK:
            with self._waits.waiting(handle.shared, lock) if wait else contextlib.nullcontext():
                await self._acquire(handle, lock, wait=wait)

    async def _acquire(self, handle: Handle, lock: Lock, *, wait: bool) -> None:
        shared, started_at = handle.shared, now()
        while True:
            while shared.ranges.in_the_way(lock):
                if not wait:
                    raise os_error(errno.EAGAIN)
                self._refuse_deadlock(shared, lock)
                await self._changed.wait()
            async with shared.lock_turn:
                if shared.ranges.in_the_way(lock):
                    continue
                # An interrupted wait must not cut a save short.
                if await asyncio.shield(self._prepare(handle, lock)):
                    if shared.lease and not shared.lease.held:
                        continue
                    shared.ranges.set(lock)
                    self._note_change(handle)
                    return
            waited_s = now() - started_at
            abandoned = shared.lease and shared.lease.seems_abandoned
            if not wait and waited_s > _BRIEF_WAIT_S + TERM_S * bool(abandoned):
                raise os_error(errno.EAGAIN)
            if wait:
                self._refuse_deadlock(shared, lock)
            await asyncio.sleep(min(_MAX_POLL_S, 0.02 + waited_s / 8))

    def _refuse_deadlock(self, shared: OpenFile, lock: Lock) -> None:
        if self._waits.is_deadlock(shared, lock):
            raise os_error(errno.EDEADLK)

    def unlock(self, handle: Handle, lock: Lock) -> None:
        if handle.shared.ranges.locks:
            handle.shared.ranges.set(lock)
            self._note_change(handle)

    async def close(self, handle: Handle) -> None:
        shared = handle.shared
        if shared.ranges.locks:
            shared.ranges.drop_handle(handle.id)
            self._note_change(handle)
        if shared.lease_turn.locked() or (shared.lease and not shared.ranges.locks):
            await self._give_back(shared, handle.node.parent)

    async def _prepare(self, handle: Handle, lock: Lock) -> bool:
        """Gets the lease, if another device could be using the file, and shows the handle what it left."""
        shared, node = handle.shared, handle.node
        if shared.lease and (shared.lease.lost or shared.lease.index != handle.view.index):
            await self._give_back(shared, node.parent)
        async with shared.lease_turn:
            handle.view.check()
            if shared.lease and shared.lease.index != handle.view.index and not shared.lease.held:
                shared.lease = None
            if not shared.lease and node.writable and not shared.discards(node):
                shared.lease = Lease(self._nodes.grid, handle.view.file, partial(self._waits.awaited_by, shared), now)
            if (lease := shared.lease) and lease.index != handle.view.index:
                raise os_error(errno.ESTALE)  # Another file has taken this one's place.
            first = not lease.held if lease else not shared.ranges.locks
            try:
                if lease and first and not await self._take(handle, lease):
                    return False
                if lease:
                    await lease.confirm()
                elif first and node.parent:
                    node.parent.doubted_at = now()
                # A version must not change under a lock, even for a device that writes without one.
                if not any(self._files.handles[held.handle].view is handle.view for held in shared.ranges.locks):
                    await self._catch_up(handle, ask=not lease or bool(shared.ranges.locks))
                if lease:
                    await self._share_view(handle, lock)
            finally:
                self._note_change(handle)
            return True

    async def _take(self, handle: Handle, lease: Lease) -> bool:
        """Also finds what the last holder left. If that was this device, the two can be done side by side."""
        early = [asyncio.create_task(self._look_around(handle))] if lease.given_back else []
        try:
            if not await lease.take():
                return False
            self._files.leased.add(handle.shared)
            await asyncio.gather(*early, return_exceptions=True)
            await (early[0] if early and lease.undisturbed else self._look_around(handle))
        except FAILURES as error:
            self._files.leased.discard(handle.shared)
            await lease.give_back()
            if isinstance(error, NotFoundError):
                await lease.delete()
            raise
        finally:
            abandon(early)
        return True

    async def _look_around(self, handle: Handle) -> None:
        """Asks for the file's version, and doubts what is known of the files beside it."""
        shared, folder = handle.shared, handle.node.parent

        async def find_version() -> None:
            async with shared.turn:
                shared.newest = await shared.current()
                if handle.view.shows(shared.newest):
                    handle.node.measured_at = now()

        async def find_name() -> None:
            if folder:
                folder.doubted_at = now()
                with contextlib.suppress(*FAILURES):
                    await self._nodes.find(folder, handle.node.entry.name)

        await asyncio.gather(find_version(), find_name())

    async def _catch_up(self, handle: Handle, *, ask: bool) -> None:
        shared, view = handle.shared, handle.view
        if shared.discards(handle.node):
            return
        for other in list(shared.handles):
            if other.view is not view and not other.view.failure:
                with contextlib.suppress(*FAILURES):
                    await self._files.save_node(other.node)
        async with shared.turn:
            if ask or not shared.newest:
                shared.newest = await shared.current()
            if view.shows(shared.newest):
                return
            if shared.lease and shared.newest.header.index != view.index:
                raise os_error(errno.ESTALE)
        await self._pages.drop(shared.nodes_on(view))
        await self._files.save(handle)
        async with shared.turn:
            newest = shared.newest or await shared.current()
            if view.changed_ns:
                raise os_error(errno.ESTALE)
            view.move_to(newest)
        await self._pages.renew(shared.nodes_on(view))

    async def _share_view(self, handle: Handle, lock: Lock) -> None:
        """Joins the view of those who hold locks already. An `fcntl` lock covers all of its process's descriptors."""
        shared, process = handle.shared, 0 if lock.flock else lock.process
        target = shared.locked_view or handle.view
        covered = [handle, *(other for other in shared.handles if process and other.process == process)]
        for view in dict.fromkeys(other.view for other in covered if other.view is not target):
            for node in shared.nodes_on(view):
                with contextlib.suppress(*FAILURES):
                    await self._files.save_all_of(node)
            async with shared.turn:
                # The locked view is out of date if somebody has saved without a lock.
                current = shared.discards(handle.node) or target.shows(shared.newest or await shared.current())
                if current and target.index == view.index and shared.nodes_on(target) and not view.changed_ns:
                    shared.merge(view, into=target)
                elif view is handle.view:
                    raise os_error(errno.ESTALE)
                else:
                    continue
            await self._pages.renew(shared.nodes_on(target))

    def _note_change(self, handle: Handle) -> None:
        self._changed.set()
        self._changed.clear()
        shared, folder = handle.shared, handle.node.parent
        self.companions.note_locks(shared)
        if timer := self._lingering.pop(shared, None):
            timer.cancel()
        if shared.lease and shared.lease.held and not shared.ranges.locks:
            self._lingering[shared] = asyncio.get_running_loop().call_later(
                _LINGER_S, lambda: self._files.spawn(self._give_back(shared, folder))
            )

    async def _give_back(self, shared: OpenFile, folder: Node | None) -> None:
        async with shared.lease_turn:
            if timer := self._lingering.pop(shared, None):
                timer.cancel()
            if shared.ranges.locks or not (shared.lease and shared.lease.held):
                return
            for handle in [handle for handle in self._files.handles.values() if handle.node.lies_in(folder)]:
                try:
                    await self._files.save_all_of(handle.node)
                except FAILURES as error:
                    handle.view.failure = handle.view.failure or error  # Later, it could undo another device's work.
            if not shared.ranges.locks:
                self._files.leased.discard(shared)
                await shared.lease.give_back()
