"""What stays in memory of every file: its *head*, of 137 bytes. Its row stays on disk until the file is used.

A head has what servers compare with each other, where the row lies, and just enough for background work to pass over
the files that do not concern it. The table has the heads of the rows in the catalog, and is stored there as it is.
Changes since then lie over it, in a dictionary.
"""

import heapq
import struct
import zlib
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain
from typing import NamedTuple

from tenfold.format.chunks import HASH_BYTES
from tenfold.protocol.file.state import FileState
from tenfold.protocol.file.summary import (
    DIGEST_BYTES,
    SUMMARY_BYTES,
    exists,
    has_votes,
    is_current,
    is_settled,
    summarize,
)
from tenfold.store.mirrors import NOWHERE, Spot
from tenfold.store.packed import END, PackedTable
from tenfold.store.rows import Row, change_in, shares_in

PAYER_BYTES = 8
_FILTER_BYTES = 16
_HEAD = struct.Struct(f"<{HASH_BYTES}sQ{SUMMARY_BYTES + 1}pQIIIIIH{PAYER_BYTES}sIB{_FILTER_BYTES}s")
HEAD_BYTES = _HEAD.size
_SPOT_AT = HASH_BYTES + 8 + SUMMARY_BYTES + 1
_FILTER_AT = HEAD_BYTES - _FILTER_BYTES
_FLAGS_AT = _FILTER_AT - 1
_FLOOR_AT = _SPOT_AT - SUMMARY_BYTES + DIGEST_BYTES
_SHARES_AT = _FLAGS_AT - 4 - PAYER_BYTES - 2
# Each of these takes a few fields, for going through many heads.
_SUMMARY = struct.Struct(f"<{HASH_BYTES}s8x{SUMMARY_BYTES + 1}p{HEAD_BYTES - _SPOT_AT}x")
_LAST_CHANGE = struct.Struct(f"<{HASH_BYTES}xQ{SUMMARY_BYTES + 1}p")
_SPAN = struct.Struct(f"<{_SPOT_AT}xQI{HEAD_BYTES - _SPOT_AT - 12}x")
_SIZE = struct.Struct(f"<{_SPOT_AT + 20}xI{HEAD_BYTES - _SPOT_AT - 24}x")
_CHARGE = struct.Struct(f"<{HASH_BYTES}s{_SHARES_AT - HASH_BYTES}xH{PAYER_BYTES}sI{HEAD_BYTES - _FLAGS_AT}x")
_CHANGE = struct.Struct(f">Q{HASH_BYTES}s")
_COUNTED_RANGES = 2048

DEAD, LOOSE, PINNED, SPLIT, STORED = (1 << bit for bit in range(5))
"""A row could go into a grave; has loose nodes; has pins; lies in several pieces; leads to records."""
_HAS_BIT = [bytes(byte >> bit & 1 for byte in range(256)) for bit in range(8)]
_IS_SET = bytes(map(bool, range(256)))
_UNSETTLES = bytes(not is_settled(bytes(SUMMARY_BYTES - 1) + bytes([byte])) for byte in range(256))
_HAS_VOTES = bytes(has_votes(bytes([byte])) for byte in range(256))
"""These two go by a summary's last byte."""


class Head(NamedTuple):
    file: bytes
    number: int = 0
    """Of its last change."""
    summary: bytes = b""
    spot: Spot = NOWHERE
    size: int = 0
    """Of the row. With 0 there is none."""
    loose_nodes: int = 0
    shares: int = 0
    """A bit for each share number of which there is a copy."""
    payer: bytes = b""
    """The start of a member's key."""
    charge: int = 0
    """What that member pays for, if nobody else does and it fits here."""
    flags: int = 0
    packs: bytes = b""
    """A Bloom filter of those that the row uses."""

    def pack(self) -> bytes:
        return _HEAD.pack(*self[:3], *self.spot, *self[4:])

    def at(self, spot: Spot, is_split: bool) -> "Head":
        return self._replace(spot=spot, flags=self.flags & ~SPLIT | SPLIT * is_split)


def _unpack(records: bytes, at: int = 0) -> Head:
    fields = _HEAD.unpack_from(records, at)
    return Head._make((*fields[:3], Spot(*fields[3:7]), *fields[7:]))


def _filter_bits(pack: int) -> list[tuple[int, int]]:
    """Three bytes of the filter, with a bit in each."""
    return [divmod(byte % (8 * _FILTER_BYTES), 8) for byte in zlib.crc32(pack.to_bytes(8)).to_bytes(4)[:3]]


def head_of(index: bytes, raw: bytes, row: Row) -> Head:
    """For a row that has yet to be given a spot."""
    (number, summary), packs = change_in(raw), bytearray(_FILTER_BYTES)
    for pack in row.used:
        for byte, bit in _filter_bits(pack):
            packs[byte] |= 1 << bit
    is_dead = not (row.used or row.charges or row.pins or exists(summary))
    flags = DEAD * is_dead | LOOSE * bool(row.loose_nodes) | PINNED * bool(row.pins) | STORED * bool(row.used)
    shares = sum({1 << share for share in shares_in(row)})
    payer, charge = next(iter(row.charges.items())) if len(row.charges) == 1 else (b"", 0)
    charge *= charge < 1 << 32
    return Head(index, number, summary, NOWHERE, len(raw), row.loose_nodes, shares, payer, charge, flags, bytes(packs))


def _having(records: bytes, bits: Iterable[tuple[int, int]]) -> Iterator[Head]:
    """The heads that have all those bits, each given with its byte. No other head is unpacked."""
    found = -1
    for byte, bit in bits:
        found &= int.from_bytes(records[byte::HEAD_BYTES].translate(_HAS_BIT[bit]))
    marks, at = found.to_bytes(len(records) // HEAD_BYTES), -1
    while (at := marks.find(1, at + 1)) >= 0:
        yield _unpack(records, at * HEAD_BYTES)


def _column(records: bytes, byte: int, table: bytes | None = None) -> int:
    """One byte of every head, as one number, so that no step in Python is taken for each."""
    return int.from_bytes(records[byte::HEAD_BYTES].translate(table))


def _marked(records: bytes, column: int) -> Iterator[bytes]:
    """The indexes of the heads whose byte in that column is not 0."""
    marks, at = column.to_bytes(len(records) // HEAD_BYTES).translate(_IS_SET), -1
    while (at := marks.find(1, at + 1)) >= 0:
        yield records[at * HEAD_BYTES : at * HEAD_BYTES + HASH_BYTES]


def _unsettled_in(records: bytes) -> tuple[bytes, bytes]:
    """The joined indexes of the unsettled files without copies, and of those with."""
    found = _column(records, _SPOT_AT - 1, _UNSETTLES)
    for byte in range(_FLOOR_AT, _FLOOR_AT + 8):
        if records[byte::HEAD_BYTES] != records[byte + 8 :: HEAD_BYTES]:
            found |= _column(records, byte) ^ _column(records, byte + 8)
    copies = found and 255 * (_column(records, _SHARES_AT, _IS_SET) | _column(records, _SHARES_AT + 1, _IS_SET))
    return b"".join(_marked(records, found & ~copies)), b"".join(_marked(records, found & copies))


def users_among(records: bytes, pack: int) -> Iterator[Head]:
    """The heads of all rows that use a pack, and of a few others."""
    return _having(records, [(_FILTER_AT + byte, bit) for byte, bit in _filter_bits(pack)])


class Totals(NamedTuple):
    files: int
    """Files with a known version, unless the newest is a deletion."""
    current: int
    """Those of them with a complete share of a version that is not known to be superseded."""


class Heads:
    def __init__(self) -> None:
        self.table = PackedTable(HASH_BYTES, HEAD_BYTES)
        self._newer: dict[bytes, tuple[int, bytes]] = {}
        """The numbers and summaries of the files that have changed since their rows were written, in order."""
        self._unsummarized: dict[bytes, FileState] = {}
        """A busy file is saved many times before anyone asks for its summary."""
        self._added: list[bytes] = []
        """The changed files that are not in the table, in order."""
        self._changes = PackedTable(8, _CHANGE.size)
        """Each other file under the number of its last change, if that is above `listed_above`."""
        self.listed_above = 0
        self._totals: dict[tuple[bytes, bytes], Totals] = {}
        """Of the ranges that have been asked about."""
        self.usage: Counter[bytes] = Counter()
        self.row_bytes = 0
        self.longest_bytes = 0
        """No row is longer."""
        self.stored = 0
        """How many rows lead to records."""
        self.dead: set[bytes] = set()
        """The rows that could go into graves: those of files that are deleted, or only claimed."""
        self.dead_bytes = 0
        self.loose: dict[bytes, None] = {}
        """Files with loose nodes, the longest unchanged first."""
        self.loose_nodes = 0
        self._unsettled: tuple[PackedTable, PackedTable] | None = None
        """As from `_unsettled_in`."""
        self.on_summary: Callable[[bytes], None] = lambda index: None
        """Hears of each file whose summary has changed, at the latest in the next `summarize`."""

    # ---- As of the rows in the catalog ----

    def get(self, index: bytes) -> Head:
        record = self.table.get(index)
        return _unpack(record) if record else Head(index)

    def all(self) -> Iterator[Head]:
        return (_unpack(run, at) for run in self.table.runs() for at in range(0, len(run), HEAD_BYTES))

    def flagged(self, flag: int) -> list[Head]:
        """In the order in which their rows lie."""
        found = (head for run in self.table.runs() for head in _having(run, [(_FLAGS_AT, flag.bit_length() - 1)]))
        return sorted(found, key=lambda head: head.spot)

    def unsettled(self, lo: bytes, hi: bytes, *, with_copies: bool) -> Iterator[bytes]:
        """The opposite of `summary.is_settled`. They are searched for once, and then kept up to date."""
        if self._unsettled is None:
            self._unsettled = PackedTable(HASH_BYTES, HASH_BYTES), PackedTable(HASH_BYTES, HASH_BYTES)
            for table, found in zip(
                self._unsettled, zip(*map(_unsettled_in, self.table.runs()), strict=True), strict=False
            ):
                table.replace(b"", END, b"".join(found))
        runs = (run for table in self._unsettled[with_copies:] for run in table.runs(lo, hi))
        return (run[at : at + HASH_BYTES] for run in runs for at in range(0, len(run), HASH_BYTES))

    def with_share(self, lo: bytes, hi: bytes, share: int) -> Iterator[bytes]:
        for run in self.table.runs(lo, hi):
            yield from _marked(run, _column(run, _SHARES_AT + share // 8, _HAS_BIT[share % 8]))

    def with_votes(self, lo: bytes, hi: bytes) -> Iterator[bytes]:
        for run in self.table.runs(lo, hi):
            yield from _marked(run, _column(run, _SPOT_AT - 1, _HAS_VOTES))

    def charges(self, lo: bytes, hi: bytes) -> Iterator[tuple[bytes, int, bytes, int]]:
        """Each head's index, shares, payer and charge."""
        return chain.from_iterable(map(_CHARGE.iter_unpack, self.table.runs(lo, hi)))

    def spans(self) -> Iterator[Iterator[tuple[int, int]]]:
        """The offsets and lengths of all rows' spots, in batches."""
        return map(_SPAN.iter_unpack, self.table.runs())

    def count_table(self) -> None:
        """Call it once the table has been filled directly."""
        for run in self.table.runs():
            sizes = [size for (size,) in _SIZE.iter_unpack(run)]
            self.row_bytes, self.longest_bytes = self.row_bytes + sum(sizes), max(self.longest_bytes, *sizes)
            self.stored += run[_FLAGS_AT::HEAD_BYTES].translate(_HAS_BIT[STORED.bit_length() - 1]).count(1)
        dead, loose = self.flagged(DEAD), sorted(self.flagged(LOOSE), key=lambda head: head.number)
        self.dead, self.dead_bytes = {head.file for head in dead}, sum(head.size for head in dead)
        self.loose, self.loose_nodes = {head.file: None for head in loose}, sum(head.loose_nodes for head in loose)

    def put(self, head: Head) -> Head:
        """Note that a row has been written, moved or removed. Returns the head before."""
        index, old = head.file, self.get(head.file)
        self.table.put(head.pack()) if head.size else self.table.remove(index)
        if index in self._newer and not old.size:
            del self._added[bisect_left(self._added, index)]
        if index in self._newer and self._newer[index][0] > head.number:
            if not head.size:
                insort(self._added, index)
        else:
            if not head.size:
                self._changes.remove(old.number.to_bytes(8))
            elif index in self._newer:
                self._changes.put(_CHANGE.pack(head.number, index))
            self._retotal(index, self._newer.pop(index, old[1:3])[1], head.summary)
        if self._unsettled and not is_settled(old.summary):
            self._unsettled[bool(old.shares)].remove(index)
        if self._unsettled and head.size and not is_settled(head.summary):
            self._unsettled[bool(head.shares)].put(index)
        for one, sign in (old, -1), (head, 1):
            self.row_bytes += sign * one.size
            self.loose_nodes += sign * one.loose_nodes
            self.stored += sign * bool(one.flags & STORED)
            self.dead_bytes += sign * one.size * bool(one.flags & DEAD)
        self.longest_bytes = min(max(self.longest_bytes, head.size), self.row_bytes)
        self.dead.add(index) if head.flags & DEAD else self.dead.discard(index)
        if head.number != old.number or not head.loose_nodes:
            self.loose.pop(index, None)
        if head.loose_nodes:
            self.loose[index] = None
        return old

    # ---- As of now ----

    def __contains__(self, index: bytes) -> bool:
        return index in self._newer or bool(self.table.get(index))

    @property
    def added(self) -> int:
        """How many files have no row yet."""
        return len(self._added)

    @property
    def memory_bytes(self) -> int:
        """What the files that cannot be buried take, once each has been changed."""
        return (len(self.table) - len(self.dead)) * (HEAD_BYTES + _CHANGE.size)

    def last_change(self, index: bytes) -> tuple[int, bytes]:
        """Its number, and the file's summary."""
        if index in self._unsummarized:
            (number, old), summary = self._newer[index], summarize(self._unsummarized.pop(index))
            self._newer[index] = number, summary
            self._retotal(index, old, summary)
        return self._newer.get(index) or _LAST_CHANGE.unpack_from(self.table.get(index) or bytes(HEAD_BYTES))

    def last_number(self, index: bytes) -> int:
        """Without the work of a summary."""
        return (self._newer.get(index) or self.last_change(index))[0]

    def change(self, index: bytes, number: int, state: FileState) -> None:
        if index in self._newer:
            _, summary = self._newer.pop(index)
        else:
            before, summary = self.last_change(index)
            self._changes.remove(before.to_bytes(8)) if before else insort(self._added, index)
        self._newer[index], self._unsummarized[index] = (number, summary), state

    def charge(self, charges: Mapping[bytes, int], sign: int) -> None:
        for member, size in charges.items():
            self.usage[member] += sign * size
            if not self.usage[member]:
                del self.usage[member]

    def between(self, lo: bytes, hi: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Indexes in order, with their summaries. Not to be kept across a change."""
        found: Iterator[tuple[bytes, bytes]]
        found = chain.from_iterable(map(_SUMMARY.iter_unpack, self.table.runs(lo, hi)))
        if added := self._added[bisect_left(self._added, lo) : bisect_left(self._added, hi)]:
            found = heapq.merge(found, ((index, b"") for index in added))
        return ((one[0], self.last_change(one[0])[1]) if one[0] in self._newer else one for one in found)

    def since(self, number: int) -> Iterator[bytes]:
        """Oldest change first. Not to be kept across a change."""
        if number < self.listed_above:  # Changes from before the start are seldom wanted.
            for head in self.all():
                if number < head.number <= self.listed_above and head.file not in self._newer:
                    self._changes.put(_CHANGE.pack(head.number, head.file))
            self.listed_above = number
        recent = []
        for index, (changed, _) in reversed(self._newer.items()):
            if changed <= number:
                break
            recent.append((changed, index))
        written = chain.from_iterable(map(_CHANGE.iter_unpack, self._changes.runs((number + 1).to_bytes(8))))
        return (index for _, index in heapq.merge(written, reversed(recent)))

    def newer(self, lo: bytes, hi: bytes) -> set[bytes]:
        """The files whose heads in the table are out of date, or missing."""
        return {index for index in self._newer if lo <= index < hi}

    def summarize(self) -> None:
        for index in list(self._unsummarized):
            self.last_change(index)

    def totals(self, lo: bytes, hi: bytes) -> Totals:
        self.summarize()
        if (lo, hi) not in self._totals:
            if len(self._totals) >= _COUNTED_RANGES:
                self._totals.clear()
            # A summary's last byte has all that is counted.
            ends = Counter(b"".join([run[_SPOT_AT - 1 :: HEAD_BYTES] for run in self.table.runs(lo, hi)]))
            for index, (_, summary) in self._newer.items():
                if lo <= index < hi:
                    ends.update(summary[-1:])
                    ends.subtract(self.get(index).summary[-1:])
            counts = (sum(count for end, count in ends.items() if test(bytes([end]))) for test in (exists, is_current))
            self._totals[lo, hi] = Totals(*counts)
        return self._totals[lo, hi]

    def _retotal(self, index: bytes, old: bytes, new: bytes) -> None:
        if old != new:
            self.on_summary(index)
        files, current = exists(new) - exists(old), is_current(new) - is_current(old)
        for (lo, hi), before in self._totals.items() if files or current else ():
            if lo <= index < hi:
                self._totals[lo, hi] = Totals(before.files + files, before.current + current)
