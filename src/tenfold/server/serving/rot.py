"""Finding exactly which chunks of a stored copy validate."""

from functools import partial
from typing import NamedTuple

from tenfold.format import tree, validate
from tenfold.format.chunks import HASH_BYTES
from tenfold.format.refusal import Refusal
from tenfold.format.tree import Span
from tenfold.net.host import Host
from tenfold.peers.fetch import compute
from tenfold.protocol.file.chunk_set import ChunkSet
from tenfold.protocol.file.state import Copy
from tenfold.store.store import DamagedError, Store


class Findings(NamedTuple):
    """Where `Copy.missing` is wrong."""

    rotten: list[Span]
    sound: list[Span]


async def read(store: Store, copy: Copy, first: int, count: int) -> tuple[bytes, bytes]:
    """Records and their proof, not yet validated."""
    header = copy.header
    return await store.read_with_proof(header.index, header.id, copy.share, first, count)


async def examine(host: Host, store: Store, copy: Copy, span: Span) -> Findings:
    """Raises KeyError if the copy is gone."""
    present = copy.present()
    rotten: list[Span] = []
    sound: list[Span] = []
    for piece in present.spans(*span):
        rotten += await _invalid(host, store, copy, *piece)
    for piece in copy.missing.spans(*span):
        sound += tree.subtract([piece], await _invalid(host, store, copy, *piece))
    return Findings(list(ChunkSet.of(rotten) & present), sound)


async def _invalid(host: Host, store: Store, copy: Copy, first: int, count: int) -> list[Span]:
    """Those of these chunks that do not lead to the signed root, and any others that the same fault has cost."""
    header = copy.header
    try:
        records, proof = await read(store, copy, first, count)
        leaves = await compute(host, count, partial(validate.leaves_of, records, copy.share))
        if _leads_to_root(copy, first, leaves, proof):
            return []
        stored = await store.nodes(header.index, header.id, copy.share, [(0, first + at) for at in range(count)])
    except DamagedError as error:
        lost = [error.span] if tree.clip([error.span], first, count) else [(first, count)]
        for piece in tree.subtract([(first, count)], lost):
            lost += await _invalid(host, store, copy, *piece)
        return tree.merge(lost)
    if not _leads_to_root(copy, first, b"".join(stored), proof):
        # Some stored hashes are wrong too. Under chunks that the copy is known to lack, they all may be.
        if count == 1 or copy.missing.touches(first, count):
            return [(first, count)]
        halves = (first, count // 2), (first + count // 2, count - count // 2)
        return tree.merge([span for half in halves for span in await _invalid(host, store, copy, *half)])
    return tree.merge((first + at, 1) for at in range(count) if not leaves.startswith(stored[at], at * HASH_BYTES))


def _leads_to_root(copy: Copy, first: int, leaves: bytes, proof: bytes) -> bool:
    try:
        validate.check_leaves(copy.header, first, leaves, proof)
    except Refusal:
        return False
    return True
