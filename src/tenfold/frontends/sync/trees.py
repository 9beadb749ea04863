"""The three trees: what the folder has, what the grid has, and what each had when they last agreed.

A tree maps paths to nodes. A path is names in Unicode's form NFC, joined by slashes. The top is the empty path.
"""

import sys
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import msgspec

from tenfold.client.directory.entry import Kind

TOP = ""
LEFT_OUT = "it is left out"
"""The one reason to skip a node that is no problem."""
LINKED = "a link leads to this directory, which the folder has under another name"
LITTER = ".DS_Store", "Thumbs.db"
"""What file managers leave in any directory that they show. Where it is left out, it goes with its directory."""
OTHER_DISK = "another disk is mounted here; sync it as a folder of its own"
TWINS = "two names here differ only in their Unicode form; rename one"
HOLDS_CODE = (
    "it has a recovery code, which opens all of a member's files. Move it away, or see 'tenfold sync --release'"
)
HOLDS_KEYS = "it has the secret keys of a device or a server. Move it away, or see 'tenfold sync --release'"
UNKNOWN = b"\0"
"""A content that nothing has."""
DELETED = b"\0deleted:"
"""Before the digest of a file whose deletion has been noted. Nothing has that content either."""
ENDED = b"\0ended"
"""The recorded content of a link that has left the grid after its share ended, until a scan has kept its copy out."""
MOUNTED = ":mounted"
"""How a local identity ends if something is mounted at that very place."""
_Node = TypeVar("_Node")


class Tree(dict[str, _Node]):
    """It knows what each directory holds, and what has changed. Change it only by assignment and by `pop`."""

    def __init__(self, on_change: Callable[[str, _Node | None, _Node | None], None] | None = None) -> None:
        self.changed: set[str] = set()
        self._children: dict[str, dict[str, None]] = {}
        self._on_change = on_change

    @staticmethod
    def of(nodes: Mapping[str, _Node]) -> "Tree[_Node]":
        if isinstance(nodes, Tree):
            return nodes
        tree = Tree[_Node]()
        for path, node in nodes.items():
            tree[path] = node
        return tree

    def __setitem__(self, path: str, node: _Node) -> None:
        if (old := self.get(path)) == node:
            return
        path = sys.intern(path)  # All trees then share it.
        super().__setitem__(path, node)
        at = path
        while at and at not in (siblings := self._children.setdefault(parent := at.rpartition("/")[0], {})):
            siblings[at] = None
            at = TOP if parent in self else parent  # The record may lack a directory on the way.
        self.changed.add(path)
        if self._on_change:
            self._on_change(path, old, node)

    def pop(self, path: str, default: Any = None, /) -> Any:
        if (old := super().pop(path, None)) is None:
            return default
        at = path
        while at and at not in self and at not in self._children:
            del (siblings := self._children[parent := parent_of(at)])[at]
            if not siblings:
                del self._children[parent]
            at = parent
        self.changed.add(path)
        if self._on_change:
            self._on_change(path, old, None)
        return old

    def take_changed(self) -> set[str]:
        changed, self.changed = self.changed, set()
        return changed

    def children(self, directory: str) -> Iterable[str]:
        return filter(self.__contains__, self._children.get(directory, ()))

    def under(self, top: str) -> list[str]:
        paths = list(self._children.get(top, ()))
        for path in paths:
            paths += self._children.get(path, ())
        return [path for path in paths if path in self]


class Local(msgspec.Struct, frozen=True, gc=False):
    kind: Kind
    content: bytes = b""
    """A file's digest, or a symlink's target."""
    identity: str = ""
    """It stays the same through a rename, and no later file has it."""
    executable: bool = False
    size: int = 0
    stamp: str = ""
    """What the file system said of the file before it was read."""
    settled: bool = False
    """The file was old enough then that any later write must change the stamp."""
    skip: str = ""
    """Why this path, and all under it, must not be touched on either side."""


class Remote(msgspec.Struct, frozen=True, gc=False):
    kind: Kind
    content: bytes = b""
    """A file's version, or a symlink's target. Empty for a file that has not been looked at."""
    identity: str = ""
    """The storage index. A symlink has none."""
    executable: bool = False
    revival: bytes = b""
    """`tenfold revive` changes it."""
    skip: str = ""
    is_link: bool = False
    """What it leads to lives elsewhere, and can end without passing through this member's trash."""
    is_unproven: bool = False
    """Only in a record that was copied, restored or left behind. If the grid lacks it, that proves no deletion."""


class Synced(msgspec.Struct, frozen=True, gc=False):
    """Each side is compared only with its own past, so neither needs the other's clock, hashes or modes."""

    local: Local
    remote: Remote


class Times(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """Of one path, in ns. None marks the side on which a directory is new, and whose time the other is to get."""

    local: int | None
    remote: int | None


class Attempt(msgspec.Struct, frozen=True, gc=False):
    """A change to a path that was begun, and may have taken effect. One field is set, or `to` and `is_copied`."""

    sent: Local | None = None
    """What was saved or added."""
    to: str = ""
    """Where it was moved."""
    executable: bool | None = None
    """What its mode was set to."""
    agreed: Synced | None = None
    """A fetch was putting a file in place. This holds if the folder has that very file, unchanged."""
    trashed: bool = False
    """A directory was sent to the trash with all that it holds, or a file."""
    followed: str = ""
    """Where it was moved in the folder, as on the grid."""
    is_copied: bool = False
    """The move leaves a share, so what arrives has new keys."""


def is_unknown(content: bytes) -> bool:
    return content == UNKNOWN or content.startswith(DELETED)


def is_gits(path: str) -> bool:
    """No member moves files into or out of a repository's own directory, and half of a change there breaks it."""
    return "/.git/" in f"/{path}"


def footing_of(identity: str) -> tuple[str, bool]:
    """What of a local identity lasts through writes on every disk: the inode, and whether it is a mount."""
    return identity.partition(":")[0], identity.endswith(MOUNTED)


def birth_of(identity: str) -> float:
    return float(identity.split(":")[1])


def parent_of(path: str) -> str:
    return path.rpartition("/")[0]


def name_of(path: str) -> str:
    return path.rpartition("/")[2]


def child_of(path: str, name: str) -> str:
    return f"{path}/{name}" if path else name


def above(path: str) -> Iterator[str]:
    """The directories that hold the path, from its parent to the top."""
    while path:
        yield (path := parent_of(path))


def with_all_above(paths: Iterable[str]) -> set[str]:
    found: set[str] = set()
    for path in paths:
        while path not in found:
            found.add(path)
            path = parent_of(path)
    return found


def is_within(path: str, tops: Container[str]) -> bool:
    """Whether the path is one of these, or lies under one."""
    while path and path not in tops:
        path = path.rpartition("/")[0]
    return path in tops
