"""Keeping a twin that may have been saved, when a save goes on from the other. `protocol/file/twins.py` says when.

Each is copied to a file of its own before the save is signed. Its key follows from the twin, so any device that has
to begin that save again finds the copy that is there.
"""

import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import TYPE_CHECKING

from tenfold.client.directory.errors import preparing
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError, NotFoundError, RefusedError
from tenfold.format.caps import Cap, ReadCap
from tenfold.format.conflicts import MAX_CONFLICTS, NAME_BYTES, cap_of, names_in
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

if TYPE_CHECKING:
    from tenfold.client.api.file import File

log = logging.getLogger(__name__)


class Conflicts:
    """Those of the file with this cap."""

    def __init__(self, cap: Cap, opener: Callable[[Cap], "File"]) -> None:
        self._cap = cap.write_cap()
        self._open = opener

    async def caps(self, names: Iterable[bytes]) -> list[Cap]:
        """Of those that are left. A directory's entries belong to the directory, so its conflicts can only be read."""
        caps: list[Cap] = []
        for file in map(self._file, names):
            with suppress(NotFoundError):
                await file.stat()
                caps.append(ReadCap(file.cap.read_cap().body, directory=True) if self._cap.directory else file.cap)
        return caps

    async def keep(self, twin: Snapshot, draft: Draft) -> None:
        """A deletion or a pointer has no content to keep."""
        if not (twin.header.deleted or twin.header.section(Tag.SUCCESSOR)):
            await self._add(twin.header.id[:NAME_BYTES], twin, draft)
            log.warning("two copies of a device saved this file at once; 'tenfold conflicts' lists the other version")

    async def take_over(self, old: Cap, last: Header, displaced: Iterable[Snapshot], draft: Draft) -> None:
        """From a file whose place this one takes: those that it lists, and the twins that its last save displaces."""
        for name in names_in(last.section(Tag.CONFLICTS)):
            with suppress(NotFoundError):
                async with self._open(cap_of(old.write_cap(), name)).snapshot() as kept:
                    await self._add(name, kept, draft)
        for twin in displaced:
            await self.keep(twin, draft)

    async def free(self, names: Iterable[bytes]) -> None:
        for name in names:
            await self._file(name).delete(missing_ok=True)

    def _file(self, name: bytes) -> "File":
        return self._open(cap_of(self._cap, name))

    async def _add(self, name: bytes, content: Snapshot, draft: Draft) -> None:
        async def fill(copy: Draft) -> None:
            if copy.size:
                raise FileExistsError
            await copy_content(content, copy)

        listed, file = draft.sections.get(Tag.CONFLICTS, b""), self._file(name)
        if name in names_in(listed):
            return
        if len(listed) >= MAX_CONFLICTS * NAME_BYTES:
            raise RefusedError(f"the file has {MAX_CONFLICTS} conflicts; 'tenfold conflicts --clear' removes them")
        try:
            with preparing(), suppress(FileExistsError, DeletedError), file.pinned(content):
                await file.create(b"", None, new_key=False)
                await file.commit(fill)
        except RefusedError as refusal:
            raise RefusedError(f"a conflicting version must be kept first, and was refused: {refusal}") from None
        draft.sections[Tag.CONFLICTS] = listed + name
