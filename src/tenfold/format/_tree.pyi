def cover(first: int, count: int, end: int = ..., /) -> list[tuple[int, int]]:
    """The fewest nodes that cover exactly these chunks, from left to right, except those that start from `end` on."""

def pair_up(nodes: tuple[tuple[int, int], ...], hashes: bytes, /) -> dict[tuple[int, int], bytes]:
    """Raises ValueError unless there is one hash for each node."""

def fold(tiling: dict[tuple[int, int], bytes], height: int, chunks: int, /) -> bytes:
    """Raises LookupError if no node covers some chunk."""

def cover_hashes(first: int, leaves: bytes, /) -> dict[tuple[int, int], bytes]:
    """The hashes of the nodes that cover consecutive leaves."""

def root(nodes: list[tuple[int, int]], hashes: bytes, height: int, chunks: int, /) -> bytes:
    """Raises ValueError unless there is one hash for each node, and LookupError unless the nodes tile the file."""
