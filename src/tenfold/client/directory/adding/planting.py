"""Adding a new tree of small files in one step. Each of its files and directories is saved once.

It is built from the bottom up, where nobody can see it, and one save of the directory above gives it its name.

Meanwhile something must lead to every file that takes space. So all keys are first written into a *scaffold*: a
directory that lists them as plain files, and that only an expected row leads to. If the session dies, that row is freed
like any other, and the tree with it. The save that names the tree drops the row, and discards the scaffold as a plain
file, whose freeing reads nothing in it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.client.directory.adding import arriving
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory, Upload
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State, check_time
from tenfold.client.directory.errors import PathError, preparing
from tenfold.client.directory.names import clean_name, fold
from tenfold.client.directory.stored.btree import packed
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.unshare import sealing
from tenfold.client.read.snapshot import Stat
from tenfold.errors import RefusedError, TenfoldError
from tenfold.format.caps import WriteCap

FEWEST_NAMES, MOST_NAMES, MOST_BYTES = 4, 512, 4 << 20
"""With fewer, the scaffold costs more than it spares. With more, an interruption would lose too much work."""
_AT_ONCE = 64

Names = tuple[str, ...]
"""A path from the top of the new tree, which is `()`."""


class NewDirectory(msgspec.Struct, frozen=True):
    mode: int
    mtime_ns: int


NewTree = Mapping[Names, NewDirectory | Upload]
"""A directory comes before what is in it."""
Planted = dict[Names, tuple[Entry, Stat]]


class Planting:
    def __init__(self, holder: Directory, name: str, tree: NewTree) -> None:
        self._holder, self._session, self._tree = holder, holder.session, tree
        self._entries = {
            names: holder.new_entry(clean_name(names[-1] if names else name), _kind_of(one), one.mode)
            for names, one in tree.items()
        }
        self._inside: dict[Names, list[Names]] = {names: [] for names in tree}
        for names, one in tree.items():
            check_time(one.mtime_ns or 0)
            self._inside[names[:-1]] += [names] * bool(names)
        if len({(names[:-1], fold(names[-1])) for names in tree if names}) < len(tree) - 1:
            raise PathError("two files have the same name, in different Unicode forms")
        self._planted: Planted = {}

    async def run(self, check: Callable[[Planted], Awaitable[None]]) -> Planted:
        """A file that cannot be opened is left out. `check` runs before the tree gets its name, and may call it off.

        No trash gives way for it, since it may yet fail as a whole.
        """

        async def name_it(rows: Rows) -> None:
            await rows.receive(arrival)
            await rows.discard(_as_file(top.name, scaffold))
            await arriving.put(self._planted[()][0], rows, replace=False)

        holder, top = self._holder, self._entries[()]
        scaffold = holder.new_entry(top.name, Kind.DIRECTORY).write_cap.without_history()
        async with holder.expecting(top.but(cap=scaffold), replace=False) as arrival:
            try:
                with preparing():
                    keys = (_as_file(f"{at}", entry.write_cap) for at, entry in enumerate(self._entries.values()))
                    await arrival.file.create(await _rows(scaffold, keys), None, new_key=True, sections={})
                    await self._build()
                await check(self._planted)
            except (RefusedError, OSError):
                await asyncio.shield(holder.give_up(arrival.row))  # Whoever goes on in another way needs the room.
                raise
            await holder.receive(name_it, [arrival.row], [])
        return self._planted

    async def _build(self) -> None:
        """The deepest go first, and a directory as soon as all in it is saved. So the line is busy to the end."""

        async def save(names: Names) -> None:
            await self._save(names)
            if names:
                unsaved[above := names[:-1]] -= 1
                if not unsaved[above]:
                    await save(above)

        unsaved = {names: len(inside) for names, inside in self._inside.items()}
        await each(sorted((names for names in unsaved if not unsaved[names]), key=len, reverse=True), save, _AT_ONCE)

    async def _save(self, names: Names) -> None:
        new, entry = self._tree[names], self._entries[names]
        file, digest = self._session.file(cap := entry.write_cap), b""
        create = partial(file.create, new_key=True, recorded=True, history=True)
        if isinstance(new, NewDirectory):
            entries = (self._planted[one][0] for one in self._inside[names] if one in self._planted)
            seal = await sealing.inherited(self._session, self._holder.cap, cap)
            await create(await _rows(cap, entries), None, sections=seal)
        elif (content := await _content_of(new)) is None:
            return
        else:
            await create(content, new.progress, sections={})
            new.on_saved(entry)
            digest = new.digest
        stat = file.last_seen or await file.stat()
        self._planted[names] = entry if new.mtime_ns is None else entry.timed(new.mtime_ns, stat, digest), stat


async def was_begun(holder: Directory, name: str) -> bool:
    """Whether the row of an earlier scaffold is still there, beside the name.

    An interrupted planting keeps nothing, and freeing it costs more than planting did. A command that planted again
    after each interruption would leave more to free than it could ever work off.
    """
    key = fold(name) + HIDDEN
    _, hidden = await holder.table.stored_each([key])
    return any(
        fold(row.name).startswith(key)
        and row.kind is Kind.DIRECTORY
        and (row.state is State.EXPECTED or row.never_named)
        for row in hidden
    )


async def _content_of(upload: Upload) -> bytes | None:
    with suppress(TenfoldError, OSError):
        async with upload.opened() as data:
            content = bytes(data) if isinstance(data, bytes | bytearray | memoryview) else data.read(MOST_BYTES + 1)
        return content if len(content) <= MOST_BYTES else None
    return None


async def _rows(directory: WriteCap, entries: Iterable[Entry]) -> bytes:
    """They are added in the order of their random keys, which fills the pages better than that of their names."""
    shuffled = sorted(entries, key=lambda entry: entry.write_cap.index)
    return await packed((fold(entry.name), entry.pack(directory)) for entry in shuffled)


def _kind_of(new: NewDirectory | Upload) -> Kind:
    return Kind.DIRECTORY if isinstance(new, NewDirectory) else Kind.FILE


def _as_file(name: str, cap: WriteCap) -> Entry:
    return Entry.for_cap(name, WriteCap(cap.body), owned=True)
