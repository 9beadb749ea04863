"""One directory file: lookups in a version of it, and atomic changes to its entries."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from tenfold.client.api.file import File
from tenfold.client.directory.btree import BTree, scan
from tenfold.client.directory.entry import Entry
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.format.caps import WriteCap

T = TypeVar("T")
Change = Callable[[Entry | None], Entry | None]


class Rows:
    """The entries of the version that an edit builds on."""

    def __init__(self, tree: BTree, cap: WriteCap) -> None:
        self._tree = tree
        self._cap = cap

    async def get(self, name: str) -> Entry | None:
        raw = await self._tree.get(name)
        return None if raw is None else Entry.parse(name, raw, self._cap)

    async def set(self, name: str, entry: Entry | None) -> None:
        await self._tree.set(name, entry.pack(self._cap) if entry else None)


class Table:
    def __init__(self, file: File) -> None:
        self.file = file

    async def get(self, name: str) -> Entry | None:
        return (await self.get_each([name]))[0]

    async def get_each(self, names: list[str]) -> list[Entry | None]:
        """The entries of several names, as of one version."""

        async def get_each(snapshot: Snapshot) -> list[bytes | None]:
            tree = BTree(snapshot)
            return [await tree.get(name) for name in names]

        found = zip(names, await self.file.look(get_each), strict=True)
        return [None if raw is None else Entry.parse(name, raw, self.file.cap) for name, raw in found]

    async def entries(self) -> list[Entry]:
        return [Entry.parse(name, raw, self.file.cap) for name, raw in await self.file.look(scan)]

    async def edit(self, function: Callable[[Rows], Awaitable[T]]) -> T:
        """Runs `function` as one edit: again on the newer entries if another device saves first."""
        cap = self.file.cap.write_cap()

        async def edit(draft: Draft) -> T:
            tree = BTree(draft)
            result = await function(Rows(tree, cap))
            await tree.flush(draft)
            return result

        return await self.file.edit(edit)

    async def swap(self, name: str, change: Change) -> Entry | None:
        """Puts `change(old)` in the place of the old entry, which it returns. None stands for no entry."""

        async def swap(rows: Rows) -> Entry | None:
            old = await rows.get(name)
            await rows.set(name, change(old))
            return old

        return await self.edit(swap)
