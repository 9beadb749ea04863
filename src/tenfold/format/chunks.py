"""Sealing, coding and hashing of chunks. Every function takes any number of consecutive chunks as one string.

    plaintext --code--> coded --records--> one share's records --leaves--> leaves
    three shares' records --decode--> sealed --unseal--> plaintext
                                      sealed --encode--> coded, which is how repair makes another share

A hole is all zeros in every one of these forms. The coded form never leaves the process: it holds the hashes
from which any share's records follow cheaply. Large inputs release the GIL.

In a file with history, each chunk's key also depends on an *opener*, which follows from its tag and a *latch* in its
records. A holder *closes* the records that it keeps for an earlier version: it forgets the latch, and keeps its hash,
the *lock*. They can still be validated and repaired, but only the write cap can derive the opener again. The sealed
form ends in the latch or the lock and a byte that says which, or in zeros.

The last chunk of such a file may have a *gap*: its padding is not encrypted, but laid out so that it is a run of zeros
in every record, which costs nothing to send.
"""

from tenfold.format import _chunks

NEEDED_SHARES = 3
TOTAL_SHARES = 10
CHUNK_BYTES = 4096
SALT_BYTES = 25
OPENER_BYTES = 16
LATCH_BYTES = 25
SEALED_BYTES = 4137 + LATCH_BYTES
CODED_BYTES = 4697 + LATCH_BYTES
RECORD_BYTES = 1475
HASH_BYTES = 32
SEGMENT_CHUNKS = 32
MAX_CHUNKS = 1 << 20
MAX_FILE_BYTES = MAX_CHUNKS * CHUNK_BYTES

unseal = _chunks.unseal
encode = _chunks.encode
records = _chunks.records
leaves = _chunks.leaves
decode = _chunks.decode
decode_salts = _chunks.decode_salts
code = _chunks.code
code_new = _chunks.code_new
all_records = _chunks.all_records
open_records = _chunks.open_records
close = _chunks.close
closed_leaves = _chunks.closed_leaves
decode_closed = _chunks.decode_closed
opener_parts = _chunks.opener_parts
decode_openers = _chunks.decode_openers
reopen = _chunks.reopen


def openers(history_key: bytes, salts: bytes) -> bytes:
    """A file without history has no such key, and no openers."""
    return history_key and _chunks.openers(history_key, salts)


def is_codeword(sealed: bytes, share: int, validated: bytes) -> bool:
    """Whether any three shares would have given the same. A record has the hashes that stand for the other nine."""
    return records(encode(sealed), share) == validated


def chunk_count(size: int) -> int:
    return -(-size // CHUNK_BYTES)
