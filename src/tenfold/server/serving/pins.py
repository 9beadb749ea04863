"""Versions kept for long reads. Nobody is charged for a superseded one, so each reader may keep only so much."""

from typing import NamedTuple

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.format.statements import Header
from tenfold.server.limits.pool import Pool
from tenfold.store.files import MAX_PINS

PIN_S = 30.0
MAX_KEPT_CHUNKS = 4 * MAX_CHUNKS
"""Of the superseded versions whose pins one reader renews."""
_LONGEST_S = 12 * 3600.0


class _Pin(NamedTuple):
    header: Header
    reader: bytes
    kept_chunks: int
    since: float
    until: float


class Pins:
    def __init__(self) -> None:
        self._pins: dict[bytes, _Pin] = {}
        self._places = Pool(MAX_PINS)
        self._kept: dict[bytes, int] = {}

    def header(self, version: bytes) -> Header | None:
        pin = self._pins.get(version)
        return pin.header if pin else None

    def take(self, header: Header, reader: bytes, now: float, *, outlived: bool) -> bool:
        """Whether the version is to be kept for PIN_S from now. It is `outlived` if only a pin could still keep it."""
        while self._pins and (oldest := next(iter(self._pins.values()))).until < now:
            self._remove(oldest)
        old = self._pins.get(header.id)
        since = old.since if old else now
        kept_chunks = header.chunks if outlived else 0
        own = old if old and old.reader == reader else None
        more_chunks = kept_chunks - (own.kept_chunks if own else 0)
        if (
            (outlived and not old)
            or now - since > _LONGEST_S
            or self._kept.get(reader, 0) + more_chunks > MAX_KEPT_CHUNKS
            or not (own or self._places.has_room(reader))
        ):
            return False
        if old:
            self._remove(old)
        pin = self._pins[header.id] = _Pin(header, reader, kept_chunks, since, now + PIN_S)
        self._count(pin, 1)
        return True

    def _remove(self, pin: _Pin) -> None:
        del self._pins[pin.header.id]
        self._count(pin, -1)

    def _count(self, pin: _Pin, sign: int) -> None:
        self._places.take(pin.reader, sign)
        if kept_chunks := self._kept.pop(pin.reader, 0) + sign * pin.kept_chunks:
            self._kept[pin.reader] = kept_chunks
