"""File contents that name the edit that wrote them, so that any wrong byte shows.

A ledger is a row of records. A sheet has cells that are overwritten in place. A page is replaced whole.
"""

import hashlib
import zlib

FIRST = "first"
CORRUPT = "corrupt"
RECORD_BYTES = 100
CELLS, CELL_BYTES, STRIDE_BYTES = 16, 5000, 70_001
_NAME_BYTES = 48
GAP = hashlib.shake_128(b"gap").digest(STRIDE_BYTES - CELL_BYTES)


def _encode(name, size):
    return name.encode().ljust(_NAME_BYTES) + hashlib.shake_128(name.encode()).digest(size - _NAME_BYTES)


def _decode(data, encode):
    name = data[:_NAME_BYTES].decode("ascii", "replace").rstrip()
    return name if data == encode(name) else CORRUPT


def record(name):
    return _encode(name, RECORD_BYTES)


def cell(name):
    return _encode(name, CELL_BYTES)


def page(name):
    number = zlib.crc32(name.encode())
    return _encode(name, _NAME_BYTES + number // 4 % (2_000_000 if number % 4 == 0 else 200_000))


def first(kind):
    return {"ledger": b"", "sheet": (cell(FIRST) + GAP) * CELLS, "page": page(FIRST)}[kind]


def names_in(kind, data):
    if kind == "ledger":
        return [_decode(data[at : at + RECORD_BYTES], record) for at in range(0, len(data), RECORD_BYTES)]
    if kind == "page":
        return [_decode(data, page)]
    if kind == "cell":
        return [_decode(data, cell)]
    starts = range(0, max(len(data), CELLS * STRIDE_BYTES), STRIDE_BYTES)
    return [_decode(data[at : at + STRIDE_BYTES], lambda name: cell(name) + GAP) for at in starts]
