"""`Grid.shares`: sharing files and directories with named people, and what others share with this member."""

from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.moves.copies import Copies
from tenfold.client.directory.path import GridPath, Paths
from tenfold.client.directory.unshare.outward_links import Choice
from tenfold.client.sharing import reach
from tenfold.client.sharing.giving import Giving, person_named
from tenfold.client.sharing.receiving import Offer, Receiving
from tenfold.client.sharing.records import Access, People, Share, code_for, grant_in
from tenfold.errors import BadInputError, BygoneError
from tenfold.format.caps import WriteCap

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
        if not (person := book.people.get(name := person_named(book, name))):
            raise BadInputError(f"the code of {name} has ended; 'tenfold share add' gives them a new one")
        return code_for(person.grant)

    async def remove(self, place: Place, name: str, *, links: Choice | None = None) -> bool:
        """Afterwards they can read nothing new there, and change nothing. False if they had no right there anyway.

        It copies all to fresh keys, so bare caps end too. If it is cut off, repeat it.
        """
        return await self._giving.remove(self._path(place), name, links)

    async def forget(self, name: str, *, links: Choice | None = None) -> None:
        """Removes the person from every share, and ends their code.

        If a share is in a trash or otherwise out of reach, this raises, and they stay listed on it as `unfinished`.
        """
        await self._giving.forget(name, links)

    async def people(self) -> list[str]:
        """All who have a code, also if they have no share now, and all whose removal is unfinished."""
        book = await self._book()
        return sorted({*book.people, *(name for share in book.shares if not share.left_by for name in share.stale)})

    async def given(self, place: Place | None = None) -> list[Given]:
        """All that this member shares. With a place: every way by which someone reaches that, or something in it."""
        book = await self._book()
        if place is None:
            found = [one for one in await each(book.shares, partial(reach.find, self._grid)) if one and one.counts]
            return sorted(await each(found, _describe), key=lambda given: given.path)
        path = self._path(place)
        ways = await reach.ways_to(await path.at_home() or path, book, inside=True)
        named = [way.path for way in ways if way.share]
        ways = [way for way in ways if way.share or way.path not in named]
        return sorted(await each(ways, _describe_way), key=lambda given: given.path)

    async def accept(self, code: str) -> list[Received]:
        """Returns what it has brought. Later shares from that member arrive with no code."""
        cap = grant_in(code)
        if any(person.grant.index == cap.index for person in (await self._book()).people.values()):
            raise BadInputError("that code is your own; the person whom you share with accepts it")
        return await self._with_aliases([await self._receiving.accept(cap)])

    async def received(self) -> list[Received]:
        """What others share with this member. Whatever has just arrived gets its alias."""
        return await self._with_aliases(await self._receiving.receive())

    def restoring(self) -> AbstractAsyncContextManager[set[bytes]]:
        """Around a restore. A share that it brings back within reach has its unfinished removals finished.

        It gives the indexes of the member's shares.
        """
        return self._giving.restoring()

    async def lead_on(self, copies: Copies) -> None:
        """People keep a share that is moved out of another."""
        shares: list[Share] = []
        with suppress(BygoneError):  # Where disks have been lost, so says a list that was never made.
            shares = (await self._book()).shares if any(copy.was_shared for copy in copies.values()) else []
        for share in [share for share in shares if share.people]:
            if (copy := copies.get(share.cap.index)) and (path := await reach.home_of_cap(self._grid, copy.cap)):
                await self._giving.move_on(share, path, force=True)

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


async def _describe(found: reach.Found) -> Given:
    share, cap, path = found
    is_bare = bool(path and (await path.row()).has_bare_cap)
    people, shown = dict(sorted(share.people.items())), str(path or share.path)
    return Given(shown, cap.directory, people, sorted(share.stale), is_bare, bool(path))


async def _describe_way(way: reach.Way) -> Given:
    row, share = await way.path.row(), way.share
    people = (
        {name: "read" if way.most == "read" else has for name, has in sorted(share.people.items())} if share else {}
    )
    stale = sorted(share.stale) if share else []
    return Given(str(way.path), row.kind is Kind.DIRECTORY, people, stale, row.has_bare_cap or not share)
