"""Whether data belongs to a version. Servers, clients and repair all decide it here.

A header proves itself (`Statement.verify`). Records prove themselves against its root (`check_records`).
A whole share is proved as a change from a base (`Change`): what is new, together with what is kept, folds to the root.
"""

from collections.abc import Sequence

from tenfold.format import _tree, chunks, tree
from tenfold.format.chunks import HASH_BYTES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span

check_spans = _tree.check_spans


def leaves_of(records: bytes, share: int, closed: bool = False) -> bytes:
    """The leaves that these records lead to, if they belong to this share number."""
    if not 0 <= share < TOTAL_SHARES:
        raise Refusal(Reason.WRONG_SHARE, "no such share number")
    if len(records) % RECORD_BYTES:
        raise Refusal(Reason.INCOMPLETE, "a record is cut short")
    return chunks.closed_leaves(records, share) if closed else chunks.leaves(records, share)


def _wrong_root() -> Refusal:
    return Refusal(Reason.BAD_PROOF, "the data does not lead to the signed root")


def check_tiling(header: Header, tiling: dict[Node, bytes]) -> None:
    """Check that a tiling folds to the signed root. Afterwards it also holds the nodes in between."""
    if tree.fold(tiling, header.chunks) != header.root:
        raise _wrong_root()


def check_leaves(header: Header, first: int, leaves: bytes, proof: bytes, *, each: bool = False) -> dict[Node, bytes]:
    """Check consecutive leaves against the root, given the hashes around them.

    Returns the nodes now proved, down to those that cover the leaves, or with `each` to the leaves themselves.
    """
    spans = [(first, len(leaves) // HASH_BYTES)]
    check_spans(spans, header.chunks)
    below = tree.leaf_hashes(first, leaves) if each else tree.cover_hashes(first, leaves)
    tiling = tree.unpack(tree.around(spans, header.chunks), proof) | below
    check_tiling(header, tiling)
    return tiling


def check_records(
    header: Header, share: int, first: int, records: bytes, proof: bytes
) -> tuple[bytes, dict[Node, bytes]]:
    """Check consecutive records of one share against the root. Returns their leaves and the nodes that cover them."""
    leaves = leaves_of(records, share)
    spans = [(first, len(leaves) // HASH_BYTES)]
    check_spans(spans, header.chunks)
    covering = tree.cover_hashes(first, leaves)
    if tree.root_of(tree.around(spans, header.chunks), proof, header.chunks, covering) != header.root:
        raise _wrong_root()
    return leaves, covering


class Change:
    """How a version's tree differs from its base's, given only which chunks are written and which become holes.

    Chunks that the file gains without being written are holes too. A new file is a change from zero chunks.
    """

    __slots__ = ("holes", "kept", "replaced")

    def __init__(self, old_chunks: int, new_chunks: int, written: Sequence[Span], holes: Sequence[Span] = ()) -> None:
        check_spans(changed := sorted([*written, *holes]), new_chunks)
        self.holes = list(holes)
        """Every chunk of the new version that is neither kept nor written."""
        if new_chunks > old_chunks:
            gained = old_chunks, new_chunks - old_chunks
            self.holes = tree.merge([*holes, *tree.subtract([gained], sorted(written))])
            changed = tree.merge([*changed, gained])
        elif new_chunks < old_chunks:
            changed.append((new_chunks, old_chunks - new_chunks))
        self.kept = tree.around(changed, max(old_chunks, new_chunks))
        """Nodes that both trees share. None straddles the end of just one of them."""
        self.replaced = tree.inside(changed, old_chunks)
        """The nodes that complete a tiling of the base."""

    def new_tiling(self, kept: dict[Node, bytes], written: dict[Node, bytes]) -> dict[Node, bytes]:
        tiling = kept | written
        for first, count in self.holes:
            tiling |= dict.fromkeys(tree.cover(first, count), tree.EMPTY)
        return tiling

    def check_kept(self, base: Header | None, hashes: bytes) -> bytes:
        """Check a sender's hashes of the kept and then the replaced nodes against the base. Returns the kept ones."""
        root = tree.root_of(self.kept + self.replaced, hashes, base.chunks if base else 0)
        if base and root != base.root:
            raise _wrong_root()
        return hashes[: len(self.kept) * HASH_BYTES]

    def check(self, header: Header, kept: bytes, written: dict[Node, bytes]) -> None:
        """Check that the base's kept nodes and the written ones make up the version."""
        new = self.new_tiling({}, written) if self.holes else written
        if tree.root_of(self.kept, kept, header.chunks, new) != header.root:
            raise _wrong_root()
