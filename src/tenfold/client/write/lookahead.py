"""Fetching what an edit will need before it asks: while it is being set up, or while it waits in line."""

import asyncio
import contextlib
import operator
from functools import reduce

from msgspec import Struct, field

from tenfold.base.waiting import abandon
from tenfold.client.read.snapshot import Snapshot, chunks_under
from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.tree import Node
from tenfold.peers.survey import Hint

_MAX_CHUNKS = 3
_MAX_FETCHES = 64


def ask_for_edges(base: Snapshot, offset: int, length: int) -> None:
    """A short write that covers neither of its end chunks will fetch them and what lies between."""
    first, count = chunks_under(offset, length)
    partly = length < CHUNK_BYTES if count == 1 else offset % CHUNK_BYTES and (offset + length) % CHUNK_BYTES
    cached = first in base.cache or first + count - 1 in base.cache
    if partly and not cached and 0 < count <= min(_MAX_CHUNKS, base.header.chunks - first):
        base.fetcher.ask_ahead(first, count)


def must_fetch(base: Snapshot | None, hint: Hint) -> bool:
    """Whether an edit touches chunks of the base that this device does not have."""
    first, count = hint
    if not base or first is None:
        return False
    return not all(at in base.cache for at in range(first, min(first + count, base.header.chunks)))


class Ahead(Struct, eq=False):
    """One waiting edit's fetch, from the newest version at the time. What later ones do not change still holds."""

    older: Snapshot
    fetch: asyncio.Task[None]
    version: bytes
    """The version that `changes` lead to."""
    changes: list[dict[Node, bytes]] = field(default_factory=list)


class Lookahead:
    def __init__(self) -> None:
        self.sent: Snapshot | None = None
        """The newest version on its way. A fetch travels behind it, so its holders will have it."""
        self._under_way: dict[Ahead, None] = {}

    def start(self, newest: Snapshot | None, hint: Hint) -> Ahead | None:
        first, count = hint
        if not newest or first is None or not 0 < count <= min(_MAX_CHUNKS, newest.header.chunks - first):
            return None
        if len(self._under_way) >= _MAX_FETCHES or not must_fetch(newest, hint):
            return None
        older = newest.twin()
        ahead = Ahead(older, asyncio.create_task(_fetch(older, first, count)), newest.header.id)
        self._under_way[ahead] = None
        return ahead

    def note_sent(self, sent: Snapshot) -> None:
        self.sent = sent if sent.changes else None
        for ahead in self._under_way:
            if sent.changes and ahead.version == sent.header.parent:
                ahead.version = sent.header.id
                ahead.changes.append(sent.changes)

    async def hand_over(self, ahead: Ahead, base: Snapshot) -> None:
        """Wait for the fetch, which began before a new one could, and let the base inherit it."""
        if ahead in self._under_way and ahead.version == base.header.id:
            await ahead.fetch
            base.inherit(ahead.older, reduce(operator.or_, ahead.changes, {}))
        self.drop(ahead)

    def drop(self, ahead: Ahead | None) -> None:
        if ahead and ahead in self._under_way:
            del self._under_way[ahead]
            abandon([ahead.fetch])


async def _fetch(snapshot: Snapshot, first: int, count: int) -> None:
    with contextlib.suppress(TenfoldError):
        await snapshot.chunks(first, count)
