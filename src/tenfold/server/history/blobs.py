"""Records as they lie on the shelf: between two mirrors of their leaves, as in the store's own packs. Pure.

So a bad sector costs only the records in it. The others keep their proofs, and it is known which they are.
"""

from typing import NamedTuple

from tenfold.format import chunks
from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES
from tenfold.store.reading import mended_leaves


class Blob(NamedTuple):
    records: bytes
    leaves: bytes
    rotten: list[int]
    """Counted from its first record."""


def pack(records: bytes, leaves: bytes) -> bytes:
    """A lone record's leaf is the hash of its tip."""
    return records if len(leaves) == HASH_BYTES else leaves + records + leaves


def unpack(stored: bytes, top: bytes, share: int, *, is_sound: bool) -> Blob | None:
    """None if not even its leaves can be made to lead to `top`."""
    edge = len(stored) // (RECORD_BYTES + 2 * HASH_BYTES) * HASH_BYTES
    records, mirrors = (stored[edge:-edge], [stored[:edge], stored[-edge:]]) if edge else (stored, [top])
    if is_sound:
        return Blob(records, mirrors[0], [])
    blob = None
    for hashed in (
        chunks.closed_leaves,
        chunks.leaves,
    ):  # A file without history has no openers, and so no closed records.
        if leaves := mended_leaves([found := hashed(records, share), *mirrors], top):
            starts = range(0, len(leaves), HASH_BYTES)
            rotten = [at // HASH_BYTES for at in starts if not found.startswith(leaves[at : at + HASH_BYTES], at)]
            if not blob or len(rotten) < len(blob.rotten):
                blob = Blob(records, leaves, rotten)
    return blob
