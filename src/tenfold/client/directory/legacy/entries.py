"""Decoding the entries of directory formats 1 and 2. They stay as they are, on pages of any format, until changed."""

import struct
from typing import Annotated, Any

import msgspec

_Time = Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)]
_Number = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class _Sharing(msgspec.Struct, array_like=True, frozen=True):
    pointers: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=8)] = ()
    turn: _Number = 0
    turning: bool = False
    given: bool = False
    next_cap: bytes = b""
    replaced_at: Annotated[tuple[_Number, ...], msgspec.Meta(max_length=9)] = ()


class _Format2(msgspec.Struct, array_like=True):
    kind: bytes
    tail: bytes
    mode: _Number
    owned: bool = False
    mtime_ns: _Time = 0
    sequence: _Number = 0
    ctime_ns: _Time = 0
    state: Annotated[int, msgspec.Meta(ge=0, le=5)] = 0
    until_s: _Number = 0
    mover: _Number = 0
    register: _Number = 0
    token: _Number = 0
    borrowed_key: bytes = b""
    digest: bytes = b""
    spelling: str = ""
    sharing: _Sharing = _Sharing()


_decode = msgspec.msgpack.Decoder(_Format2).decode
_FORMAT_1 = struct.Struct(">c?HqQQ")


def fields_of(raw: bytes) -> dict[str, Any]:
    """By their names in format 3. An entry of format 1 starts with a letter."""
    fields = msgspec.structs.asdict(_from_format_1(raw) if raw[:1].isalpha() else _decode(raw))
    sharing = msgspec.structs.asdict(fields.pop("sharing"))
    return fields | sharing


def _from_format_1(raw: bytes) -> _Format2:
    """Format 1 did not count names, so an entry whose move was cut off can only be taken for a link."""
    kind, owned, mode, mtime_ns, sequence, mover = _FORMAT_1.unpack_from(raw)
    return _Format2(kind, raw[_FORMAT_1.size :], mode, owned and not mover, mtime_ns, sequence)
