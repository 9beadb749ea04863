"""Saving a whole file that may be a database or a log. Every front end that uploads files goes through this."""

from collections.abc import AsyncIterator, Container
from contextlib import asynccontextmanager, nullcontext

from tenfold.base.database_files import database_of, starts_database
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.databases import (
    DatabaseError,
    database_beside,
    has_content,
    holds_database,
    is_log,
    log_stays,
    start_of,
    staying_logs,
    together,
)
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Location
from tenfold.client.directory.names import fold
from tenfold.client.directory.trash import restoring
from tenfold.client.local.source import Data

_FOLLOWING_S = 600
"""A log that is sent alone is taken for that of a database which was saved so recently. Any other is refused."""


@asynccontextmanager
async def uploading(place: Location, data: Data, also: Container[str] = ()) -> AsyncIterator[None]:
    """Goes around saving a whole file under a name that may be free. The block itself must see that it is `unused`."""
    start = start_of(data)
    may_be_database = start is None or starts_database(start)
    is_empty = start == b""  # Some programs empty a file before they send its content.
    if not (place.names and (database_of(place.name) or may_be_database or is_empty)):
        yield
        return
    holder, name, label = await place.holder(), place.name, place.name
    entry = await holder.get(name)
    async with together(holder, entry, label, also) if entry else nullcontext():
        if not is_empty and not (entry and await has_content(holder.session, entry)):
            if is_log(name):
                await _check_new_log(holder, name, label, also)
            elif may_be_database:
                await _check_new_database(holder, name, label, also)
        yield


async def _check_new_log(holder: Holder, name: str, label: str, also: Container[str]) -> None:
    """If this came before its own database, that would be refused, and the old one would be left with a foreign log."""
    if (database := await database_beside(holder, name)) and database.cap and fold(database.name) not in also:
        saved_s = (await holder.session.file(database.cap).stat()).modified_ns / 1e9
        if holder.session.peers.host.wall_us() / 1e6 - saved_s > _FOLLOWING_S:
            raise DatabaseError(
                f"{label!r} would be played into the database {database.name!r}, and may belong to another;"
                " copy its database first"
            )


async def _check_new_database(holder: Holder, name: str, label: str, also: Container[str]) -> None:
    """Some programs replace a file by deleting it first. A log from before that deletion is the former database's."""
    if logs := await staying_logs(holder, name, also):
        former = await restoring.find(holder.session, [Entry.for_cap("", holder.cap)], (name,))
        for log in logs if former and await holds_database(holder.session, former[0].entry) else ():
            assert former and log.cap
            if (await holder.session.file(log.cap).stat()).modified_ns <= former[0].removed_us * 1000:
                raise log_stays(label, log)
