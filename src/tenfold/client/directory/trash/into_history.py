"""Finishing what release 0.8.0 has begun: a removed file gave way, and its history stayed.

Its deletion keeps its versions, so its cost passes from the quota to the allowance, and holders refuse it if that is
full. Either way its entry returns to the trash. That of a deleted file is neither listed nor restored, but whatever
ends it erases the versions.

Meanwhile the entry is a discarded row, so nobody restores it, and any session finishes the job. One may sleep while
another is refused, and must not delete the file once that is back. The rule is that of `unchanged.py` for directories:
the deletion first reads the row, and whoever keeps the file marks the row, saves the file, and only then puts it back.
"""

from contextlib import suppress

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.removal.births import SavedSince
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import unless_changed
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError, RefusedError

_ENDING = HIDDEN + "history"
_CALLED_OFF = 1
"""As a row's `until_s`."""


def is_begun(row: Entry) -> bool:
    """A row that has lost its fingerprint is to be freed for good."""
    return bool(row.trash.fingerprint) and _ENDING in row.name


async def finish(holder: Holder, row: Entry) -> None:
    async def check(draft: Draft) -> None:
        await unless_changed(row, draft)
        if row == called_off or [row] != (await table.stored_each([row.name]))[0]:
            raise SavedSince

    async def put_back(rows: Rows) -> None:
        if await rows.row(row.name) in (row, called_off):
            await rows.set(row.name, None)
            await rows.admit(row.but(name=row.name.partition(HIDDEN)[0], state=State.NAMED, until_s=0))
            rows.names_changed = True

    file, table = holder.session.file(row.write_cap), Table(holder.session, holder.cap)
    called_off = row.but(until_s=_CALLED_OFF)
    try:
        await file.delete(missing_ok=True, itself=True, before=check, keep_history=True)
    except (SavedSince, RefusedError):
        await table.edit(lambda rows: rows.swap(row.name, lambda now: called_off if now == row else now))
        with suppress(DeletedError):
            await file.touch()
    await holder.edit(put_back)
