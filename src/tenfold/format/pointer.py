"""The last state of a file that another has replaced: an empty version whose header leads to the successor.

Each cap of the old file yields a cap of the same strength for the successor. A *closed* pointer names the successor
but yields nothing, which is how caps are taken back. docs/format.md has the layout.
"""

import struct

from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

_CHECK_BYTES = 8
_OPEN = struct.Struct(f">{KEY_BYTES}sQ{_CHECK_BYTES}s{KEY_BYTES}s{KEY_BYTES}s")


def pointer_cap(cap: Cap) -> ReadCap:
    """A read cap that follows the file's pointer, and cannot unseal anything that the file ever contained."""
    return ReadCap(cap.index + tagged_hash("pointer", cap.read_cap().read_key))


def leading(old: WriteCap, new: WriteCap, turn: int) -> bytes:
    """The section that leads from one file to another. A pointer is only ever replaced by one of a later `turn`."""
    key = pointer_cap(old).read_key
    read_key = xor(new.read_cap().read_key, tagged_hash("pointer-read", key + new.index))
    secret = xor(new.body, tagged_hash("pointer-write", old.body + new.index))
    return _OPEN.pack(new.index, turn, _check(key), read_key, secret)


def closed(new: Cap) -> bytes:
    return new.index


def turn_of(header: Header) -> int:
    section = header.section(Tag.SUCCESSOR)
    return _OPEN.unpack(section)[1] if len(section) == _OPEN.size else 0


def successor(header: Header, cap: Cap) -> Cap | None:
    """Where a pointer leads the holder of this cap, if anywhere."""
    section = header.section(Tag.SUCCESSOR)
    if len(section) != _OPEN.size or cap.directory:
        return None
    index, _, check, read_key, secret = _OPEN.unpack(section)
    if isinstance(cap, VerifyCap):
        return VerifyCap(index)
    if isinstance(cap, WriteCap):
        return WriteCap(xor(secret, tagged_hash("pointer-write", cap.body + index)))
    for key in (cap.read_cap().read_key, pointer_cap(cap).read_key):
        if _check(key) == check:
            return ReadCap(index + xor(read_key, tagged_hash("pointer-read", key + index)))
    return None


def _check(key: bytes) -> bytes:
    return tagged_hash("pointer-check", key)[:_CHECK_BYTES]
