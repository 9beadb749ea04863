"""Failing a query that would join parts of two versions of a file.

pyarrow and DuckDB open a file several times in one query, and do not say which of those belong together. But a
reader that depends on an earlier one shows it by its first read:

- A Parquet file's rows can be found only by its footer. A reader that goes straight to them has an earlier one's.
- DuckDB asks for a JSON file's size through one reader, which it keeps open, and reads that much through others.

A thread that has read a footer only for its schema looks like one whose query has paused. So it too fails, once.
"""

import threading
from collections import OrderedDict
from typing import NamedTuple, Protocol
from weakref import WeakSet

from tenfold.errors import ConflictError

_REMEMBERED = 16_384
_FOOTER_END = b"PAR1"
_TAIL_BYTES = 8
"""The footer's length, and that mark."""
_CHANGED = "the file has changed since this query began to read it; run the query again"


class Part(Protocol):
    """One of a query's readers."""

    path: str
    opener: int | None
    """The thread that opened it, until its first read."""
    dataset_footers: dict[str, str]
    """See `datasets.py`."""

    @property
    def is_json(self) -> bool: ...

    @property
    def content(self) -> str: ...

    @property
    def size(self) -> int: ...

    @property
    def closed(self) -> bool: ...


class _Footer(NamedTuple):
    path: str
    content: str
    size: int
    reader: int


class Queries:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._footers: OrderedDict[str, _Footer] = OrderedDict()
        """By path, the one that was read last."""
        self._unused: dict[int, _Footer] = {}
        """By thread, a footer that it has read, until it reads rows. Another's query may read a newer one meanwhile."""
        self._measured: WeakSet[Part] = WeakSet()
        """DuckDB keeps these open for as long as their queries last."""

    def note_measured(self, part: Part) -> None:
        with self._lock:
            self._measured.add(part)

    def note_read(self, part: Part, end: int, data: bytes | memoryview) -> None:
        ends_well = end == part.size and data[-len(_FOOTER_END) :] == _FOOTER_END
        with self._lock:
            if ends_well or (part.path in self._footers and data and end - len(data) >= part.size - _TAIL_BYTES):
                self._footers.pop(part.path, None)
                self._footers[part.path] = footer = _Footer(part.path, part.content, part.size, id(part))
                if len(self._footers) > _REMEMBERED:
                    self._footers.popitem(last=False)
                self._unused[threading.get_ident()] = footer
                part.dataset_footers[part.path] = part.content
            elif self._unused:
                self._unused = {key: one for key, one in self._unused.items() if one.reader != id(part)}

    def note_saved(self, path: str) -> None:
        """A program that replaces a file is done with it, unless a query has yet to read its rows."""
        with self._lock:
            others = {key: one for key, one in self._unused.items() if one.path != path}
            if len(others) == len(self._unused):
                self._footers.pop(path, None)
            self._unused = others

    def check_end(self, part: Part) -> None:
        """pyarrow would call the file corrupt, before it reads anything, if the footer's rows lie beyond its end."""
        with self._lock:
            own = self._unused.get(thread := threading.get_ident())
            if not (own and own.path == part.path and part.size < own.size):
                return
            del self._unused[thread]
        raise ConflictError(_CHANGED)

    def check_first_read(self, part: Part, start: int, length: int | None) -> None:
        """What has failed one query is forgotten, since the reader may have been no part of any."""
        with self._lock:
            measured = self._readers_of(part)
            seeks_rows = 0 < start < part.size - _TAIL_BYTES and length is not None and start + length != part.size
            if seeks_rows and self._footers_for(part, measured) - {part.content}:
                self._footers.pop(part.path, None)
                raise ConflictError(_CHANGED)
            earlier = [one for one in measured if one.content != part.content]
        if earlier and part not in measured and part.is_json:
            with self._lock:
                self._measured.difference_update(earlier)
            raise ConflictError(_CHANGED)

    def _readers_of(self, part: Part) -> list[Part]:
        return [one for one in self._measured if one.path == part.path and not one.closed]

    def _footers_for(self, part: Part, measured: list[Part]) -> set[str]:
        """The contents whose footers it may be going by. DuckDB keeps an idle reader in the thread that read one."""
        footers = [self._unused.get(one.opener) for one in measured if one.opener and one is not part]
        footers += [self._unused.pop(part.opener or 0, None), self._footers.get(part.path)]
        contents = {footer.content for footer in footers if footer and footer.path == part.path}
        return contents | {part.dataset_footers.get(part.path, part.content)}
