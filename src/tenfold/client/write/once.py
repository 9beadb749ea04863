"""Edits that a program may repeat, from any device and however much later, and that are applied once.

The program calls itself by a name, and numbers its edits of a file from 1. Each version's header lists the last number
of every such name, so an edit and the record of it are saved together or not at all. Numbers have no gaps, so the
last one vouches for all before it, and a file that has lost its record gives an error. No name is ever dropped.

Names are hashed with a salt that only readers know. It goes with the record to a file that takes this one's place.
The former file may confirm edits until it is ended, so the new one names it, and asks it for its counts meanwhile. The
save that ends it first hands over the last ones.
"""

import dataclasses
import re
import struct
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import BadInputError, BygoneError, ConflictError, NotFoundError, RefusedError
from tenfold.format.crypto import tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID, Header

MAX_NAMES = 64
_NAMES_BESIDE_FORMER = MAX_NAMES - 2
"""With more, a header may have no room to name the former file."""
_SALT_BYTES = 16
_ENTRY = struct.Struct(">8sIq")
"""A salted hash of the name, its last number, and the offset at which that edit appended.

For any other edit the last is -1 less the sequence number of its version. Release 0.4.0 wrote -1."""
_ID = re.compile(r"(.+):([0-9]{1,9})")

Apply = Callable[[Draft], Awaitable[object]]
FindHeader = Callable[[bytes], Awaitable[Header]]
"""Gives a file's own current version, by its storage index."""
Counts = dict[bytes, tuple[int, int]]


class Landed(NamedTuple):
    """What applying an append returns."""

    offset: int


class AlreadyApplied(Exception):
    """As an edit's own failure, it reaches the caller only from a base that is known to be saved."""

    def __init__(self, base: Stat, place: int) -> None:
        self.base, self._place = base, place

    def result(self, current: Stat, if_version: str | None) -> Stat:
        """It names the current version only if that is the edit's own. `if_version` would overwrite any later one."""
        offset = self._place if self._place >= 0 else None
        if offset is None:
            is_own = current.unchanged_since(-1 - self._place)
        else:
            is_own = if_version == Header.parse(current.header).parent.hex()
        if not is_own:
            current = Stat(current.size, current.sequence, NO_ID.hex(), current.modified_ns)
        return dataclasses.replace(current, offset=offset, repeated=True)


def _masked(salt: bytes, read_key: bytes) -> bytes:
    """Its own inverse."""
    return xor(salt.ljust(_SALT_BYTES, b"\0"), tagged_hash("once", read_key)[:_SALT_BYTES])


def rekeyed(section: bytes, old_key: bytes, new_key: bytes) -> bytes:
    """A file's record, for a file with another read key."""
    return section and _record(_masked(_masked(section[:_SALT_BYTES], old_key), new_key), _merged({}, section))


def inherit(draft: Draft, former: Header, former_key: bytes, *, is_ending: bool) -> bool:
    """Whether the draft has gained counts of the file whose place it takes. A record of its own takes none."""
    record = rekeyed(former.section(Tag.ONCE), former_key, draft.spool.key)
    own = draft.sections.get(Tag.ONCE) or record[:_SALT_BYTES]
    if not record or own[:_SALT_BYTES] != record[:_SALT_BYTES]:
        return False
    before = draft.sections.copy()
    if not is_ending:
        draft.sections[Tag.FORMER] = former.index
    _keep(draft, own[:_SALT_BYTES], _merged(_counts_in(own), record))
    return draft.sections != before


def only_once(edit_id: str, apply: Apply, find: FindHeader) -> Apply:
    found = _ID.fullmatch(edit_id) if isinstance(edit_id, str) else None
    if not found or not (number := int(found[2])):
        raise BadInputError("once takes a name and the edit's number, counted from 1, such as till:17")
    name = found[1]

    async def checked(draft: Draft) -> object:
        section = draft.sections.get(Tag.ONCE, b"").ljust(_SALT_BYTES, b"\0")
        salt, names = section[:_SALT_BYTES], _merged(_counts_in(section), await _former_record(draft, find))
        key = tagged_hash("once-name", _masked(salt, draft.spool.key) + name.encode(errors="surrogatepass"))[:8]
        last, place = names.get(key, (0, -1))
        if number <= last:
            raise AlreadyApplied(draft.base, place if number == last else -1)
        if number > last + 1:
            raise ConflictError(f"the file has no record of {name}:{last + 1}, which must come before {edit_id}")
        if not last and len(names) >= MAX_NAMES:
            raise RefusedError(f"the file already keeps count for {MAX_NAMES} names; go on with one of those")
        result = await apply(draft)
        names[key] = number, result.offset if isinstance(result, Landed) else -1 - draft.sequence
        _keep(draft, salt, names)
        return result

    return checked


async def _former_record(draft: Draft, find: FindHeader) -> bytes:
    """Once the former file has ended, a base that lacks its last counts is out of date, and cannot be saved on."""
    if index := draft.sections.get(Tag.FORMER):
        with suppress(NotFoundError, BygoneError):
            if record := (await find(index)).section(Tag.ONCE):
                return record
        del draft.sections[Tag.FORMER]
    return b""


def _counts_in(section: bytes) -> Counts:
    entries = section[_SALT_BYTES:]
    whole = entries[: len(entries) - len(entries) % _ENTRY.size]
    return {name: (last, place) for name, last, place in _ENTRY.iter_unpack(whole)}


def _merged(names: Counts, record: bytes) -> Counts:
    """With the counts of another file, whose sequence numbers mean nothing here."""
    for name, (last, place) in _counts_in(record).items():
        if last > names.get(name, (0, 0))[0] and (name in names or len(names) < MAX_NAMES):
            names[name] = last, max(place, -1)
    return names


def _record(salt: bytes, names: Counts) -> bytes:
    return salt + b"".join(_ENTRY.pack(name, *count) for name, count in names.items())


def _keep(draft: Draft, salt: bytes, names: Counts) -> None:
    draft.sections[Tag.ONCE] = _record(salt, names)
    if len(names) > _NAMES_BESIDE_FORMER:
        draft.sections.pop(Tag.FORMER, None)
