"""Getting the kernel to open the node that the mount has chosen.

The kernel looks a name up, and then opens the node that it was given. By then the name may lead elsewhere, or the file
may need another node: see `handles.py`. The open then answers ESTALE, and the kernel looks the name up again and
repeats it, all unseen by the program.

It does that only once. So the file is opened no later than in the second lookup, which may take its time and answer
with any node. The second open just collects that handle, whatever has become of the name meanwhile.
"""

import asyncio
import contextlib
import errno
from dataclasses import dataclass

from tenfold.client.directory.entry import Kind
from tenfold.errors import NotFoundError
from tenfold.frontends.mount.clock import now
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes

_REPEAT_S = 10.0
"""How long the kernel is given for its next step. It takes none if the program has been killed."""
_MOST_LOOKUPS = 6
"""Of the file's own name. There are one or two, and more only if other threads keep being given other nodes."""


@dataclass(eq=False)
class _Repeat:
    """An open that was sent back."""

    flags: int
    began_at: float
    handle: Handle | None = None
    timer: asyncio.TimerHandle | None = None
    lookups_left: int = _MOST_LOOKUPS
    missing: tuple[Node, str] | None = None
    """The name that was last not found. If the kernel had remembered it, it asks once more before it gives up."""


class Opening:
    def __init__(self, nodes: Nodes, files: Files) -> None:
        self._nodes = nodes
        self._files = files
        self._repeats: dict[int, _Repeat] = {}
        """By the thread."""

    async def open(self, node: Node, flags: int, caller: int) -> Handle:
        if repeat := self._take(caller):
            if (handle := repeat.handle) and handle.node is node and repeat.flags == flags:
                handle.is_outdated = False
                return handle
            self._give_up(repeat)
            return await self._files.open_as_it_is(node, flags)  # It has no name to look up, as in /proc/self/fd.
        repeat = _Repeat(flags, now())
        try:
            is_named = await self._open_first(node, repeat, caller)
        except BaseException:
            self._give_up(repeat)
            raise
        if is_named and repeat.handle and repeat.handle.node is node and not node.has_shrunk:
            return repeat.handle
        self._keep(caller, repeat)
        raise os_error(errno.ESTALE)

    async def open_to_truncate(self, node: Node, flags: int, caller: int) -> Handle:
        """The kernel sends no pages back from a node that it is truncating, so an open one catches up in the lookup."""
        if node.view and caller not in self._repeats:
            self._keep(caller, _Repeat(flags, now()))
            raise os_error(errno.ESTALE)
        return await self.open(node, flags, caller)

    async def look_up(self, folder: Node, name: str, caller: int) -> Node | None:
        """For an open that was sent back, this believes nothing that was heard before that began."""
        repeat = self._repeats.get(caller)
        if not (repeat and repeat.lookups_left and repeat.missing in (None, (folder, name))):
            self.forget(caller)
            return await self._nodes.look_up(folder, name, caller)
        self._take(caller)
        folder.doubted_at = max(folder.doubted_at, now() if repeat.missing else repeat.began_at)
        try:
            node = await self._look_up_and_open(folder, name, repeat, caller)
        except BaseException:
            self._give_up(repeat)
            raise
        if not (node or repeat.missing):
            self._give_up(repeat)
            repeat.missing, repeat.lookups_left = (folder, name), 1
        elif repeat.missing or (repeat.handle and repeat.handle.node is node):
            repeat.lookups_left -= 1
        self._keep(caller, repeat)
        return node

    def is_repeating(self, caller: int) -> bool:
        return caller in self._repeats

    def forget(self, caller: int) -> None:
        """The thread's open is not coming back."""
        if repeat := self._take(caller):
            self._give_up(repeat)

    def close(self) -> None:
        """The handles are closed with all others."""
        for caller in list(self._repeats):
            self._take(caller)

    async def _open_first(self, node: Node, repeat: _Repeat, caller: int) -> bool:
        """Says whether the path still leads to the node, which is asked at the same time."""
        is_checked, node.checked_for = bool(caller) and node.checked_for == caller and not node.is_due, 0

        async def open_it() -> None:
            with contextlib.suppress(NotFoundError):
                repeat.handle = await self._files.open(node, repeat.flags, is_measured=is_checked)

        async def is_named() -> bool:
            if is_checked or node.removed or not (parent := node.parent):
                return True
            named, _ = await asyncio.gather(
                self._nodes.find(parent, node.entry.name), self._nodes.ask_about_path(parent)
            )
            return not self._nodes.turns_back(parent, caller) and bool(named and named.entry.names_same(node.entry))

        failure, named = await asyncio.gather(open_it(), is_named(), return_exceptions=True)
        if isinstance(named, BaseException):
            raise named
        if failure and named:
            raise failure
        return named

    async def _look_up_and_open(self, folder: Node, name: str, repeat: _Repeat, caller: int) -> Node | None:
        node = await self._nodes.look_up(folder, name, caller)
        while node and node.kind is Kind.FILE:
            if (handle := repeat.handle) and handle.named.lies_in(folder) and handle.named.entry.names_same(node.entry):
                return handle.node
            self._give_up(repeat)
            try:
                repeat.handle = await self._files.open(node, repeat.flags, is_measured=not node.is_due)
            except NotFoundError:
                gone, node = node, await self._nodes.find(folder, name)
                if node and node.entry.names_same(gone.entry):
                    raise os_error(errno.ESTALE) from None
            else:
                return repeat.handle.node
        return node

    def _keep(self, caller: int, repeat: _Repeat) -> None:
        self.forget(caller)  # Threads that the mount cannot see all have the number 0.
        repeat.timer = asyncio.get_running_loop().call_later(_REPEAT_S, self.forget, caller)
        self._repeats[caller] = repeat

    def _take(self, caller: int) -> _Repeat | None:
        if (repeat := self._repeats.pop(caller, None)) and repeat.timer:
            repeat.timer.cancel()
        return repeat

    def _give_up(self, repeat: _Repeat) -> None:
        if handle := repeat.handle:
            repeat.handle = None
            self._files.spawn(self._files.close(handle))
