"""A *row* is all that the store knows of one file. It starts with a change number and a summary."""

import struct

import msgspec

from tenfold.protocol.file.summary import SUMMARY_BYTES

_START = struct.Struct(f"<Q{SUMMARY_BYTES + 1}p")

Pins = dict[tuple[bytes, bytes], float]
"""By version and holder."""


class Row(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    state: msgspec.Raw
    trees: msgspec.Raw
    """One for each copy in the state, and then for each of `pinned`."""
    charges: dict[bytes, int] = {}
    used: dict[int, int] = {}
    """The bytes in each pack that its trees use."""
    loose_nodes: int = 0
    """How many of their nodes could be moved into maps."""
    pins: Pins = {}
    """The seconds that each had left."""
    pinned: bytes = b""
    """Superseded copies that those keep, encoded as a state."""


class _Copies(msgspec.Struct, array_like=True):
    """The start of a state: each copy's header, share number and added chunks."""

    copies: list[tuple[msgspec.Raw, int, int]]


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Row).decode
_decode_copies = msgspec.msgpack.Decoder(_Copies).decode


def encode_row(number: int, summary: bytes, row: Row) -> bytes:
    return _START.pack(number, summary) + _encode(row)


def decode_row(raw: bytes) -> Row:
    return _decode(memoryview(raw)[_START.size :])


def change_in(raw: bytes) -> tuple[int, bytes]:
    """The number of the file's last change, and its summary."""
    return _START.unpack_from(raw)


def shares_in(row: Row) -> list[int]:
    """The share number of each copy in its state."""
    return [share for _, share, _ in _decode_copies(row.state).copies]
