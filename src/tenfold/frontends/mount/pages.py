"""The kernel's caches of an open file: one for each node, although several nodes may share a view.

A write through one node drops the others' pages. The kernel first sends back any that a mapping has changed, whole, and
so with the bytes from before that write. Only what the mapping has really changed may be taken from those.
"""

import asyncio
import errno
from collections.abc import Iterable
from typing import NamedTuple

from tenfold.client.read.readahead import ReadAhead
from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.view import View


class _Outdated(NamedTuple):
    """What a node's pages may still hold."""

    node: Node
    offset: int
    data: bytes
    is_overruled: bool
    """A plain write has replaced these bytes, which came later than anything that the mapping had made of them."""


class Pages:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._dropping: dict[asyncio.Task[None], _Outdated] = {}

    async def drop(self, nodes: Iterable[Node]) -> None:
        """The kernel first sends what programs have written to their mappings. So the file's turn must be free."""
        for node in dict.fromkeys(nodes):
            await self._channel.invalidate(node.id)

    async def change(self, handle: Handle, offset: int | None, data: memoryview | None, *, mapped: bool) -> bool:
        """As `Files.change`, in the file's turn. Says whether the caller should then `settle`.

        The kernel may keep a page locked until its write is answered. Two writes that each waited for the other's page
        would never end, so a write does not wait while another is in progress here. The next lock waits instead.
        """
        view, others = handle.view, [node for node in handle.shared.nodes_on(handle.view) if node is not handle.node]
        start, old = view.size if offset is None else min(offset, view.size), b""
        if data is not None and mapped:
            data = await self._own_part(handle, offset or 0, data[: max(0, view.size - start)] if others else data)
            if not data:
                return False
            await _check_end(handle, start, data)
        if data is not None and any(other.writes and other.node in others for other in handle.shared.handles):
            old = await _read(view, start, len(data))
        size = view.size
        view.truncate(offset or 0) if data is None else view.write(offset, data)
        alone, length = not self._dropping, len(data) if data and start == offset else 0
        for node in others:
            if view.size != size:
                node.unsure_from = min(size, view.size, size if node.unsure_from is None else node.unsure_from)
            task = asyncio.create_task(self._channel.invalidate(node.id, start, length))
            self._dropping[task] = _Outdated(node, start, old, not mapped)
            task.add_done_callback(self._dropping.pop)
        return alone and not mapped

    async def settle(self) -> None:
        if self._dropping:
            await asyncio.wait(list(self._dropping))

    async def _own_part(self, handle: Handle, offset: int, pages: memoryview) -> memoryview:
        """The pages, with what other nodes have written wherever the mapping has left them as they were."""
        outdated = [one for one in self._dropping.values() if one.node is handle.node]
        if not outdated:
            return pages
        before: dict[int, int] = {}
        overruled: set[int] = set()
        for one in reversed(outdated):
            first = max(offset, one.offset)
            part = dict(zip(range(first - offset, len(pages)), one.data[first - one.offset :], strict=False))
            before |= part
            overruled.update(part if one.is_overruled else ())
        merged, current = bytearray(pages), await _read(handle.view, offset, len(pages))
        for at, byte in before.items():
            if (merged[at] == byte or at in overruled) and at < len(current):
                merged[at] = current[at]
        return memoryview(merged)


async def _check_end(handle: Handle, offset: int, pages: memoryview) -> None:
    """Zeros over what another node has appended may be the kernel's own, and nothing tells them from a program's."""
    if handle.node.unsure_from is not None:
        skipped = max(0, handle.node.unsure_from - offset)
        current = await _read(handle.view, offset + skipped, len(pages) - skipped)
        if any(old and not new for old, new in zip(current, pages[skipped:], strict=False)):
            handle.view.failure = os_error(errno.ESTALE)


async def _read(view: View, offset: int, length: int) -> bytes:
    return bytes(await view.read(offset, length, ReadAhead(view.base) if view.base else None))
