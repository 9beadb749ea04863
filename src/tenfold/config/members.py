"""The cooperative's members, and how one is named.

A member's key follows from their full name. That is `Jun Ito <jun@example.org>` if they were invited with a mail
address, which tells two people of one name apart. So does the start of their id, for one who has none.
"""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.config.records import read_record, write_record
from tenfold.config.text import MAX_LIST_BYTES
from tenfold.errors import BadInputError
from tenfold.format.authors import is_badge, name_in
from tenfold.format.deed import Pass
from tenfold.protocol.membership.enrolment import Enrolment
from tenfold.protocol.membership.roster import Key

_ID_DIGITS = 16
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

    @property
    def name_with_id(self) -> str:
        """The start of their id takes the place of a mail address."""
        return full_name(without_mail(self.name), self.key.hex()[:_ID_DIGITS])

    @property
    def has_mail(self) -> bool:
        return self.name not in (without_mail(self.name), self.name_with_id)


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
    unlisted = []
    for key in sorted(enrolments.keys() - members.keys()):
        last = enrolments[key][-1]
        name = name_in(last.badge) if is_badge(last.badge, key, *keepers) else ""
        member = Member(name, key, Pass.parse(last.admission).quota_bytes, inherited=True)
        unlisted.append(member if name and name.isprintable() else _with_id(replace(member, name="member")))
    bearers = Counter(_plain(without_mail(one.name)) for one in (*listed, *unlisted))
    return [*members.values(), *(_with_id(one) if bearers[_plain(one.name)] > 1 else one for one in unlisted)]


def _with_id(member: Member) -> Member:
    return replace(member, name=member.name_with_id)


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


def _only(text: str, found: Sequence[Member]) -> Member | None:
    if len(found) > 1:
        names = (repr(one.name if one.has_mail else one.name_with_id) for one in found)
        raise BadInputError(
            f"{text!r} could be {' or '.join(names)}; say which. A member's 'tenfold doctor' shows their id"
        )
    return found[0] if found else None


class Members:
    def __init__(self, members: Iterable[Member]) -> None:
        self.all = list(members)
        self._by_full_name = {member.name.casefold(): member for member in self.all}

    @cached_property
    def _by_part(self) -> dict[str, list[Member]]:
        parts = defaultdict(list)
        for member in self.all:
            (name, mail), whole_id = _name_and_mail(full := _plain(member.name)), member.key.hex()
            short_id = whole_id[:_ID_DIGITS]
            for part in {full, name, mail, whole_id, short_id, full_name(name, short_id)} - {""}:
                parts[part].append(member)
        return parts

    def fitting(self, text: str) -> list[Member]:
        """By name, mail address or id, or by name with one of the others."""
        return self._by_part.get(_plain(text), [])

    def find(self, text: str) -> Member | None:
        """The one who is listed as just that, or else the only one whom it fits. Raises an error if it fits several."""
        return self._by_full_name.get(text.casefold()) or _only(text, self.fitting(text))

    def named(self, text: str) -> Member:
        if member := self.find(text):
            return member
        raise BadInputError(f"there is no member named {text!r}")

    def meant_by(self, text: str) -> Member:
        """For what a person has typed. Being listed without a mail address makes nobody the likelier of namesakes."""
        return _only(text, self.fitting(text)) or self.named(text)

    def of_rows(self, full_names: list[str]) -> list[Member | None]:
        """Who each row of a table is. A row may have gained or lost its mail address since the member was invited."""
        certain = {one for full in full_names if without_mail(full) != full for one in self.fitting(full)}

        def of_row(full: str) -> Member | None:
            name = without_mail(full)
            if name != full and (member := self.find(full)):
                return member
            others = [one for one in self.fitting(name) if one not in certain]
            if name == full:
                return _only(full, self.fitting(name) if all(one.has_mail for one in others) else others)
            return None if all(one.has_mail for one in others) else _only(full, others)

        found = list(map(of_row, full_names))
        rows: dict[Member, str] = {}
        for full, member in zip(full_names, found, strict=True):
            if member and (other := rows.setdefault(member, full)) != full:
                raise BadInputError(
                    f"the rows {other!r} and {full!r} could both be the member {member.name!r}; "
                    "invite the newcomer alone, as 'NAME <MAIL>', and try again"
                )
        return found
