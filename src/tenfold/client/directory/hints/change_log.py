"""The change log: a file by which devices tell those that sync a directory where to look.

A save never touches its directory, and watching every file would take a connection to nearly every server. So each
synced folder watches one file, whose key follows from the directory's. It holds only *hints*: how the index of a
changed file or directory starts. A wrong or missing one costs time, since the reader asks the file's own servers.

The first page has a count of all records so far, and the latest: who wrote each, and its hint. Before records fall off
that page, their hints are added to the *archive* that follows it. Each page of that has the distinct hints of one run
of records, so a file that is saved all day takes no more room than one that is saved once.

Release 0.5.0 knows only the first page, and drops the archive when it writes. Readers then see a gap.
"""

import struct
from typing import NamedTuple, Protocol

from tenfold.client.write.draft import Draft
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.crypto import tagged_hash

HINT_BYTES, WRITER_BYTES = 8, 4
_COUNT, _RECORD, _RUN = struct.Struct(">Q"), struct.Struct(f">{WRITER_BYTES}s{HINT_BYTES}s"), struct.Struct(">QQ")
EMPTY = _COUNT.pack(0)
FIRST_PAGE = 0, CHUNK_BYTES
KEPT_RECORDS = (CHUNK_BYTES - _COUNT.size) // _RECORD.size
PAGE_HINTS = (CHUNK_BYTES - _RUN.size) // HINT_BYTES
MOST_PAGES = 256
"""Then the older half is dropped. No more is ever read, since any writer of the directory can make the log larger."""


class _Version(Protocol):
    @property
    def size(self) -> int: ...

    async def read(self, offset: int, length: int, /) -> bytes: ...


class _Page(NamedTuple):
    after: int
    last: int
    """The records' numbers. The first record has number 1."""
    hints: set[bytes]


def change_log_cap(directory: WriteCap) -> WriteCap:
    """It goes when the directory does."""
    return WriteCap(tagged_hash("change-log", directory.body))


async def count_of(log: _Version) -> int:
    return (await _first_page(log))[0]


async def hints_since(log: _Version, position: int, reader: bytes) -> set[bytes] | None:
    """At least those that others have added since the count was `position`. None if the log no longer has them all."""
    count, records = await _first_page(log)
    if position > count:
        return None
    hints = {hint for writer, hint in records[max(0, len(records) - count + position) :] if writer != reader}
    unread, pages, at_once = count - len(records), _pages_in(log), 1
    while unread > position and pages:
        first = max(0, pages - at_once)
        for page in reversed(await _read_pages(log, first, pages)):
            if position < unread <= page.last <= count:
                hints, unread = hints | page.hints, min(unread, page.after)
        pages, at_once = first, 4 * at_once
    return hints if unread <= position else None


async def extend(writer: bytes, hints: set[bytes], draft: Draft, *, archives: bool = True) -> None:
    count, records = await _first_page(draft)
    records += [(writer, hint) for hint in sorted(hints)]
    total = (count + len(hints)) % (1 << 64)
    if not (archives and _pages_in(draft)):
        await draft.truncate(0)
    if archives and (total - 1) // KEPT_RECORDS > max(0, count - 1) // KEPT_RECORDS:
        await _archive(draft, total - len(records), [hint for _, hint in records])
    await draft.write(0, _COUNT.pack(total) + b"".join(_RECORD.pack(*one) for one in records[-KEPT_RECORDS:]))


async def _archive(draft: Draft, after: int, hints: list[bytes]) -> None:
    """Of the records that follow that number, those that it lacks."""
    first = max(0, _pages_in(draft) - 1)
    pages = await _read_pages(draft, first, _pages_in(draft))
    if not (pages and after <= pages[0].last <= after + len(hints)):
        first, pages = 0, [_Page(after, after, set())]
    for hint in hints[pages[0].last - after :]:
        if len(pages[-1].hints) == PAGE_HINTS and hint not in pages[-1].hints:
            pages.append(_Page(pages[-1].last, pages[-1].last, set()))
        pages[-1].hints.add(hint)
        pages[-1] = pages[-1]._replace(last=pages[-1].last + 1)
    if first + len(pages) > MOST_PAGES:
        first, pages = 0, (await _read_pages(draft, 0, first) + pages)[-MOST_PAGES // 2 :]
    packed = (_RUN.pack(page.after, page.last) + b"".join(sorted(page.hints)) for page in pages)
    await draft.truncate(offset := (1 + first) * CHUNK_BYTES)
    await draft.write(offset, b"".join(page.ljust(CHUNK_BYTES, b"\0") for page in packed))


async def _first_page(log: _Version) -> tuple[int, list[tuple[bytes, bytes]]]:
    raw = await log.read(*FIRST_PAGE)
    count, body = int.from_bytes(raw[: _COUNT.size]), raw[_COUNT.size :]
    return count, list(_RECORD.iter_unpack(body[: min(count, len(body) // _RECORD.size) * _RECORD.size]))


def _pages_in(log: _Version) -> int:
    """Of its archive."""
    pages = log.size // CHUNK_BYTES - 1
    return pages if 0 < pages <= MOST_PAGES else 0


async def _read_pages(log: _Version, first: int, end: int) -> list[_Page]:
    def parse(start: int) -> _Page:
        hints = {raw[at : at + HINT_BYTES] for at in range(start + _RUN.size, start + CHUNK_BYTES, HINT_BYTES)}
        after, last = _RUN.unpack_from(raw, start)
        return _Page(after, last, hints - {bytes(HINT_BYTES)})

    raw = await log.read((1 + first) * CHUNK_BYTES, (end - first) * CHUNK_BYTES) if end > first else b""
    return list(map(parse, range(0, len(raw), CHUNK_BYTES)))
