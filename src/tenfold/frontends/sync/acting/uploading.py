"""Uploading a new file that does not just take a free name."""

from collections.abc import Awaitable, Callable

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.local.source import Data
from tenfold.client.read.snapshot import Stat


async def upload(
    holder: Directory,
    new: Entry,
    data: Data,
    mtime_ns: int,
    place: Callable[[Rows, Entry], Awaitable[None]],
    check: Callable[[], Awaitable[None]] | None = None,
) -> Stat:
    """Once the content is there, `check` may call it off. Then `place` puts the entry somewhere, within one edit."""

    async def receive(rows: Rows) -> None:
        await rows.receive(arrival)
        await place(rows, new.timed(mtime_ns, saved))

    async with holder.expecting_each([new], replace=True) as (arrival,):
        with preparing():
            await arrival.file.create(data, None, new_key=True)
            saved = arrival.file.last_seen or await arrival.file.stat()
        if check:
            await check()
        await holder.edit(receive)
    return saved
