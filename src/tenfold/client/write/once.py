"""Edits that a program may repeat, from any device and however much later, and that are applied once.

The program calls itself by a name, and numbers its edits of a file from 1. Each version's header lists the last number
of every such name, so an edit and the record of it are saved together or not at all. Numbers have no gaps, so the
last one vouches for all before it, and a file that has lost its record gives an error.

Names are hashed with a salt that only readers know. A rename cannot pass the record on, so one over a file that has it
is refused. An editor that sets a file aside has two files under one name in turn, and their records are then merged.
So a record may hold another file's counts, under that file's salt.
"""

import dataclasses
import re
import struct
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

import msgspec

from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.client.write.first_edit import FirstEdit
from tenfold.errors import BadInputError, ConflictError, RefusedError
from tenfold.format.crypto import tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID

MAX_NAMES = 64
_FORMER = 136
"""A section in which release 0.5.0 named a replaced file. A full record needs its room."""
SALT_BYTES = 16
_ENTRY = struct.Struct(">8sIq")
"""A salted hash of the name, its last number, and the offset at which that edit appended.

For any other edit the last is -1 less the sequence number of its version. Release 0.4.0 wrote -1.
An entry with the number 0 holds the salt of a replaced file, and follows that file's entries."""
_ID = re.compile(r"(.+):([0-9]{1,9})")

Apply = Callable[[Draft], Awaitable[object]]
Counts = dict[bytes, tuple[int, int]]


class Landed(NamedTuple):
    """What applying an append returns."""

    offset: int


class AlreadyApplied(Exception):
    """As an edit's own failure, it reaches the caller only from a base that is known to be saved."""

    def __init__(self, base: Stat, place: int) -> None:
        self.base, self._place = base, place

    def result(self, current: Stat) -> Stat:
        """It names the current version only if that is the edit's own. `if_version` would overwrite any later one.

        An append's record has its offset instead, so nothing shows which version is its own.
        """
        offset = self._place if self._place >= 0 else None
        if offset is not None or not current.unchanged_since(-1 - self._place):
            current = Stat(current.size, current.sequence, NO_ID.hex(), current.modified_ns)
        return dataclasses.replace(current, offset=offset, repeated=True)


class Record(msgspec.Struct):
    salt: bytes
    own: Counts = msgspec.field(default_factory=dict)
    older: dict[bytes, Counts] = msgspec.field(default_factory=dict)
    """By salt, those of replaced files, the latest first. They give way to its own when the record is full."""

    @classmethod
    def parse(cls, section: bytes, read_key: bytes) -> "Record":
        record = cls(masked(section[:SALT_BYTES], read_key))
        for name, last, place in _entries_in(section):
            if last:
                record.own[name] = last, place
            else:
                record.older[record._hidden(name + place.to_bytes(8, signed=True))], record.own = record.own, {}
        return record

    def section(self, read_key: bytes) -> bytes:
        entries: list[tuple[bytes, tuple[int, int]]] = []
        for salt, counts in self.older.items():
            if (room := MAX_NAMES - len(self.own) - len(entries) - 1) > 0:
                hidden = self._hidden(salt)
                entries += [*list(counts.items())[:room], (hidden[:8], (0, int.from_bytes(hidden[8:], signed=True)))]
        packed = (_ENTRY.pack(name, *count) for name, count in (*entries, *self.own.items()))
        return masked(self.salt, read_key) + b"".join(packed)

    def take(self, name: str) -> tuple[bytes, int, int]:
        """The name's key, last number and place. Its count leaves the record, to be put among its own."""
        keys = [key_of(name, salt) for salt in (self.salt, *self.older)]
        found = [counts.pop(key) for key in keys for counts in (self.own, *self.older.values()) if key in counts]
        return keys[0], *(found[0] if found else (0, -1))

    def keep_in(self, draft: Draft) -> None:
        draft.sections[Tag.ONCE] = self.section(draft.spool.key)
        draft.sections.pop(_FORMER, None)

    def _hidden(self, older_salt: bytes) -> bytes:
        """Its own inverse."""
        return xor(older_salt, tagged_hash("once-older", self.salt)[:SALT_BYTES])


def key_of(name: str, salt: bytes) -> bytes:
    return tagged_hash("once-name", salt + name.encode(errors="surrogatepass"))[:8]


def masked(salt: bytes, read_key: bytes) -> bytes:
    """Its own inverse."""
    return xor(salt.ljust(SALT_BYTES, b"\0"), tagged_hash("once", read_key)[:SALT_BYTES])


def rekeyed(section: bytes, old_key: bytes, new_key: bytes) -> bytes:
    """A file's record, for a file with another read key."""
    record = Record.parse(section, old_key)
    for counts in record.own, *record.older.values():  # Its sequence numbers mean nothing there.
        counts.update({name: (last, max(place, -1)) for name, (last, place) in counts.items()})
    return section and record.section(new_key)


def merge_counts(draft: Draft, section: bytes, read_key: bytes) -> None:
    """The draft gets the higher counts of another file's record, whose sequence numbers mean nothing here."""
    if not section:
        return
    former = Record.parse(section, read_key)
    record = Record.parse(own, draft.spool.key) if (own := draft.sections.get(Tag.ONCE)) else Record(former.salt)
    for salt, counts in (former.salt, former.own), *former.older.items():
        unknown = record.own if salt == record.salt else record.older.setdefault(salt, {})
        for name, (last, place) in counts.items():
            names = next((known for known in (record.own, *record.older.values()) if name in known), unknown)
            if last > names.get(name, (0, 0))[0] and (name in names or len(names) < MAX_NAMES):
                names[name] = last, max(place, -1)
    record.keep_in(draft)


def name_and_number(edit_id: str) -> tuple[str, int]:
    found = _ID.fullmatch(edit_id) if isinstance(edit_id, str) else None
    if not found or not (number := int(found[2])):
        raise BadInputError("once takes a name and the edit's number, counted from 1, such as till:17")
    return found[1], number


def only_once(edit_id: str, apply: Apply, first: FirstEdit | None) -> Apply:
    name, number = name_and_number(edit_id)

    async def checked(draft: Draft) -> object:
        record = Record.parse(draft.sections.get(Tag.ONCE, b""), draft.spool.key)
        key, last, place = record.take(name)
        if number <= last:
            raise AlreadyApplied(draft.base, place if number == last else -1)
        if number > last + 1:
            raise ConflictError(f"the file has no record of {name}:{last + 1}, which must come before {edit_id}")
        if len(record.own) >= MAX_NAMES:
            raise RefusedError(f"the file already keeps count for {MAX_NAMES} names; go on with one of those")
        if first:
            first.check(name, draft)
        result = await apply(draft)
        record.own[key] = number, result.offset if isinstance(result, Landed) else -1 - draft.sequence
        record.keep_in(draft)
        return result

    return checked


def _entries_in(section: bytes) -> Iterator[tuple[bytes, int, int]]:
    entries = section[SALT_BYTES:]
    return _ENTRY.iter_unpack(entries[: len(entries) - len(entries) % _ENTRY.size])
