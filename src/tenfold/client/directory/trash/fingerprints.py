"""Telling whether anything has been saved to a file or tree since it was removed.

What is in the trash keeps its caps, so a colleague or a running program can go on working in it. That work must not
expire with it. The remover therefore records a fingerprint of the names, sizes and times of saving under the entry,
and the entry is deleted only while it still has that. Times are only compared for equality, so no clock matters.
Keys and version numbers are left out, since `unshare` and `revive` change those.

A file with hard links may be edited through a name outside the tree, and nothing is lost while it keeps that name.
So the contents of such files have their own half of the fingerprint, which counts only once one has no name in use.
"""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.births import SavedSince
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import LATE_US
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft, marked_ns
from tenfold.errors import DeletedError, NotFoundError, TenfoldError, UnavailableError, UnvouchedError
from tenfold.format.caps import Cap
from tenfold.format.crypto import tagged_hash
from tenfold.format.sections import Tag

UNKNOWN = 1
"""For what was out of reach at its removal. Nothing matches it, so the entry comes back rather than lose any work."""

_HALF_BITS = 31
_AT_ONCE = 64


class Stamp(NamedTuple):
    names: tuple[str, ...]
    """The path from the removed entry."""
    is_linked: bool
    target: str
    size: int = 0
    saved_ns: int = 0


Seen = dict[Cap | None, Stat | list[Entry] | None]
"""What has been read of each file and directory. None stands for one that is not there."""


def stamp_of(entry: Entry, above: Stamp | None = None) -> Stamp:
    """Without what only its file can say."""
    if not above:
        return Stamp((), False, entry.target)
    return Stamp((*above.names, entry.name), above.is_linked or bool(entry.register), entry.target)


async def stamps_under(session: Session, top: Entry, seen: Seen | None = None) -> dict[Stamp, Entry]:
    """Of the entry and all that lives under it. Raises if any of that is out of reach."""
    found: dict[Stamp, Entry] = {}
    level, visit = [(stamp_of(top), top)], partial(_visit, session, set(), {} if seen is None else seen)
    while level:
        visits = await each(level, visit, _AT_ONCE)
        found |= {stamp: entry for (_, entry), (stamp, _) in zip(level, visits, strict=True)}
        level = [one for _, below in visits for one in below]
    return found


async def stamps_at_removal(session: Session, top: Entry, seen: Seen | None = None) -> dict[Stamp, Entry]:
    """In a tree, a file that was deleted by its cap counts as it last was. So it does not matter when that happened."""
    stamps = await stamps_under(session, top, seen := {} if seen is None else seen)
    return await _undeleted(session, stamps, seen) if top.kind is Kind.DIRECTORY else stamps


def fingerprint_of(stamps: Iterable[Stamp]) -> int:
    """It is never 0 or `UNKNOWN`."""
    value, in_order = 1, sorted(stamps)
    linked = [stamp for stamp in in_order if stamp.is_linked]
    for half in ([stamp.names if stamp.is_linked else stamp for stamp in in_order], linked):
        value = value << _HALF_BITS | int.from_bytes(tagged_hash("removed", msgspec.msgpack.encode(half))[:4]) >> 1
    return value


async def take_fingerprint(session: Session, entry: Entry) -> int:
    """What is out of reach must not keep the entry from being removed."""
    with suppress(TenfoldError):
        return fingerprint_of(await stamps_at_removal(session, entry)) if entry.counted else 0
    return UNKNOWN


async def has_new_work(session: Session, entry: Entry, since_us: int, seen: Seen | None = None) -> bool:
    """Whether deleting an entry of the trash would lose a change that was made after its removal.

    An entry without a fingerprint, as from an earlier release, is judged by the dates of its files.
    """
    if not entry.counted or await _is_in_use_elsewhere(session, [entry]):
        return False
    stamps = await stamps_under(session, entry, seen := {} if seen is None else seen)
    if entry.trash.fingerprint and not legacy_marks.is_stamped(entry):
        if fingerprint_of(stamps) != entry.trash.fingerprint:  # A deletion by cap is no new work.
            pasts = stamps, await _undeleted(session, stamps, seen)
            stamps = min(pasts, key=lambda past: fingerprint_of(past) ^ entry.trash.fingerprint)
        own, linked = divmod(fingerprint_of(stamps) ^ entry.trash.fingerprint, 1 << _HALF_BITS)
    else:
        later = {stamp.is_linked for stamp in stamps if stamp.saved_ns // 1000 > since_us + LATE_US}
        own, linked = False in later, True in later
    by_file: defaultdict[Cap | None, list[Entry]] = defaultdict(list)
    for name in stamps.values():
        if linked and name.register:
            by_file[name.cap].append(name)
    return bool(own) or not all(await each(by_file.values(), partial(_is_in_use_elsewhere, session)))


async def fingerprint_if_unchanged(session: Session, entry: Entry, since_us: int) -> int | None:
    """That of the very versions in which no new work was found."""
    seen: Seen = {}
    fingerprint = fingerprint_of(await stamps_under(session, entry, seen))
    has_ended = seen.get(entry.cap) is None or (entry.register and not await Register(session, entry).tokens())
    return None if not has_ended and await has_new_work(session, entry, since_us, seen) else fingerprint


async def fingerprints_inside(
    session: Session, directory: Cap, fingerprint: int, since_us: int, seen: Seen
) -> dict[tuple[Cap | None, str], int]:
    """One for each entry, by its cap and target. There are none if the tree has changed."""
    top = Entry.for_cap("", directory, owned=True).noting(fingerprint=fingerprint)
    if await has_new_work(session, top, since_us, seen) or not isinstance(entries := seen.get(directory), list):
        return {}
    return {
        (entry.cap, entry.target): fingerprint_of(await stamps_under(session, entry, seen)) if entry.counted else 0
        for entry in entries
    }


async def unless_changed(row: Entry, draft: Draft) -> None:
    """For the save that deletes a file which expires or gives way. Its caps have worked until this very moment."""
    if not draft.snapshot:
        if fingerprint_of([stamp_of(row)]) != row.trash.fingerprint:
            raise UnavailableError("a removed file cannot be read, and may have been saved to")
    elif not draft.snapshot.header.section(Tag.SUCCESSOR) and (
        fingerprint_of([_saved(stamp_of(row), draft.snapshot.stat)]) != row.trash.fingerprint
    ):
        raise SavedSince


def _saved(stamp: Stamp, stat: Stat) -> Stamp:
    return stamp._replace(size=stat.size, saved_ns=marked_ns(stat)) if stat.size else stamp


async def _undeleted(session: Session, stamps: dict[Stamp, Entry], seen: Seen) -> dict[Stamp, Entry]:
    before = await each(stamps.items(), partial(_before_deletion, session, seen), _AT_ONCE)
    return dict(zip(before, stamps.values(), strict=True))


async def _before_deletion(session: Session, seen: Seen, one: tuple[Stamp, Entry]) -> Stamp:
    stamp, entry = one
    if entry.counted and entry.kind is Kind.FILE and seen.get(entry.cap) is None:
        try:
            await session.file(entry.write_cap).stat()
        except NotFoundError as error:
            size, saved_us = error.last if isinstance(error, DeletedError) else (0, 0)
            return stamp._replace(size=size, saved_ns=min(saved_us * 1000, (1 << 63) - 1)) if size else stamp
    return stamp


async def _is_in_use_elsewhere(session: Session, names: list[Entry]) -> bool:
    return bool(names[0].register and await Register(session, names[0]).confirmed() - {name.token for name in names})


async def _visit(
    session: Session, entered: set[Cap | None], seen: Seen, one: tuple[Stamp, Entry]
) -> tuple[Stamp, list[tuple[Stamp, Entry]]]:
    """A file that is not made yet has the stamp of an empty one, since anyone who sees its name may make it so."""
    stamp, entry = one
    if not entry.counted or entry.cap in entered:
        return stamp, []
    if entry.kind is Kind.DIRECTORY:
        entered.add(entry.cap)
    found = seen[entry.cap] if entry.cap in seen else seen.setdefault(entry.cap, await _read(session, entry))
    if isinstance(found, Stat):
        return _saved(stamp, found), []
    return stamp, [(stamp_of(child, stamp), child) for child in found or ()]


async def _read(session: Session, entry: Entry) -> Stat | list[Entry] | None:
    try:
        if entry.kind is Kind.FILE:
            return await session.file(entry.write_cap).stat()
        return (await Table(session, entry.write_cap).listing()).entries
    except UnvouchedError:
        raise
    except NotFoundError:
        return None
