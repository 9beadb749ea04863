"""Each function raises ValueError on a part of a chunk or a share number outside 0 to 9."""

def unseal(key: bytes, first: int, sealed: bytes, /) -> bytes: ...
def encode(sealed: bytes, /) -> bytes: ...
def records(coded: bytes, share: int, /) -> bytes: ...
def leaves(records: bytes, share: int, /) -> bytes: ...
def decode(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """Sealed chunks from three (share number, records)."""

def decode_closed(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """`decode` for closed records."""

def code(key: bytes, first: int, plaintext: bytes, salts: bytes, openers: bytes = ..., /) -> tuple[bytes, bytes]:
    """Seal and `encode` in one pass: the coded chunks and their leaves."""

def code_new(
    key: bytes, first: int, plaintext: bytes, salts: bytes, openers: bytes = ..., padding: int = ..., /
) -> tuple[bytes, bytes]:
    """`code`, after hiding each chunk's checksum in the last 8 bytes of its salt.

    `padding` is how many zeros at the end are no secret. With openers they are left as a gap, also by a later `code`.
    """

def openers(history_key: bytes, salts: bytes, /) -> bytes:
    """Hiding a checksum in a salt does not change its opener."""

def close(records: bytes, /) -> bytes:
    """The same records with their latches forgotten. They no longer pass `leaves`."""

def closed_leaves(records: bytes, share: int, /) -> bytes:
    """`leaves` for closed records. An open one misses its leaf."""

def reopen(history_key: bytes, sealed: bytes, /) -> bytes:
    """Gives chunks that were decoded from closed records their openers again, if those fit their locks."""

def checksums(key: bytes, plaintext: bytes, /) -> bytes:
    """One for each chunk, as the machine's 64-bit numbers."""

def hidden_checksums(key: bytes, salts: bytes, openers: bytes = ..., /) -> bytes:
    """The same from the chunks' salts. One that hides none gives a random number."""

def find_head(key: bytes, data: bytes, start: int, sieve: bytes, heads: dict[int, int], /) -> tuple[int, int] | None:
    """The first offset from `start` at which a chunk with one of these heads may begin, and that head.

    For each head, the sieve has the bit set whose number is head * 8 * len(sieve) >> 32, counting a byte's lowest
    first.
    """

def all_records(coded: bytes, /) -> tuple[bytes, ...]:
    """`records` of every share."""

def open_records(key: bytes, first: int, shares: tuple[tuple[int, bytes], ...], /) -> tuple[bytes, bytes]:
    """`leaves`, `decode` and `unseal` in one pass. Raises ValueError unless all ten pieces are one codeword.

    Returns the plaintext and those leaves. The plaintext means nothing until the leaves have been validated.
    """

def decode_salts(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """The chunks' salts from three (share number, the first SALT_BYTES of each record)."""

def opener_parts(records: bytes, share: int, /) -> bytes:
    """OPENER_BYTES for each open record. Any three shares' give the chunks' openers."""

def decode_openers(a: tuple[int, bytes], b: tuple[int, bytes], c: tuple[int, bytes], /) -> bytes:
    """The chunks' openers from three (share number, `opener_parts`)."""
