"""Telling a version that is lost, or has rotted beyond repair, from one that is only out of reach.

Servers check every record before they send it, and say so if one fails. A chunk is lost when it has fewer than three
shares, counting those under other versions that have the same chunk, even if every silent server has one more.
"""

import asyncio

from tenfold.base.waiting import together
from tenfold.errors import UnavailableError
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Reason
from tenfold.format.statements import NO_VERSION, Header
from tenfold.format.tree import Span
from tenfold.peers.diff import Side, difference, unsaved_chunks
from tenfold.peers.fetch import Fetcher
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.peers import Peers
from tenfold.peers.possession import gaps
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import recovery
from tenfold.protocol.file.reading import WRITE_QUORUM, Source, distinct_shares
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Fetch, Pin, Pinned, Refused

_RUNS_AT_ONCE = 32


async def check_changes(fetcher: Fetcher) -> None:
    """Raise FetchError unless all that an unsaved version has changed can be fetched. Servers need that to take it."""
    inquiry = Inquiry(fetcher.peers, fetcher.header.index)
    await inquiry.take(inquiry.holders.servers, lambda: len(inquiry.answers) >= WRITE_QUORUM)
    saved = recovery.saved_header(inquiry.heard)
    spans = await unsaved_chunks(fetcher, inquiry.fetcher(saved) if saved else None)
    runs = [
        (at, min(MAX_RUN_CHUNKS, first + count - at))
        for first, count in spans
        for at in range(first, first + count, MAX_RUN_CHUNKS)
    ]

    async def check(run: Span) -> None:
        fetcher.keep_pinned()
        await fetcher.records(*run)

    # Scattered edits leave hundreds of short runs. Those that are fetched together are no more than one long run.
    longest = max((count for _, count in runs), default=MAX_RUN_CHUNKS)
    await together(map(check, runs), min(_RUNS_AT_ONCE, MAX_RUN_CHUNKS // longest))


async def check_lost(peers: Peers, index: bytes, salvaged: Header | None) -> Header | None:
    """For a file that has no version to build on. Raises if a save may come back that is newer than the one salvaged.

    Returns the last saved header that is left, or else the newest.
    """
    groups, inquiry = peers.groups, Inquiry(peers, index)
    holders = groups.holders(index).servers
    await inquiry.take(_may_have_shares(peers, index))
    await inquiry.take(keys := _may_have_shares(peers, index))  # With the former holders that those have named.
    silent, heard = {key for key in keys if key not in inquiry.answers}, inquiry.heard
    floor, known = recovery.floor_of(heard), {v: header for answer in heard for v, header in answer.known.items()}
    if salvaged and inquiry.least_sequence and len(silent.intersection(holders)) >= NEEDED_SHARES:
        raise _may_return(peers, silent)  # With seven disks lost, they may be the only ones that know of the last save.
    for version in {floor, *known} - {NO_VERSION}:
        if version >= floor and not (salvaged and version <= salvaged.version):
            shares, unproved = await _worst_chunk(inquiry, known[version]) if version in known else (0, set())
            # Unless disks were lost, a version that is not known to be saved was confirmed only if seven had it.
            is_denied = version != floor and version.sequence > inquiry.least_sequence
            if shares + len(silent | unproved) >= (WRITE_QUORUM if is_denied else NEEDED_SHARES) and (
                salvaged or shares < NEEDED_SHARES
            ):
                raise _may_return(peers, silent | unproved)
    return known.get(floor) or (known[max(known)] if known else None)


def _may_have_shares(peers: Peers, index: bytes) -> list[bytes]:
    """A retired server leaves the council even if it is switched off. Only revoking it says that its disk is gone."""
    groups, roster = peers.groups, peers.groups.roster
    group = Group.of(index, roster.placement.bits)
    retired = (server.key for server in roster.servers if server.retired and roster.has_sat(server.key, group))
    keys = dict.fromkeys((*groups.holders(index).servers, *groups.other_sources(index), *retired))
    return [key for key in keys if key not in roster.barred]


async def _worst_chunk(inquiry: Inquiry, header: Header) -> tuple[int, set[bytes]]:
    """How many shares of it are proved, and the servers that list the version but did not finish their proof."""
    sources = inquiry.sources(header)
    proofs = await asyncio.gather(*(gaps(inquiry.peers, key, header, share) for key, share in sources))
    proved = {source: missing for source, missing in zip(sources, proofs, strict=True) if missing is not None}
    unproved = {source[0] for source in sources if source not in proved}
    return min(map(distinct_shares, recovery.by_chunk(header, proved))), unproved


def _may_return(peers: Peers, servers: set[bytes]) -> UnavailableError:
    names = sorted(entry.name or entry.address for entry in peers.groups.roster.servers if entry.key in servers)
    return UnavailableError(
        f"the file's last save may be on servers that are slow or do not answer: {', '.join(names)}."
        " Try again when they do, or have the keeper revoke those that are gone for good"
    )


async def has_lost_chunk(peers: Peers, header: Header, start: int, *, saved: bool) -> bool:
    """Looks from chunk `start` on. Unless the version is `saved`, servers that lack it may have a sound older one.

    Raises if the answer may depend on silent servers.
    """
    groups, index = peers.groups, header.index
    holders = groups.holders(index).servers
    keys = _may_have_shares(peers, index)
    pins = await asyncio.gather(*(peers.ask(key, Pin(index, header.id), LATE_S) for key in keys))
    answers = {key: pin.shares for key, pin in zip(keys, pins, strict=True) if isinstance(pin, Pinned)}
    sources = [(key, share) for key, shares in answers.items() for share in set(shares)]
    unlisted = sum(share not in answers.get(key, ()) for share, key in enumerate(holders))
    inquiry = Inquiry(peers, index)
    await inquiry.take(answers)
    others = {held.id: held for answer in inquiry.heard for held, _ in answer.copies if held.id != header.id}
    silent = {key for key in keys if key not in answers}
    # A retired server that no holder names has handed over each share that its successor lists.
    retired = silent.difference(holders, groups.other_sources(index))
    out_of_reach = len(silent - retired) + min(len(retired), unlisted)
    hoped_for, is_short = out_of_reach if saved else max(out_of_reach, unlisted), False

    async def not_damaged(version: Header, sources: list[Source], first: int, count: int) -> list[int]:
        requests = ((key, Fetch(index, version.id, share, first, count, salts=True)) for key, share in sources)
        replies = await asyncio.gather(*(peers.ask(key, request, peers.timeout_s) for key, request in requests))
        damaged = (isinstance(reply, Refused) and reply.reason == Reason.DAMAGED for reply in replies)
        return [share for (_, share), is_damaged in zip(sources, damaged, strict=True) if not is_damaged]

    def may_be_enough(left: list[int]) -> bool:
        nonlocal is_short
        is_short |= len(set(left)) < NEEDED_SHARES <= len(set(left)) + out_of_reach
        return len(set(left)) + hoped_for >= NEEDED_SHARES

    async def is_lost(first: int, count: int) -> bool:
        """One rotten chunk spoils a whole reply, so shares that are rotten in different places must be told apart."""
        left = await not_damaged(header, sources, first, count)
        if len(left) == len(sources) or may_be_enough(left):
            return False
        if half := count // 2:
            return await is_lost(first, half) or await is_lost(first + half, count - half)
        own = Side.of(Fetcher(peers, header, sources))
        for other in map(inquiry.fetcher, others.values()):
            if not await difference(own, Side.of(other), [(first, 1)]):
                left += await not_damaged(other.header, other.sources, first, 1)
        return not may_be_enough(left)

    for first in range(start, header.chunks, MAX_RUN_CHUNKS):
        if await is_lost(first, min(MAX_RUN_CHUNKS, header.chunks - first)):
            return True
    if is_short:
        raise _may_return(peers, silent)
    return False
