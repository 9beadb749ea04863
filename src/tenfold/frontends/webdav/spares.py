"""Making many new files, one after another, with one save of the directory for each instead of two.

A file's key is recorded in its directory before the file takes any space, so that a kill leaks nothing. That is a round
trip and 20 kB. While files keep coming, each save of the directory therefore records keys for the next ones too.
A key that finds no use never had a file, so its row is simply dropped.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.rows import HOLD_S, Arrival, Rows
from tenfold.client.directory.session import Session
from tenfold.format.caps import Cap

SPARES = 4
"""As many as rclone sends at once."""
SERIES_S = 2.0
"""Files are a series if they come this close together. It is also how long a spare key is kept."""


@dataclass
class _Spare:
    directory: Cap
    row: Entry
    wanted: bool = True


class Spares:
    """For use on the connection's loop."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.unused: list[_Spare] = []
        self._series_until = 0.0

    def directory(self, cap: Cap) -> Directory:
        """For one call of `create`."""
        now = self.session.peers.host.now()
        in_series, self._series_until = now < self._series_until, now + SERIES_S
        return _InSeries(self, cap) if in_series else Directory(self.session, cap)


class _InSeries(Directory):
    def __init__(self, spares: Spares, cap: Cap) -> None:
        super().__init__(spares.session, cap)
        self._unused = spares.unused
        self._taken: _Spare | None = None

    def new_entry(self, name: str, kind: Kind = Kind.FILE, mode: int | None = None) -> Entry:
        entry = super().new_entry(name, kind, mode)
        # A row is held from the moment that it is saved.
        self._taken = next((spare for spare in self._own() if spare.row.name in self._chores.holds), None)
        return entry.but(cap=self._taken.row.cap) if self._taken else entry

    @asynccontextmanager
    async def expecting(self, entry: Entry, *, replace: bool = True) -> AsyncIterator[Arrival]:
        if self._taken:
            self._withdraw(self._taken)
        for _ in range(SPARES - len(self._own())):
            self._record(entry.name)
        if not self._taken:
            async with super().expecting(entry, replace=replace) as arrival:
                yield arrival
            return
        row = self._taken.row
        try:
            yield Arrival(entry, row, self.session.file(entry.write_cap))
        except BaseException:
            self.give_up(row)
            raise
        self.let_go(row)

    def _own(self) -> list[_Spare]:
        return [spare for spare in self._unused if spare.directory == self.cap]

    def _record(self, near: str) -> None:
        """The row goes along with the directory's next edit, on the page that this changes anyway."""
        ending, until_s = self.session.peers.host.random.randbytes(4).hex(), self._now_s() + HOLD_S[State.EXPECTED]
        spare = _Spare(self.cap, super().new_entry(near).hide(ending, State.EXPECTED, until_s))
        self._unused.append(spare)
        # An edit may be run again, and must never bring back the row of a file that has its name by then.
        self.later(spare.row.name, lambda old: spare.row if spare.wanted else old)
        asyncio.get_running_loop().call_later(SERIES_S, self._drop, spare)

    def _withdraw(self, spare: _Spare) -> None:
        spare.wanted = False
        self._unused.remove(spare)

    def _drop(self, spare: _Spare) -> None:
        """If no spare has been recorded here since this one, they all go."""
        if (spares := self._own()) and spares[-1] is spare:
            for unused in spares:
                self._withdraw(unused)
            self._chores.start(self.cap, spare.row.name, lambda: self._forget([unused.row for unused in spares]))

    async def _forget(self, unused: list[Entry]) -> None:
        async def forget(rows: Rows) -> None:
            for row in unused:
                await rows.set(row.name, None)

        try:
            await self.edit(forget)
        finally:
            for row in unused:
                self.let_go(row)
