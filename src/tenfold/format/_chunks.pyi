"""Each function raises ValueError on a part of a chunk or a share number outside 0 to 9."""

def unseal(key: bytes, first: int, sealed: bytes, /) -> bytes: ...
def encode(sealed: bytes, /) -> bytes: ...
def records(coded: bytes, share: int, /) -> bytes: ...
def leaves(records: bytes, share: int, /) -> bytes: ...
def decode(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """Sealed chunks from three (share number, records)."""

def code(key: bytes, first: int, plaintext: bytes, salts: bytes, /) -> tuple[bytes, bytes]:
    """Seal and `encode` in one pass: the coded chunks and their leaves."""

def all_records(coded: bytes, /) -> tuple[bytes, ...]:
    """`records` of every share."""

def open_records(key: bytes, first: int, shares: tuple[tuple[int, bytes], ...], /) -> tuple[bytes, bytes]:
    """`leaves`, `decode` and `unseal` in one pass. Raises ValueError unless the three shares lead to the same leaves.

    Returns the plaintext and those leaves. The plaintext means nothing until the leaves have been validated.
    """

def decode_salts(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """The chunks' salts from three (share number, the first SALT_BYTES of each record)."""
