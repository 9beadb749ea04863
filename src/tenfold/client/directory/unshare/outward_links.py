"""The links that lead out of a tree with a write cap, which an unsharing cannot take back.

Any writer of the tree can move a file out and put such a link in its place, and would then go on reading what is saved
under that name. Nothing tells this from a link that the member made. So the member chooses: keep the links, or have
each replaced by a copy of what it leads to. A link with a read cap needs no choice, since nothing is saved through it.
A link in the trash is given such a cap, so that it neither holds the unsharing up nor does harm once restored.
"""

import logging
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import compress
from typing import Literal

from tenfold.client.directory.adding.successors import take_place_of
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError, UnavailableError
from tenfold.format.caps import WriteCap

log = logging.getLogger(__name__)

Choice = Literal["keep", "copy"]


class OutwardLinksError(PathError):
    def __init__(self, links: Sequence[Item]) -> None:
        super().__init__(f"{_describe(links)}; remove them, or add '--links copy' to copy them, or '--links keep'")
        self.paths = [link.path for link in links]


def _describe(links: Sequence[Item]) -> str:
    return f"these links lead out of the tree, and their caps still work: {_listed(links)}"


def _listed(links: Sequence[Item]) -> str:
    return ", ".join(repr(link.path) for link in links)


async def refuse_any(session: Session, top: WriteCap, walk: Walk) -> None:
    """Before anything is changed. `walk` has been through the tree."""
    if links := [link for link in await _find(session, top, walk) if not link.removed_us]:
        raise OutwardLinksError(links)


async def weaken_removed(session: Session, top: WriteCap) -> None:
    """After an unsharing that has kept links which the member did not choose to keep."""
    await _weaken_removed(session, await _find(session, top, await Walk(session).through([Place.of(top)])))


async def _weaken_removed(session: Session, links: list[Item]) -> None:
    if removed := [link for link in links if link.removed_us]:
        await each(removed, partial(_make_read_only, session))
        log.warning("these links in the trash lead out of the tree, and now only read: %s", _listed(removed))


async def see_to(session: Session, top: WriteCap, fresh: Iterable[WriteCap], choice: Choice | None) -> None:
    """Once the tree has its `fresh` keys, so that no old cap can add another link, or see the key of a copy."""
    found = await _find(session, top, await Walk(session).through([Place.of(top)]))
    if found and choice == "keep":
        return log.warning("%s", _describe(found))
    await _weaken_removed(session, found)
    links, copying = [link for link in found if not link.removed_us], _Copying(session, fresh)
    if links and not choice:
        raise OutwardLinksError(links)
    for link in links:
        await copying.copy(link.entry, Directory(session, link.holder), replacing=True)


async def split_off(session: Session, names: Iterable[tuple[Directory, Entry]], fresh: Iterable[WriteCap]) -> None:
    """Gives copies to these hard links, whose files have further names outside the tree."""
    copying = _Copying(session, fresh)
    for holder, entry in names:
        await copying.copy(entry, holder, replacing=True)


async def _make_read_only(session: Session, link: Item) -> None:
    async def weaken(rows: Rows) -> None:
        now = await rows.found(link.entry.name, link.entry)
        await rows.set(
            now.name, now.without_caps().but(cap=now.write_cap.read_cap(), given=False).noting(former_register=0)
        )

    await Directory(session, link.holder).edit(weaken)


def indexes_inside(top: WriteCap, walk: Walk) -> set[bytes]:
    """Of all that moves with the tree."""
    return {top.index, *(cap.index for item in walk.items if item.entry.counted for cap in item.entry.caps)}


async def _find(session: Session, top: WriteCap, walk: Walk) -> list[Item]:
    inside = indexes_inside(top, walk)
    writable = [item for item in walk.items if isinstance(item.entry.cap, WriteCap)]
    links = [item for item in writable if item.entry.write_cap.index not in inside]
    return list(compress(links, await each(links, lambda link: _is_alive(session, link.entry))))


async def _is_alive(session: Session, link: Entry) -> bool:
    """A file that is out of reach may come back."""
    try:
        await session.file(link.write_cap).stat()
    except UnavailableError as error:
        return not isinstance(error, DeletedError)
    return True


class _Copying:
    """Replaces links by copies. What they lead to stays as it is."""

    def __init__(self, session: Session, private: Iterable[WriteCap]) -> None:
        """What is `private` is in the tree already."""
        self._session = session
        self._copies = {cap.index: cap for cap in private}
        """By the originals' indexes. What is met again gets a link, which also ends a cycle."""

    async def copy(self, source: Entry, holder: Directory, *, replacing: bool = False) -> None:
        """The copy gets the source's name in `holder` once it is whole, and is freed if this is cut off."""

        async def name_it(rows: Rows, entry: Entry) -> None:
            if replacing and (old := await rows.found(source.name, source)).counted:
                await rows.discard(old)
            await rows.set(source.name, entry)

        async def receive(rows: Rows) -> None:
            await rows.receive(arrival)
            await name_it(rows, copy)

        original = self._session.file(source.write_cap)
        if known := self._copies.get(original.cap.index):
            return await holder.edit(lambda rows: name_it(rows, Entry.for_cap(source.name, known, source.mode)))
        copy = holder.new_entry(original.cap.index.hex(), source.kind, source.mode)
        self._copies[original.cap.index] = copy.write_cap
        async with holder.expecting(copy) as arrival:
            await arrival.file.create(b"", None, new_key=True)
            if original.cap.directory:
                await self._copy_entries(source.write_cap, Directory(self._session, copy.write_cap))
            else:
                copy = await self._copy_file(source, copy)
            await holder.edit(receive)

    async def _copy_file(self, source: Entry, copy: Entry) -> Entry:
        async def fill(version: Snapshot, draft: Draft) -> None:
            await copy_content(version, draft)
            take_place_of(version, original.content_cap, copy.write_cap, draft)

        async def copy_version(version: Snapshot) -> Entry:
            with original.pinned(version):
                saved = await self._session.file(copy.write_cap).commit(partial(fill, version))
            return copy.timed(source.modified_ns(version.stat), saved)

        original = self._session.file(source.write_cap)
        return await original.look(copy_version)

    async def _copy_entries(self, source: WriteCap, copy: Directory) -> None:
        for entry in await Directory(self._session, source).entries():
            if not isinstance(entry.cap, WriteCap):
                await copy.add(entry)
            elif await _is_alive(self._session, entry):
                await self.copy(entry, copy)
