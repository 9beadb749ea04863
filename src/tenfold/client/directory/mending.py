"""Mending an entry that carries another file's read key.

Release 0.2.0 let a new file on a mount reuse chunks that were sealed under a neighbour's key, and kept that key in the
entry. Such a file can be read through its entry, but not by its own cap, and the entry gives the neighbour away. So
the file is saved again under its own key, and the other key is dropped.
"""

from contextlib import aclosing

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.upkeep import Upkeep
from tenfold.client.write.draft import Draft


async def mend(directory: Upkeep, entry: Entry) -> None:
    """Sends the whole file. Its content and its time stay as they are."""
    old_sequence = 0

    async def write_again(draft: Draft) -> None:
        nonlocal old_sequence
        old_sequence = draft.base.sequence
        if old := draft.snapshot:
            await draft.truncate(0)
            async with aclosing(old.stream()) as parts:
                async for part in parts:
                    await draft.write(draft.size, part)
            draft.modified_us = old.header.modified_us

    def without_key(now: Entry | None) -> Entry | None:
        if not (now and now.cap == entry.cap):
            return now
        return now.but(borrowed_key=b"", sequence=saved.sequence if now.sequence == old_sequence else now.sequence)

    async def forget_key(rows: Rows) -> None:
        await rows.swap(entry.name, without_key)

    saved = await directory.session.file(entry.write_cap).commit(write_again)
    await directory.edit(forget_key)
