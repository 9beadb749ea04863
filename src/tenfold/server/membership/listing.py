"""What a server tells its fellow holders of its files: digests of ranges, and the states in a range."""

import hashlib
from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise

from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.state import DIGEST_BYTES
from tenfold.protocol.membership.placement import bucket_of
from tenfold.protocol.wire.group_messages import MAX_FILES, SHORT_DIGEST_BYTES, Files, ListFiles, SumRanges, Sums
from tenfold.server.membership.local import Local
from tenfold.store.store import Store
from tenfold.store.tables import WIDE_BUCKETS

MAX_PAGE_BYTES = 1 << 20


def encode_digest(total: int, modulus: int = 0) -> bytes:
    if not total:
        return b""
    if modulus:
        return (total % modulus).to_bytes(SHORT_DIGEST_BYTES)
    return hashlib.sha256(total.to_bytes(DIGEST_BYTES)).digest()[:SHORT_DIGEST_BYTES]


def range_digests(store: Store, edges: Sequence[int]) -> list[int]:
    """Wide ranges have stored totals. Narrow ones are quicker to add up together, since most may be empty."""
    if not any(edge % WIDE_BUCKETS for edge in edges):
        return [store.totals(lo, hi).digest for lo, hi in pairwise(edges)]
    sums = [0] * (len(edges) - 1)
    for bucket, digest in store.digests(edges[0], edges[-1]).items():
        sums[bisect_right(edges, bucket) - 1] += digest
    return sums


async def sum_ranges(local: Local, request: SumRanges) -> Sums:
    if any(lo >= hi for lo, hi in pairwise(request.edges)):
        raise Refusal(Reason.MALFORMED, "the edges must rise")
    sums = range_digests(local.store, request.edges)
    return Sums(local.boot, [encode_digest(total, int.from_bytes(request.modulus)) for total in sums])


async def list_files(local: Local, request: ListFiles) -> Files:
    states: list[tuple[bytes, bytes]] = []
    size = 0
    for bucket in sorted(set(request.buckets)):
        if bucket < bucket_of(request.after):
            continue
        for index, state in await local.store.scan(bucket, bucket + 1, request.after, MAX_FILES + 1 - len(states)):
            raw = state.encode()
            size += len(raw)
            if len(states) == MAX_FILES or (states and size > MAX_PAGE_BYTES):
                return Files(local.boot, states, more=True)
            states.append((index, raw))
    return Files(local.boot, states, more=False)
