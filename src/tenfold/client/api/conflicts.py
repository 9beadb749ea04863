"""Keeping a twin that may have been saved, when a save goes on from the other. `protocol/file/twins.py` says when.

Each is copied to a file of its own before the save is signed. Its key follows from the twin, so any device that has
to begin that save again finds the copy that is there.
"""

import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

from tenfold.client.directory.errors import preparing
from tenfold.client.directory.shortages.overdraft import Sections, making, overdrawing
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError, NotFoundError, RefusedError, vouched
from tenfold.format.caps import Cap, ReadCap, WriteCap
from tenfold.format.conflicts import LIST_MARK, MAX_CONFLICTS, NAME_BYTES, cap_of, name_of_list, names_in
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

    async def caps(self, names: Sequence[bytes]) -> list[Cap]:
        """Of those that are left. A directory's entries belong to the directory, so its conflicts can only be read."""
        caps: list[Cap] = []
        for file in map(self._file, (await self.unfolded(names))[0]):
            with suppress(NotFoundError), vouched():
                await file.stat()
                caps.append(ReadCap(file.cap.read_cap().body, directory=True) if self._cap.directory else file.cap)
        return caps

    async def keep(self, twin: Snapshot, draft: Draft) -> None:
        """A deletion or a pointer has no content to keep."""
        has_content = not (twin.header.deleted or twin.header.section(Tag.SUCCESSOR))
        if has_content and await self._add(twin.header.id[:NAME_BYTES], twin, draft):
            log.warning("two copies of a device saved this file at once; 'tenfold conflicts' lists the other version")

    async def keep_base(self, draft: Draft) -> None:
        """For a save whose writer may never have seen the version that it changes."""
        if base := draft.snapshot:
            await self._add(base.header.id[:NAME_BYTES], base, draft)

    async def take_over(self, old: Cap, last: Header, displaced: Iterable[Snapshot], draft: Draft) -> None:
        """From a file whose place this one takes: those that it lists, and the twins that its last save displaces."""
        names, _ = await Conflicts(old, self._open).unfolded(names_in(last.section(Tag.CONFLICTS)))
        for name in names:
            with suppress(NotFoundError), vouched():
                async with self._open(cap_of(old.write_cap(), name)).snapshot() as kept:
                    await self._add(name, kept, draft)
        for twin in displaced:
            await self.keep(twin, draft)

    async def free(self, names: Sequence[bytes]) -> None:
        conflicts, lists = await self.unfolded(names)
        for name in *conflicts, *lists:
            await self._file(name).delete(missing_ok=True)

    async def unfolded(self, names: Sequence[bytes]) -> tuple[list[bytes], list[bytes]]:
        """The conflicts that a header's names stand for, and the files with the earlier lists. Both oldest first."""
        lists: list[bytes] = []
        with suppress(NotFoundError):
            while names and names[0].startswith(LIST_MARK):
                start = await self._file(names[0]).read(0, MAX_CONFLICTS * NAME_BYTES)
                if name_of_list(start) != names[0] or names[0] in lists:
                    break
                lists, names = [names[0], *lists], [*names_in(start), *names[1:]]
        return list(dict.fromkeys(names)), lists

    def _file(self, name: bytes) -> "File":
        return self._open(cap_of(self._cap, name))

    async def _add(self, name: bytes, content: Snapshot, draft: Draft) -> bool:
        """Returns whether the draft lists it. One that has been cleared is not listed again."""
        listed = draft.sections.get(Tag.CONFLICTS, b"")
        if name in names_in(listed):
            return True
        with self._file(name).pinned(content):
            if not await self._make(name, partial(copy_content, content)):
                return False
        if len(full := listed) >= MAX_CONFLICTS * NAME_BYTES:
            await self._make(listed := name_of_list(full), lambda empty: empty.write(0, full))
        draft.sections[Tag.CONFLICTS] = listed + name
        return True

    async def _make(self, name: bytes, fill: Callable[[Draft], Awaitable[None]]) -> bool:
        """Returns False if it has been deleted.

        A directory's conflict gets the overdraft, as its edits do. Making room for it would wait for this save.
        """

        async def fill_once(sections: Sections, copy: Draft) -> None:
            if copy.size:
                raise FileExistsError
            copy.sections |= sections
            await fill(copy)

        file = self._open(WriteCap(cap_of(self._cap, name).body, directory=self._cap.directory))
        try:
            with preparing(), suppress(FileExistsError):
                if self._cap.directory:
                    await making(lambda sections: file.create(b"", None, new_key=False, sections=sections))
                    await overdrawing(lambda sections: file.edit(partial(fill_once, sections)))
                else:
                    await file.create(b"", None, new_key=False)
                    await file.commit(partial(fill_once, {}))
        except DeletedError:
            return False
        except RefusedError as refusal:
            raise RefusedError(f"a conflicting version must be kept first, and was refused: {refusal}") from refusal
        return True
