"""A sorted table of records of one size, with no object for each. Pure.

An object costs more than the hundred bytes that it would hold, and millions of them take seconds to make. So records
lie end to end in short *pages*. A change moves at most one page's bytes, however large the table is.
"""

from bisect import bisect, bisect_left
from collections.abc import Iterator, Mapping

PAGE_RECORDS = 256
END = b"\xff" * 33
"""Above every key."""


class PackedTable:
    """A record starts with its key. No iterator is to be kept across a change."""

    def __init__(self, key_bytes: int, record_bytes: int) -> None:
        self._key_bytes = key_bytes
        self._record_bytes = record_bytes
        self._pages = [bytearray()]
        self._starts = [b""]
        """The lowest key that belongs in each page."""
        self.size = 0

    def __len__(self) -> int:
        return self.size // self._record_bytes

    def _locate(self, key: bytes) -> tuple[int, bytearray, int]:
        """The page's number, the page, and the offset of its first record that is not below the key."""
        number, key_bytes = bisect(self._starts, key) - 1, self._key_bytes
        page = self._pages[number]
        offsets = range(0, len(page), self._record_bytes)
        found = bisect_left(offsets, bytearray(key), key=lambda at: page[at : at + key_bytes])
        return number, page, found * self._record_bytes

    def get(self, key: bytes) -> bytes:
        """The record, or nothing."""
        _, page, at = self._locate(key)
        return bytes(page[at : at + self._record_bytes]) if page[at : at + self._key_bytes] == key else b""

    def put(self, record: bytes) -> None:
        number, page, at = self._locate(key := record[: self._key_bytes])
        if page.startswith(key, at):
            page[at : at + len(record)] = record
            return
        view = memoryview(page)  # Growing in place would reserve an eighth more.
        self._pages[number] = page = bytearray().join((view[:at], record, view[at:]))
        self.size += len(record)
        if len(page) > PAGE_RECORDS * len(record):
            middle = PAGE_RECORDS // 2 * len(record)
            self._cut(bytes(page[middle : middle + self._key_bytes]))

    def remove(self, key: bytes) -> None:
        number, page, at = self._locate(key)
        if page.startswith(key, at):
            del page[at : at + self._record_bytes]
            self.size -= self._record_bytes
            joined_bytes = len(self._pages[number - 1]) + len(page)
            if number and (not page or 2 * joined_bytes <= PAGE_RECORDS * self._record_bytes):
                self._pages[number - 1] += page
                del self._pages[number], self._starts[number]

    def update(self, changes: Mapping[bytes, bytes]) -> None:
        """Puts many records, by key. An empty one removes its key. Each page is made anew only once."""
        keys, at, width = sorted(changes), 0, self._record_bytes
        while at < len(keys):
            number = bisect(self._starts, keys[at])
            lo, hi = self._starts[number - 1], self._starts[number] if number < len(self._starts) else END
            page, end = bytes(self._pages[number - 1]), bisect_left(keys, hi, at)
            records = {
                page[start : start + self._key_bytes]: page[start : start + width]
                for start in range(0, len(page), width)
            }
            records.update((key, changes[key]) for key in keys[at:end])
            self.replace(lo, hi, b"".join(map(records.__getitem__, sorted(records))))
            at = end

    def _cut(self, key: bytes) -> int:
        """Have a page start at this key. Returns its number."""
        number, page, at = self._locate(key)
        if self._starts[number] == key:
            return number
        self._pages[number : number + 1] = page[:at], page[at:]
        self._starts.insert(number + 1, key)
        return number + 1

    def replace(self, lo: bytes, hi: bytes, records: bytes) -> None:
        """Make these, which are in order, the only records from `lo` up to `hi`."""
        inside, step = slice(self._cut(lo), self._cut(hi)), PAGE_RECORDS * 3 // 4 * self._record_bytes
        self.size += len(records) - sum(map(len, self._pages[inside]))
        offsets = range(0, len(records) or 1, step)
        self._pages[inside] = [bytearray(records[at : at + step]) for at in offsets]
        self._starts[inside] = [lo, *(records[at : at + self._key_bytes] for at in offsets[1:])]

    def runs(self, lo: bytes = b"", hi: bytes = END) -> Iterator[bytes]:
        """The records from `lo` up to `hi`, a page of them at a time."""
        (first, _, start), (last, _, stop) = self._locate(lo), self._locate(hi)
        for number in range(first, last + 1):
            if run := self._pages[number][start if number == first else 0 : stop if number == last else None]:
                yield bytes(run)

    def count(self, lo: bytes, hi: bytes) -> int:
        (first, _, start), (last, _, stop) = self._locate(lo), self._locate(hi)
        return (sum(map(len, self._pages[first:last])) - start + stop) // self._record_bytes

    def take(self, lo: bytes, size: int) -> tuple[bytes, bytes]:
        """About that many bytes of records from `lo` on, and the key from which the rest follow."""
        found, size = bytearray(), size + -size % self._record_bytes
        for run in self.runs(lo):
            found += run
            if len(found) > size:
                return bytes(found[:size]), bytes(found[size : size + self._key_bytes])
        return bytes(found), END
