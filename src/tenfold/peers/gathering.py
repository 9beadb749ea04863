"""Getting good replies for enough shares of one version, from as few servers as will deliver them in time."""

from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Generic, Self, TypeVar

from tenfold.base.waiting import Signal
from tenfold.errors import OverloadedError, UnavailableError
from tenfold.format.chunks import RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.tree import Span
from tenfold.net.channel import Request
from tenfold.peers import timing
from tenfold.peers.round import TOO_MANY_SHED, is_shed
from tenfold.peers.suppliers import Suppliers
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file.reading import LIARS, Source
from tenfold.protocol.wire.messages import Message, Refused

T = TypeVar("T")

EDITED_CHUNKS = 3
_STEADY_BYTES_S = 500
_ROTTEN = "part of the file is damaged on too many servers; if that lasts, 'tenfold revive CAP FILE' saves it anew"
_SCARCE = "the file is unavailable: some servers lack part of it, and the others are overloaded or do not answer"


class FetchError(UnavailableError):
    """Too few servers delivered this version. Another version may do."""

    index: bytes | None = None
    """The file's, where an edit of another file could meet this error."""

    def about(self, index: bytes | None) -> Self:
        self.index = index
        return self


class GoneError(FetchError):
    """A version that this device saved has been dropped, most likely for another device's."""


class RottenError(FetchError):
    """Too few delivered, and some said that their copies of these chunks are damaged."""

    def __init__(self, message: str = _ROTTEN) -> None:
        super().__init__(message)


class PatchyError(RottenError):
    """Too few servers have all of these chunks, but they lack different ones. Ask for `Suppliers.pieces` of them."""


class ShedFetchError(FetchError, OverloadedError):
    pass


def spares(count: int) -> int:
    """How many more servers than needed to ask for this many chunks.

    Some lose a packet or wait for their disks, so a small fetch has one to spare. Each costs its server a seek, so only
    the smallest, which an edit waits for, have two.
    """
    return (count <= SEGMENT_CHUNKS) + (count <= EDITED_CHUNKS)


class Gathering(Generic[T]):
    """Good replies for `needed` distinct shares. One more server is asked for each failure or overdue reply.

    The first requests leave at once. `count` is about how many chunks' work one reply is, and `span` has the chunks
    whose records it takes.
    """

    def __init__(
        self,
        suppliers: Suppliers,
        request: Callable[[int], Message],
        check: Callable[[int, Message], Awaitable[T]],
        needed: int,
        count: int,
        span: Span = (0, 0),
    ) -> None:
        self._span = span
        self._suppliers = suppliers
        self._peers, self._index = suppliers.peers, suppliers.header.index
        self._request = request
        self._check = check
        self._needed = needed
        self._bulk = count > SEGMENT_CHUNKS
        self._good: dict[int, T] = {}
        self._asked: set[Source] = set()
        self._awaited: dict[Source, Request] = {}
        self._inbox: deque[tuple[Source, Message | None]] = deque()
        self._signal = Signal()
        self._shed: set[bytes] = set()
        self._disowned: set[bytes] = set()
        self._lacking: list[bytes] = []
        is_pressed = self._peers.host.downlink.small.is_crowded or self._peers.strain.is_lagging
        is_thrifty = suppliers.thrifty or (count > EDITED_CHUNKS and is_pressed)
        self._spare = 0 if is_thrifty else min(needed, spares(count))
        self._began_at = self._peers.host.now()
        self._first_took_s = self._peers.timeout_s / 2 / needed
        self._reply_bytes = count * RECORD_BYTES
        self._ask(suppliers.by_cost(suppliers.sources, span))

    async def result(self) -> list[tuple[int, T]]:
        suppliers, peers, good = self._suppliers, self._peers, self._good
        deadline = peers.host.now() + peers.timeout_s
        searched = False
        while len(good) < self._needed:
            if len(good) + len(self._awaited) < self._needed + self._spare:
                self._ask(suppliers.by_cost(self._unasked(), self._span))
            overdue = peers.host.now() > deadline + 4 * peers.host.lag.trip_s and not self._are_enough_arriving()
            overdue = overdue or self._is_dropped()
            coming = {*good, *(share for _, share in self._awaited)}
            if overdue or len(coming) < self._needed:
                unasked = self._unasked()
                self._raise_if_patchy()
                if len(coming) < self._needed and not unasked and not searched:
                    known = len(suppliers.sources)
                    await suppliers.find_sources(beyond={source for source in self._asked if source[1] not in coming})
                    searched = (
                        len(suppliers.sources) == known
                    )  # One that found some may have ended before all answered.
                    continue
                if overdue or len(coming.union(share for _, share in unasked)) < self._needed:
                    suppliers.let_down |= {key: None for key, _ in self._awaited if overdue}
                    suppliers.unanswered |= {key for key, _ in self._awaited if overdue}
                    if self._lacking:
                        suppliers.let_down |= dict.fromkeys(self._lacking)
                        raise RottenError(_SCARCE if self._may_be_enough() else _ROTTEN).about(self._index)
                    message = f"only {len(good)} of the {self._needed} shares needed could be fetched"
                    raise FetchError(message).about(self._index)
            hedge_s = timing.hedge_s((peers.link(key) for key, _ in self._awaited), self._reply_bytes)
            is_queued = any(not request.number for request in self._awaited.values())
            if not await self._signal.until(self._worth_waking, max(hedge_s, suppliers.thrifty * LATE_S / 4)):
                if is_queued or any(map(self._is_behind_others, self._awaited.values())):
                    deadline = peers.host.now() + peers.timeout_s
                if is_queued or self._is_line_full(hedge_s):
                    continue  # To ask another server would only add to what waits for this device's line.
                if self._unasked():
                    self._spare += 1
                    continue
                self._raise_if_patchy()
                if not searched:
                    suppliers.keep_pinned()
            while self._inbox and len(good) < self._needed:
                if await self._take(*self._inbox.popleft()):
                    deadline = peers.host.now() + peers.timeout_s
        return list(good.items())

    def _may_be_enough(self) -> bool:
        """With the sources that were too late or too busy. A stand-in that is being filled lacks chunks too."""
        unheard = {*self._shed, *self._suppliers.unanswered}.difference(self._lacking)
        return len({*self._good, *(share for key, share in self._suppliers.sources if key in unheard)}) >= self._needed

    def _is_dropped(self) -> bool:
        """Whether an honest source has dropped the version, and only those that have long been silent are left."""
        if len(self._disowned) <= LIARS or not self._awaited or self._unasked():
            return False
        link = self._peers.link
        return all(not asked.reply and link(key).silent_s() > LATE_S for (key, _), asked in self._awaited.items())

    def _are_enough_arriving(self) -> bool:
        """Replies that come slowly but steadily are not given up. Meanwhile other servers are asked too."""
        now = self._peers.host.now()
        arriving = {
            share
            for (_, share), asked in self._awaited.items()
            if asked.reply
            and now < asked.heard_at + self._peers.timeout_s
            and asked.reply.held_bytes > (now - asked.owed_at) * _STEADY_BYTES_S
        }
        return len(arriving.union(self._good)) >= self._needed

    def _is_behind_others(self, asked: Request) -> bool:
        return self._peers.host.downlink.window(asked).is_behind_others(asked)

    def _is_line_full(self, lately_s: float) -> bool:
        """Whether enough replies are on their way. Those that share a line take as long as one after the other."""
        host, here = self._peers.host, {source for source, _ in self._inbox}
        on_pace = host.now() - self._began_at < self._needed * self._first_took_s
        coming = {
            source[1]
            for source, asked in self._awaited.items()
            if source in here or host.downlink.window(asked).is_bringing(asked, lately_s, on_pace=on_pace)
        }
        return len(coming.union(self._good)) >= self._needed

    def _raise_if_patchy(self) -> None:
        if self._lacking and len(self._suppliers.pieces(self._span)) > 1:
            raise PatchyError().about(self._index)

    def _unasked(self) -> list[Source]:
        return [
            source for source in self._suppliers.sources if source not in self._asked and source[1] not in self._good
        ]

    def _ask(self, sources: list[Source]) -> None:
        """Ask the first of these until enough are awaited. A second source of a share comes after all others."""
        wanted = self._needed + self._spare - len(self._good)
        shares = [share for _, share in self._awaited]
        for repeats in False, True:
            for source in sources:
                if len(shares) >= wanted:
                    return
                if source not in self._asked and (repeats or source[1] not in shares):
                    link, take = self._peers.link(source[0]), partial(self._receive, source)
                    on_reply = take if self._bulk else self._peers.delays.timed(link, take)
                    self._awaited[source] = link.send(self._request(source[1]), on_reply)
                    self._asked.add(source)
                    shares.append(source[1])

    def _receive(self, source: Source, reply: Message | None) -> None:
        self._inbox.append((source, reply))
        self._first_took_s = min(self._first_took_s, self._peers.host.now() - self._began_at)
        self._signal.check()

    def _worth_waking(self) -> bool:
        wanted = 1 if self._bulk else min(self._needed - len(self._good), len(self._awaited))
        return len(self._inbox) >= wanted or any(reply is None for _, reply in self._inbox)

    async def _take(self, source: Source, reply: Message | None) -> bool:
        del self._awaited[source]
        self._suppliers.note_reply(source[0], reply)
        if isinstance(reply, Refused):
            if is_shed(reply):
                self._shed.add(source[0])
            if len(self._shed) >= TOO_MANY_SHED:
                raise ShedFetchError().about(self._index)
            if reply.reason == Reason.DAMAGED:
                self._lacking.append(source[0])
                if self._span[1]:
                    self._suppliers.note_gaps(source, reply.missing, self._span)
                return False
            if reply.reason == Reason.NOT_HELD:
                self._disowned.add(source[0])
            if self._suppliers.presumed and len(self._disowned) > LIARS:
                raise GoneError("the servers no longer hold that version").about(self._index)
        try:
            if reply is None:
                raise Refusal(Reason.NOT_HELD)
            self._good[source[1]] = await self._check(source[1], reply)
        except Refusal:
            self._suppliers.let_down[source[0]] = None
            return False
        return True
