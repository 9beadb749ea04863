"""When a hard link in a trash keeps its file from being deleted or unshared. These checks come before any change.

| The removed link | Its file |
|---|---|
| Is deleted along with it | Ends |
| Stays behind, in a trash that the member can reach | Stays. The refusal names the link, which they can empty |
| Is out of their reach | Ends if there is room for a copy, and otherwise stays. An unsharing needs `--links copy` |

To an unsharing a removed link is a name like any other, since a copy would be open to those who are to be shut out.
So the links in the tree are counted again first (`returning.py`), and move with it. `link_copies.py` makes the copies,
also for a link that is removed just after a check.

A register does not say where its names are, so a file that has removed links costs a search of the member's trees.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.links.link_copies import Ending, NoRoomError, charge_for, is_own
from tenfold.client.directory.register import Register, has_other_names
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import MOST_OWED_BYTES
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import RefusedError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

log = logging.getLogger(__name__)

Refusals = dict[Cap | None, RefusedError]
"""By the caps of the files that must stay."""

_NAMES_SHOWN = 5
_UNCOUNTED = -1
"""A token that no register has."""


class RemovedLinkError(RefusedError):
    def __init__(self, path: str, links: list[Item], ending: Ending) -> None:
        """Without `links`, they are out of the member's reach."""
        super().__init__(
            f"{path!r} is not {ending.value}, since it has a hard link in the trash: {_listed(links)}; run"
            " 'tenfold trash empty' on a directory above that link, or restore it and use 'tenfold rm --final'"
            if links
            else f"{path!r} is not {ending.value}, since it has a hard link in a trash that you cannot reach; have that"
            " emptied. With '--links copy', 'tenfold unshare' and 'tenfold share' leave the link a copy that the"
            " file's old caps can open and spoil"
        )


def item_for(holder: Holder, entry: Entry) -> Item:
    directory = holder.cap.write_cap()
    return Item(Place.of(directory), directory, entry, entry.name)


async def check_name(holder: Holder, entry: Entry) -> None:
    """For the final removal of a file, or of an empty directory with its trash."""
    session, going = holder.session, [top := item_for(holder, entry)]
    with suppress(TenfoldError):
        if top.inside and not await has_other_names(session, entry):
            going = await (walk := Walk(session)).in_trash(top.inside)
            going += (await walk.into(going)).items
    await settle(session, going)
    await check_final(session, going)


async def check_final(session: Session, going: list[Item]) -> None:
    """Raises if these names may not be removed for good. What cannot be read is left to the removal itself."""
    for refusal in (await refusals(session, going, Ending.DELETED)).values():
        raise refusal
    for file, links in (await _counted_only_in_trashes(session, going)).items():
        raise RemovedLinkError(file.path, links, Ending.DELETED)


async def held_back(session: Session, walk: Walk, entries: list[Item]) -> dict[Item, RefusedError]:
    """Those of these entries of trashes that may not be deleted yet."""
    under = {entry: walk.under(entry) or [entry] for entry in entries}
    await settle(session, going := [item for items in under.values() for item in items])
    refused = await refusals(session, going, Ending.DELETED)
    return {
        top: refused[one.entry.cap]
        for top, items in under.items()
        for one in _linked(items)
        if one.entry.cap in refused
    }


async def warn_of_lasting_caps(session: Session, walk: Walk, entries: list[Item]) -> None:
    """For entries that are to be emptied. If that were refused, two trashes could each wait for the other."""
    going = [item for entry in entries for item in walk.under(entry) or [entry]]
    going += [
        item._replace(entry=item.entry.but(register=item.entry.trash.former_register, token=_UNCOUNTED))
        for item in going
        if item.entry.trash.former_register
    ]
    await settle(session, going)
    for file, links in [*(await _counted_only_in_trashes(session, going)).items()][:_NAMES_SHOWN]:
        log.warning("the caps of %r work for as long as its hard link is in the trash: %s", file.path, _listed(links))


async def settle(session: Session, going: list[Item]) -> None:
    """Comes before a check. The link that a killed `rm` has left is spare only while these names are in use."""
    with suppress(TenfoldError):
        await session.trash.settle_names(*(item.entry for item in going))


async def refusals(session: Session, going: list[Item], ending: Ending, *, may_copy: bool = True) -> Refusals:
    """For the files that would end if all these names were deleted or unshared."""

    async def ask(file: Item) -> None:
        register = Register(session, file.entry)
        with suppress(TenfoldError):  # Whoever goes on to end the file reads the register again.
            links = {*await register.removed_links()} - (inside if ending is Ending.DELETED else set())
            if links and {*await register.tokens()} <= tokens[file.entry.cap]:
                header = await session.file(file.entry.write_cap).own_header()
                if not header.section(Tag.SUCCESSOR):
                    ended[file] = header, {*links}

    tokens, inside = _tokens(going), {_copy_cap(session, item.entry) for item in going}
    ended: dict[Item, tuple[Header, set[Cap | None]]] = {}
    await each({item.entry.cap: item for item in _linked(going)}.values(), ask)
    in_reach = {_copy_cap(session, item.entry): item for item in await session.trash.removed()} if ended else {}
    refused: Refusals = {}
    copied: list[tuple[Item, Header, int]] = []
    for file, (header, links) in sorted(ended.items(), key=lambda one: (one[1][0].size, one[0].path)):
        found = [in_reach[cap] for cap in links if cap in in_reach]
        if found or not may_copy:
            refused[file.entry.cap] = RemovedLinkError(file.path, found, ending)
        else:
            copied.append((file, header, len(links)))
    return refused | await _without_room(session, copied, ending)


async def _without_room(session: Session, copied: list[tuple[Item, Header, int]], ending: Ending) -> Refusals:
    """Each file comes with its number of copies. Trash would give way to an unsharing's own, so that must fit too."""
    refused: Refusals = {}
    with suppress(TenfoldError):  # The servers judge each copy anyway.
        free_bytes = await session.free_bytes() if copied else 0
        for file, header, count in copied:
            size = charge_for(header)
            is_repaid = ending is Ending.DELETED and is_own(session, header) and size <= MOST_OWED_BYTES
            kept_bytes = (count - is_repaid) * size
            if kept_bytes + size * (ending is Ending.UNSHARED) > free_bytes:
                refused[file.entry.cap] = NoRoomError(file.path, ending)
            else:
                free_bytes -= kept_bytes
    return refused


async def _counted_only_in_trashes(session: Session, going: list[Item]) -> dict[Item, list[Item]]:
    """The files that would live on under no name but removed ones, each with those.

    A removed name stays counted if it has pointers, went with a whole tree, or was the last in use.
    """

    async def ask(file: Item) -> None:
        register, own = Register(session, file.entry), tokens[file.entry.cap]
        with suppress(TenfoldError):
            if not await register.confirmed() - own and (others := {*await register.tokens()} - own):
                doubtful[file] = others

    tokens, doubtful = _tokens(going), dict[Item, set[int]]()
    await each(_linked(going), ask)
    removed = (
        {(one.entry.cap, one.entry.token): one for one in _linked(await session.trash.removed())} if doubtful else {}
    )
    return {
        file: [removed[file.entry.cap, token] for token in others]
        for file, others in doubtful.items()
        if all((file.entry.cap, token) in removed for token in others)
    }


def _linked(items: Iterable[Item]) -> list[Item]:
    return [item for item in items if item.entry.register and item.entry.kind is Kind.FILE]


def _tokens(items: Iterable[Item]) -> defaultdict[Cap | None, set[int]]:
    tokens = defaultdict[Cap | None, set[int]](set)
    for item in _linked(items):
        tokens[item.entry.cap].add(item.entry.token)
    return tokens


def _copy_cap(session: Session, entry: Entry) -> Cap | None:
    """What tells one removed link from another. A row that could not be filed yet has only its token."""
    if copy := entry.link_copy:
        return copy.cap
    return Register(session, entry).copy_cap(entry.token) if entry.register else None


def _listed(links: list[Item]) -> str:
    return ", ".join(map(repr, sorted({link.path.replace(":/", ":", 1) for link in links})[:_NAMES_SHOWN]))
