"""The keys that history holds to things which now live elsewhere.

A directory's kept versions have the caps of its former entries, and a move that leaves no share keeps a file's keys.
So whoever gets the directory's write cap could read and change what was moved out before, for good. A pointer's kept
headers likewise lead to a hard link that has parted from its name, and those open with the read cap.

Forgetting at each move would let ransomware erase history. So a cap is refused instead, until the member has chosen.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import compress
from typing import NamedTuple

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.links.link_copies import is_own
from tenfold.client.directory.location import Location
from tenfold.client.directory.moves.leaving import shares_left
from tenfold.client.directory.moves.veils import is_veiled
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import judged
from tenfold.client.directory.stored.btree import items_in
from tenfold.client.directory.table import Table
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.history.reverting import changed_chunks
from tenfold.client.history.revision import GaveWayError, Revision
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, vouched
from tenfold.format import pointer
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.protocol.file import keeping
from tenfold.protocol.wire.features import PROTOCOL_6

log = logging.getLogger(__name__)

_AT_ONCE = 8
_NAMES_SHOWN = 5


class Former(NamedTuple):
    cap: Cap
    path: str
    """The one that it had, from the top."""
    keeper: Cap
    """The directory or pointer whose history has the cap."""


class FormerKeysError(RefusedError):
    def __init__(self, label: str, found: Sequence[Former]) -> None:
        self.paths = sorted({one.path for one in found})
        listed = _listed(self.paths)
        super().__init__(
            f"through its history, {label!r} would also open what was {listed} there and now lives elsewhere; first run"
            " 'tenfold history --forget-moved' on it or on its link that leads there, or 'tenfold unshare' on those."
            " For eight days after a midnight at which they were there, only 'unshare' helps"
        )


def _listed(paths: Sequence[str]) -> str:
    more = len(paths) - _NAMES_SHOWN
    return ", ".join(map(repr, paths[:_NAMES_SHOWN])) + f" and {more} more" * (more > 0)


async def check(session: Session, top: Entry, label: str, *, for_writers: bool, within: Entry | None = None) -> None:
    """Raises if a cap of `top` would open more than what is under it, or under the share that it is to be `within`."""
    found = await _find(session, top, for_writers=for_writers, links=True)
    if found and within:
        found = await _outside(session, found, await _Tree.of(session, within, links=True))
    if found:
        raise FormerKeysError(label, found)


async def warn_of_erased(place: Location) -> None:
    """Names the erased content that a write cap of it opens, since servers still hold that. It asks about every file.

    A refusal would leave no way to share a tree after `unshare`. See journal/caps-after-an-erasure.md.
    """
    session = place.grid
    try:
        if PROTOCOL_6 not in session.peers.groups.roster.features:
            return
        tree, kept = await _kept(session, await place.entry(), for_writers=True, links=True)
        named = [*((one.cap, one.path) for one in kept), *((cap, at) for at, one in tree.entries for cap in one.caps)]
        files = {cap: at or str(place) for cap, at in named if isinstance(cap, WriteCap) and not cap.directory}
        are_held = await each(files, partial(_has_erased_holds, session))
    except TenfoldError as error:
        return log.warning("whether this also opens what was erased in the last eight days is not known: %s", error)
    if paths := sorted({*compress(files.values(), are_held)}):
        log.warning(
            "this also opens what was erased of %s, which servers hold for up to eight days; a copy would not",
            _listed(paths),
        )


async def _has_erased_holds(session: Session, cap: Cap) -> bool:
    """A file that has moved to fresh keys does not count, since its content lives on."""
    with suppress(NotFoundError), vouched():
        past = session.file(cap).past._replace(with_held=True)
        header = (await past.finder_of(cap).find())[0].header
        if (erased_below := keeping.erased_by(header)) and not pointer.is_closed(header):
            erased = (one for one in await past.own() if one.is_only_held and one.header.sequence < erased_below)
            return any(one.has_content and not one.is_repeated for one in erased)
    return False


async def check_arrival(source: Location, above: Sequence[Entry], target: Location, trail: Sequence[Entry]) -> None:
    """For a move or a link, with the trails to the two directories. A share gives out all that enters it."""
    grid = target.grid
    if entered := await shares_left((target, trail), (source, above)):
        await check(grid, await source.entry(), str(source), for_writers=True, within=entered[-1])


async def forget(session: Session, top: Entry) -> None:
    """Erases the history of the directories and pointers that have such keys. Behind a link, only the member's own."""

    async def forget_in(keeper: Cap) -> None:
        if keeper.directory:  # The current version must not have them either.
            await Table(session, keeper).without_moves()
            await session.chores.finished(keeper)
        await session.file(keeper).forget_history()

    async def forget_if_own(keeper: Cap) -> None:
        if is_own(session, (await session.file(keeper).past.own())[-1].header):  # A pointer may be deleted.
            await forget_in(keeper)

    for links in False, True:
        found = await _find(session, top, for_writers=True, links=links)
        await each({one.keeper: None for one in found}, forget_if_own if links else forget_in, _AT_ONCE)


class _Tree(NamedTuple):
    """All that a cap is meant to open."""

    entries: list[tuple[str, Entry]]
    """With their paths. Those in its trashes count too."""
    hidden: list[Entry]

    @classmethod
    async def of(cls, session: Session, top: Entry, *, links: bool, despite_moves: bool = False) -> "_Tree":
        walk = Walk(session, links=links)
        if (cap := top.write_cap).directory:
            await (walk.despite_moves(cap) if despite_moves else walk.through([Place.of(cap)]))
            walk.check_settled()
        entries = [("" if top.write_cap.directory else top.name, top), *((one.path, one.entry) for one in walk.items)]
        return cls(entries, [edge.entry for edge in walk.hidden if not edge.entry.register])


async def _find(session: Session, top: Entry, *, for_writers: bool, links: bool) -> list[Former]:
    if not isinstance(top.cap, WriteCap):
        return []
    tree, kept = await _kept(session, top, for_writers=for_writers, links=links)
    found, count = await _outside(session, kept, tree), 0
    while len(found) not in (0, count):  # A walk misses what is added or moved within the tree meanwhile.
        found, count = await _outside(session, found, await _Tree.of(session, top, links=links)), len(found)
    return found


async def _kept(session: Session, top: Entry, *, for_writers: bool, links: bool) -> tuple[_Tree, list[Former]]:
    """With all the caps that its history has."""
    tree, keepers = await _Tree.of(session, top, links=links, despite_moves=True), dict[Cap, str]()
    for path, entry in tree.entries:
        if isinstance(entry.cap, WriteCap) and (links or entry.counted or entry is top):
            may_point = entry.pointers if entry.counted else entry.caps
            keepers |= dict.fromkeys(entry.caps * for_writers if entry.cap.directory else may_point, path)
    kept = await each(keepers.items(), partial(_kept_under_each_key, session, for_writers), _AT_ONCE)
    return tree, [one for formers in kept for one in formers]


async def _kept_under_each_key(session: Session, for_writers: bool, place: tuple[Cap, str]) -> list[Former]:
    """A write cap also leads to the history from before each removal of a named person."""
    (keeper, path), found = place, await _kept_in(session, place)
    for old in await session.file(keeper).past.old_keys() if for_writers else ():
        found += [one._replace(keeper=keeper) for one in await _kept_in(session, (old, path))]
    return found


async def _kept_in(session: Session, place: tuple[Cap, str]) -> list[Former]:
    async def read_changes(step: tuple[Revision, Revision | None]) -> None:
        rows: list[Entry] = []
        try:
            async for pages in changed_chunks(*step):
                rows += (Entry.parse(key, raw, keeper) for key, raw in items_in(pages))
        except GaveWayError:
            versions.remove(step[0])  # The next one is then compared with the one before.
            return
        rows += [row for row, _ in await each(filter(is_veiled, rows), partial(judged, session))]
        done.add(step)
        for row in *rows, *(row.move.heir for row in rows if row.move and row.move.heir):
            name = step[0].header.sequence, f"{path}/{row.name.partition(HIDDEN)[0]}".removeprefix("/")
            for cap in () if row.veiled else row.caps:
                found[cap] = max(name, found.get(cap, name))

    (keeper, path), found, done = place, dict[Cap, tuple[int, str]](), set[tuple[Revision, Revision | None]]()
    with suppress(NotFoundError), vouched():
        past = session.file(keeper).past._replace(with_expired=True, with_held=True)
        if not keeper.directory:
            return [Former(cap, path, keeper) for cap in await past.replaced()]
        versions = [one for one in await past.own() if one.has_content and not one.is_gone]
        while steps := [step for step in zip(versions, [None, *versions], strict=False) if step not in done]:
            await each(steps[::-1], read_changes, _AT_ONCE)
    by_age = sorted(found.items(), key=lambda item: item[1])
    return [Former(cap, name, keeper) for cap, (_, name) in by_age if not isinstance(cap, VerifyCap)]


async def _outside(session: Session, formers: list[Former], tree: _Tree) -> list[Former]:
    """Those that are alive, and that the tree opens less far or not at all."""

    def is_meant(cap: Cap) -> bool:
        return cap.index in (writable if isinstance(cap, WriteCap) else readable)

    async def lives_outside(cap: Cap) -> bool:
        with suppress(NotFoundError), vouched():
            await (file := session.file(cap)).stat()
            return not is_meant(file.content_cap)
        return False

    caps = [cap for entry in (*(entry for _, entry in tree.entries), *tree.hidden) for cap in entry.caps]
    writable = {cap.index for cap in caps if isinstance(cap, WriteCap)}
    readable = {cap.index for cap in caps if not isinstance(cap, VerifyCap)}
    others = [one for one in formers if not is_meant(one.cap)]
    found = await each([one.cap for one in others], lives_outside)
    return [one for one, is_outside in zip(others, found, strict=True) if is_outside]
