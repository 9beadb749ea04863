"""Knowing a left-out thing again where identities do not last.

On a disk with no time of birth, such as exFAT, each write changes an identity. A copy, or FAT's next mount, changes all
of them, and overlayfs that of whatever it copies up from a lower layer.
So when something that was left out has vanished, whatever is new and resembles it stays out.
"""

import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from tenfold.frontends.sync.trees import birth_of, footing_of, name_of, parent_of


class Likeness:
    """For one scan. `noted` has the identity of each left-out path, and whether it is a directory.

    `others` are the identities of what is synced. `same_inodes` says that the disk has not been mounted anew since.
    """

    def __init__(
        self, top: Path, noted: Mapping[str, tuple[str, bool]], others: Iterable[str], *, same_inodes: bool
    ) -> None:
        self._top, self._noted, self._same_inodes = top, noted, same_inodes
        self._others = list(filter(None, others))
        self._by_trait: dict[tuple[str, str, bool], list[str]] = {}
        for path, (identity, is_directory) in noted.items():
            for trait in _traits(path, identity, is_directory):
                self._by_trait.setdefault(trait, []).append(path)

    def former_path(self, path: str, identity: str, is_directory: bool) -> str:
        """The left-out path that this new thing may have had, if there is one."""
        for trait in _traits(path, identity, is_directory):
            for former in self._by_trait.get(trait, ()):
                if self._has_left(former, by_inode=trait[0] == "inode") and not self._is_other(trait):
                    return former
        return ""

    def _has_left(self, path: str, *, by_inode: bool) -> bool:
        try:
            inode = os.lstat(self._top / path).st_ino
        except OSError:
            return True
        return by_inode and self._same_inodes and str(inode) != footing_of(self._noted[path][0])[0]

    def _is_other(self, trait: tuple[str, str, bool]) -> bool:
        """Files that were made together have one time."""
        return trait[0] == "time" and any(str(birth_of(other)) == trait[1] for other in self._others)


def _traits(path: str, identity: str, is_directory: bool) -> Iterator[tuple[str, str, bool]]:
    yield "inode", footing_of(identity)[0], is_directory
    yield "time", str(birth_of(identity)), is_directory
    yield "name", name_of(path), is_directory
    if is_directory:
        yield "parent", parent_of(path), is_directory
