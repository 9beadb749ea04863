"""An emptied folder's files are forgotten, so that they are fetched again and not deleted."""

import logging
from collections.abc import Container, Iterable, Mapping

from tenfold.base import system
from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.patience import MUCH_S, goes_back
from tenfold.frontends.sync.trees import Local, Synced

log = logging.getLogger(__name__)


class Refilling:
    """`busy` are the paths that steps are changing, or have changed since the folder was scanned."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._forgotten: dict[str, Synced] = {}
        """Of the files that have not been fetched again yet."""
        self._overtaken: set[str] = set()
        """What was missing while a step was at work on it, and so may have been recorded again."""
        self._unreached: dict[str, float] = {}
        """What had only just been fetched, and until when the same emptying may still come to it."""

    def begin(self, local: Mapping[str, Local], busy: set[str], arrivals: Iterable[str]) -> None:
        log.warning("every synced file is gone from the folder, so none is deleted, and they are fetched again")
        self._overtaken |= busy - local.keys()
        self._unreached |= dict.fromkeys(arrivals, system.now() + MUCH_S)
        missing = ((path, was) for path, was in self._record.synced.items() if path not in local)
        self._forgotten |= {path: was for path, was in missing if was.local.kind is Kind.FILE}
        self._record.forget_missing(local.keys() | busy)

    def go_on(self, local: Mapping[str, Local], remote: Container[str], busy: set[str]) -> None:
        """Before each plan. A file that comes back by itself is an edit, as a program may have been making it anew."""
        if ended := self._overtaken - busy:
            self._record.put(dict.fromkeys(path for path in ended if path not in local))
            self._overtaken -= ended
        synced = self._record.synced
        self._unreached = {at: until for at, until in self._unreached.items() if system.now() < until}
        if reached := {at for at in self._unreached if at in synced and at not in local} - busy:
            present = {node.identity for node in local.values()}
            gone = {at: synced[at] for at in reached if synced[at].local.identity not in present}
            self._forgotten |= {path: was for path, was in gone.items() if was.local.kind is Kind.FILE}
            self._record.put(dict.fromkeys(gone))
            self._unreached = {at: until for at, until in self._unreached.items() if at not in reached}
        self._forgotten = {at: was for at, was in self._forgotten.items() if at not in synced and at in remote}
        if back := {path: self._forgotten.pop(path) for path in self._forgotten.keys() - busy if path in local}:
            self._record.put({path: was for path, was in back.items() if not goes_back(local[path], was)})
