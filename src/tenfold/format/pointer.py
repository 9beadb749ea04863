"""The last state of a file that another has replaced: an empty version whose header leads to the successor.

Each cap of the old file yields a cap of the same strength for the successor. A *closed* pointer names the successor
but yields nothing, which is how caps are taken back. docs/format.md has the layout.
"""

import struct

from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Ticket, veil

_CHECK_BYTES = 8
PREDECESSOR_BYTES = _CHECK_BYTES + KEY_BYTES
_OPEN = struct.Struct(f">{KEY_BYTES}sQ{_CHECK_BYTES}s{KEY_BYTES}s{KEY_BYTES}s")
_TICKET = struct.Struct(f">{KEY_BYTES}s{KEY_BYTES}s{_CHECK_BYTES}s")

ENDED = bytes(KEY_BYTES)
"""A closed pointer that names no successor: the file was replaced by something to which its caps do not pass."""


def pointer_cap(cap: Cap) -> ReadCap:
    """A read cap that follows the file's pointer, and cannot unseal anything that the file ever contained."""
    return ReadCap(cap.index + tagged_hash("pointer", cap.read_cap().read_key))


def leading(old: WriteCap, new: WriteCap, turn: int) -> bytes:
    """The section that leads from one file to another. A pointer is only ever replaced by one of a later `turn`."""
    key = pointer_cap(old).read_key
    read_key = xor(new.read_cap().read_key, tagged_hash("pointer-read", key + new.index))
    secret = _mask(old, new.index, new.body)
    return _OPEN.pack(new.index, turn, _check(key), read_key, secret)


def closed(new: Cap) -> bytes:
    return new.index


def announcing(old: WriteCap, section: bytes, ticket: Ticket) -> bytes:
    """The section `HEIR`: the file keeps its content, but counts as this pointer once the ticket's change is done.

    Only that verdict shows the ticket's number, without which the pointer cannot be read.
    """
    index, secret = ticket.cap.index, ticket.cap.write_cap().body
    return _TICKET.pack(index, _mask(old, index, secret), _check(ticket.number)) + _veil(section, ticket.number)


def announced(header: Header, number: bytes) -> bytes:
    """The pointer that a file announces, if that is for the ticket with this number."""
    heir = header.section(Tag.HEIR)
    if len(heir) <= _TICKET.size or _TICKET.unpack_from(heir)[2] != _check(number):
        return b""
    return _veil(heir[_TICKET.size :], number)


def verdict_cap(header: Header, cap: Cap) -> Cap | None:
    """That of the move which a file announces. Only the file's writers may call it off."""
    if len(heir := header.section(Tag.HEIR)) <= _TICKET.size:
        return None
    index, secret, _ = _TICKET.unpack_from(heir)
    key = WriteCap(_mask(cap, index, secret)) if isinstance(cap, WriteCap) else None
    return key if key and key.index == index else VerifyCap(index)


def naming_predecessor(name: WriteCap, ended: WriteCap) -> bytes:
    """The section `PREDECESSOR`. Only the name's pointer opens it, since a file's own caps must not reach back."""
    start = ended.index[:_CHECK_BYTES]
    return start + _mask(name, start, ended.body)


def predecessor(header: Header, name: WriteCap) -> WriteCap | None:
    """The last file that had ended under this pointer's name when the file with this header was replaced."""
    if len(section := header.section(Tag.PREDECESSOR)) != PREDECESSOR_BYTES:
        return None
    cap = WriteCap(_mask(name, start := section[:_CHECK_BYTES], section[_CHECK_BYTES:]))
    return cap if cap.index.startswith(start) else None


def naming_old_key(new: WriteCap, old: WriteCap, copied: Header) -> bytes:
    """The section `OLD_KEY`, of a file that has moved to a fresh key and has left its history under the old one."""
    return xor(old.body, tagged_hash("old-key", new.body)) + _copy_mark(new, copied)


def old_key(header: Header, cap: Cap) -> WriteCap | None:
    if not isinstance(cap, WriteCap) or len(section := header.section(Tag.OLD_KEY)) != KEY_BYTES + _CHECK_BYTES:
        return None
    return WriteCap(xor(section[:KEY_BYTES], tagged_hash("old-key", cap.body)), directory=cap.directory)


def is_copy_of(header: Header, cap: Cap, original: Header) -> bool:
    """Whether this is the version with which a file began under its fresh key, and it was made from that one."""
    is_first = header.history and header.history.since == header.last_change[0]
    return bool(is_first) and header.section(Tag.OLD_KEY)[KEY_BYTES:] == _copy_mark(cap, original)


def _copy_mark(new: Cap, original: Header) -> bytes:
    return tagged_hash("copied", new.body + original.last_change[1])[:_CHECK_BYTES]


def is_closed(header: Header) -> bool:
    return len(header.section(Tag.SUCCESSOR)) not in (0, _OPEN.size)


def leads_to(section: bytes, cap: Cap) -> bool:
    return len(section) == _OPEN.size and section.startswith(cap.index)


def turn_in(section: bytes) -> int:
    return _OPEN.unpack(section)[1] if len(section) == _OPEN.size else 0


def turn_of(header: Header) -> int:
    return turn_in(header.section(Tag.SUCCESSOR))


def successor(header: Header, cap: Cap) -> Cap | None:
    return successor_in(header.section(Tag.SUCCESSOR), cap)


def successor_in(section: bytes, cap: Cap) -> Cap | None:
    """Where a pointer leads the holder of this cap, if anywhere."""
    if len(section) != _OPEN.size or cap.directory:
        return None
    index, _, check, read_key, secret = _OPEN.unpack(section)
    if isinstance(cap, VerifyCap):
        return VerifyCap(index)
    if isinstance(cap, WriteCap):
        return WriteCap(_mask(cap, index, secret))
    for key in (cap.read_cap().read_key, pointer_cap(cap).read_key):
        if _check(key) == check:
            return ReadCap(index + xor(read_key, tagged_hash("pointer-read", key + index)))
    return None


def _mask(old: WriteCap, index: bytes, secret: bytes) -> bytes:
    """Hides or reveals the secret of the file with this index."""
    return xor(secret, tagged_hash("pointer-write", old.body + index))


def _veil(section: bytes, number: bytes) -> bytes:
    return veil(section, "pointer-heir", number)


def _check(key: bytes) -> bytes:
    return tagged_hash("pointer-check", key)[:_CHECK_BYTES]
