"""Keeping what was saved to a file after another had taken its name.

A replaced file's caps lead to it until its pointers have moved, and a device that dies can leave that for later. Edits
are confirmed meanwhile. So the rename notes the file's sequence number, and the save that ends the file, by deleting
it or making it a pointer, first copies any later version to a name beside the old one.

A replaced file's conflicts stay with it if it becomes a pointer, and go to its heir if it is deleted.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.entry import HIDDEN, Entry, Kind
from tenfold.client.directory.holder import Holder
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.rows import Rows
from tenfold.client.write import once
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import NotFoundError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Rescue:
    """Of one file. It is called with the draft of the save that would end the file, each time that is tried."""

    def __init__(self, holder: Holder, name: str, sequence: int) -> None:
        self._holder, self._name, self._sequence = holder, name.partition(HIDDEN)[0], sequence
        self._copy: Entry | None = None

    async def before_deleting(self, cap: WriteCap, draft: Draft) -> None:
        async def take_conflicts(last: Header, heir: Entry, into: Draft) -> None:
            await Conflicts(heir.write_cap, self._holder.session.file).take_over(cap, last, draft.displaced, into)

        await self(draft)
        if (version := draft.snapshot) and (version.stat.conflicts or draft.displaced):
            await self._edit_heir(version.header, partial(take_conflicts, version.header))

    async def _edit_heir(self, last: Header, change: Callable[[Entry, Draft], Awaitable[None]]) -> None:
        async def edit(heir: Entry, into: Draft) -> None:
            await change(heir, into)
            into.modified_us = max(0, heir.modified_ns(into.base) // 1000)

        gone = None
        while True:
            heir = await self._holder.get(self._name)
            if not (heir and heir.kind is Kind.FILE and heir.counted) or heir.write_cap.index in (last.index, gone):
                return
            with suppress(NotFoundError):
                return await self._holder.session.file(heir.write_cap).edit(partial(edit, heir))
            gone = heir.write_cap.index  # It may just have been replaced in its turn.

    async def __call__(self, draft: Draft) -> None:
        async def take_counts(last: Header, heir: Entry, into: Draft) -> None:
            once.inherit(into, last, draft.spool.key, is_ending=True)

        version, holder = draft.snapshot, self._holder
        if not (version and 0 < self._sequence < version.stat.sequence) or version.header.section(Tag.SUCCESSOR):
            return
        if version.header.section(Tag.ONCE):
            await self._edit_heir(version.header, partial(take_counts, version.header))
        # Whoever finds this version gives its copy the same name, so there is only one.
        name = conflict_name(self._name, tagged_hash("conflict", version.header.index + version.stat.version.encode()))
        if await holder.get(name):
            return
        heir, cap = await holder.get(self._name), WriteCap(holder.session.peers.host.random.randbytes(KEY_BYTES))
        copy = Entry.for_cap(name, cap, heir.mode if heir else None, owned=True)

        async def name_it(rows: Rows) -> None:
            await rows.receive(arrival)
            if await rows.get(name):
                await rows.discard(copy)
                return
            await rows.set(name, copy)
            if self._copy and await rows.get(self._copy.name) == self._copy:  # An earlier try made it.
                await rows.remove(self._copy)

        async with holder.expecting(copy) as arrival:
            await arrival.file.create(b"", None, new_key=True)
            await arrival.file.commit(partial(copy_content, version))
            await holder.edit(name_it)
        self._copy = copy
