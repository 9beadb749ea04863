"""The tagged sections that end a header, so that it can gain fields without another format.

Servers check only their framing, and keep whatever they do not know.
"""

import struct
from collections.abc import Mapping
from enum import IntEnum, unique

from tenfold.format.refusal import Reason, Refusal

MAX_BYTES = 2048
"""For all sections but the editors and the history, with their framing. Servers keep every header in memory."""
FIRST_OPTIONAL = 128
"""A lower tag changes what a version means, so a device must know it. Others are copied into the next version."""

_FRAME = struct.Struct(">BH")


@unique
class Tag(IntEnum):
    EDITORS = 1
    EXTENTS = 2
    SUCCESSOR = 3
    HEIR = 4
    HISTORY = 5
    CHANGE_LOG = 128
    OVERDRAFT = 129
    REVIVAL = 130
    UNCHANGED = 131
    ONCE = 132
    CONFLICTS = 133
    ANCESTORS = 134
    # Release 0.5.0 used 136.
    CALLED_OFF = 137
    VERDICT = 138
    FENCE = 139
    TRASH = 140
    EMPTIED = 141
    SEAL = 142
    AUTHOR = 143
    APPENDERS = 144
    COPIED = 145
    REMOVED = 146
    REWRITTEN = 149
    LEASE = 150
    SIDE = 151
    DEPARTED = 152
    DEPARTED_COUNTS = 153
    OWN_CAPS = 155
    LAST = 156
    DAY = 160
    TAKING_BACK = 161
    EARLIER_AUTHORS = 162
    MOVED_OUT = 170
    PREDECESSOR = 175
    LINKED = 176
    OLD_KEY = 177
    BACKDATED = 178
    MOVES = 190


OF_ONE_VERSION = Tag.HISTORY, Tag.UNCHANGED, Tag.AUTHOR, Tag.APPENDERS, Tag.DAY, Tag.TAKING_BACK
"""The sections that are not copied into the next version."""
_UNCOUNTED = Tag.EDITORS, Tag.HISTORY


def has_room(sections: Mapping[int, bytes], body: bytes) -> bool:
    return sum(map(len, sections.values())) + len(body) + _FRAME.size * (len(sections) + 1) <= MAX_BYTES


def pack(sections: Mapping[int, bytes]) -> bytes:
    """An empty section is left out."""
    return b"".join(_FRAME.pack(tag, len(body)) + body for tag, body in sorted(sections.items()) if body)


def find(raw: bytes, at: int, wanted: int) -> bytes:
    """Among sections that begin at this offset, have been unpacked before, and do not all have lower tags."""
    while (tag := raw[at]) < wanted:
        at += _FRAME.size + (raw[at + 1] << 8 | raw[at + 2])
    return raw[at + _FRAME.size : at + _FRAME.size + (raw[at + 1] << 8 | raw[at + 2])] if tag == wanted else b""


def unpack(raw: bytes) -> dict[int, bytes]:
    sections: dict[int, bytes] = {}
    at = last = used = 0
    while at < len(raw):
        if at + _FRAME.size > len(raw):
            raise Refusal(Reason.MALFORMED, "a section of the header is cut short")
        tag, length = _FRAME.unpack_from(raw, at)
        at += _FRAME.size + length
        if tag <= last or not length or at > len(raw):
            raise Refusal(Reason.MALFORMED, "a section of the header is out of order, empty or cut short")
        used += 0 if tag in _UNCOUNTED else _FRAME.size + length
        if used > MAX_BYTES:
            raise Refusal(Reason.TOO_LARGE, f"a header's sections hold at most {MAX_BYTES} bytes")
        sections[tag], last = raw[at - length : at], tag
    return sections
