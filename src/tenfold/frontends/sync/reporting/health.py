"""Whether a synced folder is in touch with the grid, and whether its status can be believed.

This is kept in a small file that is written over in place, so it needs no room on a disk that is full. It is written
every few seconds, so a process that hangs, or cannot write even this, gives itself away.
"""

import asyncio
import enum
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.base.tasks import until_one_ends
from tenfold.client.api.file import File
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.frontends.sync.choices import PausedError
from tenfold.frontends.sync.disk.system import write_in_place
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.reporting.progress import Progress

log = logging.getLogger(__name__)

QUIET_S = 25.0
"""The sweep hears from a server more often than this. When it has not, the directory is read, to learn why."""
SILENCE_S = 5.0
"""While something is being sent or fetched, so long with no answer at all means that the network is gone."""
PROBE_PAUSE_S = 5.0
BEAT_S, SILENT_S, LOST_S = 10.0, 30.0, 60.0
"""The file is written this often. It is not believed once it, or the last contact in it, is this old."""
LOOKING = "it is looking for changes"
_NO_ANSWER = "the servers do not answer"
_FILE, _FILE_BYTES, _CAUSE_LETTERS = "health.json", 2048, 300


class State(enum.StrEnum):
    SYNCED = "synced"
    BEHIND = "behind"
    OFFLINE = "offline"
    REFUSED = "refused"
    PAUSED = "paused"


class Health(msgspec.Struct, frozen=True):
    state: State = State.SYNCED
    """As far as the folder as a whole goes."""
    cause: str = ""
    contact_s: int = 0
    checked_s: int = 0
    time_s: int = 0
    swept_s: int = 0
    progress: Progress = Progress()


def read_health(top: Path, *, running: bool) -> Health:
    health = Health()
    with suppress(OSError, msgspec.DecodeError):
        health = msgspec.json.decode((top / OWN_FOLDER / _FILE).read_bytes(), type=Health)
    if running and abs(time.time() - health.time_s) > SILENT_S:
        cause = "the process that syncs it has stopped reporting; it may be paused, or the disk full"
        return msgspec.structs.replace(health, state=State.BEHIND, cause=cause)
    if running and not health.cause and time.time() - health.contact_s > LOST_S:
        return msgspec.structs.replace(health, state=State.OFFLINE, cause=_NO_ANSWER)
    return health


class Pulse:
    """The process's side of it. Times are by the wall clock, which goes on while a laptop sleeps."""

    def __init__(self, top: Path) -> None:
        self._path = top / OWN_FOLDER / _FILE
        self.logs = False
        """Whether it says when something goes wrong, as a process that goes on running must."""
        self.health = read_health(top, running=False)
        self.error: TenfoldError | None = None
        """Why the last attempt to reach the grid failed, if it did."""
        self.progress = Progress()
        self.swept_s = 0.0
        """Every file on the grid has been checked since then."""
        self._contact_s, self._round_s = float(self.health.contact_s), 0.0

    def heard(self) -> None:
        self._contact_s, self.error = time.time(), None

    def begin_round(self) -> None:
        """Of the sweep through all files. It counts only if the grid stays in reach until it ends."""
        self._round_s = 0.0 if self.error else time.time()

    def spoil_round(self) -> None:
        self._round_s = 0.0

    def end_round(self) -> None:
        self.swept_s = max(self.swept_s, self._round_s)

    async def keep_contact(
        self,
        directory: File,
        is_at_work: Callable[[], bool],
        answered_at: Callable[[], float],
        can_connect: Callable[[], bool],
    ) -> None:
        """`answered_at` is when any server last answered anything. A line that is only slow keeps that moving."""

        async def notice_silence() -> None:
            while True:
                before = answered_at()
                await asyncio.sleep(SILENCE_S)
                if answered_at() == before:
                    self.error, self._round_s = self.error or UnavailableError(_NO_ANSWER), 0.0

        while True:
            before = answered_at()
            await asyncio.sleep(PROBE_PAUSE_S if self.error else 1)
            is_silent = is_at_work() and answered_at() == before
            if is_silent and not can_connect():
                self.error, self._round_s = self.error or UnavailableError(_NO_ANSWER), 0.0
            if is_silent or abs(time.time() - self._contact_s) > (SILENCE_S if is_at_work() else QUIET_S):
                try:
                    await until_one_ends(directory.stat(), notice_silence())
                    self.heard()
                except TenfoldError as error:
                    self.error, self._round_s = error, 0.0

    def beat(self, error: TenfoldError | None = None, behind: str = "", scanned_s: float = 0) -> None:
        """`scanned_s` is when the last full scan of the folder began."""
        error, was = self.error or error, self.health
        cause = printable(str(error or behind))[:_CAUSE_LETTERS]
        state = state_of(error) if error else State.BEHIND if behind else State.SYNCED
        checked_s = int(min(self.swept_s, scanned_s)) or was.checked_s
        now = Health(
            state,
            cause,
            int(self._contact_s),
            checked_s,
            int(time.time()),
            int(self.swept_s) or was.swept_s,
            self.progress,
        )
        if (
            msgspec.structs.replace(now, contact_s=was.contact_s, time_s=was.time_s) != was
            or abs(now.time_s - was.time_s) >= BEAT_S
        ):
            if cause not in (was.cause, "", LOOKING) and self.logs:
                log.warning("%s: %s", state, cause)
            self.health = now
            with suppress(OSError):
                write_in_place(self._path, msgspec.json.encode(now).ljust(_FILE_BYTES))


def state_of(error: TenfoldError) -> State:
    if isinstance(error, PausedError):
        return State.PAUSED
    if isinstance(error, RefusedError | NotFoundError):
        return State.REFUSED
    return State.OFFLINE if isinstance(error, UnavailableError) else State.BEHIND


def printable(text: str) -> str:
    """A local name may be bytes that are not UTF-8."""
    return text.encode(errors="backslashreplace").decode()
