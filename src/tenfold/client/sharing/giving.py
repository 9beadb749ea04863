"""Giving someone a share, and taking it back. `rules.py` has the rules that make these steps safe.

Taking a right away:

1. The list of people notes it, and the person's grant follows.
2. The share moves to fresh keys, as by `unshare`, but the old files keep their history. Each fresh key of a share, be
   it the top or one inside, goes into the list and then into the grants before its old file is closed.
3. The list drops the note.

Each step can be repeated, and until step 3 a repeat does all of them. A fresh key that an earlier attempt has chosen
may be in the grant of someone who has since been removed, so that file moves twice: see `unshare/unsharing.py`.
"""

import logging
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from functools import partial

from tenfold.client.api.change_logs import provide_log
from tenfold.client.directory.aliases import is_top
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import BeingUnsharedError, PathError, finishing, preparing
from tenfold.client.directory.names import clean_name, fold
from tenfold.client.directory.path import GridPath, Paths
from tenfold.client.directory.unshare.outward_links import Choice
from tenfold.client.directory.unshare.unsharing import SealLiftedError
from tenfold.client.sharing import rules
from tenfold.client.sharing.reach import Found, How, Way, find, has_ended, ways_to
from tenfold.client.sharing.records import ID_BYTES, Access, Grant, People, Person, Record, Share, code_for, people_of
from tenfold.errors import BadInputError, ConflictError, DeletedError, OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.deed import owner_of

log = logging.getLogger(__name__)

_TRIES = 3


class Giving:
    def __init__(self, grid: Paths) -> None:
        self._grid = grid
        self.book = people_of(grid, grid.secret)

    async def add(self, path: GridPath, name: str, access: Access, links: Choice | None, *, force: bool) -> str:
        """Returns the person's code, unless `note_told` has been called for it."""

        def add(book: People) -> None:
            book.people.setdefault(name, Person(str(WriteCap(random.randbytes(KEY_BYTES)))))
            book.shares = [share for share in book.shares if (share.id, share.cap, share.next) not in ended]
            if not (shares := rules.shares_of(book, (cap, *entry.caps))):
                book.shares += (
                    shares := [Share(random.randbytes(ID_BYTES).hex(), path.name or str(path.root), str(cap))]
                )
            for share in [share for share in shares if name in share.people] or shares[:1]:
                if share.people.get(name) in (None, access):  # They may have removed its alias, and get it back.
                    share.since[name] = book.serial
                rules.set_access(book, share, name, access)
                share.path, share.left_by = str(path), ""

        path, random = await self.home_of(path), self._grid.peers.host.random
        book, entry = await self.book.read(), await path.entry()
        name, shares = known_name(book, name), rules.shares_of(book, entry.caps)
        if not shares:
            await self._check_own(path)
        theirs = [share for share in book.shares if rules.lists(share, name)]
        if access == "read" and theirs:
            will_move = any(name in share.stale or share.people.get(name) == "write" for share in shares)
            _check_no_more(await ways_to(path, book), name, access, path, will_move=will_move)
        ended = [(one.id, one.cap, one.next) for one in theirs if await has_ended(self._grid, one)]
        had_it = any(not rules.exceeds(access, share.people.get(name)) for share in shares)
        cap = await path.cap_for_people(force=force or had_it, for_writers=access == "write")
        await self._provide_log(cap)
        book = await self.book.change(add)
        with finishing(f"{name} may not have {path} yet, so repeat the command"):
            await self.publish(book, [name])
            shares = rules.shares_of(book, [cap])
            if access == "read" and any(name in share.stale for share in shares):
                await self._move(path, links)
            elif not _leads_on(shares, await path.row()):
                raise BeingUnsharedError(str(path))
        return "" if book.people[name].has_code else code_for(book.people[name].grant)

    async def note_told(self, name: str) -> None:
        def note(book: People) -> None:
            if person := book.people.get(known_name(book, name)):
                person.has_code = True

        await self.book.change(note)

    async def remove(self, path: GridPath, name: str, links: Choice | None) -> bool:
        """False if they had no right there, and no removal was left to finish."""
        path, book = await self.home_of(path), await self.book.read()
        name, row = person_named(book, name), await path.row()
        will_move = _is_to_move(book, row, name)
        is_listed = any(rules.lists(share, name) for share in rules.shares_of(book, row.caps))
        ways = await ways_to(path, book, inside=not is_listed)  # Otherwise they lose what is inside too.
        _check_no_more(ways, name, None, path, will_move=will_move)
        for way in ways:
            if way.how is How.INSIDE and way.gives_more(name, None):
                inner = "/".join(way.path.names[len(path.names) :])
                raise PathError(f"{name} does not have {path}, but has {inner!r} in it; remove them from that")
        if will_move:
            await self._take_back(path, name, links)
            return True
        for way in ways:
            if not way.share:
                log.warning("whoever has a cap of %s, which was handed out as it is, still reaches it", way.path)
        await self.publish(book, [name])
        return False

    async def forget(self, name: str, links: Choice | None) -> None:
        """Their code ends even if a share is out of reach. They then stay listed on that, and this raises."""

        def forget(book: People) -> None:
            for share in [share for share in book.shares if rules.lists(share, name)]:
                if share.id not in left:
                    raise ConflictError(f"{share.path} has just been shared with {name}")
                rules.set_access(book, share, name, None)
                if not left[share.id]:
                    del share.stale[name]
            book.people.pop(name, None)
            rules.settle(book, (), {})

        name, has_begun = person_named(await self.book.read(), name), False
        with finishing(f"{name} is removed only from some shares, so repeat the command", lambda: has_begun):
            paths = [found.path for found in (await self._shares_of(name)).values() if found and found.path]
            for path in sorted(paths, key=lambda path: len(path.names)):  # A removal covers the shares inside.
                row, book = await path.row(), await self.book.read()
                if _is_to_move(book, row, name):
                    await self._take_back(path, name, links)
                    has_begun = True
            left = await self._shares_of(name)
            if person := (await self.book.read()).people.get(name):
                await self.end_grant(person)
            await self.book.change(forget)
        if still_open := ", ".join(repr(found.share.path) for found in left.values() if found and found.counts):
            raise RefusedError(
                f"the code of {name} has ended, but their caps still open what was {still_open}; restore that, which"
                " finishes the removal, or empty the trash that has it, or unshare it where it lives"
            )

    @asynccontextmanager
    async def restoring(self) -> AsyncIterator[set[bytes]]:
        """See `Shares.restoring`."""
        shares, away = list[Share](), list[Share]()
        with suppress(TenfoldError):  # They stay listed. A restore must work when little else does.
            shares = (await self.book.read()).shares
            unfinished = [share for share in shares if share.stale]
            away = [one.share for one in await each(unfinished, partial(find, self._grid)) if one and not one.path]
        yield {cap.index for share in shares for cap in (share.cap, share.next) if cap}
        for share in away:
            who = ", ".join(share.stale)
            with finishing(f"it is restored, but {who} may still reach {share.path}, so repeat their removal"):
                if (found := await find(self._grid, share)) and found.path:
                    await self._move(found.path, None)
                    await self._move_back(share.left_by, found.path)

    async def move_on(self, share: Share, path: GridPath, *, force: bool) -> None:
        """Its people get what is at the path instead. That is noted as shared before they get its key."""

        def move_on(book: People) -> None:
            for one in [one for one in book.shares if (one.id, one.cap) == (share.id, share.cap)]:
                rules.move_on(book, one, cap, self._grid.peers.host.random.randbytes(ID_BYTES).hex())
                one.path = str(path)

        cap = await path.cap_for_people(for_writers="write" in share.people.values(), force=force)
        await self._provide_log(cap)
        book = await self.book.change(move_on)
        await self.publish(book, [name for one in rules.shares_of(book, [cap]) for name in one.people])

    async def _move_back(self, share_id: str, path: GridPath) -> None:
        """If a restore has undone a share's move, its people go back with it."""
        for share in [share for share in (await self.book.read()).shares if share.id == share_id and share.people]:
            if (found := await find(self._grid, share)) and not found.path:
                await self.move_on(share, path, force=False)

    async def end_grant(self, person: Person) -> None:
        with preparing():
            await self._grid.file(person.grant).delete(missing_ok=True, itself=True)

    async def publish(self, book: People, names: Iterable[str]) -> None:
        async def publish(name: str) -> None:
            grant = Record(self._grid, book.people[name].grant, Grant)
            try:
                await grant.change(partial(rules.update, newer=rules.grant_for(book, name)))
            except DeletedError:
                if rules.grant_for(book, name).shares:
                    raise RefusedError(f"'tenfold share forget' was cut off for {name}, so repeat that") from None

        await each(sorted({*names} & book.people.keys()), publish)

    async def home_of(self, path: GridPath) -> GridPath:
        """The path by which it can be moved to fresh keys. Raises if there is none: it could not be taken back."""
        if isinstance(path.root, str) and (await self._grid.aliases.entry(path.root)).grant:
            raise RefusedError(f"{path.root}: is shared with you, and only its owner can say who has it")
        is_link = path.names and not (await path.entry()).counted
        if not (home := path if is_link else await path.at_home()):
            raise RefusedError(f"{path} lies behind a link, and only its owner can say who has it")
        entry = await home.row()
        entry.write_cap.write_cap()
        if not (entry.counted or (not home.names and isinstance(home.root, str) and is_top(entry))):
            raise PathError(f"{home} is only a link or a cap; share it by the path where it lives")
        return home

    async def _take_back(self, path: GridPath, name: str, links: Choice | None) -> None:
        def remove(book: People) -> None:
            for share in rules.shares_of(book, caps):
                rules.set_access(book, share, name, None)

        caps = (await path.entry()).caps
        book = await self.book.change(remove)
        with finishing(f"{name} may still reach some of {path}, so repeat the command"):
            await self.publish(book, [name])
            await self._move(path, links)

    async def _shares_of(self, name: str) -> dict[str, Found | None]:
        """By id, those that list the person."""
        theirs = [share for share in (await self.book.read()).shares if rules.lists(share, name)]
        return dict(zip((share.id for share in theirs), await each(theirs, partial(find, self._grid)), strict=True))

    async def _move(self, path: GridPath, links: Choice | None) -> None:
        """Steps 2 and 3. A colleague's restore from the trash is not kept waiting, and has them begin again."""
        for tries_left in reversed(range(_TRIES)):
            try:
                return await self._move_once(path, links)
            except OutcomeUnknownError as error:
                if not (tries_left and isinstance(error.__cause__, SealLiftedError)):
                    raise
                path = replace(path, pins=())

    async def _move_once(self, path: GridPath, links: Choice | None) -> None:
        seen = rules.shares_of(book := await self.book.read(), (await path.entry()).caps)
        await path.unshare(links=links, heirs=(heirs := _Heirs(self, book, rules.limits_of(seen))))
        await each({*heirs.fresh.values()}, self._provide_log)
        book = await self.book.change(partial(rules.settle, seen=seen, fresh=heirs.fresh))
        with suppress(TenfoldError):  # This only spares them a look at the old file.
            await self.publish(
                book, [name for share in book.shares if share.id in heirs.fresh for name in share.people]
            )

    async def _provide_log(self, cap: Cap) -> None:
        """A reader's synced folder cannot make the log by which it would hear of changes."""
        with suppress(TenfoldError):  # Without one, changes only take longer.
            if cap.directory:
                await provide_log(self._grid, cap)

    async def _check_own(self, home: GridPath) -> None:
        """The owner of another member's tree has people of their own, whom a removal here would cut off."""
        top = await GridPath(self._grid, home.root).row()
        owner = None if is_top(top) else owner_of((await self._grid.file(top.write_cap).own_header()).deed)
        if owner and owner.key != self._grid.peers.identity.admission.key:
            raise RefusedError(f"{home} lies in another member's directory, and only they can say who has it")


class _Heirs:
    """Those who are to follow one move to fresh keys."""

    def __init__(self, giving: Giving, book: People, limits: rules.Limits) -> None:
        self._giving, self._book, self._limits = giving, book, limits
        self.fresh: dict[str, Cap] = {}

    async def announce(self, former: Sequence[Cap], new: WriteCap, *, is_given: bool) -> bool:
        """A row that says `is_given` may have been shared since the list was read. One that does not proves nothing."""
        if not rules.shares_of(await self._giving.book.read() if is_given else self._book, former):
            return False
        book = self._book = await self._giving.book.change(
            partial(rules.announce, former=former, new=new, limits=self._limits)
        )
        shares = rules.shares_of(book, [new])
        await self._giving.publish(book, [*self._limits, *(name for share in shares for name in share.people)])
        self.fresh |= {share.id: new for share in shares}
        return any(share.people for share in shares)


def known_name(book: People, name: str) -> str:
    """As the list spells it, if it has it. Neither case nor Unicode form nor spacing tells two people apart."""
    name = fold(" ".join(name.split()))
    with suppress(BadInputError):
        if clean_name(name.replace("/", "-")) and all(map(_may_be_in_name, name)):
            return next((known for known in rules.names_in(book) if known.casefold() == name.casefold()), name)
    raise BadInputError("a person's name has 1 to 255 bytes, and no control characters")


def _may_be_in_name(letter: str) -> bool:
    return letter.isprintable() or letter in "\u200c\u200d"


def person_named(book: People, name: str) -> str:
    if (name := known_name(book, name)) not in rules.names_in(book):
        raise BadInputError(f"you share nothing with {name!r}; 'tenfold share list' shows with whom you do")
    return name


def _leads_on(shares: list[Share], row: Entry) -> bool:
    """Whether the grants will lead to the row's file, even if a move to fresh keys began as they were written."""
    return any(
        (share.cap in row.caps or share.next in row.caps) and row.next_cap in (None, share.next) for share in shares
    )


def _is_to_move(book: People, row: Entry, name: str) -> bool:
    """Whether removing the person has anything to do there."""
    return row.is_unsharing or any(rules.lists(share, name) for share in rules.shares_of(book, row.caps))


def _check_no_more(ways: list[Way], name: str, access: Access | None, path: GridPath, *, will_move: bool) -> None:
    """Raises if the person would still have more than that. Fresh keys end the links to the place itself."""
    lasting = How.ABOVE, How.LINK_ABOVE, *[How.LINK] * (not will_move)
    for way in ways:
        if way.how in lasting and way.gives_more(name, access):
            raise RefusedError(f"nothing was changed: {name} would still reach {path} through {way.path}")
