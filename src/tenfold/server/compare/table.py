"""This server's heads, as it shows them to fellow holders."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Iterator
from functools import cache

from tenfold.format.chunks import HASH_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.summary import Summary, has_votes, is_ahead, is_news
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import compare_messages as wire
from tenfold.protocol.wire.compare_messages import DIGEST_BYTES, HEAD_BYTES, Range
from tenfold.protocol.wire.message import Message
from tenfold.server.limits.memory import memory_bytes
from tenfold.store.digests import digest as digest
from tenfold.store.digests import pack as pack
from tenfold.store.store import Store

Head = tuple[bytes, bytes]
"""A storage index and its packed summary."""

_MAX_STATES_BYTES = 1 << 17
_STATES_S = 0.5
_SCAN_FILES = 256


@cache
def _page_cache_bytes() -> int:
    return memory_bytes() // 2


def digest_of_all(digests: Iterable[bytes]) -> bytes:
    return digest(b"".join(one or bytes(DIGEST_BYTES) for one in digests))


def unpack(packed: bytes) -> Iterator[Head]:
    for at in range(0, len(packed) - HEAD_BYTES + 1, HEAD_BYTES):
        yield packed[at : at + HASH_BYTES], packed[at + HASH_BYTES : at + HEAD_BYTES]


def summary_of(store: Store, index: bytes) -> bytes:
    return store.last_change(index)[1]


def may_be_news(store: Store, index: bytes, theirs: bytes, share: int) -> bool:
    """As `is_news`, without the disk. For a file that is not in use it goes by summaries, and errs towards yes."""
    if state := store.at_hand(index):
        return is_news(Summary.unpack(theirs), state, share)
    own = summary_of(store, index)
    if is_ahead(theirs, own) or has_votes(theirs):
        return True
    return store.shares(index) != {share} and Summary.unpack(theirs).sequence >= max(Summary.unpack(own).floor, 1)


def unsettled(store: Store, group: Group, *, with_copies: bool = False) -> list[bytes]:
    """A group's files that are not `is_settled`, which includes all that are wanting or have votes."""
    return store.unsettled(*Range(group.bits, group.prefix).edges(), with_copies=with_copies)


def with_votes(store: Store, group: Group) -> list[bytes]:
    return store.with_votes(*Range(group.bits, group.prefix).edges())


def with_share(store: Store, group: Group, share: int) -> list[bytes]:
    lo, hi = Range(group.bits, group.prefix).edges()
    return store.with_share(lo, hi, share)


async def scan(store: Store, group: Group, after: bytes = b"") -> AsyncIterator[Head]:
    """A group's heads above an index, with pauses for other work. Deleted files may be left out."""
    lo, hi = Range(group.bits, group.prefix).edges()
    lo = max(lo, after + b"\0")
    while page := store.heads(lo, hi, _SCAN_FILES):
        change = store.change_number
        for head in page:
            yield head
            lo = head[0] + b"\0"
            if store.change_number != change:
                break
        await asyncio.sleep(0)


async def answer(store: Store, boot: int, question: wire.Question) -> Message:
    if isinstance(question, wire.GetStates):
        states: list[bytes] = []
        size = 0
        for state in await store.peek_many(question.indexes, _STATES_S, _page_cache_bytes()):
            if size < _MAX_STATES_BYTES:
                states.append(wire.pack_state(state))
                size += len(states[-1])
        return wire.States(boot, states)
    kept = store.digests(without_shares=question.without_shares)
    if isinstance(question, wire.GetDigests):
        files, digests = await kept.of(question.range)
        return wire.Digests(boot, files, [] if digest_of_all(digests) == question.own else digests)
    lists = await kept.lists(question.range, question.cells)
    if lists is None or len(lists) < len(question.cells):
        raise Refusal(Reason.TOO_LARGE, "that is too many files to list")
    return wire.Heads(boot, [lists[cell] for cell in question.cells])
