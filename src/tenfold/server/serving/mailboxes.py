"""Where the appends to a busy file wait for the device that combines them. Only speed rests on it.

The first device to post becomes the combiner. It claims, collects the offers for its base, saves and confirms. Those
that wait then get its version, and the first of them to post again is the next combiner.
"""

import asyncio
import functools
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass
from itertools import accumulate

from tenfold.base.waiting import wait
from tenfold.format import crypto
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import NO_VERSION, Header, Version
from tenfold.protocol.file.offers import PLACES
from tenfold.protocol.wire.mailbox_messages import (
    HELD_S,
    MAX_COLLECTED,
    Collect,
    Collected,
    Confirm,
    Post,
    Posted,
    Writer,
)
from tenfold.protocol.wire.messages import Done
from tenfold.server.serving.connection import Connection
from tenfold.store.store import Store

_COMBINER_S = 1.5
"""One that has been silent for this long gets a successor."""
_LONGEST_TURN_S = 6.0
"""So does one that says for this long that it is at work."""
_LONGEST_COLLECTION_S = 0.3


@functools.lru_cache(4096)
def _index_for(writer: Writer, member: bytes) -> bytes:
    crypto.verify(writer.key, "mailbox", member, writer.signature)
    return crypto.storage_index(writer.key)


def _fitting(offers: list[bytes]) -> list[bytes]:
    """The first, as many as one version could take."""
    ends = list(accumulate(map(len, offers[: MAX_COLLECTED // 2])))
    return offers[: bisect_right(ends, 2 * PLACES)]


@dataclass(slots=True, eq=False)
class _Waiting:
    peer: Connection
    post: Post
    answer: asyncio.Future[Posted]


class _Mailbox:
    def __init__(self, on_idle: Callable[[], object]) -> None:
        self._on_idle = on_idle
        self._loop = asyncio.get_running_loop()
        self._waiting: dict[_Waiting, None] = {}
        self._news: tuple[Version, Posted] = NO_VERSION, Posted()
        self._combiner: Connection | None = None
        self._timer = self._loop.call_later(_COMBINER_S, self._expire)
        self._expected: set[Connection] = set()
        """Those that have been told of the last version, and may post again."""
        self._stirred_at = self._appointed_at = 0.0
        self._pending_until = 0.0
        self._all_here: asyncio.Event | None = None
        """During a collection."""
        self._collection: tuple[Connection, Version, asyncio.Future[list[bytes]]] | None = None

    async def post(self, peer: Connection, post: Post) -> Posted:
        (version, news), self._stirred_at = self._news, self._loop.time()
        if post.base < version or (self._all_here and post.base != version):
            self._expected.add(peer)
            return news
        if news.receipt and post.base == version and not post.offer:
            return news
        self._expected.discard(peer)
        if self._all_here and not self._expected:
            self._all_here.set()
        self._waiting[waiting := _Waiting(peer, post, self._loop.create_future())] = None
        if not self._combiner or self._combiner.closed:
            self._appoint()
        timer = self._loop.call_later(HELD_S, lambda: self._answer(waiting, Posted(is_pending=self._is_pending)))
        try:
            return await waiting.answer
        finally:
            timer.cancel()

    async def collect(self, peer: Connection, base: Header, quiet_s: float) -> list[bytes]:
        """The requests for the parts of one collection get the same list."""
        if not self._collection or self._collection[:2] != (peer, base.version):
            self._collection = peer, base.version, asyncio.ensure_future(self._collect(base, quiet_s))
        return await asyncio.shield(self._collection[2])

    async def _collect(self, base: Header, quiet_s: float) -> list[bytes]:
        self._extend()
        if self._news[0] != base.version:
            self._expected.clear()
            self._news = base.version, Posted(base.raw)
        self._tell([one for one in self._waiting if one.post.base != base.version])
        deadline, all_here = self._loop.time() + _LONGEST_COLLECTION_S, asyncio.Event()
        self._all_here = all_here
        while self._expected and (left_s := min(deadline, self._stirred_at + quiet_s) - self._loop.time()) > 0.001:
            all_here.clear()
            await wait(all_here, left_s)
        self._all_here = None
        offers = [one.post.offer for one in self._in_order() if one.post.base == base.version and one.post.offer]
        first = _fitting(offers)
        # The last were in the version before. Even if they do not fit this one, they free their tags for the first.
        return first + _fitting(offers[len(first) :][::-1])

    def confirm(self, peer: Connection, saved: Header | None, receipt: bytes) -> None:
        if saved and saved.version >= self._news[0]:
            self._expected.clear()
            self._news = saved.version, Posted(saved.raw, receipt)
            self._tell([one for one in self._waiting if one.post.base < saved.version or not one.post.offer])
        if peer is self._combiner:
            self._appoint()

    def note_pending(self, peer: Connection) -> None:
        if peer is self._combiner and self._loop.time() < self._appointed_at + _LONGEST_TURN_S:
            self._extend()
            self._pending_until = self._loop.time() + _COMBINER_S

    @property
    def _is_pending(self) -> bool:
        return self._loop.time() < self._pending_until

    def _in_order(self) -> list[_Waiting]:
        return sorted((one for one in self._waiting if not one.peer.closed), key=lambda one: -one.post.misses)

    def _tell(self, behind: list[_Waiting]) -> None:
        for one in behind:
            self._expected.add(one.peer)
            self._stirred_at = self._loop.time()
            self._answer(one, self._news[1])

    def _answer(self, waiting: _Waiting, answer: Posted) -> None:
        self._waiting.pop(waiting, None)
        if not waiting.answer.done():
            waiting.answer.set_result(answer)

    def _appoint(self) -> None:
        self._extend()
        self._combiner = self._collection = None
        self._appointed_at = self._loop.time()
        for first in self._in_order()[:1]:
            self._combiner = first.peer
            self._answer(first, Posted(combines=True))

    def _extend(self) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(_COMBINER_S, self._expire)

    def _expire(self) -> None:
        if self._waiting:
            self._appoint()
        else:  # Only once. A collection that was about to begin sets the timer again.
            on_idle, self._on_idle = self._on_idle, lambda: None
            on_idle()


class Mailboxes:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._boxes: dict[bytes, _Mailbox] = {}

    async def post(self, peer: Connection, request: Post) -> Posted:
        return await (await self._box(peer, request.writer)).post(peer, request)

    async def collect(self, peer: Connection, request: Collect) -> Collected:
        box = await self._box(peer, request.writer)
        offers = await box.collect(peer, Header.parse(request.base), request.quiet_ms / 1000)
        if request.parts > 1:  # They are wanted in datagrams, so only as many come as one version can take.
            last = offers[MAX_COLLECTED // 2 :][: MAX_COLLECTED // 4]
            offers = offers[: MAX_COLLECTED // 2 - len(last)] + last
        first, end = (len(offers) * part // request.parts for part in (request.part, request.part + 1))
        return Collected(offers[first:end])

    async def confirm(self, peer: Connection, request: Confirm) -> Done:
        box = await self._box(peer, request.writer)
        if request.is_pending:
            box.note_pending(peer)
        else:
            box.confirm(peer, Header.parse(request.header) if request.header else None, request.receipt)
        return Done()

    async def _box(self, peer: Connection, writer: Writer) -> _Mailbox:
        if peer.admission.role != Role.MEMBER:
            raise Refusal(Reason.NOT_ADMITTED, "only members append")
        index = _index_for(writer, peer.admission.key)
        if not (index in self._boxes or (await self._store.load(index)).newest()):
            raise Refusal(Reason.NOT_HELD, "this server does not have the file")
        if index not in self._boxes:
            self._boxes[index] = _Mailbox(lambda: self._boxes.pop(index))
        return self._boxes[index]
