"""Leaving out of a request what the last one about the same file has already said. Pure.

A small write is one holder's records, which are new each time, and a *text* around them: the header, the hashes of the
path and a claim. Most of that text is the same as in the write before. So both ends of a session keep it, and the next
is deflated with it as the dictionary. The server restores the request byte for byte before anything looks at it, so no
rule of the protocol knows of this, and nothing is checked any less. The last record's gap is left out too.

Only a text whose request has been answered serves as a dictionary, so a lost packet never holds up another request.
Each serves once. A server that no longer has it answers `FORGOTTEN`, and gets the whole request under a new number.
"""

import functools
import struct
import zlib
from collections.abc import Callable

from msgspec import Struct

MARKER = FORGOTTEN = b"\xc1"
"""No MessagePack value begins with this."""
MAX_TEXT_BYTES = 8 << 10
KEPT_TEXTS = 64
"""By a server, for one session. The caller counts on fewer, since requests may overtake each other."""
_COUNTED_ON = 48
_KEPT_S = 20.0
"""Even the busiest server has room for the texts of so long."""
_HEAD = struct.Struct(">cIHHHH")
"""The marker, the number of the earlier request or 0, where the records belong in the text, and its deflated length.
Then the place of the zeros that are left out of the records, from their end, and how many those are."""
_GAP = bytes(32)
_GAP_WITHIN_BYTES = 1500
_WINDOW_BITS = -14
_MEMORY_LEVEL = 4


class _Sent(Struct, gc=False):
    number: int
    text: bytes
    at: float
    place: int
    """How many the session had shortened before."""


_NOTHING = _Sent(0, b"", 0.0, 0)


@functools.lru_cache(4)
def _deflated(text: bytes, earlier: bytes) -> tuple[bytes, bytes]:
    """Once for all ten holders. They also share the copy of the text that comes with it."""
    deflater = zlib.compressobj(1, wbits=_WINDOW_BITS, memLevel=_MEMORY_LEVEL, strategy=zlib.Z_FIXED, zdict=earlier)
    return deflater.compress(text) + deflater.flush(), text


class Shortener:
    """The caller's part, for one session."""

    def __init__(self) -> None:
        self._count = 0
        self._unanswered: dict[int, _Sent] = {}
        self._by_file: dict[bytes, _Sent] = {}

    def shorten(self, body: bytes, records: slice, number: int, about: bytes, now: float) -> bytes:
        if len(text := body[: records.start] + body[records.stop :]) > MAX_TEXT_BYTES:
            return body
        earlier = self._by_file.pop(about, _NOTHING)
        if now > earlier.at + _KEPT_S or self._count > earlier.place + _COUNTED_ON:
            earlier = _NOTHING
        deflated, text = _deflated(text, earlier.text)
        self._unanswered[number] = _Sent(number, text, now, self._count)
        self._count += 1
        start, stop = records.start, records.stop
        if (gap := body.find(_GAP, max(start, stop - _GAP_WITHIN_BYTES), stop)) < 0:
            gap = stop
        after = body[gap:stop].lstrip(b"\0")
        head = _HEAD.pack(MARKER, earlier.number, start, len(deflated), len(after), stop - gap - len(after))
        return b"".join((head, deflated, body[start:gap], after))

    def note_answered(self, number: int, about: bytes) -> None:
        if sent := self._unanswered.pop(number, None):
            self._by_file[about] = sent
            if len(self._by_file) > _COUNTED_ON:
                del self._by_file[next(iter(self._by_file))]

    def note_forgotten(self, number: int) -> None:
        """The server has most likely dropped the older texts too."""
        self._unanswered.pop(number, None)
        self._by_file.clear()


def restore(body: bytes, take_text: Callable[[int], bytes | None]) -> tuple[bytes, bytes] | None:
    """The whole request, and its text. None if it is malformed, or the text that it needs is gone."""
    if len(body) < _HEAD.size:
        return None
    _, number, split, length, after, zeros = _HEAD.unpack_from(body)
    if (earlier := take_text(number) if number else b"") is None:
        return None
    inflater, stop = zlib.decompressobj(_WINDOW_BITS, earlier), _HEAD.size + length
    try:
        text = inflater.decompress(body[_HEAD.size : stop], MAX_TEXT_BYTES + 1)
    except zlib.error:
        return None
    gap = len(body) - after
    if not (inflater.eof and split <= len(text) <= MAX_TEXT_BYTES and stop <= gap and zeros <= _GAP_WITHIN_BYTES):
        return None
    return b"".join((text[:split], body[stop:gap], bytes(zeros), body[gap:], text[split:])), text
