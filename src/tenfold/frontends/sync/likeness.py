"""Knowing a left-out thing again when both its name and its identity have changed between two scans.

A save by renaming changes a file's identity. So when one vanishes, a new file beside it that has its name within its
own stays out, such as `.env.old`.

Other identities are *fickle*. On a disk with no time of birth, such as exFAT, each write changes them. So does a copy,
FAT's next mount, or overlayfs as it copies something up from a lower layer. There much less of a likeness is enough.
"""

import os
import re
from collections.abc import Container, Iterable, Iterator, Mapping
from pathlib import Path

from tenfold.frontends.sync.system import identity_of
from tenfold.frontends.sync.trees import birth_of, child_of, footing_of, name_of, parent_of

_Trait = tuple[str, object, bool]


class Likeness:
    """For one scan. `noted` has the identity of each left-out path, and whether it is a directory.

    `others` are the identities of what is synced. `same_inodes` says that the disk has not been mounted anew since.
    """

    def __init__(
        self,
        top: Path,
        noted: Mapping[str, tuple[str, bool]],
        fickle: Container[str],
        others: Iterable[str],
        *,
        same_inodes: bool,
    ) -> None:
        self._top, self._noted, self._same_inodes = top, noted, same_inodes
        self._others = set(filter(None, others))
        self._by_trait: dict[_Trait, list[str]] = {}
        for path, (identity, is_directory) in noted.items():
            for trait in _traits(path, identity, is_directory):
                if path in fickle or trait[0] == "longer name":
                    self._by_trait.setdefault(trait, []).append(path)

    def former_path(self, path: str, before: str, identity: str, is_directory: bool) -> str:
        """The left-out path that this new thing may have had, if any. `before` is its own, had no directory moved."""
        if identity in self._others:
            return ""
        for trait in _traits(before, identity, is_directory):
            for former in self._by_trait.get(trait, ()):
                if trait[0] == "longer name" and not _is_part(name_of(former), name_of(path)):
                    continue
                if self._has_left(former, path, before, trait[0]) and not self._is_other(trait):
                    return former
        return ""

    def _has_left(self, former: str, path: str, before: str, trait: str) -> bool:
        """If its name is in use, it may only have been written to. Then only its inode or its time is a likeness."""
        (was, is_directory), name = self._noted[former], name_of(former)
        place = str(self._top / (child_of(parent_of(path), name) if parent_of(former) == parent_of(before) else former))
        try:
            now = identity_of(place, os.lstat(place))
        except OSError:
            return True
        if trait not in ("inode", "time") or footing_of(now) == footing_of(was):
            return False
        # A new mount may have given its number to any file, so the names must be alike too.
        is_like = trait == "time" or is_directory or _is_part(os.path.splitext(name)[0], name_of(path))
        return self._same_inodes or (is_like and birth_of(now) != birth_of(was))

    def _is_other(self, trait: _Trait) -> bool:
        """Files that were made together have one time."""
        return trait[0] == "time" and any(birth_of(other) == trait[1] for other in self._others)


def _is_part(part: str, name: str) -> bool:
    """A plain word must be whole: `log` is part of `log.1` and `old_log2`, but not of `blog.md`."""
    return part in (re.findall(r"[^\W\d_]+", name) if part.isalpha() else name)


def _traits(path: str, identity: str, is_directory: bool) -> Iterator[_Trait]:
    yield "inode", footing_of(identity)[0], is_directory
    yield "time", birth_of(identity), is_directory
    yield "name", name_of(path), is_directory
    yield "parent" if is_directory else "longer name", parent_of(path), is_directory
