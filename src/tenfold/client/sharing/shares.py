"""`Grid.shares`: sharing files and directories with named people, and what others share with this member."""

from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.errors import NoSuchEntryError, NotDirectoryError, finishing
from tenfold.client.directory.moves.copying_out import Copies
from tenfold.client.directory.path import GridPath, Paths
from tenfold.client.directory.trees.nesting import way_down
from tenfold.client.directory.unshare.outward_links import Choice
from tenfold.client.sharing import rules
from tenfold.client.sharing.giving import Giving, person_named
from tenfold.client.sharing.receiving import Offer, Receiving, living_cap
from tenfold.client.sharing.records import Access, People, Share, code_for, grant_in
from tenfold.errors import BadInputError, DeletedError
from tenfold.format.caps import Cap, WriteCap

Place = str | GridPath


class Given(NamedTuple):
    """Something that this member shares."""

    path: str
    is_directory: bool
    people: dict[str, Access]
    unfinished: list[str]
    """Those whose removal, or change to reading, was cut off and has to be repeated."""
    has_bare_cap: bool
    """Its cap has also been handed out as it is, to whoever that was."""
    is_in_reach: bool = True
    """Otherwise it is in a trash or under none of the member's own aliases, and `path` is where it last was."""


class Received(NamedTuple):
    """Something that is shared with this member."""

    alias: str
    owner: str
    is_directory: bool
    access: Access


class Shares:
    def __init__(self, grid: Paths) -> None:
        self._grid = grid
        self._receiving = Receiving(grid.aliases, grid.secret)
        self._giving = Giving(grid)

    async def add(
        self, place: Place, name: str, *, write: bool = False, links: Choice | None = None, force: bool = False
    ) -> str:
        """Returns a code to pass on privately if the person is new, and otherwise an empty string.

        Without `write`, someone who could write becomes a reader, which takes as long as `remove`.
        `force` is as for `GridPath.cap`, and `links` as for `GridPath.unshare`.
        """
        if code := await self.add_untold(place, name, write=write, links=links, force=force):
            await self.note_told(name)
        return code

    async def add_untold(
        self, place: Place, name: str, *, write: bool = False, links: Choice | None = None, force: bool = False
    ) -> str:
        """As `add`, for a caller that may die before it has shown the code. That comes again until `note_told`."""
        return await self._giving.add(self._path(place), name, "write" if write else "read", links, force=force)

    async def note_told(self, name: str) -> None:
        await self._giving.note_told(name)

    async def code(self, name: str) -> str:
        """The one that `add` gave."""
        book = await self._giving.book.read()
        return code_for(book.people[person_named(book, name)].grant)

    async def remove(self, place: Place, name: str, *, links: Choice | None = None) -> bool:
        """Afterwards they can read nothing new there, and change nothing. False if they had no right there anyway.

        It copies all to fresh keys, so bare caps end too. If it is cut off, repeat it.
        """
        return await self._giving.remove(self._path(place), name, links)

    async def forget(self, name: str, *, links: Choice | None = None) -> list[str]:
        """Removes the person from every share, and ends their code. Returns the paths that were out of reach."""
        book = await self._giving.book.read()
        name, left, has_begun = person_named(book, name), {}, False
        theirs = [share for share in book.shares if name in (*share.people, *share.stale)]
        found = dict(zip((share.id for share in theirs), await each(theirs, self._locate), strict=True))
        with finishing(f"{name} is removed only from some shares, so repeat the command", lambda: has_begun):
            for path in sorted((path for _, path in found.values() if path), key=lambda path: len(path.names)):
                has_begun |= await self._giving.remove(path, name, links)
            left = {share.id: share.path for share in theirs if found[share.id][0] and not found[share.id][1]}
            await self._giving.forget(name, found)
        return list(left.values())

    async def people(self) -> list[str]:
        """All who have a code, also if they have no share now."""
        return sorted((await self._book()).people)

    async def given(self, place: Place | None = None) -> list[Given]:
        """All that this member shares. With a place: that, the shares that it lies in, and those inside it."""
        book = await self._book()
        found = [one for one in await each(book.shares, self._describe) if one]
        if place is None:
            return sorted((given for given, _ in found), key=lambda given: given.path)
        path = await self._path(place).at_home() or self._path(place)
        trail = await path.trail()
        caps = {cap.index for entry in trail for cap in entry.caps}
        top = trail[-1].cap
        listed = [
            given
            for given, cap in found
            if cap.index in caps or (top and given.is_in_reach and await way_down(self._grid, top, cap))
        ]
        for depth in range(len(trail)):
            row = await (above := GridPath(self._grid, path.root, path.names[:depth])).row()
            if row.has_bare_cap and not rules.shares_of(book, row.caps):
                listed.append(Given(str(above), bool(row.cap and row.cap.directory), {}, [], has_bare_cap=True))
        return sorted(listed, key=lambda given: given.path)

    async def accept(self, code: str) -> list[Received]:
        """Returns what it has brought. Later shares from that member arrive with no code."""
        cap = grant_in(code)
        if any(person.grant.index == cap.index for person in (await self._book()).people.values()):
            raise BadInputError("that code is your own; the person whom you share with accepts it")
        return await self._with_aliases([await self._receiving.accept(cap)])

    async def received(self) -> list[Received]:
        """What others share with this member. Whatever has just arrived gets its alias."""
        return await self._with_aliases(await self._receiving.receive())

    async def lead_on(self, copies: Copies) -> None:
        """People keep a share that is moved out of another. Its copy is noted as shared before they get its key."""

        def lead(book: People) -> None:
            for share in book.shares:
                if share.cap.index in fresh:
                    share.lead_to(fresh[share.cap.index])

        fresh: dict[bytes, Cap] = {}
        for share in (await self._book()).shares:
            if (copy := copies.get(share.cap.index)) and (path := await self._home_of(copy.cap)):
                fresh[share.cap.index] = await path.cap_for_people(for_writers=True, force=True)
        if fresh:
            book = await self._giving.book.change(lead)
            moved = rules.shares_of(book, fresh.values())
            await self._giving.publish(book, [name for share in moved for name in share.people])

    def _path(self, place: Place) -> GridPath:
        return place if isinstance(place, GridPath) else self._grid.path(place)

    async def _book(self) -> People:
        return await self._giving.book.read()

    async def _with_aliases(self, offers: list[Offer]) -> list[Received]:
        aliases = {entry.grant: entry.name for entry in await self._grid.aliases.entries()}
        found = [
            Received(alias, offer.owner, cap.directory, "write" if isinstance(cap, WriteCap) else "read")
            for offer in offers
            for share in offer.shares
            if (alias := aliases.get(offer.tag(share))) and (cap := await self._receiving.living_cap(offer.cap, share))
        ]
        return sorted(found)

    async def _describe(self, share: Share) -> tuple[Given, Cap] | None:
        cap, path = await self._locate(share)
        if not cap:
            return None
        is_bare = bool(path and (await path.row()).has_bare_cap)
        people, shown = dict(sorted(share.people.items())), str(path or share.path)
        return Given(shown, cap.directory, people, sorted(share.stale), is_bare, bool(path)), cap

    async def _locate(self, share: Share) -> tuple[Cap | None, GridPath | None]:
        """Its cap unless it has ended, and its path unless it is out of reach."""
        if not (cap := await living_cap(self._grid, share, self._giving.book)):
            return None, None
        try:
            if cap in (await (path := self._grid.path(share.path)).entry()).caps:
                return cap, await path.at_home()
        except (BadInputError, NoSuchEntryError, NotDirectoryError, DeletedError):
            pass
        return cap, await self._home_of(cap)

    async def _home_of(self, cap: Cap) -> GridPath | None:
        names = [entry.name for entry in await self._grid.aliases.trail_to(cap)]
        return GridPath(self._grid, names[0], tuple(names[1:])) if names else None
