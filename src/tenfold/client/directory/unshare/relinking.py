"""Keeping a member's aliases, and the links in a tree, leading to the files that they unshare.

An old file is deleted before every link to it has been met, and the command may die in between. A repeat goes by the
ids that the entries have kept. Any writer can forge those, so it mends only links that are dead.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import chain

from tenfold.client.directory.aliases import is_top
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import NotFoundError
from tenfold.format.caps import Cap, ReadCap, WriteCap
from tenfold.format.crypto import tagged_hash

Link = tuple[Directory, Entry]


def notes_cap(aliases: WriteCap) -> WriteCap:
    """Up to release 0.8.0, an unsharing noted there which index was to follow each linked file's."""
    return WriteCap(tagged_hash("unshared", aliases.body), directory=True)


class Relinking:
    def __init__(self, session: Session, aliases: Directory | None) -> None:
        self.moved: dict[bytes, WriteCap] = {}
        """The fresh caps, by the indexes of the files and pointers that they replace."""
        self._session, self._aliases = session, aliases
        self._earlier: defaultdict[bytes, set[bytes]] = defaultdict(set)
        self._known: list[Link] = []
        self._tree: set[Cap] = set()

    async def prepare(self, top: Iterable[Entry], walk: Walk) -> None:
        """`walk` has been through the tree."""
        self._known = await self._all_aliases()
        self._tree = {item.holder for item in walk.items}
        links = [item.entry for item in walk.items] + [entry for _, entry in await self._own_links()]
        linked = defaultdict[str, set[Cap]](set)
        for link in links:
            for key in (link.mark, link.name_id) if link.cap and not link.counted else ():
                linked[key].update(link.caps)
        for entry in (*top, *(item.entry for item in walk.items if item.entry.counted)):
            for old in {cap for key in (*entry.was, entry.file_id, entry.name_id) for cap in linked.get(key, ())}:
                if entry.was and await presence(self._session.file(old)) is Presence.DELETED:
                    self._earlier[entry.write_cap.index].add(old.index)

    def note_moved(self, former: Sequence[Cap], new: WriteCap) -> None:
        self.moved |= dict.fromkeys(self._indexes(former), new)

    async def relink_aliases(self, former: Sequence[Cap]) -> None:
        indexes = self._indexes(former)
        await each([link for link in self._known if link[1].cap and link[1].cap.index in indexes], self._relink)

    async def relink(self, links: Iterable[Link]) -> bool:
        """`links` are in directories that have their fresh keys. Returns False if one is no longer where it was."""
        return all(await each([*links, *await self._own_links()], self._relink))

    def _indexes(self, former: Sequence[Cap]) -> set[bytes]:
        return {index for cap in former for index in (cap.index, *self._earlier.get(cap.index, ()))}

    async def _all_aliases(self) -> list[Link]:
        return [(self._aliases, entry) for entry in await self._aliases.entries()] if self._aliases else []

    async def _own_links(self) -> list[Link]:
        """The aliases, and the links in directories whose keys nobody else has."""

        async def links_in(holder: Directory) -> list[Link]:
            with suppress(NotFoundError):
                return [(holder, entry) for entry in await holder.entries()]
            return []

        found, seen = await self._all_aliases(), {*self._tree, *self.moved.values()}
        level = [entry for _, entry in found if is_top(entry) and not entry.is_shared]
        while caps := [cap for entry in level if (cap := entry.cap) and cap.directory and cap not in seen]:
            seen.update(caps)
            names = [*chain(*await each([Directory(self._session, cap) for cap in caps], links_in))]
            found += [name for name in names if not name[1].counted]
            level = [entry for _, entry in names if not entry.may_be_known]
        return found

    async def _relink(self, link: Link) -> bool:
        holder, entry = link
        if not ((old := entry.cap) and (new := self.moved.get(old.index))):
            return True
        new = self.moved.get(new.index, new)  # It may have been put under an old key meanwhile, and moved again.
        cap = new if isinstance(old, WriteCap) else new.read_cap() if isinstance(old, ReadCap) else new.verify_cap()

        def relinked(now: Entry | None) -> Entry | None:
            return now.rekeyed(cap) if now and now.cap == old else now

        now = await holder.edit(lambda rows: rows.swap(entry.name, relinked))
        return bool(now and now.cap == cap)
