"""Up to 0.8.0 a removed file could give way to a save, by a deletion that kept its history.

Meanwhile its entry was a discarded row. Such a row is now called off, and the entry returns to the trash. If its file
was deleted already it is neither listed nor restored, but whatever ends it erases the versions.

The session that began it may only be asleep. Its deletion first reads the row, so the row is marked, then the file is
saved, and only then is the entry put back.
"""

from contextlib import suppress

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.errors import DeletedError

_ENDING = HIDDEN + "history"
_CALLED_OFF = 1
"""As a row's `until_s`."""


def is_begun(row: Entry) -> bool:
    """A row that has lost its fingerprint is to be freed for good."""
    return bool(row.trash.fingerprint) and _ENDING in row.name


async def call_off(holder: Holder, row: Entry) -> None:
    async def put_back(rows: Rows) -> None:
        if await rows.row(row.name) in (row, called_off):
            await rows.set(row.name, None)
            await rows.admit(row.but(name=row.name.partition(HIDDEN)[0], state=State.NAMED, until_s=0))
            rows.names_changed = True

    table, called_off = Table(holder.session, holder.cap), row.but(until_s=_CALLED_OFF)
    await table.edit(lambda rows: rows.swap(row.name, lambda now: called_off if now == row else now))
    with suppress(DeletedError):
        await holder.session.file(row.write_cap).touch()
    await holder.edit(put_back)
