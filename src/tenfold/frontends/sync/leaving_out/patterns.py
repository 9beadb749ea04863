"""A list in the syntax of `.gitignore`, matched as git matches it, in a time that no line can make explode.

Between two stars, the leftmost match is as good as any other, so it is never given back. The same holds for the names
between two `**`. As in git, `?` and `[...]` stand for one byte.
"""

import codecs
import re
import string
from collections.abc import Container
from typing import NamedTuple

from tenfold.client.directory.names import fold

SHOWN = 200
"""So many characters of a line stand for it."""
_CLASSES = {
    b"alnum": string.ascii_letters + string.digits,
    b"alpha": string.ascii_letters,
    b"blank": " \t",
    b"cntrl": "".join(map(chr, (*range(32), 127))),
    b"digit": string.digits,
    b"graph": "".join(map(chr, range(33, 127))),
    b"lower": string.ascii_lowercase,
    b"print": "".join(map(chr, range(32, 127))),
    b"punct": string.punctuation,
    b"space": " \t\n\r",
    b"upper": string.ascii_uppercase,
    b"xdigit": string.hexdigits,
}
_CLASS = re.compile(rb"\[:([^\]]{0,20}):\]")
_MEMBER = re.compile(rb"(\\.|[^\\])(?:-(\\.|[^\\\]]))?", re.DOTALL)
_STAR = b"*"


_LATIN_IN_UTF_16 = re.compile(rb"(?:^|(?<=\n))(?:(?:[^\0\n]\0)*(?:\n\0|\Z))+")


def has_mixed_encodings(data: bytes) -> bool:
    """Whether a shell has appended lines that cannot be read for certain, and so would match nothing."""
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        return bool(len(data) % 2) or data.count(b"\n") != data.decode("utf-16", errors="replace").count("\n")
    return b"\0" in _LATIN_IN_UTF_16.sub(b"", data)


class Rule(NamedTuple):
    number: int
    line: str

    @property
    def leaves_out(self) -> bool:
        return not self.line.startswith("!")


class Patterns:
    """A line that makes no sense matches nothing, as in git, and `faults` says so. The `ended` leave nothing out."""

    def __init__(self, data: bytes, ended: Container[str] = ()) -> None:
        self.faults: list[str] = []
        self.lines: list[str] = []
        """Without comments."""
        on_names: list[tuple[Rule, bytes]] = []
        on_paths: list[tuple[Rule, bytes]] = []
        for number, line in enumerate(self._lines(data), 1):
            if not line or line.startswith("#"):
                continue
            self.lines.append(line)
            if not line.startswith("!") and (line in ended or line[:SHOWN] in ended):
                continue
            whole = line.removeprefix("!").encode()
            pattern = whole.removesuffix(b"/")
            try:
                expression = _translate(pattern.removeprefix(b"/")) if b"/" in pattern else _name(_parse(pattern)[0])
            except ValueError as error:
                self.faults.append(f"line {number} matches nothing, because {error}")
                continue
            ending = rb"\0\Z" if whole != pattern else rb"\0?\Z"
            (on_paths if b"/" in pattern else on_names).append((Rule(number, line), expression + ending))
        self._on_names, self._on_paths = _Choice(on_names), _Choice(on_paths)

    def match(self, path: str, is_directory: bool) -> Rule | None:
        """The last line that matches this very path. The caller does not ask about what is in a left-out directory."""
        subject = path.encode(errors="surrogateescape") + (b"/\0" if is_directory else b"/")
        by_name = self._on_names.match(subject, subject.rfind(b"/", 0, -1 - is_directory) + 1)
        by_path = self._on_paths.match(subject, 0)
        return max(by_name, by_path) if by_name and by_path else by_name or by_path

    def _lines(self, data: bytes) -> list[str]:
        """Windows' programs write UTF-16 or Windows-1252, and PowerShell appends UTF-16 to whatever is there."""
        if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            data = data.decode("utf-16", errors="replace").encode()
        lines = []
        for number, raw in enumerate(re.split(rb"\r\r?\n|[\r\n]", data.replace(b"\0", b"")), 1):
            try:
                line = raw.decode("utf-8-sig")
            except UnicodeDecodeError:
                line = raw.decode("cp1252", errors="replace")
                self.faults.append(f"line {number} is not UTF-8, and is read as Windows-1252")
            bare = (line := fold(line)).rstrip(" ")
            is_escape = (len(bare) - len(bare.rstrip("\\"))) % 2
            lines.append(line[: len(bare) + is_escape])
        return lines


class _Choice:
    """Many rules as one expression, with the last one first."""

    def __init__(self, rules: list[tuple[Rule, bytes]]) -> None:
        self._rules = [rule for rule, _ in rules]
        self._match = re.compile(b"|".join(expression + b"()" for _, expression in reversed(rules))).match

    def match(self, subject: bytes, start: int) -> Rule | None:
        found = self._match(subject, start)
        return self._rules[-found.lastindex] if found and found.lastindex else None


def _translate(pattern: bytes) -> bytes:
    runs: list[list[bytes]] = [[]]
    for name in _parse(pattern):
        if len(name) > 1 and set(name) == {_STAR}:
            runs.append([])
        else:
            runs[-1].append(_name(name))
    runs[-1] = runs[-1] or [_name([_STAR])]  # `a/**` is what is in `a`, and not `a` itself.
    return _joined(runs, rb"(?:[^/]*/)*")


def _name(parts: list[bytes]) -> bytes:
    runs: list[list[bytes]] = [[]]
    for part in parts:
        if part == _STAR:
            runs.append([])
        else:
            runs[-1].append(part)
    return _joined(runs, rb"[^/]*") + b"/"


def _joined(runs: list[list[bytes]], gap: bytes) -> bytes:
    first, *rest = map(b"".join, runs)
    return first + b"".join(b"(?>%s?%s)" % (gap, run) for run in rest[:-1] if run) + (gap + rest[-1] if rest else b"")


def _parse(pattern: bytes) -> list[list[bytes]]:
    """For each name, its stars and an expression for each of its other bytes."""
    names: list[list[bytes]] = [[]]
    at = 0
    while at < len(pattern):
        escaped = pattern.startswith(b"\\", at)
        byte, at = pattern[at + escaped : at + escaped + 1], at + escaped + 1
        if not byte:
            raise ValueError("it ends in a backslash; a directory's name ends in /")
        if byte == b"/":
            names.append([])
        elif escaped or byte not in b"*?[":
            names[-1].append(re.escape(byte))
        elif byte == b"[":
            expression, at = _bracket(pattern, at)
            names[-1].append(expression)
        else:
            names[-1].append(_STAR if byte == _STAR else b"[^/]")
    return names


def _bracket(pattern: bytes, at: int) -> tuple[bytes, int]:
    """From just after the `[`. Also returns where it ends."""
    negated = pattern.startswith((b"!", b"^"), at)
    start = at = at + negated
    members: set[int] = set()
    while at == start or not pattern.startswith(b"]", at):
        if found := _CLASS.match(pattern, at):
            if found[1] not in _CLASSES:
                raise ValueError(f"there is no class {found[0].decode(errors='replace')}")
            members.update(_CLASSES[found[1]].encode())
        elif found := _MEMBER.match(pattern, at):
            members.update((found[1][-1],), range(found[1][-1], (found[2] or found[1])[-1] + 1))
        else:
            raise ValueError("a [ is never closed")
        at = found.end()
    return b"(?!/)[%s%s]" % (b"^" * negated, b"".join(rb"\x%02x" % member for member in sorted(members))), at + 1
