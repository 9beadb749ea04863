"""The table of every file's row, in memory, so that saying which version is newest never waits for the disk."""

import bisect
from array import array
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec

from tenfold.protocol.file.summary import exists, is_current

_NO_TREES = msgspec.Raw(b"\xc0")
SPARE_CHANGES = 1024

Pins = dict[tuple[bytes, bytes], float]
"""By version and holder."""


class Row(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """All that the store knows of one file."""

    change: int = 0
    summary: bytes = b""
    state: msgspec.Raw = _NO_TREES
    charges: dict[bytes, int] = {}
    used: dict[int, int] = {}
    """The bytes in each pack that its trees use."""
    trees: msgspec.Raw = _NO_TREES
    """One for each copy in the state, and then for each of `pinned`."""
    loose_nodes: int = 0
    """How many of their nodes could be moved into maps."""
    pins: Pins = {}
    """The seconds that each had left."""
    pinned: bytes = b""
    """Superseded copies that those keep, encoded as a state."""


encode_row = msgspec.msgpack.Encoder().encode
decode_row = msgspec.msgpack.Decoder(Row).decode


class Head(msgspec.Struct, gc=False):
    change: int
    summary: bytes
    row: bytes
    """As of the last checkpoint that wrote it. The two fields above are always current."""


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
        self.all: dict[bytes, Head] = {}
        self._arranged = False
        self._order: list[bytes] = []
        self._kinds = bytearray()
        """For each of those. Counting bytes is quick enough for any range."""
        self._numbers = array("Q")
        self._changed: list[bytes] = []
        """The file that had each of those change numbers, unless it has changed again."""
        self.usage: Counter[bytes] = Counter()
        self.row_bytes = 0
        self.loose: dict[bytes, int] = {}
        """Files with loose nodes, the longest unchanged first."""
        self.loose_nodes = 0

    def put_row(self, index: bytes, raw: bytes, loose_nodes: int) -> None:
        head = self.all[index]
        self.row_bytes += len(raw) - len(head.row)
        head.row = raw
        self.loose_nodes += loose_nodes - self.loose.pop(index, 0)
        if loose_nodes:
            self.loose[index] = loose_nodes

    def arrange(self) -> None:
        """Call it when the store has been opened. Until then changes may come in any order, and are not listed."""
        self._arranged = True
        self._order = sorted(self.all)
        self._kinds = bytearray([_kind(self.all[index].summary) for index in self._order])
        self._changed = sorted(self.all, key=lambda index: self.all[index].change)
        self._numbers = array("Q", [self.all[index].change for index in self._changed])

    def change(self, index: bytes, number: int, summary: bytes) -> None:
        if not self._arranged:
            self.all[index] = Head(number, summary, self.all[index].row if index in self.all else b"")
            return
        at, head = bisect.bisect_left(self._order, index), self.all.get(index)
        if head:
            self._changed[bisect.bisect_left(self._numbers, head.change)] = b""
            head.change, head.summary, self._kinds[at] = number, summary, _kind(summary)
        else:
            self.all[index] = Head(number, summary, b"")
            self._order.insert(at, index)
            self._kinds.insert(at, _kind(summary))
        self._numbers.append(number)
        self._changed.append(index)
        if len(self._changed) > 2 * len(self.all) + SPARE_CHANGES:
            self._numbers = array("Q", [n for n, changed in zip(self._numbers, self._changed, strict=True) if changed])
            self._changed = list(filter(None, self._changed))

    def remove(self, index: bytes) -> None:
        """A file whose row is empty."""
        at = bisect.bisect_left(self._order, index)
        self._changed[bisect.bisect_left(self._numbers, self.all.pop(index).change)] = b""
        del self._order[at], self._kinds[at]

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
        span = bisect.bisect_left(self._order, lo), bisect.bisect_left(self._order, hi)
        current = self._kinds.count(_CURRENT, *span)
        return Totals(current + self._kinds.count(_BEHIND, *span), current)
