"""All that a tree and its trashes hold at one moment.

Every line that is ever saved is unique, so a file is known by its first line, whatever its key. A directory is known by
its name, which it never changes. A *place* is a directory's name and a name in it.
"""

from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from tenfold.client.directory.entry import HIDDEN, Entry, Kind
from tenfold.client.directory.register import Register
from tenfold.client.directory.stored.asking import Presence, is_closed, presence
from tenfold.client.directory.stored.rules import leaves_a_copy
from tenfold.client.directory.trash.trashed import EARLIER, Label, emptied_row, entry_for, is_bound_for_trash, trash_cap
from tenfold.errors import NotFoundError
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag


class Found(NamedTuple):
    path: tuple[str, ...]
    entry: Entry
    is_removed: bool
    lines: tuple[str, ...] | None
    """None if it leads nowhere. A directory has its name."""

    @property
    def who(self):
        return self.lines[0] if self.lines else None

    @property
    def place(self):
        return place_of(self.path)

    def __str__(self):
        marks = " (removed)" * self.is_removed + " (link)" * (not self.entry.counted)
        return f"{'/'.join(self.path)}{marks}={'+'.join(self.lines or '?')}"


@dataclass
class Survey:
    found: list[Found] = field(default_factory=list)
    hidden: list[Entry] = field(default_factory=list)
    """The rows that may keep a key without a name."""
    expiring: set = field(default_factory=set)
    """The lines under the rows of an unfinished expiry. Those that were saved too late for it must come back."""
    on_their_way: list = field(default_factory=list)
    """The originals of moves out of a share that are done, but whose killed movers have left them unfiled."""
    shown: dict = field(default_factory=dict)
    """What each of the caps that were asked about shows."""
    read_only: dict = field(default_factory=dict)
    """The lines by path, as the tree's read cap shows them."""

    @property
    def named(self):
        return [one for one in self.found if not one.is_removed]

    @property
    def lines(self):
        return {(one.who, line) for one in self.found for line in one.lines or ()}


def place_of(path):
    """A conflict name counts as the one that it was made from."""
    return tuple(name.partition(" ")[0] for name in ("", *path)[-2:])


async def lines_of(grid, cap):
    with suppress(NotFoundError):
        content = await grid.file(cap).read()
        return () if cap.directory else tuple(content.decode().split())
    return None


async def survey(top, caps, grid):
    async def lines(entry, name):
        found = await lines_of(grid, entry.cap)
        return place_of([name])[1:] if entry.kind is Kind.DIRECTORY and (found is not None or entry.state) else found

    async def rows(cap):
        with suppress(NotFoundError):
            _, stored, hidden = await grid.directory(cap).table.listing()
            hidden += [emptied_row(row, cap) for row in stored if row.until_s and await is_closed(grid, row)]
            result.hidden += [row for row in hidden if not is_bound_for_trash(row)]
            marked = (await grid.directory(cap).table.stored()).entries
            result.hidden += [row for row in marked if row.renaming or (row.move and row.move.heir)]
            for row in marked:
                if row.move and leaves_a_copy(row) and not any(one.name == row.name for one in stored):
                    unfiled_originals.append(row)
            return await grid.directory(cap).entries(), [
                entry_for(row, cap) for row in hidden if is_bound_for_trash(row)
            ]
        return [], []

    async def note(entry, path, is_removed):
        found = await lines(entry, path[-1])
        if found and is_removed and (entry.register or entry.trash.former_register or not entry.counted):
            found = None if (await grid.file(entry.cap).own_header()).section(Tag.SUCCESSOR) else found
        if found and entry.trash.former_register and isinstance(entry.cap, WriteCap):
            # An unsharing may have relinked it.
            register = Register(grid, entry.but(register=entry.trash.former_register))
            found = found if await presence(register.file) is Presence.EXISTS else None
        if entry.link_copy:
            found = await lines_of(grid, entry.link_copy.cap) or found
        elif is_removed and entry.register and not found:  # Its row is not filed yet.
            found = await lines_of(grid, Register(grid, entry).copy_cap(entry.token))
        result.found.append(Found(path, entry, is_removed, found))
        if entry.kind is Kind.DIRECTORY and entry.counted:
            await visit(entry.cap, path, is_removed)

    async def visit(cap, path, is_removed):
        entries, unfiled = await rows(cap)
        for entry in entries:
            await note(entry, (*path, entry.name), is_removed)
        await visit_trash(trash_cap(cap), unfiled, path)

    async def visit_trash(cap, unfiled, path):
        for entry in {entry.name: entry for entry in unfiled + (await rows(cap))[0]}.values():
            label, name = Label.split(entry.name)
            if label.closed:
                await visit_trash(entry.cap, [], path if name == EARLIER else (*path, name))
            else:
                await note(entry, (*path, name), True)

    result, unfiled_originals = Survey(), []
    await visit(top, (), False)
    originals = [*unfiled_originals]
    found, hidden, result = result.found, result.hidden, Survey(hidden=[*result.hidden])
    for row in result.hidden:
        label, name = Label.split(name := row.name.partition(HIDDEN)[0]) or (None, name)
        if row.trash.fingerprint:
            await (visit_trash(row.cap, [], ()) if label and label.closed else note(row, (name,), True))
    result = Survey(found, hidden, result.lines)
    result.on_their_way = [who for row in originals for who in (await lines(row, row.name) or ())[:1]]
    result.shown = {cap: await lines_of(grid, cap) for cap in caps}
    async for path, entry in grid.path(top.read_cap()).walk(lambda *_: None):
        if path.names:
            result.read_only[path.names] = await lines(entry, path.name)
    return result
