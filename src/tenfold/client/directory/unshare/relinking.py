"""Keeping a member's aliases and private links, and the links in a tree, leading to the files that they unshare.

An old file is deleted before every link to it has been met, and the command may die in between. So for each file that
has a link, the member first notes which index is to follow its own. A repeat that finds a file under the later index
knows what the link stood for. The notes hold no key. A colleague who finishes the job lacks them, and goes by what the
entries say they were made from. Any writer can say that, so it mends only dead links inside the tree, which that writer
could as well have replaced.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from itertools import chain

from tenfold.client.directory.aliases import is_top
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trees.walking import Walk, listing
from tenfold.errors import DeletedError, TenfoldError
from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap
from tenfold.format.crypto import tagged_hash

log = logging.getLogger(__name__)

Link = tuple[Directory, Entry]


def notes_cap(aliases: WriteCap) -> WriteCap:
    return WriteCap(tagged_hash("unshared", aliases.body), directory=True)


class Relinking:
    def __init__(self, session: Session, aliases: Directory | None, *, is_stolen: bool = False) -> None:
        """If the member's keys have been stolen, no directory of theirs is private."""
        self.moved: dict[bytes, WriteCap] = {}
        """The fresh caps, by the indexes of the files and pointers that they replace."""
        self._session, self._aliases = session, aliases
        self._is_stolen = is_stolen
        self._notes = notes_cap(aliases.cap.write_cap()) if aliases else None
        self._noted: dict[str, bytes] = {}
        """For the name of each note, the earlier index."""
        self._earlier: defaultdict[bytes, set[bytes]] = defaultdict(set)
        self._claimed: dict[bytes, bytes] = {}
        """For dead links in the tree, the index of the file whose entry says that it was made from theirs."""
        self._linked: set[bytes] = set()
        self._known: list[Link] = []
        self._tree: set[Cap] = set()

    async def prepare(self, top: Entry, walk: Walk) -> None:
        """`walk` has been through the tree."""
        for note in (await listing(self._session, self._notes)).entries:
            assert note.cap
            self._noted[note.name] = note.cap.index
            self._earlier[bytes.fromhex(note.name.partition("-")[2])].add(note.cap.index)
        self._known = await self._all_aliases()
        self._tree = {top.write_cap, *(item.holder for item in walk.items)}
        links = [item.entry for item in walk.items] + [entry for _, entry in await self._own_links()]
        self._linked = {link.cap.index for link in links if link.cap and not link.counted}
        linked = {item.entry.mark: item.entry.cap for item in walk.items if not item.entry.counted}
        for entry in top, *(item.entry for item in walk.items if item.entry.counted):
            for old in filter(None, map(linked.get, entry.was)):
                if await presence(self._session.file(old)) is Presence.DELETED:
                    self._claimed[old.index] = entry.write_cap.index

    async def expect(self, former: Sequence[Cap], new: WriteCap) -> None:
        """The file with these caps is about to be closed."""
        notes = {f"{old.hex()}-{new.index.hex()}": old for old in self._indexes(former) & self._linked}

        async def add(rows: Rows) -> None:
            for name, old in notes.items():
                await rows.set(name, Entry.for_cap(name, VerifyCap(old)))

        if self._notes and notes:
            await Table(self._session, self._notes).make_and_edit(add)
            self._noted |= notes

    def note_moved(self, former: Sequence[Cap], new: WriteCap) -> None:
        self.moved |= dict.fromkeys(self._indexes(former), new)

    async def relink_aliases(self, former: Sequence[Cap]) -> None:
        indexes = self._indexes(former)
        await each([link for link in self._known if link[1].cap and link[1].cap.index in indexes], self._relink)

    async def relink(self, links: Iterable[Link]) -> bool:
        """`links` are in directories that have their fresh keys. Returns False if one is no longer where it was."""
        in_tree = await each(links, partial(self._relink, claimed=self._claimed))
        return all([*in_tree, *await each(await self._own_links(), self._relink)])

    async def forget(self) -> None:
        """Every link has been met."""
        done = [name for name, old in self._noted.items() if old in self.moved]

        async def drop(rows: Rows) -> None:
            for name in done:
                await rows.set(name, None)

        if self._notes and done:
            await Table(self._session, self._notes).edit(drop)

    def _indexes(self, former: Sequence[Cap]) -> set[bytes]:
        return {index for cap in former for index in (cap.index, *self._earlier.get(cap.index, ()))}

    async def _all_aliases(self) -> list[Link]:
        return [(self._aliases, entry) for entry in await self._aliases.entries()] if self._aliases else []

    async def _own_links(self) -> list[Link]:
        """The aliases, and the links in directories whose keys nobody else has."""

        async def links_in(holder: Directory) -> list[Link]:
            try:
                return [(holder, entry) for entry in await holder.entries()]
            except DeletedError:
                return []
            except TenfoldError as error:  # That must not keep anyone's caps alive.
                log.warning("a directory of yours could not be read, so its links may have to be made again: %s", error)
                return []

        found, seen = await self._all_aliases(), {*self._tree, *self.moved.values()}
        level = [entry for _, entry in found if is_top(entry) and not (entry.is_shared or self._is_stolen)]
        while caps := [cap for entry in level if (cap := entry.cap) and cap.directory and cap not in seen]:
            seen.update(caps)
            names = [*chain(*await each([Directory(self._session, cap) for cap in caps], links_in))]
            found += [name for name in names if not name[1].counted]
            level = [entry for _, entry in names if not entry.may_be_known]
        return found

    async def _relink(self, link: Link, claimed: Mapping[bytes, bytes] | None = None) -> bool:
        holder, entry = link
        if not (old := entry.cap):
            return True
        if not (new := self.moved.get(old.index) or (claimed and self.moved.get(claimed.get(old.index, b"")))):
            return True
        new = self.moved.get(new.index, new)  # It may have been put under an old key meanwhile, and moved again.
        cap = new if isinstance(old, WriteCap) else new.read_cap() if isinstance(old, ReadCap) else new.verify_cap()

        def relinked(now: Entry | None) -> Entry | None:
            return now.rekeyed(cap) if now and now.cap == old else now

        now = await holder.edit(lambda rows: rows.swap(entry.name, relinked))
        return bool(now and now.cap == cap)
