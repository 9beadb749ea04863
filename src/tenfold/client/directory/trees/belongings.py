"""Every file that a tree depends on: those with names, and those whose keys are hidden or follow from others."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.client.directory.legacy.strays import strays_cap
from tenfold.client.directory.moves.veils import is_veiled
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import judged
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import Label, trash_cap
from tenfold.errors import NotFoundError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.conflicts import cap_of, names_in
from tenfold.format.sections import Tag


class Part(NamedTuple):
    names: tuple[str, ...]
    """The path from the top, or the one that it had."""
    entry: Entry
    role: str = ""
    """What it is to that path, unless it is the file or directory itself. Only those are certain to exist."""

    @property
    def cap(self) -> Cap:
        assert self.entry.cap
        return self.entry.cap

    @property
    def label(self) -> str:
        return ("/".join(self.names) or ".") + f" ({self.role})" * bool(self.role)


TRASH, STRAYS, LEASE, CHANGE_LOG = "its trash", "its list of earlier files", "its lock", "its change log"
REMOVED, _NAMES = "in the trash", "its list of names"


async def visit_parts(
    session: Session,
    top: Entry,
    visit: Callable[[Part], Awaitable[bool]],
    on_error: Callable[[Part, TenfoldError], None],
    at_once: int,
) -> None:
    """Each part is read only after its visit, which may revive it, and says whether to. This starts no chore."""

    async def enter(part: Part) -> list[Part]:
        try:
            if await visit(part):
                with suppress(NotFoundError):
                    return await _under(session, part)
        except TenfoldError as error:
            on_error(part, error)
        return []

    level, seen = [Part((), top)], set[Cap]()
    while level:
        new = {part.cap: part for part in reversed(level) if part.cap not in seen}
        seen.update(new)
        # A file is visited once, but each of its entries may list others.
        beside = [one for part in level for one in _beside(session, part) if one.cap not in seen]
        level = beside + [part for found in await each([*new.values()][::-1], enter, at_once) for part in found]


def _beside(session: Session, part: Part) -> list[Part]:
    """Those whose keys are in its entry, or follow from that."""
    names, entry, role = part
    if not isinstance(entry.cap, WriteCap) or role in (_NAMES, LEASE, CHANGE_LOG):
        return []
    found = [Part(names, Entry.for_cap("", cap), "an earlier file") for cap in entry.pointers]
    if entry.next_cap:
        found.append(Part(names, entry.superseded(), "its copy"))
    if entry.register:
        found.append(Part(names, Entry.for_cap("", Register(session, entry).file.cap), _NAMES))
    if entry.cap.directory and role not in (TRASH, STRAYS):
        found.append(Part(names, Entry.for_cap("", trash_cap(entry.cap)), TRASH))
        found.append(Part(names, Entry.for_cap("", change_log_cap(entry.cap)), CHANGE_LOG))
    if not entry.cap.directory:
        found.append(Part(names, Entry.for_cap("", lease_cap(entry.cap)), LEASE))
    if entry.counted and not entry.cap.directory:
        found.append(Part(names, Entry.for_cap("", strays_cap(entry.cap)), STRAYS))
    return found


async def _under(session: Session, part: Part) -> list[Part]:
    """Those that its content or its header lists."""
    found, cap = [], part.cap
    if isinstance(cap, WriteCap):
        listed = names_in((await session.file(cap).own_header()).section(Tag.CONFLICTS))
        with suppress(UnavailableError):  # The file with the earlier ones may first need its own visit.
            listed = [name for names in await Conflicts(cap, session.file).unfolded(listed) for name in names]
        found = [Part(part.names, Entry.for_cap("", cap_of(cap, name)), "a conflict") for name in listed]
    if not cap.directory:
        return found
    _, rows, hidden = await Table(session, cap).stored()
    rows = [(await judged(session, row))[0] if is_veiled(row) else row for row in rows]
    # The verdict of a move may be lost, and a file that one has replaced still leads its caps on.
    for entry in [side for row in rows for side in (row, row.move and row.move.heir) if side and not side.veiled]:
        if part.role == TRASH and (split := Label.split(entry.name)):
            found.append(Part((*part.names, split[1]), entry, TRASH if split[0].closed else REMOVED))
            if entry.link_copy:
                found.append(Part((*part.names, split[1]), entry.link_copy, REMOVED))
        elif part.role == STRAYS:
            found.append(Part(part.names, entry, "an earlier file"))
        else:
            is_unsure = entry.state is not State.NAMED or entry.next_cap or entry.move
            found.append(Part((*part.names, entry.name), entry, part.role or ("unfinished" if is_unsure else "")))
    for row in hidden:
        name, _, ending = row.name.partition(HIDDEN)
        is_closed = (split := Label.split(ending)) and split[0].closed
        found.append(Part((*part.names, name), row, TRASH if is_closed else "without its name"))
    return [one for one in found if one.entry.cap and (one.entry.counted or one.role != REMOVED)]
