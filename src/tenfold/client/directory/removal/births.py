"""Which names this session has made in the last moments.

Journals, lock files and programs' temporary files are removed by whoever made them, and at once. They skip the trash
if they are empty, or a database's spent log. The others go there as a precaution: they give way first, and
come back only by name. A file that anyone else has saved to, has been renamed, has replaced another, or was given an
earlier time may hold older work, and never passes for a temporary one.

Other devices can go on saving to a file that skips the trash. So its discarded row has the number of the version
that its remover saw, and only that version is deleted. A later one goes to the trash after all.
"""

from collections import OrderedDict

from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.names import fold
from tenfold.client.directory.trash.trashed import How
from tenfold.client.write.draft import Draft

MOMENT_US = 5 * 10**6


class Births:
    def __init__(self) -> None:
        self._times_us: OrderedDict[object, int] = OrderedDict()

    def note(self, entry: Entry, now_us: int) -> None:
        while self._times_us and now_us - next(iter(self._times_us.values())) > MOMENT_US:
            self._times_us.popitem(last=False)
        self._times_us[_key(entry)] = now_us

    def forget(self, entry: Entry) -> None:
        self._times_us.pop(_key(entry), None)

    def is_recent(self, entry: Entry, now_us: int) -> bool:
        born_us = self._times_us.get(_key(entry))
        if born_us is None or entry.pointers:
            return False
        return 0 <= now_us - min(born_us, entry.mtime_ns // 1000 if entry.mtime_ns else born_us) <= MOMENT_US


class SavedSince(Exception):
    """A file that was to be deleted has a version that its remover did not see."""


def young_row(nonce: bytes, entry: Entry, state: State, sequence: int, how: How) -> Entry:
    """Its key ends in the letter that its label would have."""
    row = entry.hide(nonce.hex()[:7] + how, state, 0)
    return row.but(mode=entry.mode, sequence=sequence)


def how_if_young(row: Entry) -> How | None:
    ending = row.name.partition(HIDDEN)[2][7:]
    return How(ending) if ending in (How.REMOVED, How.SPENT) else None


async def unless_saved_since(row: Entry, draft: Draft) -> None:
    """For the save that deletes the file of a young row."""
    if draft.snapshot and (stat := draft.snapshot.stat).size and not stat.unchanged_since(row.sequence):
        raise SavedSince


def _key(entry: Entry) -> object:
    return fold(entry.name), entry.cap, entry.token
