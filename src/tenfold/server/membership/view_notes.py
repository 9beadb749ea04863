"""Each group's holders, councils and era, beside the keys.

Servers that have lost their disks would otherwise take replaced holders for the present ones, or begin an era again.
A noted view may lag, like one on an old disk, so it raises what a server knows and never makes it count for more.
"""

import asyncio
import logging
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import View
from tenfold.server.membership.key_notes import bodies_in, framed
from tenfold.store.disk import Disk
from tenfold.store.store import Store, StoreError

log = logging.getLogger(__name__)

_REST_S = 0.1
_RETRY_S = 30.0


def _names(group: Group) -> list[str]:
    """Two mirrors, so that a torn write loses nothing older."""
    return [f"view-{group.bits}-{group.prefix}-{mirror}" for mirror in "ab"]


def _gist(view: View) -> object:
    """Without the bids, which change at every restart."""
    return view.holders, view.councils, view.era


class ViewNotes:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._noted: dict[Group, View] = {}
        self._unwritten: dict[Group, View] = {}
        self._changed = asyncio.Event()

    def recall(self, group: Group, first: View) -> View:
        """Blocks. Unchecked, and at least the group's `first` view."""
        view = first
        for name in (name for bits in range(group.bits + 1) for name in _names(group.at(bits)[0])):
            with suppress(OSError, msgspec.DecodeError):
                raw = next(bodies_in(self._disk.read(name, 0, self._disk.size(name))), b"")
                view = view.merged(msgspec.msgpack.decode(raw, type=View))
        self._noted[group] = view
        return view

    def note(self, group: Group, view: View) -> None:
        before = self._noted[group]
        if _gist(merged := before.merged(view)) != _gist(before):
            self._noted[group] = self._unwritten[group] = merged
            self._changed.set()

    async def run(self, store: Store) -> None:
        with suppress(StoreError):
            while await self._changed.wait():
                self._changed.clear()
                views, self._unwritten = self._unwritten, {}
                await store.sync_meta()  # A note must not be ahead of the data folder.
                try:
                    for group, view in views.items():
                        await self._disk.run(partial(self._write, group, framed(view)))
                except OSError as error:
                    log.error("cannot keep notes in the server's own folder", extra={"cause": str(error)})
                    self._unwritten = views | self._unwritten
                    self._changed.set()
                    await asyncio.sleep(_RETRY_S)
                await asyncio.sleep(_REST_S)

    def _write(self, group: Group, frame: bytes) -> None:
        for name in _names(group):
            self._disk.write(name, 0, frame)
            self._disk.sync(name)
        self._disk.sync_folder()
