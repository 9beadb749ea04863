"""Reaching servers by key, and keeping the roster and their addresses current."""

import asyncio
import logging
import math
from collections.abc import Callable, Coroutine, Iterable
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from tenfold.format.refusal import Reason, Refusal
from tenfold.net.host import Host
from tenfold.net.link import Link, Links, OnReply
from tenfold.peers.canvass import Canvass
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.features import oldest_protocol
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.message import Message

log = logging.getLogger(__name__)

R = TypeVar("R", bound=Message)
T = TypeVar("T")

NEWS_TIMEOUT_S = 5.0
NEWS_GAP_S = 1.0
"""The least time between two swaps of news with one server."""
MAX_SWAPS = 4
FEW_MOVES, MOVES_S = 32, 50
"""While many servers move, no two books agree. A swap of more than a few moves is followed by a rest at this rate."""
FETCH_S = 2.0
"""How long one server has to deliver a few changes, before another is asked for them too."""
SLOW_BYTES_S = 60_000
"""For more, it also has the time that they take at this rate."""
SPREADING_S = 30.0
"""While a roster is spreading, those who lack it ask for it, so that each gets it once. Later it is sent to them
unasked: they may be unable to call the one who has it, which may be a device or a new server."""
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
        links.on_guest = lambda key, serial: self.compare(key, serial, book.digest)
        self._demanded_for: Roster | None = None
        self._on_news = on_news
        self._swaps: dict[bytes, asyncio.Task[None]] = {}
        self._transfers: dict[bytes, asyncio.Task[None]] = {}
        """The swaps that turned out to be large."""
        self._swapped_at: dict[bytes, float] = {}
        self._fetching = asyncio.Lock()
        self._offers_at = self._moves_at = -math.inf
        self._moves_from_at: dict[bytes, float] = {}
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self.is_closed = self._outdated = False

    @property
    def grace_s(self) -> float:
        """How much longer than usual to wait for an answer, because the grid is slow. Only servers measure that."""
        return 0.0

    def link(self, key: bytes) -> Link:
        """Every request fails if the server is revoked, or not in the roster yet."""
        if (roster := self.book.roster) is not self._demanded_for:
            self._demanded_for = roster
            self._links.demand(oldest_protocol(roster.features))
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
        if self._rests_from_moves(key):
            addresses = self.book.digest
        if self._differs(serial, addresses):
            now = self.host.now()
            rested = now - self._swapped_at.get(key, -NEWS_GAP_S) >= NEWS_GAP_S
            if rested and key not in self._swaps and len(self._swaps) < MAX_SWAPS:
                self._swapped_at[key] = now
                self._swaps[key] = self.spawn(self._swap(key, serial, addresses))

    async def settle_news(self, timeout_s: float) -> None:
        """Wait for one of the swaps under way, if there are any."""
        until = self.host.now() + timeout_s
        for tasks in self._swaps, self._transfers:
            if tasks:
                await asyncio.wait(tasks.values(), timeout=until - self.host.now(), return_when=asyncio.FIRST_COMPLETED)

    def take(self, news: News) -> None:
        try:
            newer = spreading.take(self.book, news)
        except Refusal as refusal:
            if refusal.reason == Reason.UNKNOWN_FORMAT and not self._outdated:
                self._outdated = True
                log.error(OUTDATED)
            raise
        if newer:
            self._offers_at = self.host.now() + SPREADING_S
        if self.book.take_moves(news.moves) or newer:
            self._on_news()

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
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
        return spreading.wants(self.book, serial) or addresses != self.book.digest or self._offers_to(serial)

    def _offers_to(self, serial: int) -> bool:
        return serial < self.book.roster.serial and bool(self.book.roster_raw) and self.host.now() >= self._offers_at

    def _rests_from_moves(self, key: bytes) -> bool:
        return self.host.now() < max(self._moves_at, self._moves_from_at.get(key, -math.inf))

    def _pace_moves(self, key: bytes, count: int) -> None:
        """Whoever caused a rest waits much longer, or three liars could take turns at causing them.

        Meanwhile it causes no other, although it may bring about a swap by naming another roster.
        """
        now, rest_s = self.host.now(), min((count - FEW_MOVES) / MOVES_S, NEWS_TIMEOUT_S)
        if rest_s > 0 and now >= self._moves_from_at.get(key, -math.inf):
            self._moves_at = max(self._moves_at, now + rest_s)
            self._moves_from_at[key] = now + 2 * MAX_SWAPS * rest_s

    def _return_moves(self, key: bytes, theirs: News) -> None:
        book, held = self.book, {(move.signature, move.is_whole) for move in theirs.moves}
        lacking = [move for move in book.differing(theirs.digests) if (move.signature, True) not in held]
        self._pace_moves(key, len(theirs.moves) + len(lacking))
        if moves := tuple(move for move in lacking if (move.signature, move.is_whole) not in held):
            self.send(key, replace(spreading.question(book, 0), moves=moves), lambda _: None)

    def _send_news(self, key: bytes, news: News) -> asyncio.Future[News | None]:
        answer: asyncio.Future[News | None] = asyncio.get_running_loop().create_future()

        def on_reply(reply: Message | None) -> None:
            answer.set_result(reply if isinstance(reply, News) else None)
            if isinstance(reply, News) and not self.is_closed:  # However late, it need not be fetched again.
                with suppress(Refusal):
                    self.take(reply)
                    self._return_moves(key, reply)

        self.send(key, news, on_reply)
        return answer

    async def _swap(self, key: bytes, serial: int, addresses: int) -> None:
        try:
            if theirs := await self._ask_for_news(key, serial, addresses):
                self._follow_up(key, theirs)
        finally:
            del self._swaps[key]

    async def _ask_for_news(self, key: bytes, serial: int, addresses: int) -> News | None:
        async with self._fetching if spreading.wants(self.book, serial) else nullcontext():
            if not self._differs(serial, addresses):
                return None
            answer = self._send_news(key, spreading.question(self.book))
            await asyncio.wait([answer], timeout=FETCH_S)
        if not answer.done():
            await asyncio.wait([answer], timeout=NEWS_TIMEOUT_S - FETCH_S)
        return answer.result() if answer.done() else None

    def _follow_up(self, key: bytes, theirs: News) -> None:
        """Sends what the server's answer shows it to lack, or fetches what that had no room for."""
        if self._offers_to(theirs.serial):
            news = spreading.answer(self.book, theirs)
            if (size := spreading.carried_bytes(news)) <= spreading.FEW_BYTES:
                self._send_news(key, news)
                return
        elif theirs.changes and theirs.changes.more_bytes and spreading.wants(self.book, theirs.serial):
            size = min(theirs.changes.more_bytes, spreading.MOST_BYTES)
        else:
            return
        if key not in self._transfers and len(self._transfers) < MAX_SWAPS:
            ahead = list(self._transfers.values())
            self._transfers[key] = self.spawn(self._transfer(key, theirs, size, ahead))

    async def _transfer(self, key: bytes, theirs: News, size: int, ahead: list[asyncio.Task[None]]) -> None:
        """Those ahead get the time that this one would need, so a liar gains none by announcing more."""
        turn_s, book = FETCH_S + size / SLOW_BYTES_S, self.book
        try:
            if ahead:
                await asyncio.wait(ahead, timeout=turn_s * len(ahead))
            until = self.host.now() + FETCH_S  # A server that is yet to be asked may have smaller patches.
            while self._swaps and spreading.wants(book, theirs.serial) and self.host.now() < until:
                await asyncio.wait(self._swaps.values(), timeout=until - self.host.now())
            async with self._fetching:
                if spreading.wants(book, theirs.serial):
                    answer = self._send_news(key, spreading.question(book, spreading.MOST_BYTES))
                elif self._offers_to(theirs.serial):
                    answer = self._send_news(key, spreading.answer(book, theirs))
                else:
                    return
            await asyncio.wait([answer], timeout=turn_s * MAX_SWAPS)
        finally:
            del self._transfers[key]
