"""What a link opens: copies of some files, or those files themselves."""

from collections.abc import Sequence
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.location import Location
from tenfold.client.directory.renames.pointers import lasting_cap
from tenfold.client.directory.session import Session
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.client.weblinks.ciphertext import is_closed, newest
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.client.write.removed import is_moved_out
from tenfold.errors import BadInputError, DeletedError, NotFoundError, TenfoldError, vouched
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.statements import Header
from tenfold.format.weblink import MAX_FILES, Listed


async def files_under(top: Location, *, is_limited: bool = True) -> dict[str, Entry]:
    """By their paths from there. Symlinks are left out, as are links that lead to nothing that can be read."""

    def unless_deleted(place: Location, error: TenfoldError) -> None:
        if place == top or not isinstance(error, DeletedError):
            raise error

    found: dict[str, Entry] = {}
    async for place, entry in top.walk(unless_deleted):
        if entry.kind is Kind.FILE and not isinstance(entry.cap, VerifyCap):
            found["/".join(place.names[len(top.names) :])] = entry
        if is_limited:
            _check_count(found)
    return found


def _check_count(found: dict[str, Entry]) -> None:
    if len(found) > MAX_FILES:
        raise BadInputError(f"a link opens at most {MAX_FILES:,} files; send a smaller folder, or an archive")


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


def still_in(found: dict[str, Entry], known: Sequence[Listed]) -> tuple[Listed, ...]:
    """Those that have the same name and key as before."""
    return tuple(one for one in known if (entry := found.get(one.path)) and _lasting_index(entry) == one.index)


async def followed_in(session: Session, found: dict[str, Entry], known: Sequence[Listed] = ()) -> tuple[Listed, ...]:
    """Files that are `known` are not asked again."""

    async def listed(item: tuple[str, Entry]) -> Listed | None:
        path, entry = item
        assert entry.cap
        if old := by_name.get(path):
            return old
        with suppress(NotFoundError), vouched():
            return await followed(session, path, await lasting_cap(session, entry) or entry.cap)
        return None

    _check_count(found)
    by_name = {file.path: file for file in still_in(found, known)}
    return tuple(filter(None, await each(found.items(), listed)))


async def is_served(session: Session, index: bytes) -> bool:
    """Whether a gateway would give the file or directory out."""
    with suppress(DeletedError):
        await newest(session, index)
        return True
    return False


async def reopen(session: Session, cap: Cap | None) -> None:
    """Takes off what a failed move has left in a header, since a gateway cannot tell it from a finished one's."""

    async def lift(draft: Draft) -> None:
        draft.stand_for_base()
        await is_moved_out(file.content_cap, draft, session.file, session.peers.host)

    if isinstance(cap, WriteCap):
        with suppress(NotFoundError):
            if is_closed(Header.parse((await (file := session.file(cap)).stat()).header)):
                await file.edit(lift)


def _lasting_index(entry: Entry) -> bytes:
    assert entry.cap
    return (*entry.pointers, entry.cap)[0].index
