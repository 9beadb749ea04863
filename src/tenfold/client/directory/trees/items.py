"""What a walk through a tree finds, and where. Nothing here does any I/O."""

from typing import NamedTuple

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.trash.trashed import How, Label, trash_cap
from tenfold.format.caps import Cap, WriteCap


class Edge(NamedTuple):
    """A row that keeps a file or directory alive, and the directory that has it."""

    holder: Cap
    entry: Entry


class Place(NamedTuple):
    """A directory and its trash. Of one that has been deleted, only the trash is left."""

    directory: WriteCap | None
    trash: WriteCap
    names: tuple[str, ...] = ()
    removed_us: int = 0
    """When it, or a directory above it, was removed."""
    removed_with: Edge | None = None
    """Where that one is stored."""
    may_be_known: bool = False
    """Others may have the key of one of those that were removed."""

    @classmethod
    def of(cls, directory: WriteCap) -> "Place":
        return cls(directory, trash_cap(directory))


class Item(NamedTuple):
    """An entry of a place's trash, which has a label, or of its directory."""

    place: Place
    holder: WriteCap
    entry: Entry
    name: str
    label: Label | None = None
    row: Entry | None = None
    """The hidden row that stands for it, if it could not be filed yet. Its 30 days have then not begun."""

    @property
    def edge(self) -> Edge:
        """Where it is stored."""
        return (
            Edge(self.place.directory, self.row) if self.row and self.place.directory else Edge(self.holder, self.entry)
        )

    @property
    def removed_us(self) -> int:
        return self.label.removed_us if self.label else self.place.removed_us

    @property
    def since_us(self) -> int:
        """When its 30 days began, or 0 if it is no entry of a trash."""
        return max(self.label.removed_us, self.entry.ctime_ns // 1000) if self.label and not self.row else 0

    @property
    def how(self) -> How | None:
        return self.label.how if self.label else None

    @property
    def path(self) -> str:
        return "/".join([*self.place.names, self.name])

    @property
    def inside(self) -> Place | None:
        cap, names = self.entry.cap, (*self.place.names, self.name)
        if not (isinstance(cap, WriteCap) and cap.directory):
            return None
        removed_with = self.edge if self.label else self.place.removed_with
        may_be_known = self.place.may_be_known or bool(self.removed_us and self.entry.may_be_known)
        if self.how is How.CLOSED:
            return Place(None, cap, names, self.removed_us, removed_with, may_be_known)
        return Place(cap, trash_cap(cap), names, self.removed_us, removed_with, may_be_known)
