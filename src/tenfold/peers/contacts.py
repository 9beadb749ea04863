"""Reaching servers by key, and keeping the roster and their addresses current."""

import asyncio
import logging
import math
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from tenfold.format.refusal import Reason, Refusal
from tenfold.net.host import Host
from tenfold.net.link import Link, Links, OnReply
from tenfold.peers.canvass import Canvass
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.message import Message

log = logging.getLogger(__name__)

R = TypeVar("R", bound=Message)

NEWS_TIMEOUT_S = 5.0
NEWS_GAP_S = 1.0
"""The least time between two swaps of news with one server."""
MAX_SWAPS = 4
FETCH_S = 2.0
"""How long one server has to deliver a newer roster, before another is asked for it too."""
SPREADING_S = 30.0
"""A roster is large, so while it is spreading, those who lack it ask for it. Later it is sent to them unasked: they may
be unable to call the one who has it, which may be a device or a new server."""
OUTDATED = (
    "the cooperative's new roster needs a newer release of Tenfold; upgrade this machine, "
    "which until then learns of no new or revoked server or member, and may find files unavailable"
)
_NOWHERE = ServerEntry(b"", "", 0, "")


class Contacts:
    def __init__(self, host: Host, links: Links, book: AddressBook, on_news: Callable[[], None]) -> None:
        self.host = host
        self.book = book
        self._links = links
        self._on_news = on_news
        self._swaps: dict[bytes, asyncio.Task[None]] = {}
        self._swapped_at: dict[bytes, float] = {}
        self._exhausted: dict[bytes, tuple[int, int]] = {}
        """Both digests after a swap with a server of 0.5.0. They may differ by ways, which that cannot pass on."""
        self._fetching = asyncio.Lock()
        self._offers_at = -math.inf
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self.is_closed = self._outdated = False

    def link(self, key: bytes) -> Link:
        """Every request fails if the server is revoked, or not in the roster yet."""
        server = self.book.find(key)
        if server:
            return self._links.to(server)
        link = self._links.to(_NOWHERE)
        link.close()
        return link

    def send(self, key: bytes, request: Message, on_reply: OnReply) -> None:
        self.link(key).send(request, on_reply)

    async def ask_all(
        self,
        keys: Iterable[bytes],
        request: Message,
        kind: type[R],
        timeout_s: float,
        enough: Callable[[dict[bytes, R]], bool] = lambda _: False,
    ) -> dict[bytes, R]:
        """The replies of that kind that come before the time is up, or until there are enough."""
        canvass = Canvass(enough)

        def on_reply(key: bytes, reply: Message | None) -> None:
            canvass.record(key, reply if isinstance(reply, kind) else None)

        for key in canvass.expect(keys):
            self.send(key, request, partial(on_reply, key))
        return await canvass.result(timeout_s)

    async def ask(self, key: bytes, request: Message, kind: type[R], timeout_s: float) -> R | None:
        return (await self.ask_all([key], request, kind, timeout_s)).get(key)

    def compare(self, key: bytes, serial: int, addresses: int) -> None:
        """Swap news in the background with a server whose roster or addresses differ."""
        if self._exhausted.get(key) == (addresses, self.book.digest):
            addresses = self.book.digest
        if self._differs(serial, addresses):
            now = self.host.now()
            rested = now - self._swapped_at.get(key, -NEWS_GAP_S) >= NEWS_GAP_S
            if rested and key not in self._swaps and len(self._swaps) < MAX_SWAPS:
                self._swapped_at[key] = now
                self._swaps[key] = self.spawn(self._swap(key, serial, addresses))

    async def settle_news(self, timeout_s: float) -> None:
        """Wait for one of the swaps under way, if there are any."""
        if self._swaps:
            await asyncio.wait(self._swaps.values(), timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)

    def news_for(self, serial: int, digests: bytes) -> News:
        book = self.book
        newer = book.roster.serial > serial
        return News(book.roster.serial, book.roster_raw if newer else b"", book.differing(digests), book.digests)

    def take(self, news: News) -> None:
        try:
            newer = bool(news.roster) and self.book.take_roster(news.roster)
        except Refusal as refusal:
            if refusal.reason == Reason.UNKNOWN_FORMAT and not self._outdated:
                self._outdated = True
                log.error(OUTDATED)
            raise
        if newer:
            self._offers_at = self.host.now() + SPREADING_S
        if self.book.take_moves(news.moves) or newer:
            self._on_news()

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run something until it ends or these contacts are closed."""
        task = asyncio.create_task(work)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        if self.is_closed:
            task.cancel()
        return task

    def close(self) -> list[asyncio.Task[Any]]:
        """Cancel all background work, and return it."""
        self.is_closed = True
        for task in self._tasks:
            task.cancel()
        return list(self._tasks)

    def _differs(self, serial: int, addresses: int) -> bool:
        return serial > self.book.roster.serial or addresses != self.book.digest or self._offers_to(serial)

    def _offers_to(self, serial: int) -> bool:
        return serial < self.book.roster.serial and bool(self.book.roster_raw) and self.host.now() >= self._offers_at

    def _return_moves(self, key: bytes, theirs: News, addresses: int) -> None:
        book, held = self.book, {(move.signature, move.is_whole or not theirs.digests) for move in theirs.moves}
        lacking = [move for move in book.differing(theirs.digests) if (move.signature, True) not in held]
        if moves := tuple(move for move in lacking if (move.signature, move.is_whole) not in held):
            self.send(key, News(book.roster.serial, b"", moves, book.digests), lambda _: None)
        elif not theirs.digests:
            self._exhausted[key] = addresses, book.digest

    async def _swap(self, key: bytes, serial: int, addresses: int) -> None:
        done = asyncio.Event()

        def on_reply(reply: Message | None) -> None:
            done.set()
            if isinstance(reply, News) and not self.is_closed:  # However late, it need not be fetched again.
                with suppress(Refusal):
                    self.take(reply)
                    self._return_moves(key, reply, addresses)

        async def ask(timeout_s: float) -> None:
            if self._differs(serial, addresses):
                has_serial = serial if self._offers_to(serial) else self.book.roster.serial
                self.send(key, self.news_for(has_serial, self.book.digests), on_reply)
                await asyncio.wait_for(done.wait(), timeout_s)

        try:
            if serial <= self.book.roster.serial:
                return await ask(NEWS_TIMEOUT_S)
            with suppress(TimeoutError):
                async with self._fetching:
                    return await ask(FETCH_S)
            await asyncio.wait_for(done.wait(), NEWS_TIMEOUT_S - FETCH_S)
        except TimeoutError:
            pass
        finally:
            del self._swaps[key]
