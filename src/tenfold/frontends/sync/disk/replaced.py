"""Files that the folder has replaced or removed, kept until it is sure that no program wrote to them.

A last copy then goes to the bin. One that the grid may yet lose becomes a spare copy, and any other is deleted.
"""

import asyncio
import hashlib
import math
import os
import shutil
import stat
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.frontends.sync.disk.content import digest_of, stamp_of
from tenfold.frontends.sync.disk.spares import Spares, Twin
from tenfold.frontends.sync.disk.system import make_durable, uptime_s
from tenfold.frontends.sync.memory.record import Record

LINGER_S = 0.25
"""How long a replaced file is kept for a program that was opening it at that very moment."""
UNSURE_S = 30 * 86400
"""How long one is kept that may be open, for all the system tells, unless the machine restarts before that."""
_LAST = "-last"
"""How the name of a last copy ends."""


class _Note(msgspec.Struct, array_like=True):
    place: bytes
    """Where it was, from the top of the folder."""
    spare: list[bytes]
    """The digests of contents that the grid has had. The file's name has them too, as a power cut may lose the note."""
    twin: Twin | None = None


class Replaced:
    """`rescue` gives a file the conflict name for a place, and returns that."""

    def __init__(
        self,
        directory: Path,
        record: Record,
        spares: Spares,
        is_being_written: Callable[[str], bool | None],
        rescue: Callable[[str, str], str],
    ) -> None:
        self._top, self._directory, self._record = directory.parent.parent, directory, record
        self._spares, self._is_being_written, self._rescue = spares, is_being_written, rescue
        self._lingering: dict[str, float] = {}
        self._unchanged: dict[str, str] = {}
        """By name, the stamps with which those that may be open were seen to hold nothing new."""
        directory.mkdir(exist_ok=True)

    @property
    def is_lingering(self) -> bool:
        return system.now() < max(self._lingering.values(), default=0)

    def place_for(self, place: str, spare: list[bytes], *, is_last: bool = False, twin: Twin | None = None) -> Path:
        """Where the file from `place` is to go. It can be deleted from there if it has one of these digests."""
        name = "-".join([os.urandom(8).hex(), *map(_short, spare)]) + _LAST * is_last
        note = _Note(os.fsencode(os.path.relpath(place, self._top)), spare, twin)
        self._record.note(name, msgspec.msgpack.encode(note))
        self._lingering[name] = system.now() + LINGER_S
        return self._directory / name

    @contextmanager
    def holding(self, file: str, place: str) -> Iterator[str]:
        """Takes a file in, and gives its new place. Unless the block deletes it, it comes back as a conflict copy."""
        os.rename(file, kept := self.place_for(place, []))
        self._lingering[kept.name] = math.inf
        try:
            yield str(kept)
        finally:
            del self._lingering[kept.name]
            if not kept.exists():
                self._record.note(kept.name, None)

    async def clear(self) -> list[str]:
        """Returns the places of the files that came back. One that fails is tried again, and holds up no other."""
        rescued = []
        for kept in self._directory.iterdir():
            with suppress(OSError):
                if system.now() >= self._lingering.get(kept.name, 0) and (place := await self._clear(kept)):
                    rescued.append(place)
        return rescued

    async def _clear(self, kept: Path) -> str:
        found, rescued = kept.lstat(), ""
        if is_open := (is_file := stat.S_ISREG(found.st_mode)) and self._is_being_written(str(kept)):
            return ""
        may_be_open = is_open is None and time.time() - found.st_ctime < min(UNSURE_S, uptime_s())
        if may_be_open and self._unchanged.get(kept.name) == stamp_of(found):
            return ""
        note = self._record.notes.get(kept.name)
        was = msgspec.msgpack.decode(note, type=_Note) if note else _Note(b"recovered", [])
        spare = {*kept.name.split("-"), *map(_short, was.spare)}
        if not (is_file and _short(await asyncio.to_thread(digest_of, str(kept), found.st_size)) in spare):
            place = self._top / os.fsdecode(was.place)
            is_there = place.parent.is_dir() and place.parent.resolve() == place.parent  # No symlink is followed.
            can_take_it = is_there and os.access(place.parent, os.W_OK | os.X_OK)
            rescued = self._rescue(str(kept), str(place if can_take_it else self._top / place.name))
        elif may_be_open or stamp_of(kept.lstat()) != stamp_of(found):
            if may_be_open and kept.name.endswith(_LAST):
                await self._copy_to_bin(kept, was)
            else:
                self._unchanged[kept.name] = stamp_of(found)
            return ""
        elif kept.name.endswith(_LAST):
            self._put_in_bin(kept, was)
        elif was.twin:
            self._spares.hide(kept, was.place, was.twin)
        else:
            kept.unlink()
        self._record.note(kept.name, None)
        self._lingering.pop(kept.name, None)
        self._unchanged.pop(kept.name, None)
        return rescued

    def _put_in_bin(self, file: Path, was: _Note) -> None:
        self._spares.put_in_bin(file, was.place, was.twin, was_replaced=len(was.spare) > 1)

    async def _copy_to_bin(self, kept: Path, was: _Note) -> None:
        """One that may be open stays here for weeks, where the member would not find it."""
        copy = self._directory.with_name("incoming") / kept.name
        try:
            await asyncio.to_thread(shutil.copy2, kept, copy)
            await asyncio.to_thread(make_durable, [str(copy)])
            self._put_in_bin(copy, was)
        finally:
            copy.unlink(missing_ok=True)
        self._record.note(name := kept.name.removesuffix(_LAST), msgspec.msgpack.encode(_Note(was.place, was.spare)))
        kept.rename(kept.with_name(name))
        self._record.note(kept.name, None)
        self._lingering.pop(kept.name, None)


def _short(digest: bytes) -> str:
    return hashlib.sha256(digest).hexdigest()[:32]
