"""Which paths the lists leave out, on both sides: each `.tenfoldignore`, and the default patterns.

A list applies to the directory that holds it, so it means the same to a member who syncs that directory and to one who
syncs a directory above. A path is left out if any list leaves it out. Unlike in git, a deeper list cannot take it in
again, since a colleague may write that one.

A list is synced like any file, so two members can change it at once. Its conflict copies then count too, until
someone has merged them. No list is ever left out, or one that was wrong could not be mended from elsewhere.
"""

import copy
import functools
import os
import re
import stat
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress

from tenfold.frontends.sync.disk.content import open_file
from tenfold.frontends.sync.leaving_out.patterns import SHOWN, Patterns, Rule, has_mixed_encodings
from tenfold.frontends.sync.trees import above, child_of, name_of, parent_of

OWN_FOLDER = ".tenfold-sync"
HANDED_OVER = "handed-over"
MOST_JUDGED = 1 << 19
IGNORE_FILE = ".tenfoldignore"
MAX_LIST_BYTES = 250_000
DEFAULT = "a default rule"
CONFLICT = re.compile(r" \(conflict (from [^/(]* \d{4}-\d\d-\d\d \d\d\.\d\d\.\d\d( \d+)?|[0-9a-f]{8})\)(?=[^/]*$)")

BY_RSYNC = re.compile(r"\.(.+)\.(?![a-z]+$)[0-9A-Za-z]{6}")
"""What rsync calls a file while it writes it. A plain word at the end, as in `.env.sample`, is hardly ever random."""

_DEFAULTS = rb"""
*~
!*~/
*.tmp
.*.sw[a-p]
.*.swx
.#*
\#*#
!\#*#/
.~*
~$*
.*.kate-swp
.goutputstream-*
*___jb_tmp___
*___jb_old___
*.crdownload
.ipynb_checkpoints/
**/.git/**/*.lock
.DS_Store
._*
Thumbs.db
desktop.ini
.fuse_hidden*
.nfs????????*
.tenfold-sync
.tenfold-????????????
.tenfold-????????/
/.Trash-*/
/lost+found/
/$RECYCLE.BIN/
/System Volume Information/
"""
_DEFAULT_PATTERNS = Patterns(_DEFAULTS)

Lists = Mapping[str, bytes | str]
"""By path, each list's content, or else a text that says why it cannot be used."""


def original_of(copy: str) -> str:
    """The path beside which this conflict copy was made. That may be a conflict copy itself."""
    marks = list(CONFLICT.finditer(copy))
    return copy[: marks[-1].start()] + copy[marks[-1].end() :] if marks else copy


def is_list(path: str) -> bool:
    return (name := name_of(path)) == IGNORE_FILE or name.startswith(f"{IGNORE_FILE} (conflict from ")


def has_own_record(place: str | os.PathLike[str]) -> bool:
    """Whether it is a synced folder, and has not been handed over to one around it."""
    return os.path.isdir(own := os.path.join(place, OWN_FOLDER)) and not os.path.exists(os.path.join(own, HANDED_OVER))


def is_for_deleted(path: str) -> bool:
    """Whether what is moved into this directory has been deleted, by the member or by a synced folder."""
    return name_of(path).lower() == OWN_FOLDER or path == "$RECYCLE.BIN" or path.startswith(".Trash-")


def read_lists(directory: str, place: str, names: Iterable[str]) -> Lists:
    """Those among these names in one directory, which is at `place` on the disk."""
    lists: dict[str, bytes | str] = {}
    for name in sorted(filter(is_list, names)):
        path, file = child_of(directory, name), os.path.join(place, name)
        try:
            with suppress(FileNotFoundError, NotADirectoryError):
                if stat.S_ISLNK(mode := os.lstat(file).st_mode):
                    lists[path] = "it is a symlink, which is never followed"
                elif stat.S_ISREG(mode):
                    with open_file(file) as opened:
                        data = opened.read(MAX_LIST_BYTES + 1)
                    lists[path] = data if len(data) <= MAX_LIST_BYTES else f"it is over {MAX_LIST_BYTES // 1000} kB"
                    if len(data) <= MAX_LIST_BYTES and has_mixed_encodings(data):
                        lists[path] = "its lines may have different encodings, so save it as UTF-8"
        except OSError as error:
            lists[path] = f"it cannot be read: {error.strerror or error}"
    return lists


@functools.lru_cache(1 << 12)
def _patterns_of(data: bytes, ended: frozenset[str]) -> Patterns:
    return Patterns(data, ended)


class Rules:
    """It never changes, so whoever has the same object as before needs no new answers."""

    def __init__(self, lists: Lists | None = None, ended: frozenset[str] = frozenset()) -> None:
        self.lists = lists or {}
        self.kept: frozenset[str] = frozenset()
        """The paths that stay out though no list says so any more. See `exclusions.py`."""
        self.withdrawn: Callable[[str, bool], str] = lambda path, is_directory: ""
        """As `rule_for`, for the lines that others have taken out. See `withdrawn.py`."""
        self._patterns = {at: _patterns_of(data, ended) for at, data in self.lists.items() if isinstance(data, bytes)}
        self.by_directory: dict[str, dict[str, bytes | str]] = {}
        for path, data in self.lists.items():
            self.by_directory.setdefault(parent_of(path), {})[path] = data
        self.warnings = [f"{path}: {fault}" for path, patterns in self._patterns.items() for fault in patterns.faults]
        self.faults = {
            path: f"{why}; until it is mended, nothing new is sent"
            for path, why in self.lists.items()
            if isinstance(why, str) and name_of(path) == IGNORE_FILE
        }
        self._judged: tuple[dict[str, str], dict[str, str]] = {}, {}

    def rule_for(self, path: str, is_directory: bool) -> str:
        """The rule that leaves it out, as a member is told of it. Empty if none does."""
        judged = self._judged[is_directory]
        if (rule := judged.get(path)) is None:
            if len(judged) >= MOST_JUDGED:
                judged.clear()
            rule = judged[sys.intern(path)] = self._rule_for(path, is_directory)
        return rule

    def keeping(self, kept: frozenset[str], withdrawn: Callable[[str, bool], str]) -> "Rules":
        if (kept, withdrawn) == (self.kept, self.withdrawn):
            return self
        rules = copy.copy(self)
        rules.kept, rules.withdrawn = kept, withdrawn
        return rules

    def leaves_out(self, path: str, is_directory: bool) -> bool:
        return path in self.kept or bool(self.rule_for(path, is_directory) or self.withdrawn(path, is_directory))

    def is_temporary(self, path: str, is_directory: bool) -> bool:
        """Whether it has a name that programs use on the way to another: a default's, or else rsync's."""
        if BY_RSYNC.fullmatch(name_of(path)) and not is_directory:
            return not any(self._matches(path, is_directory))
        return bool((rule := _DEFAULT_PATTERNS.match(path, is_directory)) and rule.leaves_out)

    def faulty_list_above(self, path: str) -> str:
        return next((at for at in self.faults if parent_of(at) in above(path)), "")

    def _matches(self, path: str, is_directory: bool) -> Iterator[tuple[str, Rule]]:
        """Each list above the path that has a line for it, with the last such line."""
        for directory in above(path):
            for at in self.by_directory.get(directory, ()):
                inside = path[len(directory) :].removeprefix("/")
                if at in self._patterns and (rule := self._patterns[at].match(inside, is_directory)):
                    yield at, rule

    def _is_taken_in(self, path: str, is_directory: bool) -> bool:
        """By a line that starts with `!`."""
        rules = [rule for _, rule in self._matches(path, is_directory)]
        return bool(rules) and not any(rule.leaves_out for rule in rules)

    def _rule_for(self, path: str, is_directory: bool) -> str:
        if name_of(path).lower() == OWN_FOLDER:
            return f"{DEFAULT}: {OWN_FOLDER}"
        if is_list(path):
            return ""
        if (original := CONFLICT.sub("", path)) != path and self._is_taken_in(original, is_directory):
            return ""  # Or one member's edit would never reach the other.
        taken_in = False
        for at, line in self._matches(path, is_directory):
            if line.leaves_out:
                return f"{at}, line {line.number}: {line.line[:SHOWN]}"
            taken_in = True
        if not (taken_in or is_directory) and (written := BY_RSYNC.fullmatch(name_of(path))):
            names = (child_of(parent_of(path), name) for name in (written[1], f".{written[1]}"))
            if reason := next(filter(None, (self._rule_for(name, False) for name in names)), ""):
                return reason
        rule = None if taken_in else _DEFAULT_PATTERNS.match(path, is_directory)
        return f"{DEFAULT}: {rule.line}" if rule and rule.leaves_out else ""
