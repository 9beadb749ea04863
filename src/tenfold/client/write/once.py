"""Edits that a program may repeat, from any device and however much later, and that are applied once.

The program calls itself by a name, and numbers its edits of a file from 1. Each version's header lists the last number
of every such name, so an edit and the record of it are saved together or not at all. Numbers have no gaps, so the
last one vouches for all before it, and a file that has lost its record gives an error. No name is ever dropped.

Names are hashed with a salt that only readers know. It goes with the record to a file that takes this one's place.
"""

import dataclasses
import re
import struct
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import BadInputError, ConflictError, RefusedError
from tenfold.format.crypto import tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID, Header

MAX_NAMES = 64
_SALT_BYTES = 16
_ENTRY = struct.Struct(">8sIq")
"""A salted hash of the name, its last number, and the offset at which that edit appended.

For any other edit the last is -1 less the sequence number of its version. Release 0.4.0 wrote -1."""
_ID = re.compile(r"(.+):([0-9]{1,9})")

Apply = Callable[[Draft], Awaitable[object]]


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
        else:  # Without a condition, the caller of an append never knew what else the file has.
            is_own = if_version is None or if_version == Header.parse(current.header).parent.hex()
        if not is_own:
            current = Stat(current.size, current.sequence, NO_ID.hex(), current.modified_ns)
        return dataclasses.replace(current, offset=offset, repeated=True)


def _masked(salt: bytes, read_key: bytes) -> bytes:
    """Its own inverse."""
    return xor(salt.ljust(_SALT_BYTES, b"\0"), tagged_hash("once", read_key)[:_SALT_BYTES])


def rekeyed(section: bytes, old_key: bytes, new_key: bytes) -> bytes:
    """A file's record, for a file with another read key."""
    return section and _masked(_masked(section[:_SALT_BYTES], old_key), new_key) + section[_SALT_BYTES:]


def only_once(edit_id: str, apply: Apply) -> Apply:
    found = _ID.fullmatch(edit_id) if isinstance(edit_id, str) else None
    if not found or not (number := int(found[2])):
        raise BadInputError("once takes a name and the edit's number, counted from 1, such as till:17")
    name = found[1]

    async def checked(draft: Draft) -> object:
        section = draft.sections.get(Tag.ONCE, b"").ljust(_SALT_BYTES, b"\0")
        salt, entries = section[:_SALT_BYTES], section[_SALT_BYTES:]
        key = tagged_hash("once-name", _masked(salt, draft.spool.key) + name.encode(errors="surrogatepass"))[:8]
        whole = entries[: len(entries) - len(entries) % _ENTRY.size]
        names = {other: (last, place) for other, last, place in _ENTRY.iter_unpack(whole)}
        last, place = names.get(key, (0, -1))
        if number <= last:
            raise AlreadyApplied(draft.base, place if number == last else -1)
        if number > last + 1:
            raise ConflictError(f"the file has no record of {name}:{last + 1}, which must come before {edit_id}")
        if not last and len(names) >= MAX_NAMES:
            raise RefusedError(f"the file already keeps count for {MAX_NAMES} names; go on with one of those")
        result = await apply(draft)
        names[key] = number, result.offset if isinstance(result, Landed) else -1 - draft.sequence
        draft.sections[Tag.ONCE] = salt + b"".join(_ENTRY.pack(other, *entry) for other, entry in names.items())
        return result

    return checked
