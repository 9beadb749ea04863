"""Changes of rows that another device may save, when many are adding names to one directory at once.

They travel as appends do (`protocol/file/offers.py`). The edit's function is first run on a guess, which needs no
fetch: the rows that its session has written are still there, and every other key is free. The offer lists each key that
the function has read, with the value that it saw and the one that it left. The combiner applies the offer only if all
those keys have the values that were seen, so the result is what the function would have done in its place.
Otherwise it *declines*, and the device runs the function in a turn of its own.

Only an edit that depends on nothing but those rows may be offered. One that also asks another file relies on being run
again if anyone saves first.
"""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.names import fold
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.btree import BTree, Sink
from tenfold.client.write.draft import Draft
from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.history import WHOLE
from tenfold.format.sections import Tag
from tenfold.protocol.file.offers import RowChange

_CLOSING_TAGS = Tag.SUCCESSOR, Tag.EMPTIED, Tag.REMOVED, Tag.MOVED_OUT
_PAGES_AT_ONCE = 128


class GuessedTree:
    """Stands for a `BTree`, and notes what is read and written."""

    def __init__(self, known: dict[str, bytes]) -> None:
        self._known = known
        self._values: dict[str, bytes | None] = {}

    @property
    def changes(self) -> tuple[RowChange, ...]:
        return tuple(RowChange(key, self._known.get(key), value) for key, value in self._values.items())

    async def get(self, key: str) -> bytes | None:
        return self._values.setdefault(key, self._known.get(key))

    async def set(self, key: str, value: bytes | None) -> None:
        self._values[key] = value

    def loaded(self) -> list[tuple[str, bytes]]:
        return []

    async def flush(self, sink: Sink) -> None:
        pass


class OfferedRows:
    """What one edit of a directory needs in order to be offered, or to combine others' offers. See `write/edits.py`."""

    def __init__(
        self,
        session: Session,
        cap: WriteCap,
        known: Iterable[Entry],
        edit: Callable[[Draft, GuessedTree], Awaitable[object]],
    ) -> None:
        self._session, self._cap, self._known, self._edit = session, cap, known, edit

    async def guess(self, draft: Draft) -> tuple[tuple[RowChange, ...], object] | None:
        base = draft.snapshot and draft.snapshot.header
        if base and base.history and not (base.deleted or any(map(base.section, _CLOSING_TAGS))):
            tree = GuessedTree({fold(row.name): row.pack(self._cap) for row in self._known})
            with suppress(Exception):  # Its own turn raises that again, unless the guess was the cause.
                result = await self._edit(draft, tree)
                return tree.changes, result
        return None

    async def fetch_for(self, changes: Iterable[RowChange], draft: Draft) -> None:
        with suppress(TenfoldError):
            await each({change.key: None for change in changes}, BTree(draft).get, _PAGES_AT_ONCE)

    async def apply(self, changes: Sequence[RowChange], draft: Draft) -> bool:
        tree = BTree(draft)
        for change in changes:
            if not self._is_as_seen(change, await tree.get(change.key)):
                return False
            if change.new != change.old:
                await tree.set(change.key, change.new)
        await tree.flush(draft)
        if any(HIDDEN not in one.key and (one.old is None) != (one.new is None) for one in changes):
            now_us = max(0, self._session.peers.host.wall_us())
            draft.modified_us = now_us + (now_us == draft.base.modified_ns // 1000)
            draft.history_flags |= WHOLE
        return True

    def _is_as_seen(self, change: RowChange, now: bytes | None) -> bool:
        """A hidden row may have been renewed meanwhile."""
        if now == change.old or not (now and change.old and HIDDEN in change.key):
            return now == change.old
        seen, found = (Entry.parse(change.key, raw, self._cap).but(until_s=0) for raw in (change.old, now))
        return seen == found
