"""Which files are open on this device, also after they have lost their names or become other files."""

import contextlib
import errno
import os
from collections.abc import AsyncIterator
from functools import partial

from tenfold.client.directory.entry import Entry, State
from tenfold.errors import NotFoundError
from tenfold.frontends.mount.clock import now
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.handles import OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.view import Saved


class OpenFiles:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._grid = nodes.grid
        self._open: dict[bytes, OpenFile] = {}

    @contextlib.asynccontextmanager
    async def using(self, node: Node) -> AsyncIterator[OpenFile]:
        key = node.apart or node.cap.index
        shared = self._open.get(key) or self._open.setdefault(key, OpenFile(key, self._grid.file(node.cap)))
        if node.writable:
            shared.file = self._grid.file(node.cap)
            if node.parent and node.entry.state is State.NEW:
                shared.make = partial(self._nodes.directory(node.parent).fill, node.entry)
        shared.unlinked |= bool(node.apart)
        shared.users += 1
        try:
            yield shared
        except NotFoundError:
            raise os_error(errno.ESTALE) from None
        finally:
            self.leave(shared)

    def _rekey(self, shared: OpenFile, key: bytes) -> None:
        self._open[key] = self._open.pop(shared.key)
        shared.key = key

    def leave(self, shared: OpenFile) -> None:
        shared.users -= 1
        if not shared.users:
            del self._open[shared.key]
            if shared.timer:
                shared.timer.cancel()
            self._grid.chores.release(shared.file.cap)

    def is_open(self, entry: Entry) -> bool:
        return bool(entry.cap and entry.cap.index in self._open)

    def is_written(self, node: Node) -> bool:
        shared = self._open.get(node.cap.index)
        return bool(shared and any(handle.writes for handle in shared.handles))

    def is_locked(self, node: Node) -> bool:
        shared = self._open.get(node.cap.index)
        return bool(shared and shared.lease)

    def free(self, entry: Entry | None) -> None:
        """Lets the file of an entry that was removed go, as soon as it is not open."""
        if entry and entry.cap and (shared := self._open.get(entry.cap.index)):
            shared.unlinked |= entry.sole_name
        elif entry and entry.cap:
            self._grid.chores.release(entry.cap)

    def set_apart(self, node: Node) -> OpenFile | None:
        """Parts those who have a file open from those who will. If some came by another name, they stay."""
        shared = self._open.get(node.cap.index)
        if not shared or any((one.node.parent, one.node.key) != (node.parent, node.key) for one in shared.handles):
            return None
        self._rekey(shared, os.urandom(16))
        shared.unlinked = True
        for handle in shared.handles:
            handle.node.removed, handle.node.apart = True, shared.key
        return shared

    def repoint(self, node: Node, entry: Entry, saved: Saved) -> None:
        """The node's content has been saved as another file, for which it stands from now on. It must be held."""
        shared, cached = self._open[node.cap.index], bool(node.view) or node.cached_version == node.stat.version
        node.entry, node.stat, node.named_at, node.measured_at = entry, saved.stat, now(), now()
        node.cached_version = saved.stat.version if cached and saved.exact else ""
        if node.view and node.cap.index not in self._open:
            self._rekey(shared, node.cap.index)
            shared.file = node.view.file = self._grid.file(node.cap)
            shared.make = shared.newest = None
            node.view.note_saved(saved)
        elif node.view:
            node.view.failure = os_error(errno.ESTALE)
