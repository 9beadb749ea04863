"""A file's state in a few bytes: what servers keep at hand for every file, and compare with each other."""

import hashlib
import struct
from typing import NamedTuple, Self

from tenfold.format.statements import NO_VERSION, Version
from tenfold.protocol.file.accept import has_lost
from tenfold.protocol.file.state import FileState
from tenfold.protocol.file.twins import twinned

DIGEST_BYTES = 16
_ID_BYTES = 4
_PACKED = struct.Struct(f">{DIGEST_BYTES}sQQ{_ID_BYTES}sB")
SUMMARY_BYTES = _PACKED.size
LOST = _PACKED.pack(b"\xff" * DIGEST_BYTES, 0, 0, b"", 0)
"""Stands for a file whose state has rotted away here. The server can neither vouch for any version nor deny one."""


class Summary(NamedTuple):
    digest: bytes
    """Equal on two servers that know of the same versions, claim, fence and locks, whichever shares they hold."""
    floor: int
    """The number of the newest version that is known to be saved."""
    sequence: int
    """The number of the newest version of which a complete share is held, or 0."""
    id_start: bytes
    flags: int

    @classmethod
    def unpack(cls, packed: bytes) -> Self:
        return cls(*_PACKED.unpack(packed or bytes(SUMMARY_BYTES)))


_EXISTS, _CURRENT, _WANTING, _VOTED, _JUDGED = 1, 2, 4, 8, 16
_NO_SHARES = [bytes(SUMMARY_BYTES - DIGEST_BYTES - 1) + bytes([flags]) for flags in (0, _VOTED)]
_HEADLESS = 32
"""Only a notice is known, as on a stand-in that has missed a write. That is no deletion, which comes with a header."""


def summarize(state: FileState) -> bytes:
    """A packed `Summary`, or nothing for an unknown file."""
    if not (state.copies or state.doubts or state.claim or state.notice):
        return b""
    floor, newest = state.floor(), state.newest()
    known = sorted({header.id for header in state.headers() if header.version >= floor})
    fenced = state.fence.sequence.to_bytes(8) if state.fence else b""
    if state.locks:
        fenced += b"".join(sorted(lock.version + lock.sequence.to_bytes(8) for lock in state.locks))
    digest = hashlib.sha256(b"".join([floor.id, state.claim.id if state.claim else bytes(32), *known, fenced])).digest()
    complete = [copy.header.version for copy in state.copies if not copy.missing]
    held = max(complete, default=NO_VERSION)
    flags = 0
    if state.votes:
        beaten = {header.version for header in state.headers() if has_lost(state, header)}
        held = max((version for version in complete if version not in beaten), default=NO_VERSION)
        unjudged = bool(twinned(state.headers(), floor))
        flags = _VOTED | (_JUDGED if state.votes.lost else _WANTING * unjudged)
    exists = newest is not None and not newest.deleted
    current = bool(complete) and held >= floor and (not floor.sequence or _has_readable(state, complete, floor))
    wanting = held < floor or bool(state.doubts) or len(complete) < len(state.copies)
    flags |= _EXISTS * exists | _CURRENT * (exists and current) | _WANTING * wanting
    flags |= _HEADLESS * (bool(floor.sequence) and not newest)
    return _PACKED.pack(digest, floor.sequence, held.sequence, held.id, flags)


def _has_readable(state: FileState, complete: list[Version], floor: Version) -> bool:
    """A version above the saved one may be on too few servers to be recovered, and then stands in for nothing."""
    return any(version.sequence == floor.sequence or (version.id, True) in state.findings for version in complete)


def exists(summary: bytes) -> bool:
    """Whether a version is known, and the newest is not a deletion."""
    return bool(summary and summary[-1] & _EXISTS)


def is_current(summary: bytes) -> bool:
    """Whether the file exists, and a complete share is held of the saved version or of one that stays."""
    return bool(summary and summary[-1] & _CURRENT)


def is_wanting(summary: bytes) -> bool:
    """Whether the server knows of a version of which it has no complete share, or of twins that it has yet to judge."""
    return bool(summary and summary[-1] & _WANTING)


def has_votes(summary: bytes) -> bool:
    return bool(summary and summary[-1] & _VOTED)


def without_shares(summary: bytes) -> bytes:
    """Only its digest, and whether it has votes. That is the same on a holder and on a stand-in that has adopted it."""
    return summary[:DIGEST_BYTES] + _NO_SHARES[has_votes(summary)]


def is_settled(summary: bytes) -> bool:
    """Whether the saved version is complete here, with nothing above or beside it."""
    numbers = summary[DIGEST_BYTES : DIGEST_BYTES + 16]
    return numbers[:8] == numbers[8:] and not (summary and summary[-1] & (_WANTING | _VOTED))


def is_deleted(summary: Summary) -> bool:
    """Whether it may stand for a final deletion, which outranks any number."""
    return bool(summary.floor) and not summary.flags & (_EXISTS | _HEADLESS)


def is_ahead(one: bytes, other: bytes) -> bool:
    """Whether the first server may have something to teach the second."""
    if one == other:
        return False
    first, second = Summary.unpack(one), Summary.unpack(other)
    differs = (first.sequence, first.id_start) != (second.sequence, second.id_start)
    differs |= bool(first.flags & ~second.flags & _JUDGED)
    if is_deleted(first) and second.flags & _EXISTS:
        return True
    return first.floor > second.floor or (differs and first.sequence >= max(second.floor, 1))


def is_news(theirs: Summary, state: FileState, share: int) -> bool:
    """Whether another server has a version that this one may need, or knows a later one to be saved."""
    floor, newest = state.floor().sequence, state.newest()
    if is_deleted(theirs) and newest and not newest.deleted:
        return True
    if theirs.floor > floor or (theirs.flags & _JUDGED and theirs.floor == floor and not state.twin_votes().lost):
        return True
    held = (copy.header.id for copy in state.copies if copy.share == share and not copy.missing)
    return theirs.sequence >= max(floor, 1) and not any(version.startswith(theirs.id_start) for version in held)
