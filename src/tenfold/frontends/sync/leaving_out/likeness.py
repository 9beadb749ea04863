"""Knowing a left-out thing again when both its name and its identity have changed between two scans.

A save by renaming changes a file's identity. So when one vanishes, a new file beside it that has its name within its
own stays out, such as `.env.old`. So does one anywhere that starts with much the same lines, even if the old name is in
use again.

While no folder ran, nothing at all may be left to know it by. So if a left-out file is then nowhere to be found, every
new file stays out until the member releases it. That holds even if another has its name, as after a save by renaming.
A copy of a left-out file always stays out. It is known by its start, since it may not be whole yet.

Other identities are *fickle*. On a disk with no time of birth, such as exFAT, each write changes them. So does a copy,
FAT's next mount, or overlayfs as it copies something up from a lower layer. There much less of a likeness is enough.
"""

import hashlib
import os
import re
import stat
import zlib
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property, lru_cache
from pathlib import Path
from typing import NamedTuple

from tenfold.frontends.sync.disk.content import open_file, stamp_of
from tenfold.frontends.sync.disk.system import identity_at, may_exist
from tenfold.frontends.sync.trees import birth_of, child_of, footing_of, is_gits, name_of, parent_of

MOST_MARKS, MARKED_BYTES = 16, 16 << 10
_COMMENTS = b"#", b"/", b"*", b"%", b";"
_Trait = tuple[str, object, bool]


class Original(NamedTuple):
    """A left-out file. With `marks`, it is as it was before a change."""

    path: str
    identity: str
    marks: tuple[int, ...] = ()


def marks_of(place: str) -> tuple[int, ...]:
    """Short hashes of a sample of the lines with which a file starts. Of a symlink or an unreadable file, none."""
    return tuple(sorted(_lines_of(place))[:MOST_MARKS])


def _lines_of(place: str) -> set[int]:
    """Without those that unrelated files share, such as a licence or a bracket."""
    with suppress(OSError), open_file(place, buffering=0) as file:
        lines = map(bytes.strip, file.read(MARKED_BYTES).splitlines())
        return {zlib.crc32(line) for line in lines if len(line) > 3 and not line.startswith(_COMMENTS)}
    return set()


class Likeness:
    """For one scan. `noted` has the identity of each left-out path, and whether it is a directory.

    `marks` are those of the files among them, and `others` the identities of what is synced.
    `same_inodes` says that the disk has not been mounted anew since.
    `was_stopped` says that nobody has watched it since.
    """

    def __init__(
        self,
        top: Path,
        noted: Mapping[str, tuple[str, bool]],
        marks: Mapping[str, tuple[int, ...]],
        fickle: Container[str],
        others: Iterable[str],
        *,
        same_inodes: bool,
        was_stopped: bool,
    ) -> None:
        self._top, self._noted, self._same_inodes = top, noted, same_inodes
        self._others = set(filter(None, others))
        self._marks, self._fickle, self._was_stopped = marks, fickle, was_stopped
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
                if trait[0] == "longer name" and not is_part(name_of(former), name_of(path)):
                    continue
                if self._has_left(former, path, before, trait[0]) and not self._is_other(trait):
                    return former
        return "" if is_directory else self._former_by_lines(path)

    def may_have_been(self, path: str, identity: str) -> str:
        """A left-out file that has gone unwatched, if this new one may be a later save of it."""
        if identity in self._others or is_gits(path):
            return ""
        return next((at for one, at in self._vanished if at in self._fickle or birth_of(one) <= birth_of(identity)), "")

    @cached_property
    def _vanished(self) -> list[tuple[str, str]]:
        """The identities and paths of those that have gone or been replaced, and have not just been moved."""

        def is_gone(path: str, identity: str) -> bool:
            place = str(self._top / path)
            return not may_exist(place) or (path not in self._fickle and identity_at(place) not in ("", identity))

        files = ((path, identity) for path, (identity, is_directory) in self._noted.items() if not is_directory)
        gone = {one: path for path, one in files if self._was_stopped and is_gone(path, one)}
        for directory, _, names in os.walk(self._top):
            if not gone:
                break
            for name in names:
                gone.pop(identity_at(os.path.join(directory, name)), None)
        return list(gone.items())

    def _former_by_lines(self, path: str) -> str:
        """Half of a left-out file's marks are enough, since it has been edited. One or two may be just a heading."""
        marks = _lines_of(str(self._top / path)) if self._replaced else ()
        shared = Counter(former for mark in marks for former in self._replaced.get(mark, ()))
        alike = (at for at, count in shared.most_common() if 2 * count >= len(self._marks[at]))
        return next(
            (
                at
                for at in alike
                if shared[at] > 2 or shared[at] == len(self._marks[at]) > 1 or len(marks) <= 2 * shared[at]
            ),
            "",
        )

    @cached_property
    def _replaced(self) -> dict[int, list[str]]:
        """By each mark, the left-out files that are no longer at their paths."""
        by_mark: dict[int, list[str]] = {}
        for path, marks in self._marks.items():
            if identity_at(str(self._top / path)) != self._noted[path][0]:
                for mark in marks:
                    by_mark.setdefault(mark, []).append(path)
        return by_mark

    def _has_left(self, former: str, path: str, before: str, trait: str) -> bool:
        """If its name is in use, it may only have been written to. Then only its inode or its time is a likeness."""
        (was, is_directory), name = self._noted[former], name_of(former)
        place = str(self._top / (child_of(parent_of(path), name) if parent_of(former) == parent_of(before) else former))
        if not (now := identity_at(place)):
            return True
        if trait not in ("inode", "time") or footing_of(now) == footing_of(was):
            return False
        # A new mount may have given its number to any file, so the names must be alike too.
        is_like = trait == "time" or is_directory or is_part(os.path.splitext(name)[0], name_of(path))
        return self._same_inodes or (is_like and birth_of(now) != birth_of(was))

    def _is_other(self, trait: _Trait) -> bool:
        """Files that were made together have one time."""
        return trait[0] == "time" and any(birth_of(other) == trait[1] for other in self._others)


def copies_among(top: Path, new: Mapping[str, str], originals: Iterable[Original]) -> Iterator[tuple[str, str]]:
    """Of the `new` paths with their identities, each that may be a copy, and of what. A copy is no older."""
    by_sign: dict[object, list[tuple[float, str]]] = {}
    for path, identity, marks in originals if new else ():
        if identity and (sign := marks or _start_of(os.path.join(top, path))):
            by_sign.setdefault(sign, []).append((birth_of(identity), path))
    has_marks = any(isinstance(sign, tuple) for sign in by_sign)
    for path, identity in new.items() if by_sign else ():
        signs = _start_of(place := os.path.join(top, path)), has_marks and marks_of(place)
        if identity and not is_gits(path) and (found := [one for sign in signs for one in by_sign.get(sign, ())]):
            born, original = min(found)
            yield from [(path, original)] * (born <= birth_of(identity))


def _start_of(place: str) -> bytes:
    """A hash of a file's first bytes, if it has any."""
    with suppress(OSError):
        if stat.S_ISREG((found := os.lstat(place)).st_mode) and found.st_size:
            return _read_start(place, stamp_of(found))
    return b""


@lru_cache(1 << 16)
def _read_start(place: str, stamp: str) -> bytes:
    with open_file(place, buffering=0) as file:
        return hashlib.sha256(file.read(MARKED_BYTES)).digest()


def is_part(part: str, name: str) -> bool:
    """A plain word must be whole: `log` is part of `log.1` and `old_log2`, but not of `blog.md`."""
    return part in (re.findall(r"[^\W\d_]+", name) if part.isalpha() else name)


def _traits(path: str, identity: str, is_directory: bool) -> Iterator[_Trait]:
    yield "inode", footing_of(identity)[0], is_directory
    yield "time", birth_of(identity), is_directory
    yield "name", name_of(path), is_directory
    yield "parent" if is_directory else "longer name", parent_of(path), is_directory
