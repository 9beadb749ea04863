"""Noticing which fellow holders are away. A wrong guess costs some traffic, never a right answer."""

import asyncio
from collections.abc import Callable
from functools import partial

from tenfold.peers.canvass import Canvass
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.group_messages import MAX_MARKS, Beat
from tenfold.protocol.wire.message import Message
from tenfold.server.membership.absences import Absences
from tenfold.server.membership.local import Local
from tenfold.server.membership.seat import Seat

TICK_S = 1.0
BEAT_TICKS = 3
ABSENT_TICKS = 7
RETRY_TICKS = 4
GREETING_S = (0.1, 2.0)


class Heartbeat:
    """Silence is counted in this server's own ticks, so its being paused or overloaded makes nobody else absent."""

    def __init__(
        self, local: Local, seats: Callable[[], list[Seat]], on_beat: Callable[[bytes, Beat, bool], None]
    ) -> None:
        self._local = local
        self.absences = Absences(local)
        self._seats = seats
        self._on_beat = on_beat
        self._shared: dict[bytes, list[Seat]] | None = None
        self._quiet: dict[bytes, int] = {}
        self._boots: dict[bytes, int] = {}

    def is_absent(self, key: bytes) -> bool:
        return self._quiet.get(key, 0) >= ABSENT_TICKS or key in self._local.book.roster.barred

    def quiet_s(self, key: bytes) -> float:
        return self._quiet.get(key, 0) * TICK_S

    def shared(self) -> dict[bytes, list[Seat]]:
        """Each fellow holder, and the groups in which it is one."""
        if self._shared is None:
            self._shared = {}
            for seat in self._seats():
                for key in seat.holders:
                    self._shared.setdefault(key, []).append(seat)
            self._shared.pop(self._local.key, None)
            self._quiet = {key: self._quiet.get(key, 0) for key in self._shared}
        return self._shared

    def reconsider(self) -> None:
        self._shared = None

    def beat_for(self, key: bytes) -> Beat:
        book = self._local.book
        marks: list[tuple[Group, int]] = [(seat.group, seat.view.mark) for seat in self.shared().get(key, ())]
        guard = self._local.guard
        mine = guard.signed() if self._local.checked.is_set() else None
        return Beat(book.roster.serial, book.digest, self._local.boot, marks[:MAX_MARKS], mine, guard.remembered(key))

    async def greet(self) -> None:
        """Exchange a beat with every fellow holder. Once most have answered, wait only a little for the rest."""
        keys = list(self.shared())
        canvass = Canvass[Message](lambda beats: 2 * len(beats) > len(keys), GREETING_S[0])

        def on_reply(key: bytes, reply: Message | None) -> None:
            self.hear(key, reply)
            canvass.record(key, reply)

        for key in canvass.expect(keys):
            self._local.send(key, self.beat_for(key), partial(on_reply, key))
        await canvass.result(GREETING_S[1])

    def send(self, key: bytes) -> None:
        self._local.send(key, self.beat_for(key), partial(self.hear, key))

    def hear(self, key: bytes, beat: Message | None) -> None:
        if isinstance(beat, Beat):
            back = self.is_absent(key) or self._boots.get(key, beat.boot) != beat.boot
            self._boots[key] = beat.boot
            self.absences.end(key)
            if key in self._quiet:
                self._quiet[key] = 0
                if beat.mine:
                    self._local.guard.remember(key, beat.mine)
            self._on_beat(key, beat, back)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            if not self._local.stalled:
                self._tick()

    def _tick(self) -> None:
        for key, seats in self.shared().items():
            quiet = self._quiet[key] = self._quiet[key] + 1
            # One beat serves both ends, so the one with the higher key gives the other a head start.
            due = quiet >= BEAT_TICKS + (key < self._local.key)
            if due and (quiet <= ABSENT_TICKS or not quiet % RETRY_TICKS):
                self.send(key)
            if quiet == ABSENT_TICKS:
                if key in self._boots:  # If not, it fell silent before this server knew it.
                    self.absences.begin(key, quiet * TICK_S)
                for seat in seats:
                    seat.wake.set()
