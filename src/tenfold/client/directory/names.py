"""Names, paths and locations as people type them: `CAP`, `CAP/sub/name`, `alias:` and `alias:sub/name`."""

import os
import re
import unicodedata
from collections.abc import Iterable

from tenfold.client.directory.errors import NameTooLongError, PathError
from tenfold.errors import BadInputError
from tenfold.format.caps import ANY_FORMAT, Cap, parse_cap

MAX_NAME_BYTES = 255

TRASH_LABEL = re.compile(r"([0-9a-f]{14})([0-9a-f]{4})([rsec])")
"""What a name in a trash starts with. See `trash/trashed.py`."""

_ALIAS = re.compile(r"[^\s:/\\'\"]+")
_CAP = re.compile(r"[\s\ufeff\u200b'\"`<\u2018\u201c]*" + ANY_FORMAT, re.IGNORECASE)


def fold(name: str) -> str:
    """What a directory files a name under. Names that differ only in their Unicode form are one name."""
    return unicodedata.normalize("NFC", name)


def is_name(name: str) -> bool:
    return name not in ("", ".", "..") and "/" not in name and "\0" not in name


def clean_name(name: str) -> str:
    """The name as it was given, if a directory can hold it."""
    try:
        size = len(fold(name).encode())
    except UnicodeEncodeError:
        raise PathError(f"the name {name!r} is not valid UTF-8") from None
    if size > MAX_NAME_BYTES:
        raise NameTooLongError(f"a name holds at most {MAX_NAME_BYTES} bytes, and {name[:20]!r}... has {size}")
    if not is_name(name):
        raise PathError(f"{name!r} cannot be a name: a name has no zero byte or slash, and is not empty, '.' or '..'")
    return name


def conflict_name(name: str, digest: bytes) -> str:
    return _with_mark(name, f" (conflict {digest[:4].hex()})")


def shortened(name: str) -> str:
    """Only in a trash can a name be too long, because of its label. That comes first, and tells it from others."""
    return name if len(fold(name).encode(errors="replace")) <= MAX_NAME_BYTES else _with_mark(name, "")


def _with_mark(name: str, mark: str) -> str:
    """Cut to fit. It keeps the ending, so that the same program opens it."""
    stem, ending = os.path.splitext(fold(name))
    stem, ending = (stem, ending) if len(ending) <= 16 else (stem + ending, "")
    tail = mark + ending
    return stem.encode()[: MAX_NAME_BYTES - len(tail.encode())].decode(errors="ignore") + tail


def split_path(path: str, start: Iterable[str] = ()) -> tuple[str, ...]:
    """The clean names in a path. Spare slashes and `.` mean nothing, and `..` undoes the name before it."""
    names = list(start)
    for name in path.split("/"):
        if name == "..":
            if not names:
                raise PathError("a path cannot lead above the cap or alias that it starts from")
            names.pop()
        elif name not in ("", "."):
            label = TRASH_LABEL.match(name)  # It does not count towards the length of a name that is looked up.
            clean_name(name[label.end() :] if label and name != shortened(name) else name)
            names.append(name)
    return tuple(names)


def clean_alias(name: str) -> str:
    name = name.strip().removesuffix(":")
    if not _ALIAS.fullmatch(name) or name in (".", "..") or _CAP.match(name):
        raise BadInputError("an alias is one word, such as 'home', without colons, slashes or quotes")
    return fold(clean_name(name))


def is_location(text: str) -> bool:
    """Whether the text names something on the grid. A local name with a colon in it is written `./name`."""
    alias, colon, _ = text.partition(":")
    return bool(_CAP.match(text) or (colon and _ALIAS.fullmatch(alias.lstrip())))


def parse_location(text: str | Cap) -> tuple[Cap | str, tuple[str, ...]]:
    """A cap or the name of an alias, and the names that follow it."""
    if isinstance(text, Cap):
        return text, ()
    if _CAP.match(text):
        cap, _, path = text.partition("/")
        return parse_cap(cap), split_path(path)
    if not is_location(text):
        raise BadInputError("that is neither a cap, which starts like tf1fw-, nor an alias, which ends in a colon")
    alias, _, path = text.partition(":")
    return clean_alias(alias), split_path(path)
