"""Telling the repeat of a `cp -r SOURCE NEW` from a copy into a directory that was there before.

The first run makes NEW, so the same words would then mean NEW/SOURCE. Until a run has got to its end, a note in the
device folder says which directory it made. Another one that has the same path is no repeat. A run can die between
making NEW and that note, so an earlier one has just the words of the command. It holds only for an empty directory,
so one that comes with its content is noted before it has the name.
"""

import os
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

from tenfold.cli.ends import End, GridEnd
from tenfold.client.local.tickets import ticket_name
from tenfold.errors import BadInputError, RefusedError, UnavailableError
from tenfold.format.caps import Cap
from tenfold.frontends.sync.disk.system import identity_at


class UnfinishedCopy:
    def __init__(
        self, folder: Path, source: str, place: str, target: End, last_steps: list[Callable[[], None]]
    ) -> None:
        self._folder, self._source, self._place, self._target = folder, source, place, target
        self._last_steps = last_steps

    async def is_noted(self) -> bool:
        if not (note := await self._note()):
            return False
        return note.exists() or (self._note_for(self._place).exists() and not await self._target.children())

    @asynccontextmanager
    async def making(self) -> AsyncIterator[None]:
        """For the block that makes NEW."""
        with suppress(OSError):  # The folder may be read-only.
            self._note_for(self._place).touch(0o600)
        try:
            yield
        except (OSError, BadInputError, RefusedError, UnavailableError):  # Nothing was made.
            await self._note_made()
            raise
        await self._note_made()

    def note_coming(self, made: Cap) -> None:
        with suppress(OSError):
            self._note_for(made.index.hex()).touch(0o600)

    async def forget(self) -> None:
        """Closing the connection takes a while, and a command that is stopped then has not got to its end."""
        with suppress(OSError):
            if note := await self._note():
                self._last_steps.append(partial(_remove, note))

    async def _note_made(self) -> None:
        with suppress(OSError):
            if note := await self._note():
                note.touch(0o600)
            self._note_for(self._place).unlink()

    async def _note(self) -> Path | None:
        target = self._target
        if not await target.is_directory():
            return None
        made = (
            target.file.cap.index.hex() if isinstance(target, GridEnd) else identity_at(os.path.realpath(target.label))
        )
        return self._note_for(f"{made}")

    def _note_for(self, target: str) -> Path:
        return self._folder / (ticket_name(self._folder, os.fsencode(f"{target}\0{self._source}")) + ".copying")


def _remove(note: Path) -> None:
    with suppress(OSError):
        note.unlink()
