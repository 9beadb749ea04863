"""Notes of how far the log has come, kept in a folder that the log is not in. They show a log that has gone back.

A notice is confirmed once it is in the log and a note covers it, so neither folder alone can forget it unseen. The two
are synced side by side. A note counts only changes that are on disk already, or a power cut would make a sound log look
old. So it *carries* the notices that it cannot count yet, and the next start takes in those that the log lacks.
`model/two_disks.py` checks these rules.

The file has two places. A note goes into the one that does not have the last synced note, since a write may be torn.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tenfold.store.arm import Urgency, urgency
from tenfold.store.cells import BLOCK_BYTES, round_up
from tenfold.store.disk import Disk
from tenfold.store.errors import StoreError
from tenfold.store.log import Log, Rider
from tenfold.store.manifest import unwrap, wrap
from tenfold.store.volume import Volume

NOTES = "notes"
PLACE_BYTES = 16 << 10
_CARRIED_BYTES = PLACE_BYTES - 256
_ITEM_BYTES = 24
"""What a notice takes besides its own bytes."""


class Notice(NamedTuple):
    """As it is carried. The store does not look inside."""

    run: int
    change: int
    raw: bytes


class Note(msgspec.Struct, array_like=True, gc=False):
    serial: int = 0
    frame: int = 0
    saved_frame: int = 0
    change: int = 0
    """Those three are the log's last that were on disk."""
    run: int = 0
    views: int = 0
    """Those two are the server's: see `protocol/membership/rollback.py`."""
    carried: list[Notice] = []


class _Waiting(NamedTuple):
    after: int
    notice: Notice
    since: float
    done: Callable[[OSError | StoreError | None], None]


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Note).decode


def _size_of(notice: Notice) -> int:
    return len(notice.raw) + _ITEM_BYTES


def _placed(note: Note) -> tuple[int, bytes]:
    """Whole blocks: to change a part of one that is not cached, the kernel would first have to read it."""
    data = wrap(_encode(note))
    return note.serial % 2 * PLACE_BYTES, data.ljust(round_up(len(data), BLOCK_BYTES), b"\0")


def read_note(disk: Disk) -> Note | None:
    """The newest that is sound. Blocks."""
    notes = []
    for offset in 0, PLACE_BYTES:
        with suppress(OSError):
            if found := unwrap(disk.read(NOTES, offset, PLACE_BYTES)):
                notes.append(_decode(found[1]))
    return max(notes, key=lambda note: note.serial, default=None)


def make_file(disk: Disk) -> None:
    """At its full length, so that no later sync has to commit that. What it holds is then on disk. Blocks."""
    size = disk.size(NOTES) if NOTES in disk.names() else 0
    if size < 2 * PLACE_BYTES:
        disk.write(NOTES, size, bytes(2 * PLACE_BYTES - size))
    disk.sync(NOTES)
    disk.sync_folder()


def make_first(disk: Disk) -> None:
    """For a log that is about to move out of this folder: a note that nothing has come of it yet. Blocks."""
    make_file(disk)
    last = read_note(disk) or Note()
    disk.write(NOTES, *_placed(Note(last.serial + 1, carried=last.carried)))
    disk.sync(NOTES)


class Round:
    """One note on its way to the disk, with those who wait for it."""

    def __init__(self, note: Note, waiting: list[_Waiting], began_at: float) -> None:
        self.note = note
        self.waiting = waiting
        self.began_at = began_at
        self.place = _placed(note)
        self.error: OSError | None = None


class Notes:
    """Those of one folder. A subclass says how a note gets to that folder's disk."""

    def __init__(self, disk: Disk, log: Log, volume: Volume) -> None:
        self._disk = disk
        self.found = read_note(disk)
        """At the start."""
        self.run = self.views = 0
        self.covered = -1
        """The last change that a synced note counts."""
        self._log = log
        self._volume = volume
        self._serial = self.found.serial if self.found else 0
        """That of the last synced note."""
        self._kept = self.found.carried if self.found else []
        self._carried: list[Notice] = []
        self._waiting: list[_Waiting] = []
        self._round: Round | None = None
        self._is_busy = False
        self._is_open = False
        volume.watermark(0).when(1, self._fail)
        log.followers.append(self._go_on)

    def _fail(self, error: StoreError | None) -> None:
        """The store has stopped, so no round may end."""
        waiting, self._waiting = [*(self._round.waiting if self._round else ()), *self._waiting], []
        for one in waiting:
            one.done(error)

    def begin(self, covered: int, kept: list[Notice]) -> None:
        """Notes are synced from now on, and all carry `kept`. The log must have the other found notices on disk."""
        self.covered, self._is_open = covered, True
        self._kept, room_bytes = [], _CARRIED_BYTES // 2
        for notice in kept:
            if (room_bytes := room_bytes - _size_of(notice)) >= 0:
                self._kept.append(notice)
        self._finish_covered()

    def when_covered(self, after: int, notice: Notice, done: Callable[[OSError | StoreError | None], None]) -> None:
        """`after` is the change to the same file before the notice. The log must have been asked for both."""
        if notice.change <= self.covered:
            done(None)
        else:
            self._waiting.append(_Waiting(after, notice, self._volume.now(), done))
            self._go_on()

    def _go_on(self) -> None:
        if self._waiting and self._is_open and not self._is_busy:
            on_disk, room_bytes = self._log.synced_change, self._room_bytes()
            if any(self._may_cover(one, on_disk, room_bytes) for one in self._waiting):
                self._is_busy = True
                self._start()

    def _start(self) -> None:
        """Have `_next_round` called when the disk is free, and then that round carried out."""
        raise NotImplementedError

    @staticmethod
    def _may_cover(one: _Waiting, on_disk: int, room_bytes: int) -> bool:
        """A notice means little without its version. One that cannot be carried waits until it can be counted."""
        return one.notice.change <= on_disk or (one.after <= on_disk and _size_of(one.notice) <= room_bytes)

    def _room_bytes(self) -> int:
        on_disk = self._log.synced_change
        if self._carried:
            self._carried = [notice for notice in self._carried if notice.change > on_disk]
        return _CARRIED_BYTES - sum(map(_size_of, (*self._kept, *self._carried)))

    def _next_round(self) -> Round:
        log, room_bytes = self._log, self._room_bytes()
        waiting, self._waiting, taken = self._waiting, [], []
        for one in waiting:
            if not self._may_cover(one, log.synced_change, room_bytes):
                self._waiting.append(one)
                continue
            taken.append(one)
            if one.notice.change > log.synced_change:
                self._carried.append(one.notice)
                room_bytes -= _size_of(one.notice)
        self._round = Round(self._next_note(), taken, self._volume.now())
        return self._round

    def _next_note(self) -> Note:
        log, carried = self._log, [*self._kept, *self._carried]
        return Note(
            self._serial + 1, log.synced_frame, log.saved_frame, log.synced_change, self.run, self.views, carried
        )

    def _finish(self, done: Round) -> None:
        self._round, self._is_busy = None, False
        if not done.error:
            self._serial, self.covered = done.note.serial, done.note.change
        for one in done.waiting:
            one.done(done.error)
        self._finish_covered()

    def _finish_covered(self) -> None:
        waiting, self._waiting = self._waiting, []
        for one in waiting:
            one.done(None) if one.notice.change <= self.covered else self._waiting.append(one)
        self._go_on()


class KeyFolderNotes(Notes):
    """An error there does not stop the store. Those who wait hear of it."""

    def __init__(self, disk: Disk, log: Log, volume: Volume) -> None:
        super().__init__(disk, log, volume)
        if not volume.is_log_apart and (left := read_note(volume.disk)):
            # The log has moved back, and may lack a notice that only the data folder's last note has.
            own = self.found or Note()
            self.found = replace(own, carried=[*own.carried, *left.carried])
        self.on_synced: Callable[[float], None] = lambda took_s: None
        self._is_beside_log = disk.device() == volume.log_disk.device()
        self._is_riding = False
        self._busy_since: float | None = None
        """Since then, one round has followed another."""

    @property
    def waited_s(self) -> float:
        """How long the oldest notice has waited for this folder alone."""
        if not self._round or self._is_riding or self._busy_since is None:
            return 0.0
        return self._volume.now() - max(self._busy_since, self._round.waiting[0].since)

    def _start(self) -> None:
        """On the log's own drive, a note goes ahead of the next frame. One flush then covers both."""
        if self._busy_since is None:
            self._busy_since = self._volume.now()
        self._is_riding = self._is_beside_log and self._log.take_along(self._as_rider)
        if not self._is_riding:
            going = self._next_round()
            self._disk.start(partial(self._write_and_sync, going), lambda *_: self._finish(going), self._volume.loop)

    def _as_rider(self) -> Rider:
        going = self._next_round()
        return Rider(partial(self._hand_to_drive, going), partial(self._sync, going), partial(self._finish, going))

    def _write_and_sync(self, going: Round) -> None:
        try:
            self._disk.write(NOTES, *going.place)
            self._disk.sync(NOTES)
        except OSError as error:
            going.error = error

    def _hand_to_drive(self, going: Round) -> None:
        try:
            self._disk.write(NOTES, *going.place)
            self._disk.write_back(NOTES)
        except OSError as error:
            going.error = error

    def _sync(self, going: Round) -> None:
        """After the log's flush this has little left to do, unless the file system never writes in place."""
        try:
            self._disk.sync(NOTES)
        except OSError as error:
            going.error = error

    def _finish(self, done: Round) -> None:
        if not (done.error or self._volume.full):
            self.on_synced(self._volume.now() - done.began_at)
        super()._finish(done)
        if not self._is_busy:
            self._busy_since = None


class DataFolderNotes(Notes):
    """For a log that lies apart. The key folder goes back with that log, and so cannot show what it has lost.

    Every frame is therefore noted here, but only a notice waits for that, or has the note synced.
    """

    def __init__(self, log: Log, volume: Volume) -> None:
        super().__init__(volume.disk, log, volume)
        self._noted_frame = log.synced_frame

    def begin(self, covered: int, kept: list[Notice]) -> None:
        """This folder has no record besides its note, which may not count all that the start has found in the log."""
        super().begin(-1, kept)

    def _go_on(self) -> None:
        super()._go_on()
        if not (self._is_busy or self._volume.blocking) and self._noted_frame != self._log.synced_frame:
            if self._disk.write_cached(NOTES, *_placed(note := self._next_note())):
                self._noted_frame = note.frame
            else:
                self._is_busy = True
                self._hand_over(lambda: Round(self._next_note(), [], self._volume.now()))

    def _start(self) -> None:
        self._hand_over(self._next_round)

    def _hand_over(self, prepare: Callable[[], Round]) -> None:
        volume, going = self._volume, list[Round]()

        def job() -> Callable[[], None]:
            going.append(prepare())
            return partial(self._write, going[0])

        async def patiently() -> None:
            urgency.set(Urgency.MEMBER)
            await volume.write(partial(self._write, going[0]))
            self._finish(going[0])

        def done(written: bool) -> None:
            if written:
                self._finish(going[0])
            elif not volume.failure:
                volume.spawn(patiently())

        volume.hand_over(job, done, for_log=False)

    def _write(self, going: Round) -> None:
        self._disk.write(NOTES, *going.place)
        if going.waiting:
            self._volume.sync(NOTES)

    def _finish(self, done: Round) -> None:
        self._noted_frame = done.note.frame
        if done.waiting:
            super()._finish(done)
        else:
            self._is_busy = False
            self._go_on()
