"""Thirty days of what a server has seen of its fellows.

Each day is a file beside the keys, so it outlasts the data folder. It is never synced, since a save might then wait for
that: a power cut may cost the day's notes, and nothing depends on them.
"""

import logging
from collections import deque
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.net.host import Host
from tenfold.protocol.audit import naming
from tenfold.protocol.audit.naming import DAY_S, REMEMBERED_DAYS, Conducts, summed
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.wire.status_messages import Complaint, Conduct
from tenfold.server.membership.key_notes import bodies_in, framed
from tenfold.store.disk import Disk

log = logging.getLogger(__name__)

PREFIX = "audits-"
_SPELL_S = 300
_SPELLS = 6
"""These make up what counts as lately."""


class Logbook:
    def __init__(self, host: Host, disk: Disk) -> None:
        """Blocks."""
        self._host, self._disk = host, disk
        self._days: dict[int, Conducts] = {}
        self._spells: deque[tuple[float, Conducts]] = deque(maxlen=_SPELLS)
        """Each with its start."""
        self._unwritten: set[int] = set()
        self._before: tuple[int, Conducts] | None = None
        """A day, and the sum of those that are remembered before it."""
        for name in (name for name in disk.names() if name.startswith(PREFIX)):
            with suppress(OSError, ValueError, msgspec.DecodeError):
                self._days[day := int(name.removeprefix(PREFIX))] = {}
                raw = next(bodies_in(disk.read(name, 0, disk.size(name))), b"")
                self._days[day] = msgspec.msgpack.decode(raw, type=dict[Key, Conduct])

    def note(self, seen: Conducts) -> None:
        if seen:
            now, today = self._host.now(), self._today()
            self._days[today] = summed([self._days.get(today, {}), seen])
            self._unwritten.add(today)
            began_at, spell = self._spells.pop() if self._spells and now < self._spells[-1][0] + _SPELL_S else (now, {})
            self._spells.append((began_at, summed([spell, seen])))

    def review(self) -> tuple[int, tuple[Complaint, ...]]:
        """How many audits it remembers, and whom it complains of."""
        today, since = self._today(), self._host.now() - _SPELLS * _SPELL_S
        days = [self._days.get(today - age, {}) for age in range(REMEMBERED_DAYS + 1)]
        if not self._before or self._before[0] != today:
            self._before = today, summed(days[1:])
        month = summed([self._before[1], days[0]])
        lately = summed(spell for began_at, spell in self._spells if began_at > since)
        return sum(one.audits for one in month.values()), tuple(naming.complaints(lately, summed(days[:2]), month))

    async def keep(self) -> None:
        old = [day for day in self._days if day < self._today() - REMEMBERED_DAYS]
        frames, self._unwritten = {day: framed(self._days[day]) for day in sorted(self._unwritten)}, set()
        for day in old:
            del self._days[day]
        try:
            if frames or old:
                await self._disk.run(partial(self._write, frames, old))
        except OSError as error:
            log.warning("cannot keep the notes of audits", extra={"cause": str(error)})

    def _write(self, frames: dict[int, bytes], old: list[int]) -> None:
        for day, frame in frames.items():
            self._disk.write(f"{PREFIX}{day}", 0, frame)
        for day in old:
            self._disk.remove(f"{PREFIX}{day}")

    def _today(self) -> int:
        return self._host.wall_us() // (DAY_S * 10**6)
