"""Lines that someone else has taken out of the lists, or overruled. They still hold for this device's new files.

The member may not know of the change, and go on making files that the line used to leave out. Releasing one of them
shows that they know, and ends the line. Each earlier list is kept whole, since a `!` line depends on those around it.
"""

import os
from collections.abc import Iterable, Mapping

import msgspec

from tenfold.frontends.sync.content import digest_of_bytes
from tenfold.frontends.sync.ignoring import DEFAULT, Lists, Rules
from tenfold.frontends.sync.patterns import Patterns
from tenfold.frontends.sync.trees import UNKNOWN, Synced, above

MOST_LISTS = 32
"""Of more than this, the first and the last half are kept."""


class EarlierList(msgspec.Struct, frozen=True, array_like=True):
    name: bytes
    data: bytes
    released: frozenset[str] = frozenset()
    """Its lines that no longer hold."""


class Withdrawn:
    def __init__(self, lists: Iterable[EarlierList]) -> None:
        self._rules = {one: _rules_of(one) for one in lists}

    @property
    def lists(self) -> list[EarlierList]:
        return list(self._rules)

    def note_change(self, old: Lists, new: Lists, synced: Mapping[str, Synced]) -> None:
        for name, data in old.items():
            if not isinstance(data, bytes) or data == new.get(name) or _is_own(new.get(name), synced.get(name)):
                continue
            if not any(isinstance(other, bytes) and _covers(other, data) for other in new.values()):
                self._add(EarlierList(os.fsencode(name), data))

    def rule_for(self, path: str, is_directory: bool) -> str:
        """A directory above it counts too, since a colleague may have made that."""
        found = (rule for one in self._rules for rule in self._matches(one, path, is_directory))
        return next(found, "")

    def release(self, path: str, is_directory: bool) -> None:
        def without(one: EarlierList) -> EarlierList:
            lines = map(_line_of, self._matches(one, path, is_directory))
            return msgspec.structs.replace(one, released=one.released.union(lines))

        self._rules = {without(one): rules for one, rules in self._rules.items()}

    def _matches(self, one: EarlierList, path: str, is_directory: bool) -> list[str]:
        rules = (self._rules[one].rule_for(at, is_directory or at != path) for at in (path, *above(path)) if at)
        return [rule for rule in rules if rule and not rule.startswith(DEFAULT) and _line_of(rule) not in one.released]

    def _add(self, new: EarlierList) -> None:
        lists = [one for one in self._rules if not _covers(new.data, one.data)] + [new]
        del lists[MOST_LISTS // 2 : -MOST_LISTS // 2]
        self._rules = {one: self._rules.get(one) or _rules_of(one) for one in lists}


def _rules_of(one: EarlierList) -> Rules:
    return Rules({os.fsdecode(one.name): one.data})


def _line_of(rule: str) -> str:
    return rule.partition(": ")[2]


def _is_own(now: bytes | str | None, was: Synced | None) -> bool:
    """Whether the member has made the list what it is. The record shows a fetch or a deletion that was followed."""
    if not was or was.remote.content == UNKNOWN:
        return False
    return not isinstance(now, bytes) or digest_of_bytes(now) != was.local.content


def _covers(new: bytes, old: bytes) -> bool:
    """Whether it has only gained lines that leave things out."""
    lines, wanted = Patterns(new).lines, Patterns(old).lines
    negations, left = [[line for line in one if line.startswith("!")] for one in (lines, wanted)], iter(lines)
    return negations[0] == negations[1] and all(line in left for line in wanted)
