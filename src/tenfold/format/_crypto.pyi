def tagged_hash(tag: str, data: bytes, /) -> bytes:
    """SHA-256 of "tenfold/1/", the tag, a zero byte and the data."""
