"""Ending a loan of chunks. See `write/borrowing.py`.

It has to end before the file's cap is handed out, which could not read it, and before its entry is copied to another
directory, whose readers must not get the lender's key.
"""

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.upkeep import Upkeep
from tenfold.client.write import borrowing
from tenfold.client.write.draft import Draft


async def reseal(directory: Upkeep, entry: Entry) -> None:
    """Sends the whole file. Its content and its time stay as they are."""
    old_sequence = 0

    async def write_again(draft: Draft) -> None:
        nonlocal old_sequence
        old_sequence = draft.base.sequence
        await borrowing.reseal(draft)

    def without_key(now: Entry | None) -> Entry | None:
        if not (now and now.cap == entry.cap):
            return now
        return now.but(borrowed_key=b"", sequence=saved.sequence if now.sequence == old_sequence else now.sequence)

    async def forget_key(rows: Rows) -> None:
        await rows.swap(entry.name, without_key)

    saved = await directory.session.file(entry.write_cap).commit(write_again)
    await directory.edit(forget_key)
