"""Spare copies: old files that the folder keeps although the grid had them when they went.

Those that were in a trash lie out of sight, in case that is emptied. Those that only another member could get back lie
in the bin. The record has a note on each, and `acting/binning.py` decides what becomes of them.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from tenfold.frontends.sync.disk.bin import Bin
from tenfold.frontends.sync.memory.record import Record

_NOTE = "spare "


class Twin(msgspec.Struct, frozen=True, array_like=True):
    """The version on the grid of which an old file is a copy."""

    identity: str
    version: bytes
    since_s: int
    """When the folder removed or replaced the file."""


class Backing(NamedTuple):
    """What the grid has of a file that the folder is about to remove or replace."""

    is_last: bool
    """This member cannot get it back, so it goes to the bin."""
    twin: Twin | None = None
    """If it is to be a spare copy."""


LAST_COPY, NEEDLESS = Backing(is_last=True), Backing(is_last=False)


class Spare(msgspec.Struct, frozen=True, array_like=True):
    file: bytes
    """From the folder's own directory."""
    place: bytes
    """Where it was, from the top of the folder."""
    twin: Twin
    size: int
    mtime_ns: int
    is_binned: bool


class Spares:
    def __init__(self, own: Path, record: Record, last_copies: Bin) -> None:
        self._own, self._directory, self._record, self._bin = own, own / "spare", record, last_copies
        noted = (raw for key, raw in record.notes.items() if key.startswith(_NOTE))
        spares = (msgspec.msgpack.decode(raw, type=Spare) for raw in noted)
        self.by_file = {spare.file: spare for spare in sorted(spares, key=lambda spare: spare.twin.since_s)}
        """The oldest first."""
        self.size_bytes = sum(spare.size for spare in self.by_file.values())
        for file in self._directory.iterdir() if self._directory.is_dir() else ():
            if self._name(file) not in self.by_file:  # A power cut has lost its note.
                with suppress(OSError):
                    last_copies.take(file, "recovered", was_replaced=False)

    def hide(self, file: Path, place: bytes, twin: Twin) -> None:
        self._directory.mkdir(exist_ok=True)
        target = self._directory / os.urandom(8).hex()
        self._note(target, file.lstat(), place, twin, is_binned=False)
        file.rename(target)

    def put_in_bin(self, file: Path, place: bytes, twin: Twin | None, *, was_replaced: bool) -> None:
        """Without a twin it is a last copy."""
        target = self._bin.take(file, os.fsdecode(place), was_replaced=was_replaced)
        if earlier := self.by_file.get(self._name(target)):
            self._forget(earlier)
        if twin:
            self._note(target, target.lstat(), place, twin, is_binned=True)

    def keep(self, spare: Spare) -> None:
        """It has become a last copy."""
        if not spare.is_binned and (file := self._untouched(spare)):
            self.put_in_bin(file, spare.place, None, was_replaced=False)
        self._forget(spare)

    def erase(self, spare: Spare) -> None:
        if file := self._untouched(spare):
            self._bin.erase(file) if spare.is_binned else file.unlink()
        self._forget(spare)

    def _untouched(self, spare: Spare) -> Path | None:
        """Its file, unless the member has taken or changed that. A hidden one is the folder's alone."""
        with suppress(FileNotFoundError, NotADirectoryError):
            found = (file := self._own / os.fsdecode(spare.file)).lstat()
            is_same = not spare.is_binned or (found.st_size, found.st_mtime_ns) == (spare.size, spare.mtime_ns)
            return file if is_same and self.by_file.get(spare.file) is spare else None
        return None

    def _note(self, file: Path, found: os.stat_result, place: bytes, twin: Twin, *, is_binned: bool) -> None:
        spare = Spare(self._name(file), place, twin, found.st_size, found.st_mtime_ns, is_binned)
        self._record.note(_NOTE + spare.file.hex(), msgspec.msgpack.encode(spare))
        self.by_file[spare.file] = spare
        self.size_bytes += spare.size

    def _forget(self, spare: Spare) -> None:
        if self.by_file.get(spare.file) is spare:
            del self.by_file[spare.file]
            self.size_bytes -= spare.size
            self._record.note(_NOTE + spare.file.hex(), None)

    def _name(self, file: Path) -> bytes:
        return os.fsencode(file.relative_to(self._own))
