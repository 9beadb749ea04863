"""Changing the local folder without ever destroying what a program has written.

Nothing is overwritten or deleted in place. The old file is renamed into the folder's own directory, and is deleted
from there only once no program has it open and it is seen to hold what was last synced. If a program got a write in
after all, the file comes back under a conflict name. If the grid cannot give it back, it goes to the bin.
"""

import getpass
import itertools
import os
import re
import socket
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from tenfold.base import system
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.names import MAX_NAME_BYTES
from tenfold.errors import BadInputError
from tenfold.frontends.sync.disk import databases
from tenfold.frontends.sync.disk.bin import Bin
from tenfold.frontends.sync.disk.content import ChangedError, stamp_of
from tenfold.frontends.sync.disk.identities import Identities
from tenfold.frontends.sync.disk.replaced import Replaced
from tenfold.frontends.sync.disk.spares import LAST_COPY, Backing, Spares
from tenfold.frontends.sync.disk.system import exchange, holding_off_writers, is_open, is_open_for_writing, rename_new
from tenfold.frontends.sync.leaving_out.ignoring import HANDED_OVER, OWN_FOLDER
from tenfold.frontends.sync.memory.copies import MissingError, Origin, check_not_bare
from tenfold.frontends.sync.memory.record import RECORD_FILE, Record
from tenfold.frontends.sync.trees import Local

LOCK_FILE = "lock"


class Folder:
    """Its database is inside it, so the two are unmounted, copied and restored together.

    The device's `home` has only what `copies.py` needs to notice a bare mount point or a restore.
    """

    def __init__(self, top: Path, home: Path | None, member: str = "") -> None:
        check_not_bare(top, home)
        top = Path(os.path.realpath(top))  # It may have been moved since the start, with a symlink left in its place.
        self._member = member
        self.top, self.own = top, top / OWN_FOLDER
        self._incoming = self.own / "incoming"
        with ExitStack() as stack:
            self.own.mkdir(0o700, parents=True, exist_ok=True)
            self._lock = stack.enter_context(open(self.own / LOCK_FILE, "ab"))
            try:
                system.lock_or_raise(self._lock.fileno())
            except OSError:
                raise BadInputError(f"{top} is already being synced by another process") from None
            (self.own / HANDED_OVER).unlink(missing_ok=True)
            self.record = Record(self.own / RECORD_FILE)
            stack.callback(self.record.close)
            self._incoming.mkdir(exist_ok=True)
            self.bin = Bin(top)
            self.spares = Spares(self.own, self.record, self.bin)
            self.replaced = Replaced(
                self.own / "replaced", self.record, self.spares, self.is_being_written, self.set_aside
            )
            for unfinished in self._incoming.iterdir():
                unfinished.unlink()
            (ignore := self.own / ".gitignore").write_text("*\n")
            # Network disks say of every file that it is open.
            self._tells_writers = is_open_for_writing(str(ignore)) is False
            self.keeps_ctime = _keeps_ctime(ignore)
            self.identities = Identities(self.own, keeps_ctime=self.keeps_ctime)
            self.origin = Origin(top, self.own / LOCK_FILE, self.record, home, keeps_ctime=self.keeps_ctime)
            self.close = stack.pop_all().close

    def check_present(self) -> None:
        """Raises unless this is still the folder that was opened, with the same record."""
        with suppress(OSError):
            if os.path.samestat(os.stat(self.own / LOCK_FILE), os.fstat(self._lock.fileno())):
                return self.origin.check()
        raise MissingError(self.top)

    def is_being_written(self, place: str) -> bool | None:
        """None if the system does not tell, as on macOS, on a network disk, or of another user's file."""
        return is_open_for_writing(place) if self._tells_writers else None

    def check_no_database_in_use(self, place: str) -> None:
        if databases.is_in_use(place):
            raise ChangedError(databases.IN_USE)
        # A program that has opened it, and not yet locked it, would begin its log under the old name.
        if (
            databases.is_in_wal_mode(place)
            and self.is_being_written(place) is None
            and self.own not in Path(place).parents
        ):
            raise PathError(
                "it is an SQLite database in WAL mode, and the system does not tell whether it is open (as on macOS, on"
                " network disks, and of another user's file); close its programs, and rename or delete it yourself"
            )

    def check_free(self, place: str, seen: Local) -> None:
        """Raises unless the file is as it was seen, and no program is at work on it."""
        self.check_no_database_in_use(place)
        if self.is_being_written(place):
            raise ChangedError("a program has it open for writing, and it waits until that has closed it")
        if self._tells_writers and databases.is_database(place) and is_open(place):  # Between queries it has no lock.
            raise ChangedError(databases.IN_USE)
        if stamp_of(os.lstat(place)) != seen.stamp:
            raise ChangedError

    def new_incoming(self) -> str:
        """A place for a file while it is being fetched."""
        return str(self._incoming / os.urandom(8).hex())

    def add(self, source: str, place: str) -> None:
        """Renames something to a name that is free."""
        databases.check_no_stray_log(place)
        if source != place and source.lower() == place.lower() and not _is_listed(place):
            return os.rename(source, place)  # On a disk that ignores case, it has the new name already.
        self._rename(source, place)

    def replace(
        self, place: str, seen: Local, incoming: str | None = None, digest: bytes = b"", *, backing: Backing = LAST_COPY
    ) -> None:
        """Removes the file that was `seen`, and puts the `incoming` one with this digest in its place.

        What becomes of the old file depends on its `backing`.
        """
        self.check_free(place, seen)
        digests = [seen.content, digest] if incoming else [seen.content]
        kept = self.replaced.place_for(place, digests, is_last=backing.is_last, twin=backing.twin)
        if incoming:
            os.rename(incoming, kept)
            with self._watching_database(place) as is_opened:
                if exchange(str(kept), place):
                    if is_opened() and exchange(str(kept), place):
                        raise ChangedError(databases.IN_USE)
                    return
            os.rename(kept, incoming)
        self._rename(place, str(kept))
        if incoming:
            rename_new(incoming, place)

    def set_aside(self, source: str, place: str | None = None) -> str:
        """Renames something to the conflict name for `place`, or for its own. Returns its new place."""
        directory, name = os.path.split(place or source)
        for number in itertools.count(1):
            with suppress(FileExistsError):
                self._rename(source, target := os.path.join(directory, conflict_name(name, self._member, number)))
                break
        return target

    def _rename(self, source: str, target: str) -> None:
        with self._watching_database(source) as is_opened:
            rename_new(source, target)
            if is_opened():
                rename_new(target, source)
                raise ChangedError(databases.IN_USE)

    @contextmanager
    def _watching_database(self, place: str) -> Iterator[Callable[[], bool]]:
        """Around a change of its name. Gives a test for whether a program has just opened it, and is held up.

        It must then get its name back, since that program will look for its log under that.
        """
        with ExitStack() as stack:
            is_opened: Callable[[], bool] = bool
            if databases.is_database(place):
                try:
                    is_opened = stack.enter_context(holding_off_writers(place)) if self._tells_writers else is_opened
                except BlockingIOError:
                    raise ChangedError(databases.IN_USE) from None
                except PermissionError:  # It is another user's.
                    pass
                self.check_no_database_in_use(place)
            yield is_opened


def conflict_maker(member: str) -> str:
    """How a conflict name calls this device. One that joined before 0.6.0 knows no `member`."""
    user = "someone"
    with suppress(OSError, KeyError, ImportError):  # A container's user may have no name.
        user = getpass.getuser()
    return re.sub(r"[^\w -]", "_", f"{(member or user)[:20]} on {socket.gethostname().partition('.')[0][:20]}")


def conflict_name(name: str, member: str, number: int = 1) -> str:
    """It keeps the ending, so that the same program opens it."""
    who = conflict_maker(member)
    stem, ending = os.path.splitext(name)
    stem, ending = (stem, ending) if len(ending) <= 16 and ")" not in ending else (name, "")
    tail = f" (conflict from {who} {time.strftime('%Y-%m-%d %H.%M.%S')}{f' {number}' * (number > 1)}){ending}"
    return stem.encode()[: MAX_NAME_BYTES - len(tail.encode())].decode(errors="ignore") + tail


def _keeps_ctime(probe: Path) -> bool:
    """Whether a stamp changes even if a program puts the file's time back. FAT and Windows have no time for that."""
    with suppress(OSError):
        os.utime(probe, (10**9, 10**9))
        return sys.platform != "win32" and probe.stat().st_ctime != probe.stat().st_mtime
    return True


def _is_listed(place: str) -> bool:
    directory, name = os.path.split(place)
    return name in os.listdir(directory)
