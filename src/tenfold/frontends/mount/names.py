"""Changes to directories. Each is saved before it returns."""

import contextlib
import errno
from collections.abc import AsyncIterator

from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.nodes import Node, Nodes


class Names:
    def __init__(self, nodes: Nodes, files: Files) -> None:
        self._nodes = nodes
        self._files = files

    async def create(self, parent: Node, name: str, mode: int) -> Node:
        async with self._changing(parent):
            file = await self._nodes.path(parent, name).create(mode=mode)
            node = self._nodes.attach(parent, Entry.for_cap(name, file.cap, mode, owned=True))
        self._nodes.note_last_seen(node)
        return node

    async def find_or_create(self, parent: Node, name: str, mode: int) -> tuple[Node, bool]:
        """Another device may have made the name since the kernel looked. The flag says that the file is new."""
        while True:
            with contextlib.suppress(EntryExistsError):
                return await self.create(parent, name, mode), True
            if node := await self._nodes.find(parent, name):
                if node.entry.kind is not Kind.FILE:
                    raise os_error(errno.ESTALE)
                return node, False

    async def mkdir(self, parent: Node, name: str, mode: int) -> Node:
        async with self._changing(parent):
            cap = await self._nodes.path(parent, name).mkdir(mode=mode)
            node = self._nodes.attach(parent, Entry.for_cap(name, cap, mode, owned=True))
        self._nodes.note_last_seen(node)
        return node

    async def symlink(self, parent: Node, name: str, target: str) -> Node:
        async with self._changing(parent):
            return self._nodes.attach(parent, await self._nodes.path(parent, name).symlink(target))

    async def remove(self, parent: Node, name: str) -> None:
        async with self._changing(parent):
            await self._nodes.table(parent).remove(name, in_use=self._files.in_use)
            self._drop(parent, name)

    async def rename(self, parent: Node, name: str, new_parent: Node, new_name: str, *, replace: bool) -> None:
        """A file is saved before it is renamed, and one whose save failed does not take a good one's place."""
        if node := parent.children.get(name):
            await self._files.save_node(node)
            if node.incomplete and replace and new_name in new_parent.children:
                raise os_error(errno.EIO)
        async with self._changing(parent, new_parent):
            target = self._nodes.path(new_parent, new_name)
            if parent is not new_parent and not (node and node.entry.kind is not Kind.DIRECTORY):
                target = self._nodes.full_path(new_parent, new_name)
                if await target.parent.cap() != new_parent.cap:
                    raise os_error(errno.ESTALE)
            await self._nodes.table(parent).rename(
                name,
                self._nodes.table(new_parent),
                new_name,
                replace=replace,
                in_use=self._files.in_use,
                trail=target.parent.trail,
            )
            node = parent.children.pop(name, None)
            self._drop(new_parent, new_name)
            if node:
                node.parent, node.entry = new_parent, node.entry.but(name=new_name)
                new_parent.children[new_name] = node

    async def set_attributes(self, node: Node, mode: int | None, mtime_ns: int | None) -> None:
        """The root has no entry, and nor has a removed file. Theirs last as long as the node."""
        changes = {} if mode is None or mode == node.entry.mode else {"mode": mode}
        if mtime_ns is not None:
            await self._files.save_node(node)
            await self._nodes.measure(node)
            timed = node.entry.timed(mtime_ns, node.view.saved if node.view else node.stat)
            changes |= {"mtime_ns": mtime_ns, "sequence": timed.sequence}

        if changes:
            await self._store(node, changes)

    async def _store(self, node: Node, changes: dict[str, int]) -> None:
        def change(old: Entry | None) -> Entry:
            if not (old and old.names_same(node.entry)):
                node.detach()
                raise os_error(errno.ESTALE)
            return old.but(**changes)

        if not (parent := node.parent) or node.removed:
            node.entry = node.entry.but(**changes)
            return
        async with self._changing(parent):
            table = self._nodes.table(parent)
            node.entry = change(await table.edit(lambda rows: rows.swap(node.entry.name, change)))

    def _drop(self, parent: Node, name: str) -> None:
        if node := parent.children.pop(name, None):
            node.removed = True

    @contextlib.asynccontextmanager
    async def _changing(self, *directories: Node) -> AsyncIterator[None]:
        if not all(directory.writable for directory in directories):
            raise os_error(errno.EROFS)
        async with contextlib.AsyncExitStack() as stack:
            for directory in sorted(set(directories), key=lambda directory: directory.id):
                await stack.enter_async_context(directory.turn)
            await stack.enter_async_context(self._files.guarded(*directories))
            yield
        for directory in directories:
            self._nodes.note_last_seen(directory)
