"""The kernel's caches of an open file: one for each node, although the nodes of those who hold locks share a view.

The mount does not hear of a write to a mapping until the kernel sends the page back, whole. Two copies of a page could
therefore not be merged. So each page of a shared view is in at most one node's cache: before a node reads or writes
it, the node that has it is made to drop it, and the kernel sends it back first if it has been changed.

Dropping a page waits while the kernel has it locked, which it does until a request for that page is answered. No two
requests wait for each other, because:

- A page that is sent back is taken at once.
- A read that is still waiting has locked only empty pages, so nobody needs to drop those.
- A write has locked at most its last page, and waits only briefly for a page of its own node.

That makes two readers of the same pages slow. SQLite never writes to a database through a mapping, so every node may
keep a copy of those, and a write drops the others' afterwards.
"""

import asyncio
import contextlib
import errno
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

from tenfold.base.waiting import Signal, ignore_failure
from tenfold.client.read.readahead import ReadAhead
from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.errors import FAILURES, os_error
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.kernel import PAGE_BYTES
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.view import View

_DATABASE_START = b"SQLite format 3\0"
_USE_S = 0.002
"""How long a program is given to use a page that it has waited for, before another node's read takes it away."""
_LOCKED_S = 0.1
"""A page that is not dropped by then is taken to be locked by the write that waits for it, and so to be empty."""
_TRUNCATION_S = 5.0
"""The kernel sends no pages back from a node that is being truncated, so two truncations could wait for each other."""


@dataclass(eq=False)
class _Claim:
    """A request's need of some pages."""

    node: Node
    pages: range
    fills: bool = False
    """It is a read into the cache."""
    is_let_through: bool = False
    news: Signal = field(default_factory=Signal)
    ended: asyncio.Event = field(default_factory=asyncio.Event)

    def overlaps(self, pages: range) -> bool:
        return self.pages.start < pages.stop and pages.start < self.pages.stop

    def ends_in(self, pages: range) -> bool:
        return bool(self.pages) and self.pages[-1] in pages

    async def waits_for(self, notice: Coroutine[Any, Any, None], *, unless: Callable[[], bool]) -> bool:
        """Says whether the kernel is done with it. If another request holds it up, it is left to end by itself."""
        task = asyncio.create_task(notice)
        task.add_done_callback(lambda _: self.news.check())
        await self.news.until(lambda: task.done() or unless(), None)
        return task.done() and task.result() is None


class _Caches:
    """Those of one view."""

    def __init__(self) -> None:
        self.holders: dict[int, _Claim] = {}
        """For each page that may be in a cache, the request that put it there."""
        self.claims: list[_Claim] = []
        self.allows_copies = False
        """Then there are no holders."""

    @contextlib.contextmanager
    def claiming(self, claim: _Claim) -> Iterator[None]:
        self.claims.append(claim)
        self.announce()
        try:
            yield
        finally:
            self.claims.remove(claim)
            claim.ended.set()

    def announce(self) -> None:
        for one in self.claims:
            one.news.check()

    def note_cached(self, pages: range, claim: _Claim) -> None:
        if not self.allows_copies:
            self.holders.update(dict.fromkeys(pages, claim))

    def is_claimed(self, node: Node, pages: range) -> bool:
        return any(one.node is node and one.overlaps(pages) for one in self.claims)

    def is_empty(self, node: Node, pages: range) -> bool:
        """Whether a waiting read shows that the node lacks one of the pages."""
        return any(
            one.fills and not one.is_let_through and one.overlaps(pages) for one in self.claims if one.node is node
        )

    def rival(self, claim: _Claim, page: int) -> Node | None:
        """The other node that may have the page."""
        node = self.holders.get(page, claim).node
        return None if node is claim.node or self.is_empty(node, range(page, page + 1)) else node

    def own_reads(self, claim: _Claim) -> set[_Claim]:
        """Those that have put its pages into its own node's cache."""
        holders = filter(None, map(self.holders.get, claim.pages))
        return {one for one in holders if one.fills and one.node is claim.node}

    def in_the_way(self, claim: _Claim) -> list[tuple[Node, range]]:
        """The runs of pages that other nodes must drop."""
        runs = ((node, list(run)) for node, run in itertools.groupby(claim.pages, partial(self.rival, claim)))
        return [(node, range(run[0], run[-1] + 1)) for node, run in runs if node]


class Pages:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._caches: WeakKeyDictionary[View, _Caches] = WeakKeyDictionary()

    async def drop(self, nodes: Iterable[Node]) -> None:
        """The kernel first sends what programs have written to their mappings. So the file's turn must be free."""
        for node in dict.fromkeys(nodes):
            await self._channel.invalidate(node.id)

    async def renew(self, nodes: list[Node]) -> None:
        """For nodes whose view has become another, which may be larger."""
        if len(nodes) > 1 and (view := nodes[0].view) and await _is_database(view):
            caches = self._caches_of(view)
            caches.allows_copies, caches.holders = True, {}
        await self.drop(nodes)
        for node in nodes:
            await self._channel.extend(node.id, node.view.size if node.view else 0)

    @contextlib.asynccontextmanager
    async def reading(self, handle: Handle, offset: int, length: int, *, cached: bool) -> AsyncIterator[None]:
        """Reads take turns in order, or a program that reads one page again and again would keep it for ever."""
        if not handle.other_nodes or self._caches_of(handle.view).allows_copies:
            yield
            return
        caches, claim = self._caches_of(handle.view), _Claim(handle.node, _pages(offset, length), cached)
        earlier = [one for one in caches.claims if one.overlaps(claim.pages)]
        with caches.claiming(claim):
            for one in earlier:
                await one.ended.wait()
            if earlier:
                await asyncio.sleep(_USE_S)
            await self._clear(caches, claim)
            claim.is_let_through = True
            caches.note_cached(claim.pages if cached else range(0), claim)
            yield

    async def write(self, handle: Handle, offset: int | None, data: memoryview, *, mapped: bool) -> None:
        """An offset of None appends."""
        if mapped or not handle.other_nodes:
            async with handle.shared.turn:
                if mapped and handle.other_nodes:
                    if self._caches_of(handle.view).allows_copies:  # It could undo a write to another copy.
                        handle.view.lose(os_error(errno.ESTALE))
                    data = data[: max(0, handle.view.size - (offset or 0))]  # Another may have cut the file short.
                if data:
                    (handle.view.write_back if mapped else handle.view.write)(offset, data)
            return
        start, tried = handle.view.size if offset is None else offset, set[_Claim]()
        caches, claim = self._caches_of(handle.view), _Claim(handle.node, _pages(start, len(data)))
        with caches.claiming(claim):
            while True:
                await self._clear(caches, claim)
                await self._drop_own(caches, claim, tried)
                async with handle.shared.turn:
                    size = handle.view.size
                    start = size if offset is None else offset
                    claim.pages = _pages(start, len(data))
                    caches.announce()
                    if not caches.in_the_way(claim) and caches.own_reads(claim) <= tried:
                        handle.view.write(offset, data)
                        break
            stop = start + len(data)
            caches.note_cached(range(-(-start // PAGE_BYTES), stop // PAGE_BYTES), claim)
            await self._drop_copies(caches, claim, handle)
            if caches.allows_copies:  # As in `_drop_own`. A last page that it fills only in part may be locked.
                await self._drop_copy(caches, claim, handle.node, range(start // PAGE_BYTES, stop // PAGE_BYTES))
                if stop % PAGE_BYTES:
                    ignore_failure(asyncio.create_task(self._take(caches, handle.node, claim.pages[-1:])))
            if stop > size:
                await self._extend(caches, claim, handle)

    async def truncate(self, handle: Handle, size: int) -> None:
        if not handle.other_nodes:
            async with handle.shared.turn:
                handle.view.truncate(size)
            return
        caches, claim = self._caches_of(handle.view), _Claim(handle.node, _pages(size, max(0, handle.view.size - size)))
        with caches.claiming(claim):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._clear(caches, claim), _TRUNCATION_S)
            async with handle.shared.turn:
                grows, late = size > handle.view.size, caches.in_the_way(claim)
                handle.view.truncate(size)
            for node, _ in late:
                ignore_failure(asyncio.create_task(self._channel.invalidate(node.id, size)))
            await self._drop_copies(caches, claim, handle)
            if grows:
                await self._extend(caches, claim, handle)

    def _caches_of(self, view: View) -> _Caches:
        return self._caches.get(view) or self._caches.setdefault(view, _Caches())

    async def _drop_copies(self, caches: _Caches, claim: _Claim, handle: Handle) -> None:
        for node in handle.other_nodes if caches.allows_copies else ():
            await self._drop_copy(caches, claim, node, claim.pages)

    async def _drop_copy(self, caches: _Caches, claim: _Claim, node: Node, pages: range) -> None:
        """Goes around any page that one of the node's own writes may have locked."""
        last_pages: list[int] = []

        def may_be_locked() -> bool:
            last_pages.extend(one.pages[-1] for one in caches.claims if one.node is node and one.ends_in(pages))
            return bool(last_pages)

        if pages and not await claim.waits_for(self._take(caches, node, pages), unless=may_be_locked):
            page = last_pages[0]
            await self._drop_copy(caches, claim, node, range(pages.start, page))
            await self._drop_copy(caches, claim, node, range(page + 1, pages.stop))
            await asyncio.wait(
                [asyncio.create_task(self._take(caches, node, range(page, page + 1)))], timeout=_LOCKED_S
            )

    async def _clear(self, caches: _Caches, claim: _Claim) -> None:
        while runs := caches.in_the_way(claim):
            for node, pages in runs:
                if all(caches.rival(claim, page) is node for page in pages):
                    await claim.waits_for(self._take(caches, node, pages), unless=partial(caches.is_empty, node, pages))

    async def _drop_own(self, caches: _Caches, claim: _Claim, tried: set[_Claim]) -> None:
        """The kernel puts a write's bytes into its page first. That may have been dropped, and read again, since."""
        if reads := caches.own_reads(claim) - tried:
            tried |= reads
            for one in reads:
                await one.ended.wait()
            await asyncio.wait([asyncio.create_task(self._take(caches, claim.node, claim.pages))], timeout=_LOCKED_S)

    async def _take(self, caches: _Caches, node: Node, pages: range) -> None:
        holders = {page: one for page in pages if (one := caches.holders.get(page)) and one.node is node}
        await self._channel.invalidate(node.id, pages[0] * PAGE_BYTES, len(pages) * PAGE_BYTES)
        for page, holder in holders.items():
            if caches.holders.get(page) is holder:
                del caches.holders[page]

    async def _extend(self, caches: _Caches, claim: _Claim, handle: Handle) -> None:
        """Or the kernel would fill the gap with zeros, if a program wrote past what it takes for the end.

        It takes the size first, and then waits for any request that has locked the last page.
        """
        for node in handle.other_nodes:
            is_locked = partial(caches.is_claimed, node, _pages(handle.view.size - 1, 1))
            await claim.waits_for(self._channel.extend(node.id, handle.view.size), unless=is_locked)


async def _is_database(view: View) -> bool:
    with contextlib.suppress(*FAILURES):
        return await view.read(0, len(_DATABASE_START), ReadAhead(view.base) if view.base else None) == _DATABASE_START
    return False


def _pages(offset: int, length: int) -> range:
    return range(offset // PAGE_BYTES, -(-(offset + length) // PAGE_BYTES))
