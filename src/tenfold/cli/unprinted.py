"""Making a file that has no name, whose only key is the cap that the command prints.

The cap is kept in the device folder until it is printed, so that a command that is killed leaves no space behind that
nobody could free.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator
from contextlib import suppress
from pathlib import Path

from tenfold.client.api.grid import Grid
from tenfold.client.directory.chores import INTERRUPTED_S
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.rows import Presence, presence
from tenfold.client.directory.upkeep import STALLED_UPLOAD_S
from tenfold.client.local.source import Data, Progress
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format.caps import Cap, WriteCap, parse_cap
from tenfold.format.crypto import KEY_BYTES

SUFFIX = ".unprinted"


async def create_and_print(grid: Grid, data: Data, progress: Progress | None, *, directory: bool = False) -> None:
    assert grid.folder
    file = grid.file(WriteCap(os.urandom(KEY_BYTES), directory=directory))
    note = grid.folder / (file.cap.index[:8].hex() + SUFFIX)
    with suppress(OSError), open(note, "x", encoding="ascii", opener=_private) as out:  # The folder may be read-only.
        out.write(str(file.cap))
    try:
        with preparing():
            await file.create(data, progress, new_key=True)
        print(file.cap, flush=True)
    except TenfoldError:
        _forget(note)  # A creation that fails deletes what it has sent.
        raise
    except BaseException:
        with suppress(TenfoldError, TimeoutError):
            async with asyncio.timeout(INTERRUPTED_S):
                await file.delete(missing_ok=True)
            _forget(note)
        raise
    _forget(note)


async def unprinted_caps(grid: Grid) -> AsyncIterator[Cap]:
    """The caps that may never have been printed. Each is given until its file has been deleted."""
    for note in sorted(grid.folder.glob("*" + SUFFIX)) if grid.folder else ():
        with suppress(FileNotFoundError, BadInputError):
            cap = parse_cap(note.read_text("ascii", "replace"))
            found = await presence(grid.file(cap))
            if found is Presence.EXISTS:
                yield cap
            elif found is Presence.DELETED:
                await grid.file(cap).delete(missing_ok=True)  # The notice that frees its space may not have left.
                _forget(note)
            elif time.time() > note.stat().st_mtime + STALLED_UPLOAD_S:
                _forget(note)


def _private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def _forget(note: Path) -> None:
    with suppress(OSError):
        note.unlink()
