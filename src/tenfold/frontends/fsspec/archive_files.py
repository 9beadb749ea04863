"""The file under a ZIP archive. It is collected on this device and saved as one version, so the grid's is always valid.

A program may `close` an archive, and then hears of any failure. Otherwise it is finished *late*: when it is collected,
or at exit. Nothing then tells a finished archive from an abandoned one, so it replaces no save that came after it.
"""

import asyncio
import copy
import io
import itertools
import os
import shutil
import sys
import warnings
import weakref
from collections.abc import Callable
from contextlib import closing, suppress
from typing import IO, Any
from zipfile import ZipFile, ZipInfo, is_zipfile

from fsspec.core import OpenFile

from tenfold.client.api.blocking import File, GridPath
from tenfold.client.directory.errors import EntryExistsError, PathError
from tenfold.client.directory.names import conflict_name
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import Data
from tenfold.client.read.snapshot import Stat
from tenfold.errors import BadInputError, ConflictError, NotFoundError, UnavailableError
from tenfold.frontends.streams import Reader, Replacement, is_new_failure, reader_at

_MEMBER_START = b"PK\x03\x04"
_CHANGED = "the archive has been replaced since this program opened it"

_turns = itertools.count(1)
_unsaved: set["ArchiveFile"] = set()
"""Holding them keeps the garbage collector from finalizing one before its archive."""
_turn_of: dict[str, int] = {}
"""By version, the `_turn` of each whole archive that this program saved while it had others open."""


class ArchiveFile(Replacement):
    """For mode `w`. `put` takes a whole content, and "create" or "overwrite". `after_save` is for the caches."""

    def __init__(self, place: GridPath, put: Callable[[Data, str], None], after_save: Callable[[], None]) -> None:
        self._place, self._put, self._after_save = place, put, after_save
        self._name = place if place.twin.names else None
        """What a conflict copy goes beside. A bare cap has no room for one."""
        self._turn = 0
        """Where its last member comes among those of all this program's archives."""
        self._is_late = self._is_suspect = False
        self._base = self._begin()
        super().__init__(self._send, place.twin.grid.folder)
        _unsaved.add(self)

    def _begin(self) -> Stat | None:
        with suppress(UnavailableError):  # A file that cannot be read can still be replaced.
            return self._current()[1]
        return None

    def _current(self) -> tuple[File, Stat] | tuple[None, None]:
        """An exception from the loop would be in a cycle with its callers' frames, and so keep the archive alive."""

        async def look() -> tuple[File, Stat] | tuple[None, None]:
            try:
                file = await self._place.twin.open()
                return File(self._place.thread, file), await file.stat()
            except (PathError, NotFoundError):
                return None, None

        return self._place.thread.run(look)

    def belong_to(self, opener: OpenFile) -> None:
        """The opener keeps the exception that is being handled, since its frames may hold the archive."""
        opener.earlier_exception, self._earlier_exception = self._earlier_exception, None
        self._opener = weakref.ref(opener)

    def _new_failure(self) -> BaseException | None:
        """What is being handled while the garbage collector frees a cycle is unrelated."""
        opener = self._opener()
        return sys.exception() if opener and is_new_failure(sys.exception(), opener.earlier_exception) else None

    def write(self, data: Any) -> int:
        if isinstance(data, bytes) and data.startswith(_MEMBER_START):
            self._turn, self._is_suspect = next(_turns), False
        return super().write(data)

    def take_back(self, archive: ZipFile) -> None:
        """Removes the last member, which has failed. So has the whole, unless the program goes on or closes it."""
        archive.start_dir = archive.filelist.pop().header_offset
        archive.NameToInfo = {member.filename: member for member in archive.filelist}
        self.truncate(archive.start_dir)
        self._is_suspect = True
        if not archive.filelist:
            self._turn = 0

    def is_on_own_loop(self) -> bool:
        with suppress(RuntimeError):
            return asyncio.get_running_loop() is self._place.thread.loop
        return False

    def end_late(self) -> Callable[[], None]:
        """Closes it, and returns what saves it. An exception that is being handled may or may not be the writer's."""
        self._is_late = True
        self._is_suspect |= self._new_failure() is not None and not self.is_on_own_loop()
        io.BufferedIOBase.close(self)
        return self.commit

    def discard(self) -> None:
        super().discard()
        self._release()

    def close(self) -> None:
        """`Replacement` tells only the first caller of a failure, which here may have been the block of a member."""
        if not self.closed and self._new_failure():
            self._failure = BadInputError("the archive was not saved, because writing it had failed")
        super().close()

    def check_saved(self) -> None:
        if self._failure and not self._new_failure():
            raise self._failure

    def commit(self) -> None:
        try:
            super().commit()
        finally:
            self._release()

    def _release(self) -> None:
        _unsaved.discard(self)
        if not _unsaved:
            _turn_of.clear()

    def _send(self, content: IO[bytes]) -> None:
        try:
            self._send_content(content)
        except ConflictError as conflict:
            if not (self._is_late and self._name):
                raise
            self._failure = conflict
            if self._turn and not self._is_superseded(self._current()[1]):
                self._keep_copy(content, self._name)
        finally:
            self._after_save()

    def _send_content(self, content: IO[bytes]) -> None:
        file, current = self._current() if self._is_late else (None, None)
        if file and current:
            if self._is_suspect:
                raise ConflictError("the archive was never closed, and its writer may have failed")
            is_as_opened = self._base and current.is_as_at(self._base.version)
            others_turn = sys.maxsize if self._name else 0
            if not (is_as_opened or _turn_of.get(current.last_change, others_turn) <= self._turn):
                raise ConflictError(_CHANGED)
            file.replace(content, if_version=current.version)
        else:
            self._put(content, "overwrite")
        if len(_unsaved) > 1:
            with suppress(UnavailableError):
                if saved := self._current()[1]:
                    _turn_of[saved.last_change] = self._turn

    def _is_superseded(self, current: Stat | None) -> bool:
        """Whether this program has written the whole archive anew since, as a retry does."""
        return bool(current and _turn_of.get(current.last_change, 0) > self._turn)

    def _keep_copy(self, content: IO[bytes], beside: GridPath) -> None:
        name = conflict_name(beside.name, os.urandom(4))
        content.seek(0)
        (beside.parent / name).create(content)
        message = f"{self._failure}, so it was saved as {name!r}"
        warnings.warn(message, RuntimeWarning, stacklevel=1)


class Addition(ArchiveFile):
    """For mode `a`. It shows the version that was opened, up to where `zipfile` first writes: at the old index."""

    def _begin(self) -> Stat | None:
        self._old: Reader | None = None
        self._position = self._start = self._end = 0
        """What is collected stands for the bytes from `_start` to `_end`."""
        self._is_changed = False
        if self._place.find():
            (file := self._place.open()).cap.write_cap()
            self._old = reader_at(self._place, Reader, file)
            self._start = self._end = self._old.size
            self._place = GridPath(file.thread, self._place.twin.grid.path(file.cap))  # It may be moved meanwhile.
        return self._old.stat if self._old else None

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        position = offset + (0, self._position, self._end)[whence]
        if position < 0:
            raise io.UnsupportedOperation("cannot seek before the start of the file")
        self._position = position
        return position

    def read(self, size: int | None = -1) -> bytes:
        end = self._end if size is None or size < 0 else min(self._end, self._position + size)
        data = b""
        while self._old and self._position < min(end, self._start):
            self._old.seek(self._position)
            data += (part := self._old.read(min(end, self._start) - self._position))
            self._position += len(part)
        if self._position < end:
            super().seek(self._position - self._start)
            data += super().read(end - self._position)
            self._position = end
        return data

    read1 = read

    def write(self, data: Any) -> int:
        self._prepare_change(self._position)
        count = super().write(data)
        self._position += count
        self._end = max(self._end, self._position)
        return count

    def truncate(self, size: int | None = None) -> int:
        self._prepare_change(size := self._position if size is None else size)
        self._end = self._start + super().truncate(size - self._start)
        return self._end

    def _prepare_change(self, position: int) -> None:
        if self._failure:
            raise self._failure
        if not self._is_changed:
            self._is_changed, self._start = True, min(self._start, position)
            self._end = self._start
        if position < self._start:
            raise BadInputError("the members that an archive had cannot be changed in place")
        super().seek(position - self._start)

    def close(self) -> None:
        """As on a disk, the members so far are added even if the program is failing."""
        if not self.closed:
            self.commit()

    def _release(self) -> None:
        super()._release()
        if self._old:
            self._old.close()

    def _send_content(self, content: IO[bytes]) -> None:
        """If another program has added members meanwhile, these go after them."""
        if not self._is_changed or self._add(content):
            return
        with ZipFile(self) as own:
            known = {_identity(member) for member in own.infolist() if member.header_offset < self._start}
            names = {member.filename for member in self._members(own)}
            while True:
                with closing(_Retry(self._place, self._put, self._after_save)) as again:
                    if self._is_superseded(again._base) or (again._end and not is_zipfile(again)):
                        raise ConflictError(_CHANGED)
                    with ZipFile(again, "a") as newer:
                        clashes = [one for one in newer.infolist() if one.filename in names]
                        if (self._name or not self._is_late) and not known.issuperset(map(_identity, clashes)):
                            raise ConflictError("another program has added a member of the same name to the archive")
                        self._copy_members(own, newer)
                        if own.comment != self._old_comment():
                            newer.comment = own.comment
                    again._turn = self._turn
                    if not again._is_changed or again._add(again._content):
                        return

    def _add(self, content: IO[bytes]) -> bool:
        """False if the name no longer has the version that was opened."""
        file, current = self._current()
        content.seek(0)
        try:
            if not (self._base or file):
                self._put(content, "create")
                saved = self._current()[1] if len(_unsaved) > 1 else None
            elif self._base and file and current and current.is_as_at(self._base.version):
                saved = file.splice(self._start, current.size - self._start, content, if_version=current.version)
            else:
                return False
        except (ConflictError, EntryExistsError):
            if self._current()[1] == current:
                raise
            return False
        self._move_on_successors(current, saved)
        return True

    def _move_on_successors(self, old: Stat | None, new: Stat | None) -> None:
        """To an archive that this program has begun anew meanwhile, these members are no later save."""
        for other in list(_unsaved):
            if isinstance(other, Addition) or 0 < other._turn < self._turn:
                continue
            if old and other._base:
                is_same = old.is_as_at(other._base.version)
            else:
                is_same = old is other._base and other._place.twin.names == self._place.twin.names
            if is_same:
                other._base = new

    def _old_comment(self) -> bytes:
        if not (self._old and is_zipfile(self._old)):
            return b""
        with ZipFile(self._old) as old:
            return old.comment

    def _members(self, own: ZipFile) -> list[ZipInfo]:
        return [member for member in own.infolist() if member.header_offset >= self._start]

    def _copy_members(self, own: ZipFile, target: ZipFile) -> None:
        for member in self._members(own):
            with own.open(member) as data, target.open(copy.copy(member), "w") as out:
                shutil.copyfileobj(data, out)

    def _keep_copy(self, content: IO[bytes], beside: GridPath) -> None:
        """It has only the new members."""
        with scratch_file(self._place.twin.grid.folder) as part:
            with ZipFile(self) as own, ZipFile(part, "w") as target:
                self._copy_members(own, target)
            super()._keep_copy(part, beside)


class _Retry(Addition):
    """Only `_add` sends it."""

    def close(self) -> None:
        self.discard()


def _identity(member: ZipInfo) -> tuple[str, int]:
    return member.filename, member.CRC
