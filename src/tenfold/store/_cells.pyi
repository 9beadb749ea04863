def encode(tag: int, data: bytes, length: int, sector: int | None, /) -> bytes:
    """The cells of a text of this length, given with its spares."""
