"""The cooperative's members, and how one is named.

A member's key follows from their full name. That is `Jun Ito <jun@example.org>` if they were invited with a mail
address, which tells two people of one name apart.
"""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from tenfold.config.records import read_record, write_record
from tenfold.config.text import MAX_LIST_BYTES
from tenfold.errors import BadInputError
from tenfold.format.authors import is_badge, name_in
from tenfold.format.deed import Pass
from tenfold.protocol.membership.enrolment import Enrolment
from tenfold.protocol.membership.roster import Key

_WITH_MAIL = re.compile(r"(.+) <([^<>]+)>")
_PLAIN_MARKS = str.maketrans("\u2018\u2019\u02bc\u201c\u201d\u2010\u2011\u2013\u2014", "'''\"\"----")


class Applicant(msgspec.Struct, frozen=True):
    """Someone who is to become a member."""

    name: str
    quota_bytes: int


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    key: Key
    quota_bytes: int
    inherited: bool = False
    """A former keeper invited them, and the servers let them in by their own key."""


class _Members(msgspec.Struct):
    members: list[Member]


def read_members(path: Path) -> list[Member]:
    return read_record(path, _Members, MAX_LIST_BYTES).members


def write_members(path: Path, members: list[Member]) -> None:
    write_record(path, _Members(members))


def with_inherited(
    listed: Sequence[Member], enrolments: Mapping[bytes, Sequence[Enrolment]], keepers: Sequence[bytes]
) -> list[Member]:
    """A successor's list: whatever is left of the former keeper's, and all who have enrolled."""
    members = {one.key: Member(one.name, one.key, one.quota_bytes, one.key in enrolments) for one in listed}
    names = {one.name.casefold() for one in listed}
    for key in sorted(enrolments.keys() - members.keys()):
        last = enrolments[key][-1]
        name = name_in(last.badge) if is_badge(last.badge, key, *keepers) else ""
        if not name or not name.isprintable() or name.casefold() in names:
            name = full_name(name if name.isprintable() and name else "member", key[:8].hex())
        names.add(name.casefold())
        members[key] = Member(name, key, Pass.parse(last.admission).quota_bytes, inherited=True)
    return list(members.values())


def full_name(name: str, mail: str) -> str:
    return f"{name} <{mail}>" if mail else name


def without_mail(full: str) -> str:
    return match[1] if (match := _WITH_MAIL.fullmatch(full)) else full


def _name_and_mail(full: str) -> tuple[str, str]:
    match = _WITH_MAIL.fullmatch(full := full.casefold())
    return (match[1], match[2]) if match else (full, "")


def _plain(full: str) -> str:
    """Without what a spreadsheet may change by itself."""
    return unicodedata.normalize("NFC", full.casefold()).translate(_PLAIN_MARKS)


class Members:
    def __init__(self, members: Iterable[Member]) -> None:
        self.all = list(members)
        self._by_full_name = {member.name.casefold(): member for member in self.all}
        self._by_part: dict[str, list[Member]] = defaultdict(list)
        for member in self.all:
            for part in set(filter(None, _name_and_mail(member.name))):
                self._by_part[part].append(member)

    def find(self, text: str) -> Member | None:
        """By full name, or else by name or mail address alone. Raises an error if that fits several."""
        if member := self._by_full_name.get(text.casefold()):
            return member
        found = self._by_part.get(text.casefold(), [])
        if len(found) > 1:
            raise BadInputError(f"{text!r} could be {' or '.join(repr(one.name) for one in found)}; say which")
        return found[0] if found else None

    def named(self, text: str) -> Member:
        if member := self.find(text):
            return member
        raise BadInputError(f"there is no member named {text!r}")

    def of_rows(self, full_names: list[str]) -> list[Member | None]:
        """Who each row of a table is. A row may have gained or lost its mail address since the member was invited."""
        names = {_plain(member.name): member for member in reversed(self.all)} | self._by_full_name

        def of_row(full: str) -> Member | None:
            name = _name_and_mail(full)[0]
            return self.find(full) or names.get(_plain(full)) or names.get(name) or names.get(_plain(name))

        found = list(map(of_row, full_names))
        rows: dict[Member, str] = {}
        for full, member in zip(full_names, found, strict=True):
            if member and (other := rows.setdefault(member, full)) != full:
                raise BadInputError(
                    f"the rows {other!r} and {full!r} could both be the member {member.name!r}; "
                    "invite the newcomer alone, as 'NAME <MAIL>', and try again"
                )
        return found
