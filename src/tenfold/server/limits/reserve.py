"""The last fifth of a disk, which is kept for repair and for versions that are being replaced."""

from collections.abc import Sequence
from contextlib import suppress

from tenfold.format import tree
from tenfold.format.chunks import RECORD_BYTES, chunk_count
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.store.store import CrampedError, DamagedError, Store

RESERVED_PART = 5
_REMOVAL_CHUNKS = 4
_SAMPLES = 32


def reserved_bytes(store: Store) -> int:
    return (store.used_bytes + store.free_bytes) // RESERVED_PART


def check_room(store: Store, added_chunks: int) -> None:
    """For growth. Parts of an upload that are already on disk count as used, so only the latest is still to come."""
    offered_bytes = store.offered_bytes
    if (
        offered_bytes - store.used_bytes
        < offered_bytes // RESERVED_PART + min(added_chunks, MAX_RUN_CHUNKS) * RECORD_BYTES
    ):
        raise Refusal(Reason.DISK_FULL, "what is left of this disk is kept for repair")


async def prepare(store: Store, state: FileState, header: Header, share: int, spans: Sequence[Span]) -> FileState:
    """Before these chunks are admitted. Growth waits for dead bytes to be freed, and filling a hole is growth too.

    Returns the file's state as it is then.
    """
    wanted_bytes = reserved_bytes(store) + 2 * MAX_RUN_CHUNKS * RECORD_BYTES  # Another part may come first.
    is_lowered = store.offered_bytes < store.used_bytes + store.free_bytes
    if (store.free_bytes >= wanted_bytes and not is_lowered) or header.deleted:
        return state
    held = state.held(share)
    holes = await _holes_among(store, held, share, spans) if held else 0
    if held and holes and await _only_moves(store, held, header, share, holes):
        holes = 0
    if store.free_bytes < wanted_bytes and (holes or not held or header.chunks > held.chunks):
        with suppress(CrampedError):
            await store.make_room(CrampedError(wanted_bytes))
    if holes:
        check_room(store, holes)
    return await store.load(header.index)


async def _only_moves(store: Store, held: Header, header: Header, share: int, holes: int) -> bool:
    """Whether the bytes only move: in a removal, or when a file with a table is written anew."""
    if header.size < held.size and holes <= _REMOVAL_CHUNKS:
        return True
    if held.plain or header.chunks > chunk_count(held.size):
        return False
    samples = [(held.chunks * at // _SAMPLES, 1) for at in range(_SAMPLES)]
    return 2 * await _holes_among(store, held, share, samples) <= len(set(samples))  # Or else the file is sparse.


async def _holes_among(store: Store, held: Header, share: int, spans: Sequence[Span]) -> int:
    inside = tree.clip(tree.merge(spans), 0, held.chunks)
    leaves = [(0, at) for first, count in inside for at in range(first, first + count)][:MAX_RUN_CHUNKS]
    try:
        return (await store.nodes(held.index, held.id, share, leaves)).count(tree.EMPTY) if leaves else 0
    except (KeyError, DamagedError):
        return 0
