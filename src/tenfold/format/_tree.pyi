from collections.abc import Iterable, Sequence

Node = tuple[int, int]
Span = tuple[int, int]

def height(chunks: int, /) -> int: ...
def total(spans: Iterable[Span], /) -> int: ...
def check_spans(spans: Iterable[Span], chunks: int, /) -> None:
    """Raises a refusal unless they are in order, apart, not empty, and inside the file."""

def cover(first: int, count: int, /) -> list[Node]:
    """The fewest nodes that cover exactly these chunks, from left to right."""

def inside(spans: Iterable[Span], chunks: int, /) -> list[Node]:
    """The same for those chunks of these sorted spans that the file has."""

def around(spans: Iterable[Span], chunks: int, /) -> list[Node]:
    """The nodes that complete a tiling of the file beside these sorted spans, from left to right."""

def cover_hashes(first: int, leaves: bytes, /) -> dict[Node, bytes]:
    """The hashes of the nodes that cover consecutive leaves."""

def unpack(nodes: Sequence[Node], hashes: bytes, /) -> dict[Node, bytes]:
    """Pair nodes with their hashes as they came over the wire. Raises a refusal unless there is one for each."""

def fold(tiling: dict[Node, bytes], chunks: int, /) -> bytes:
    """The root above a tiling. Adds every node between them to `tiling`. Raises a refusal if a chunk is left out."""

def root_of(nodes: list[Node], hashes: bytes, chunks: int, others: dict[Node, bytes] = ..., /) -> bytes:
    """The same, adding nothing, for a tiling given as nodes in any order with their hashes, and any others."""

def note_children(children: dict[bytes, bytes], tiling: dict[Node, bytes], /) -> None:
    """Put the two hashes below each inner node of a folded tiling last in `children`, under that node's hash."""

def find(children: dict[bytes, bytes], known: dict[Node, bytes], nodes: Iterable[Node], /) -> dict[Node, bytes]:
    """Those of the nodes that `children` leads to from the `known` ones, which gain the nodes on the way."""
