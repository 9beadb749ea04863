"""Changing the local folder without ever destroying what a program has written.

Nothing is overwritten or deleted in place. The old file is renamed into the folder's own directory, and is deleted
from there only once no program has it open and it is seen to hold what was last synced. If a program got a write in
after all, the file comes back under a conflict name.
"""

import asyncio
import getpass
import hashlib
import itertools
import os
import re
import socket
import stat
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.client.directory.names import MAX_NAME_BYTES
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.sync import databases
from tenfold.frontends.sync.content import ChangedError, digest_of, stamp_of
from tenfold.frontends.sync.ignoring import OWN_FOLDER
from tenfold.frontends.sync.record import Record
from tenfold.frontends.sync.system import exchange, identity_of, is_open_for_writing, rename_new
from tenfold.frontends.sync.trees import Local

LOCK_FILE = "lock"
CONFLICT = re.compile(r" \(conflict (from [^/]* \d{4}-\d\d-\d\d \d\d\.\d\d\.\d\d( \d+)?|[0-9a-f]{8})\)[^/]*$")
LINGER_S = 0.25
"""How long a replaced file is kept for a program that was opening it at that very moment."""


class MissingError(TenfoldError):
    def __init__(self, top: Path) -> None:
        super().__init__(
            f"{top} is missing, emptied or not mounted, so nothing is synced or deleted. "
            f"To fetch all its files again, make the folder {top / OWN_FOLDER}"
        )


class Replaced(msgspec.Struct, array_like=True):
    place: bytes
    """Where it was, from the top of the folder."""
    spare: list[bytes]
    """The digests of contents that the grid has had."""


class Folder:
    """Its database is inside it, so the two are unmounted, copied and restored together.

    The device's `home` remembers only that the folder was once synced, so that an empty mount point is not filled.
    """

    def __init__(self, top: Path, home: Path | None) -> None:
        self.top, self.own = top, top / OWN_FOLDER
        self._incoming, self._replaced = self.own / "incoming", self.own / "replaced"
        known = home and mark_of(top, home)
        if known and known.exists() and not (top.exists() and os.listdir(top)):
            raise MissingError(top)
        with ExitStack() as stack:
            self.own.mkdir(0o700, parents=True, exist_ok=True)
            self._lock = stack.enter_context(open(self.own / LOCK_FILE, "ab"))
            try:
                system.lock_or_raise(self._lock.fileno())
            except OSError:
                raise BadInputError(f"{top} is already being synced by another process") from None
            self.record = Record(self.own / "synced.db")
            stack.callback(self.record.close)
            self._incoming.mkdir(exist_ok=True)
            self._replaced.mkdir(exist_ok=True)
            for unfinished in self._incoming.iterdir():
                unfinished.unlink()
            (ignore := self.own / ".gitignore").write_text("*\n")
            # Network disks say of every file that it is open.
            self._tells_writers = not is_open_for_writing(str(ignore))
            if known:
                with suppress(OSError):  # A device's folder may be read-only.
                    known.parent.mkdir(0o700, exist_ok=True)
                    known.touch(0o600)
            self.close = stack.pop_all().close
        self.identity = identity_of(self._lock.name, os.fstat(self._lock.fileno())).encode()
        self._lingering: dict[str, float] = {}

    @property
    def is_lingering(self) -> bool:
        return system.now() < max(self._lingering.values(), default=0)

    def check_present(self) -> None:
        """Raises unless this is still the folder that was opened."""
        with suppress(OSError):
            if os.path.samestat(os.stat(self.own / LOCK_FILE), os.fstat(self._lock.fileno())):
                return
        raise MissingError(self.top)

    def is_being_written(self, place: str) -> bool:
        return self._tells_writers and is_open_for_writing(place)

    def check_no_database_in_use(self, place: str) -> None:
        if databases.is_in_use(place):
            raise ChangedError(databases.IN_USE)

    def check_free(self, place: str, seen: Local) -> None:
        """Raises unless the file is as it was seen, and no program is at work on it."""
        self.check_no_database_in_use(place)
        if self.is_being_written(place):
            raise ChangedError("a program has it open for writing, and it waits until that has closed it")
        if stamp_of(os.lstat(place)) != seen.stamp:
            raise ChangedError

    def new_incoming(self) -> str:
        """A place for a file while it is being fetched."""
        return str(self._incoming / os.urandom(8).hex())

    def add(self, source: str, place: str) -> None:
        """Renames something to a name that is free."""
        if source != place and source.lower() == place.lower() and not _is_listed(place):
            return os.rename(source, place)  # On a disk that ignores case, it has the new name already.
        rename_new(source, place)

    def replace(self, place: str, seen: Local, incoming: str | None = None, digest: bytes = b"") -> None:
        """Removes the file that was `seen`, and puts the `incoming` one with this digest in its place."""
        self.check_free(place, seen)
        kept = self._replaced / (name := os.urandom(8).hex())
        spare = [seen.content, digest] if incoming else [seen.content]
        self.record.note(name, msgspec.msgpack.encode(Replaced(os.fsencode(os.path.relpath(place, self.top)), spare)))
        self._lingering[name] = system.now() + LINGER_S
        if incoming:
            os.rename(incoming, kept)
            if exchange(str(kept), place):
                return
            os.rename(kept, incoming)
        os.rename(place, kept)
        if incoming:
            rename_new(incoming, place)

    def set_aside(self, source: str, place: str | None = None) -> str:
        """Renames something to the conflict name for `place`, or for its own. Returns its new place."""
        directory, name = os.path.split(place or source)
        for number in itertools.count(1):
            with suppress(FileExistsError):
                rename_new(source, target := os.path.join(directory, conflict_name(name, number)))
                break
        return target

    async def clear_replaced(self) -> list[str]:
        """Returns the places of the files that came back."""
        rescued = []
        for kept in self._replaced.iterdir():
            if system.now() < self._lingering.get(kept.name, 0) or self.is_being_written(str(kept)):
                continue
            note = self.record.notes.get(kept.name)
            was = msgspec.msgpack.decode(note, type=Replaced) if note else Replaced(b"recovered", [])
            found = kept.lstat()
            if (
                stat.S_ISREG(found.st_mode)
                and await asyncio.to_thread(digest_of, str(kept), found.st_size) in was.spare
            ):
                kept.unlink()
            else:
                place = self.top / os.fsdecode(was.place)
                is_there = place.parent.is_dir() and place.parent.resolve() == place.parent  # No symlink is followed.
                rescued.append(self.set_aside(str(kept), str(place if is_there else self.top / place.name)))
            self.record.note(kept.name, None)
            self._lingering.pop(kept.name, None)
        return rescued


def mark_of(top: Path, home: Path) -> Path:
    """The empty file that says that this device has synced this folder."""
    return home / "synced" / hashlib.sha256(os.fsencode(top)).hexdigest()


def conflict_name(name: str, number: int = 1) -> str:
    """It keeps the ending, so that the same program opens it."""
    user = "someone"
    with suppress(OSError, KeyError, ImportError):  # A container's user may have no name.
        user = getpass.getuser()
    who = re.sub(r"[^\w -]", "_", f"{user[:20]} on {socket.gethostname().partition('.')[0][:20]}")
    stem, ending = os.path.splitext(name)
    stem, ending = (stem, ending) if len(ending) <= 16 and ")" not in ending else (name, "")
    tail = f" (conflict from {who} {time.strftime('%Y-%m-%d %H.%M.%S')}{f' {number}' * (number > 1)}){ending}"
    return stem.encode()[: MAX_NAME_BYTES - len(tail.encode())].decode(errors="ignore") + tail


def _is_listed(place: str) -> bool:
    directory, name = os.path.split(place)
    return name in os.listdir(directory)
