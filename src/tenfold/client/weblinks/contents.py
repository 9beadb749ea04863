"""What a link opens: copies of some files, or those files themselves."""

from collections.abc import Sequence
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.location import Location
from tenfold.client.directory.renames.pointers import lasting_cap
from tenfold.client.directory.session import Session
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import BadInputError, DeletedError, NotFoundError, TenfoldError, vouched
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.weblink import MAX_FILES, Listed


async def files_under(top: Location) -> dict[str, Entry]:
    """By their paths from there. Symlinks are left out, as are links that lead to nothing that can be read."""

    def unless_deleted(place: Location, error: TenfoldError) -> None:
        if place == top or not isinstance(error, DeletedError):
            raise error

    found: dict[str, Entry] = {}
    async for place, entry in top.walk(unless_deleted):
        if entry.kind is Kind.FILE and not isinstance(entry.cap, VerifyCap):
            found["/".join(place.names[len(top.names) :])] = entry
        if len(found) > MAX_FILES:
            raise BadInputError(f"a link opens at most {MAX_FILES:,} files; send a smaller folder, or an archive")
    return found


async def copied(session: Session, path: str, source: Cap, cap: WriteCap) -> Listed:
    """Gives a new file one version of the source. The caller frees it after a failure."""

    async def fill(draft: Draft) -> None:
        async with original.snapshot() as version:
            await copy_content(version, draft)

    original, copy = session.file(source), session.file(cap)
    start = await original.read(0, WINDOW_BYTES + 1)
    is_small = len(start) <= WINDOW_BYTES
    await copy.create(start if is_small else b"", None, new_key=True, shared=True, history=False)
    stat = copy.last_seen if is_small else await copy.commit(fill)
    stat = stat or await copy.stat()
    return Listed(path, cap.index, cap.read_cap().read_key, stat.size, ((cap.index, str(stat.sequence)),))


async def followed(session: Session, path: str, cap: Cap) -> Listed:
    file = session.file(cap)
    own = await file.own_header()
    stat = await file.stat()
    floors = {own.index: str(own.sequence), file.content_cap.index: str(stat.sequence)}
    return Listed(path, cap.index, cap.read_cap().read_key, None, tuple(floors.items()))


async def followed_in(top: Location, known: Sequence[Listed] = ()) -> tuple[Listed, ...]:
    """For a folder's read cap. Files that are `known` are not asked again."""

    async def listed(item: tuple[str, Entry]) -> Listed | None:
        path, entry = item
        assert entry.cap
        if old := by_name.get((path, (*entry.pointers, entry.cap)[0].index)):
            return old
        with suppress(NotFoundError), vouched():
            return await followed(top.grid, path, await lasting_cap(top.grid, entry) or entry.cap)
        return None

    by_name = {(file.path, file.index): file for file in known}
    return tuple(filter(None, await each((await files_under(top)).items(), listed)))
