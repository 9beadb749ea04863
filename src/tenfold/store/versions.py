"""A copy in memory: a tree on disk, or a delta on another version. Making one needs no disk read."""

from tenfold.store.delta import Delta
from tenfold.store.editor import Editor
from tenfold.store.errors import DamagedError
from tenfold.store.pages import Pages, Root

BROKEN = -1
"""In place of the root of a tree with a rotten page."""


class Version:
    __slots__ = "base", "chunks", "delta", "packs", "retired_in", "root", "view", "weight"

    def __init__(self, chunks: int, root: int = 0, packs: frozenset[int] = frozenset()) -> None:
        self.chunks = chunks
        self.root = root
        """Once stored, the place of its tree."""
        self.packs = packs
        """Packs that it needs, besides those that its base needs."""
        self.base: Version | None = None
        self.delta: Delta | None = None
        """None once stored."""
        self.view: Root | None = None
        """Until then, its tree as last built for a reader."""
        self.weight = 0
        self.retired_in = 0
        """Once it has left its file's state, the number of the checkpoint that was to come next."""

    @classmethod
    def after(cls, base: "Version | None", delta: Delta, weight: int) -> "Version":
        version = cls(delta.chunks)
        version.base, version.delta, version.weight = base, delta, weight
        if delta.extents:
            version.packs = version.packs.union(*(extent.packs for extent in delta.extents))
        return version

    async def _edit(self, pages: Pages, *, from_view: bool) -> Editor:
        deltas = []
        start: Version | None = self
        while start and start.delta and not (from_view and start.view is not None):
            deltas.append(start.delta)
            start = start.base
        start = start or Version(0)
        if start.root == BROKEN:
            raise DamagedError("a page of this share has rotted")
        editor = Editor(pages, start.root if start.view is None or not start.delta else start.view, start.chunks)
        editor.packs |= start.packs
        for step, delta in enumerate(reversed(deltas)):
            await editor.apply(delta)
            if step:
                await pages.volume.breathe()
        return editor

    async def tree(self, pages: Pages) -> Root:
        if not self.delta and self.root != BROKEN:
            return self.root
        if self.view is not None:
            return self.view
        return await (await self._edit(pages, from_view=True)).finish(to_disk=False)

    async def store(self, pages: Pages) -> None:
        """Append what it does not share with a stored ancestor. Rot on the way leaves it broken."""
        try:
            editor = await self._edit(pages, from_view=False)
            root = await editor.finish(to_disk=True)
            assert isinstance(root, int)
            self.root, self.packs = root, frozenset(editor.packs)
        except DamagedError:
            self.root = BROKEN
        self.base = self.delta = self.view = None
