"""Telling the repeat of a `cp -r SOURCE NEW` from a copy into a directory that was there before.

The first run makes NEW, so the same words would then mean NEW/SOURCE. Until a run has got to its end, a note in the
device folder says which directory it made. Another one that has the same path is no repeat.
"""

import os
from contextlib import suppress
from pathlib import Path

from tenfold.cli.ends import End, GridEnd
from tenfold.client.local.tickets import ticket_name
from tenfold.frontends.sync.system import identity_at


class UnfinishedCopy:
    def __init__(self, folder: Path, source: str, target: End) -> None:
        self._folder, self._source, self._target = folder, source, target

    async def is_noted(self) -> bool:
        return bool((note := await self._note()) and note.exists())

    async def note(self) -> None:
        with suppress(OSError):  # The folder may be read-only.
            if note := await self._note():
                note.touch(0o600)

    async def forget(self) -> None:
        with suppress(OSError):
            if note := await self._note():
                note.unlink()

    async def _note(self) -> Path | None:
        target = self._target
        if not await target.is_directory():
            return None
        made = (
            target.file.cap.index.hex() if isinstance(target, GridEnd) else identity_at(os.path.realpath(target.label))
        )
        return self._folder / (ticket_name(self._folder, os.fsencode(f"{made}\0{self._source}")) + ".copying")
