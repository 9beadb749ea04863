"""Which names this session has made in the last moments.

Journals, lock files and programs' temporary files are removed by whoever made them, and at once. They skip the trash,
unless anyone else has saved to them.
A file that has been renamed, has replaced another, or was given an earlier time may hold older work, and never does.
"""

from collections import OrderedDict

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.names import fold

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


def _key(entry: Entry) -> object:
    return fold(entry.name), entry.cap, entry.token
