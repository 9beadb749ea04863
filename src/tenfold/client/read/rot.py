"""Telling a version that is lost, or has rotted beyond repair, from one that is only out of reach.

Servers check every record before they send it, and say so if one fails. A chunk is lost when it has fewer than three
shares, counting those under other versions that have the same chunk, even if every silent server has one more.
"""

import asyncio

from tenfold.errors import UnavailableError
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Reason
from tenfold.format.statements import Header
from tenfold.peers.diff import Side, difference, unsaved_chunks
from tenfold.peers.fetch import Fetcher
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.peers import Peers
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import recovery
from tenfold.protocol.file.reading import WRITE_QUORUM, Source, distinct_shares
from tenfold.protocol.file.reading import sources as sources_of
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Fetch, Pin, Pinned, Refused


async def check_changes(fetcher: Fetcher) -> None:
    """Raise FetchError unless all that an unsaved version has changed can be fetched. Servers need that to take it."""
    inquiry = Inquiry(fetcher.peers, fetcher.header.index)
    await inquiry.take(inquiry.holders.servers, lambda: len(inquiry.answers) >= WRITE_QUORUM)
    saved = recovery.saved_header(inquiry.heard)
    for first, count in await unsaved_chunks(fetcher, inquiry.fetcher(saved) if saved else None):
        for at in range(first, first + count, MAX_RUN_CHUNKS):
            fetcher.keep_pinned()
            await fetcher.records(at, min(MAX_RUN_CHUNKS, first + count - at))


async def check_lost(peers: Peers, index: bytes) -> Header | None:
    """For a file that has no version to build on. Raises if the silent servers may bring a save back.

    Returns the last saved header that is left, or else the newest.
    """
    groups, inquiry = peers.groups, Inquiry(peers, index)
    keys = dict.fromkeys((*groups.holders(index).servers, *groups.stand_ins(index)))
    await inquiry.take(key for key in keys if key not in groups.roster.barred)
    silent = [key for key in keys if key not in inquiry.answers and key not in groups.roster.barred]
    heard, floor = inquiry.heard, recovery.floor_of(inquiry.heard)
    known = {version: header for answer in heard for version, header in answer.known.items()}
    for version in {floor, *known} if silent else ():
        shares = distinct_shares(sources_of(heard, version))
        # A version that is not known to be saved was confirmed only if seven had it.
        may_return = shares < NEEDED_SHARES and shares + len(silent) >= (
            NEEDED_SHARES if version == floor else WRITE_QUORUM
        )
        if may_return and version >= floor and version.sequence > inquiry.least_sequence:
            names = ", ".join(
                sorted(entry.name or entry.address for entry in groups.roster.servers if entry.key in silent)
            )
            raise UnavailableError(
                f"the file's last save may be on servers that do not answer: {names}."
                " Start them, or have the keeper revoke those that are gone for good"
            )
    return known.get(floor) or (known[max(known)] if known else None)


async def has_lost_chunk(peers: Peers, header: Header, start: int, *, saved: bool) -> bool:
    """Looks from chunk `start` on. Unless the version is `saved`, servers that lack it may have a sound older one."""
    groups, index = peers.groups, header.index
    holders = groups.holders(index).servers
    keys = [key for key in dict.fromkeys((*holders, *groups.stand_ins(index))) if key not in groups.roster.barred]
    pins = await asyncio.gather(*(peers.ask(key, Pin(index, header.id), LATE_S) for key in keys))
    answers = {key: pin.shares for key, pin in zip(keys, pins, strict=True) if isinstance(pin, Pinned)}
    sources = [(key, share) for key, shares in answers.items() for share in set(shares)]
    unlisted = sum(share not in answers.get(key, ()) for share, key in enumerate(holders))
    inquiry = Inquiry(peers, index)
    await inquiry.take(answers)
    others = {held.id: held for answer in inquiry.heard for held, _ in answer.copies if held.id != header.id}
    silent = len(keys) - len(answers)
    hoped_for = silent if saved else max(silent, unlisted)

    async def not_damaged(version: Header, sources: list[Source], first: int, count: int) -> list[int]:
        requests = ((key, Fetch(index, version.id, share, first, count, salts=True)) for key, share in sources)
        replies = await asyncio.gather(*(peers.ask(key, request, peers.timeout_s) for key, request in requests))
        damaged = (isinstance(reply, Refused) and reply.reason == Reason.DAMAGED for reply in replies)
        return [share for (_, share), is_damaged in zip(sources, damaged, strict=True) if not is_damaged]

    async def is_lost(first: int, count: int) -> bool:
        """One rotten chunk spoils a whole reply, so shares that are rotten in different places must be told apart."""
        left = await not_damaged(header, sources, first, count)
        if len(left) == len(sources) or len(set(left)) + hoped_for >= NEEDED_SHARES:
            return False
        if half := count // 2:
            return await is_lost(first, half) or await is_lost(first + half, count - half)
        own = Side.of(Fetcher(peers, header, sources))
        for other in map(inquiry.fetcher, others.values()):
            if not await difference(own, Side.of(other), [(first, 1)]):
                left += await not_damaged(other.header, other.sources, first, 1)
        return len(set(left)) + hoped_for < NEEDED_SHARES

    for first in range(start, header.chunks, MAX_RUN_CHUNKS):
        if await is_lost(first, min(MAX_RUN_CHUNKS, header.chunks - first)):
            return True
    return False
