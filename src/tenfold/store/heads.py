"""The table of every file's row, in memory, so that saying which version is newest never waits for the disk.

A row is one string of bytes, since each further object would cost a full server 10 MB or more. It starts with the
file's *head*: its change number and its summary.
"""

import bisect
import itertools
import struct
from array import array
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec

from tenfold.protocol.file.state import FileState
from tenfold.protocol.file.summary import SUMMARY_BYTES, exists, is_current, summarize

SPARE_CHANGES = 1024
_HEAD = struct.Struct(f"<Q{SUMMARY_BYTES + 1}p")

Pins = dict[tuple[bytes, bytes], float]
"""By version and holder."""


class Row(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """All that the store knows of one file, after its head."""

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


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Row).decode


def decode_row(raw: bytes) -> Row:
    return _decode(memoryview(raw)[_HEAD.size :])


def summary_in(raw: bytes) -> bytes:
    summary: bytes = _HEAD.unpack_from(raw)[1]
    return summary


class Totals(NamedTuple):
    files: int
    """Files with a known version, unless the newest is a deletion."""
    current: int
    """Those of them with a complete share of a version that is not known to be superseded."""


_GONE, _BEHIND, _CURRENT = range(3)


def _kind(summary: bytes) -> int:
    return _CURRENT if is_current(summary) else _BEHIND if exists(summary) else _GONE


class Heads:
    def __init__(self) -> None:
        self.rows: dict[bytes, bytes] = {}
        """As of the checkpoint that last wrote each. Empty until one has."""
        self._newer: dict[bytes, tuple[int, bytes]] = {}
        """The heads that have changed since."""
        self._unsummarized: dict[bytes, FileState] = {}
        """A busy file is saved many times before anyone asks for its summary."""
        self._arranged = False
        self._order: list[bytes] = []
        self._kinds = bytearray()
        """For each of those. Counting bytes is quick enough for any range."""
        self._numbers = array("Q")
        self._changed: list[bytes] = []
        """The file that had each of those change numbers, unless it has changed again."""
        self.usage: Counter[bytes] = Counter()
        self.row_bytes = 0
        self.dead: dict[bytes, int] = {}
        """The rows that could go into graves, with their sizes: those of files that are deleted, or only claimed."""
        self.dead_bytes = 0
        self.loose: dict[bytes, int] = {}
        """Files with loose nodes, the longest unchanged first."""
        self.loose_nodes = 0

    def head(self, index: bytes) -> tuple[int, bytes]:
        """A file's change number and summary."""
        if index in self._unsummarized:
            summary = summarize(self._unsummarized.pop(index))
            self._newer[index] = self._newer[index][0], summary
            if self._arranged:
                self._kinds[bisect.bisect_left(self._order, index)] = _kind(summary)
        return self._newer.get(index) or _HEAD.unpack_from(self.rows.get(index) or bytes(_HEAD.size))

    def row(self, index: bytes) -> Row | None:
        raw = self.rows.get(index)
        return decode_row(raw) if raw else None

    def put_row(self, index: bytes, row: Row | None) -> bytes:
        """Returns it as it goes into the catalog. None removes a file."""
        if index not in self.rows:
            return b""
        raw = _HEAD.pack(*self.head(index)) + _encode(row) if row else b""
        self.count(index, len(self.rows[index]), raw, row)
        if row:
            self.rows[index] = raw
        else:
            self._changed[bisect.bisect_left(self._numbers, self.head(index)[0])] = b""
            at = bisect.bisect_left(self._order, index)
            del self.rows[index], self._order[at], self._kinds[at]
        self._newer.pop(index, None)
        return raw

    def count(self, index: bytes, old_bytes: int, raw: bytes, row: Row | None) -> None:
        self.row_bytes += len(raw) - old_bytes
        self.dead_bytes -= self.dead.pop(index, 0)
        if row and not (row.used or row.charges or row.pins or exists(summary_in(raw))):
            self.dead[index] = len(raw)
            self.dead_bytes += len(raw)
        loose_nodes = row.loose_nodes if row else 0
        self.loose_nodes += loose_nodes - self.loose.pop(index, 0)
        if loose_nodes:
            self.loose[index] = loose_nodes

    def arrange(self) -> None:
        """Call it when the store has been opened. Until then changes may come in any order, and are not listed."""
        self._order, numbers, kinds = sorted(self.rows), array("Q"), bytearray()
        for number, summary in map(self.head, self._order):
            numbers.append(number)
            kinds.append(_kind(summary))
        self._arranged, self._kinds = True, kinds
        by_number = sorted(range(len(numbers)), key=numbers.__getitem__)
        self._changed = [self._order[at] for at in by_number]
        self._numbers = array("Q", map(numbers.__getitem__, by_number))

    def change(self, index: bytes, number: int, state: FileState) -> None:
        if self._arranged:
            self._list(index, number)
        self.rows.setdefault(index, b"")
        self._newer[index], self._unsummarized[index] = (number, b""), state

    def _list(self, index: bytes, number: int) -> None:
        if index in self.rows:
            at = bisect.bisect_left(self._numbers, (self._newer.get(index) or self.head(index))[0])
            index, self._changed[at] = self._changed[at], b""  # The table's own object, so that there is only one.
        else:
            at = bisect.bisect_left(self._order, index)
            self._order.insert(at, index)
            self._kinds.insert(at, _GONE)
        self._numbers.append(number)
        self._changed.append(index)
        if len(self._changed) > 2 * len(self.rows) + SPARE_CHANGES:
            self._numbers = array("Q", itertools.compress(self._numbers, self._changed))
            self._changed = list(filter(None, self._changed))

    def charge(self, charges: Mapping[bytes, int], sign: int) -> None:
        for member, size in charges.items():
            self.usage[member] += sign * size
            if not self.usage[member]:
                del self.usage[member]

    def between(self, lo: bytes, hi: bytes) -> Iterator[bytes]:
        """In order. Not to be kept across a change."""
        order = self._order
        return map(order.__getitem__, range(bisect.bisect_left(order, lo), bisect.bisect_left(order, hi)))

    def since(self, number: int) -> Iterator[bytes]:
        """Oldest change first. Not to be kept across a change."""
        later = range(bisect.bisect(self._numbers, number), len(self._changed))
        return filter(None, map(self._changed.__getitem__, later))

    def totals(self, lo: bytes, hi: bytes) -> Totals:
        for index in list(self._unsummarized):
            self.head(index)
        span = bisect.bisect_left(self._order, lo), bisect.bisect_left(self._order, hi)
        current = self._kinds.count(_CURRENT, *span)
        return Totals(current + self._kinds.count(_BEHIND, *span), current)
