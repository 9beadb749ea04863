"""Each function raises ValueError unless it is given a key of 64 bytes and whole blocks of 4,096."""

def encrypt(key: bytes, first: int, blocks: bytes | memoryview, /) -> bytes: ...
def decrypt(key: bytes, first: int, blocks: bytes | memoryview, /) -> bytes:
    """A block of zeros is a hole, and stays zeros."""
