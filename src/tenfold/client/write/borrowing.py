"""Making a version out of another file's chunks, which the servers then copy and the device need not send.

Most programs save by writing a new file and renaming it. That file is nearly the old one, and if it is made under a key
in the same group, each of its holders already has nearly all of its share. A holder checks what it copies against the
new signed root, like any other part, so the two files owe each other nothing afterwards.

Borrowed chunks stay sealed under the lender's read key. Only the borrower's directory entry has that key, never its
cap, so handing the cap out cannot give the lender away. `directory/resealing.py` ends the loan.
"""

from contextlib import aclosing
from typing import IO, NamedTuple

from tenfold.client.local.source import Source
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft, Loan
from tenfold.client.write.replace import write_differences
from tenfold.format import tree
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES, chunk_count
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.tree import Span
from tenfold.peers.diff import Side, difference
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.placement import Group

LEAST_BORROWED_BYTES = 256 << 10
"""Less than this is sent about as soon as a lender is found."""


class Lender(NamedTuple):
    snapshot: Snapshot
    read_key: bytes
    takes_back: bool
    """The new file is about to be saved over the lender, so even its new chunks are sealed under the lender's key."""


def cap_beside(peers: Peers, index: bytes) -> WriteCap:
    """A fresh cap whose file has the same holders as that one. It takes about one try for each server."""
    group = Group.of(index, peers.groups.book.roster.placement.bits)
    while True:
        cap = WriteCap(peers.host.random.randbytes(KEY_BYTES))
        if group.holds(cap.index):
            return cap


async def write_like(lender: Lender, content: IO[bytes] | None, draft: Draft) -> None:
    """Gives the draft of an empty file its content, borrowing every chunk that the lender has in the same place.

    Without any content, it is the lender's.
    """
    fetcher, written = lender.snapshot.fetcher, []
    if lender.takes_back:
        draft.spool.key = lender.read_key
    if content:
        content.seek(0)
        written = await write_differences(draft, Source(fetcher.peers.host, content), fetcher, lender.read_key, None)
    else:
        draft.size = lender.snapshot.size
    draft.loan = Loan(fetcher, tree.subtract([(0, chunk_count(draft.size))], written))


async def take_back(draft: Draft, borrower: Snapshot, *, one_key: bool) -> None:
    """Gives a draft the content of a version made by `write_like`. With `one_key`, that is sealed as the draft is."""
    old = Side.of(draft.snapshot.fetcher) if draft.snapshot else None
    spans = await difference(Side.of(borrower.fetcher), old, [(0, borrower.header.chunks)])
    await draft.truncate(borrower.header.chunks * CHUNK_BYTES)
    if one_key and tree.total(spans) * CHUNK_BYTES >= LEAST_BORROWED_BYTES:
        draft.loan = Loan(borrower.fetcher, spans)
    else:
        await _write_spans(draft, borrower, spans)
    draft.size = borrower.size


async def reseal(draft: Draft) -> None:
    """Writes a whole version again, under the file's own key and with the same time."""
    if old := draft.snapshot:
        await _write_spans(draft, old, await difference(Side.of(old.fetcher), None, [(0, old.header.chunks)]))
        draft.size, draft.modified_us = old.size, old.header.modified_us


async def _write_spans(draft: Draft, snapshot: Snapshot, spans: list[Span]) -> None:
    """Writes these chunks of a version into a draft, which seals them afresh."""
    for first, count in spans:
        at, parts = first * CHUNK_BYTES, snapshot.stream(first * CHUNK_BYTES, count * CHUNK_BYTES)
        async with aclosing(parts):
            async for part in parts:
                await draft.write(at, part + bytes(-(at + len(part)) % CHUNK_BYTES))
                at += len(part)
