"""Lines that someone else has taken out of the lists, or overruled. They still hold on this device, both ways.

The member may not know of the change, and go on making files that the line used to leave out, or writing to one that a
colleague has put under such a name. Releasing one of them shows that they know, and ends the line. Each earlier list is
kept whole, since a `!` line depends on those around it.
"""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import lru_cache, partial

import msgspec
from msgspec.structs import replace

from tenfold.frontends.sync.disk.content import digest_of_bytes
from tenfold.frontends.sync.leaving_out.ignoring import CONFLICT, DEFAULT, MOST_JUDGED, Lists, Rules
from tenfold.frontends.sync.leaving_out.patterns import Patterns
from tenfold.frontends.sync.trees import Synced, child_of, is_unknown, name_of, parent_of

MOST_LISTS = 32
"""Of more than this for one directory, the first and the last half are kept."""


class EarlierList(msgspec.Struct, frozen=True, array_like=True):
    name: bytes
    """Its path."""
    data: bytes
    released: frozenset[str] = frozenset()
    """Its lines that no longer hold, and the `!` lines that the member has added since."""

    @property
    def directory(self) -> str:
        return parent_of(os.fsdecode(self.name))


def merged(restored: list[EarlierList], latest: list[EarlierList]) -> list[EarlierList]:
    """A line that was ended since the backup stays so."""
    known = {(one.name, one.data) for one in latest}
    return [one for one in restored if (one.name, one.data) not in known] + latest


class Withdrawn:
    rule_for: Callable[[str, bool], str]
    """For a path, and whether it is a directory. Those above it do not count.

    It never changes its answers, and is replaced when the lines change.
    """

    def __init__(self, lists: Iterable[EarlierList], before_restore: Lists) -> None:
        self._before_restore = dict(before_restore)
        """To fetch one of these again withdraws nothing. What others had taken out by then is known already."""
        self._rules: dict[EarlierList, Rules] = {}
        self._keep(lists)

    @property
    def lists(self) -> list[EarlierList]:
        return list(self._rules)

    def note_change(self, old: Lists, new: Lists, synced: Mapping[str, Synced]) -> None:
        """To the lists of one directory."""
        texts = [data for data in new.values() if isinstance(data, bytes)]
        for name, data in old.items():
            if not isinstance(data, bytes) or data == new.get(name):
                continue
            is_back = self._before_restore.pop(name, None) == new.get(name, "")
            if _is_own(new.get(name), synced.get(name)):
                before, after = set(Patterns(data).lines), {line for text in texts for line in Patterns(text).lines}
                removed, added = before - after, after - before
                ended = {line for line in removed | added if line.startswith("!") == (line in added)}
                self._end(parent_of(name), ended)
            elif not (is_back or any(_covers(text, data) for text in texts)):
                self._add(EarlierList(os.fsencode(name), data))

    def release(self, path: str, is_directory: bool) -> None:
        while match := next(_matches(self._rules, path, is_directory), None):  # One may hide another.
            self._end(match[0].directory, {_line_of(*match)})

    def follow(self, before: str, directory: str) -> None:
        """The lines of a directory that was renamed hold under its new name too."""
        if moved := [one for one in self._rules if one.directory == before]:
            paths = (child_of(directory, name_of(os.fsdecode(one.name))) for one in moved)
            copies = [replace(one, name=os.fsencode(path)) for one, path in zip(moved, paths, strict=True)]
            self._keep(merged(copies, self.lists))

    def _end(self, directory: str, lines: set[str]) -> None:
        self._keep(
            replace(one, released=one.released | lines) if one.directory == directory else one for one in self.lists
        )

    def _add(self, new: EarlierList) -> None:
        lists = [one for one in self._rules if one.directory == new.directory and not _covers(new.data, one.data)]
        lists.append(new)
        del lists[MOST_LISTS // 2 : -MOST_LISTS // 2]
        self._keep([one for one in self._rules if one.directory != new.directory] + lists)

    def _keep(self, lists: Iterable[EarlierList]) -> None:
        self._rules = {one: self._rules.get(one) or _rules_of(one) for one in lists}
        self.rule_for = lru_cache(MOST_JUDGED if self._rules else 0)(partial(_rule_for, self._rules))


def _rule_for(lists: Mapping[EarlierList, Rules], path: str, is_directory: bool) -> str:
    return next((rule for _, rule in _matches(lists, path, is_directory)), "")


def _matches(lists: Mapping[EarlierList, Rules], path: str, is_directory: bool) -> Iterator[tuple[EarlierList, str]]:
    for one, rules in lists.items():
        rule = rules.rule_for(path, is_directory)
        if rule and not rule.startswith(DEFAULT) and _line_of(one, rule) not in one.released:
            taken_in = Patterns("\n".join(line for line in one.released if line.startswith("!")).encode())
            inside = path[len(one.directory) :].removeprefix("/")
            if not any(taken_in.match(at, is_directory) for at in (inside, CONFLICT.sub("", inside))):
                yield one, rule


def _rules_of(one: EarlierList) -> Rules:
    return Rules({os.fsdecode(one.name): one.data}, one.released)


def _line_of(source: EarlierList, rule: str) -> str:
    return rule.removeprefix(os.fsdecode(source.name)).partition(": ")[2]


def _is_own(now: bytes | str | None, was: Synced | None) -> bool:
    """Whether the member has made the list what it is. The record shows a fetch or a deletion that was followed."""
    if not was or is_unknown(was.remote.content):
        return False
    return not isinstance(now, bytes) or digest_of_bytes(now) != was.local.content


def _covers(new: bytes, old: bytes) -> bool:
    """Whether it has only gained lines that leave things out."""
    lines, wanted = Patterns(new).lines, Patterns(old).lines
    negations, left = [[line for line in one if line.startswith("!")] for one in (lines, wanted)], iter(lines)
    return negations[0] == negations[1] and all(line in left for line in wanted)
