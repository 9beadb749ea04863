"""Versions kept for long reads. Nobody is charged for a superseded one, so each reader may keep only so much."""

from collections import Counter
from typing import NamedTuple

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.format.deed import Pass, Role
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import LONGEST_PIN_S, PIN_S, Pin
from tenfold.server.limits.pool import Pool
from tenfold.store.files import FOR_REPAIR, MAX_PINS
from tenfold.store.store import Store

MAX_KEPT_CHUNKS = 4 * MAX_CHUNKS
"""For one reader, in versions that are superseded or that it has pinned for long."""
_SWEEP_S = 1.0


class _Taken(NamedTuple):
    kept_chunks: int
    until: float


class Pins:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._pins: dict[tuple[bytes, bytes, bytes], _Taken] = {}
        """By version, reader and holder."""
        self._since: dict[bytes, float] = {}
        """When each version was first pinned after it had been superseded."""
        self._places = Pool(MAX_PINS)
        self._kept: Counter[bytes] = Counter()
        self._swept_at = 0.0

    def take(self, request: Pin, header: Header, asker: Pass, now: float, *, superseded: bool) -> None:
        """Keep the version for as long as is asked, if the reader's bounds allow it."""
        self._sweep(now)
        reader = FOR_REPAIR + asker.key if asker.role == Role.SERVER else asker.key
        key = header.id, reader, request.holder
        since = self._since.setdefault(header.id, now) if superseded else now
        for_s = min(request.for_s, since + LONGEST_PIN_S - now)
        kept_chunks = header.chunks if superseded or for_s > PIN_S else 0
        old = self._pins.get(key)
        more_chunks = kept_chunks - (old.kept_chunks if old else 0)
        fits = self._kept[reader] + more_chunks <= MAX_KEPT_CHUNKS and (old or self._places.has_room(reader))
        if (fits or for_s <= 0) and self._store.pin(header.index, header.id, for_s, reader + request.holder):
            if old:
                self._count(reader, self._pins.pop(key), -1)
            if for_s > 0:
                self._pins[key] = _Taken(kept_chunks, now + for_s)
                self._count(reader, self._pins[key], 1)

    def _sweep(self, now: float) -> None:
        if now >= self._swept_at + _SWEEP_S:
            self._swept_at = now
            for key in [key for key, pin in self._pins.items() if pin.until < now]:
                self._count(key[1], self._pins.pop(key), -1)
            self._since = {version: self._since[version] for version, _, _ in self._pins if version in self._since}

    def _count(self, reader: bytes, pin: _Taken, sign: int) -> None:
        self._places.take(reader, sign)
        if kept_chunks := self._kept.pop(reader, 0) + sign * pin.kept_chunks:
            self._kept[reader] = kept_chunks
