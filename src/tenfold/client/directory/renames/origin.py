"""The name by which a file was opened, as an edit numbered 1 needs it. `write/first_edit.py` has the rules.

Number 1 may be the repeat of an edit that reached the name's former file, as after the rotation of a log. Nothing tells
it from a new file's first edit. So what is renamed remembers its names, and the edit is refused while a file that had
its path has counted its program. Such files are fenced too, in case the first attempt is still on its way.

What has gone to another directory is out of sight. So the edit first signs every row on its path, and a move copies a
row's signatures into the header of the directory that it leaves. An edit that finds its own there is refused. An edit
that came by cap has signed nothing, so a move also notes there which programs the file, or each file of the tree, has
counted. What is too large or cannot be read is noted as having counted every program.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import pairwise

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.names import TRASH_LABEL, fold
from tenfold.client.directory.renames.pointers import fence
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.write.draft import Draft
from tenfold.client.write.once import MAX_NAMES, SALT_BYTES, Record, key_of, masked
from tenfold.errors import ConflictError, DeletedError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

_MAX_FORMER_NAMES = 16
_MAX_DEPARTED = 256
_HASH_BYTES = 4
_MAX_DEPARTED_COUNTS = 24
_COUNT_BYTES = _HASH_BYTES + SALT_BYTES
_MAX_ENTRIES_READ = 64
_MAX_DIRECTORY_BYTES = 1 << 17
_EVERY_PROGRAM = ""
"""No program can have this name."""


def noting_name(entry: Entry) -> Entry:
    """For an entry that is about to be renamed."""
    if not entry.cap:
        return entry
    return entry.but(former_names=tuple(dict.fromkeys((_hashed(entry.name), *entry.former_names)))[:_MAX_FORMER_NAMES])


async def departing(rows: Rows, entry: Entry) -> Entry:
    """Leaves the entry's signatures behind, and returns it without. One that leaves a trash keeps them."""
    if entry.first_edits:
        salt, earlier = _departed(rows.draft.sections.get(Tag.DEPARTED, b""), rows.draft.spool.key)
        edits = [*dict.fromkeys([*(_salted(salt, edit) for edit in entry.first_edits), *earlier])][:_MAX_DEPARTED]
        rows.draft.sections[Tag.DEPARTED] = masked(salt, rows.draft.spool.key) + b"".join(edits)
    if TRASH_LABEL.match(entry.name):
        return entry
    if counts := await _Census(rows.session).of(entry):
        key = rows.draft.spool.key
        counts |= dict(_departed_counts(rows.draft.sections.get(Tag.DEPARTED_COUNTS, b""), key))
        rows.draft.sections[Tag.DEPARTED_COUNTS] = _counts_section([*counts.items()][:_MAX_DEPARTED_COUNTS], key)
    return entry.but(former_names=(), first_edits=())


class _Census:
    """Finds the counts in what leaves a directory: for each a hash of its path and its program, and its salt."""

    def __init__(self, session: Session) -> None:
        self._session, self._entries_left = session, _MAX_ENTRIES_READ

    async def of(self, entry: Entry) -> dict[bytes, bytes]:
        if not entry.cap:
            return {}
        counts, names = None, noting_name(entry).former_names
        with suppress(TenfoldError):  # What cannot be read can still be moved.
            counts = await self._inside(entry, entry.cap)
        if counts is None or len(counts) * len(names) > _MAX_DEPARTED_COUNTS:
            salt = self._session.peers.host.random.randbytes(SALT_BYTES)
            counts = {key_of(_EVERY_PROGRAM, salt): salt}
        return {_salted(name, count): salt for name in names for count, salt in counts.items()}

    async def _inside(self, entry: Entry, cap: Cap) -> dict[bytes, bytes] | None:
        with suppress(NotFoundError if entry.state is State.NEW else DeletedError):
            stat = await (file := self._session.file(cap)).stat()
            if not stat.header:
                return {}
            section, read_key = Header.parse(stat.header).section, file.content_cap.read_cap().read_key
            if entry.kind is Kind.FILE:
                record = Record.parse(section(Tag.ONCE), read_key)
                return {key: salt for salt, keys in ((record.salt, record.own), *record.older.items()) for key in keys}
            if stat.size > _MAX_DIRECTORY_BYTES:
                return None
            entries = (await Table(self._session, cap).stored()).entries
            if len(entries) > self._entries_left:
                return None
            self._entries_left -= len(entries)
            counts = dict(_departed_counts(section(Tag.DEPARTED_COUNTS), read_key))
            return counts | {count: salt for found in await each(entries, self.of) for count, salt in found.items()}
        return {}


def _along(names: Sequence[str], key: bytes) -> bytes:
    """What `_Census` makes of a count at the end of this path."""
    for name in reversed(names):
        key = _salted(_hashed(name), key)
    return key


def _departed_counts(section: bytes, read_key: bytes) -> Iterator[tuple[bytes, bytes]]:
    for at in range(0, len(section), _COUNT_BYTES):
        count = section[at : at + _HASH_BYTES]
        yield count, masked(section[at + _HASH_BYTES : at + _COUNT_BYTES], read_key + count)


def _counts_section(counts: list[tuple[bytes, bytes]], read_key: bytes) -> bytes:
    return b"".join(count + masked(salt, read_key + count) for count, salt in counts)


def copy_departed(header: Header, directory: Cap, copy: Draft) -> None:
    section, key = header.section(Tag.DEPARTED), directory.read_cap().read_key
    counts = [*_departed_counts(header.section(Tag.DEPARTED_COUNTS), key)]
    copy.sections[Tag.DEPARTED_COUNTS] = _counts_section(counts, copy.spool.key) if counts else b""
    salt = masked(section[:SALT_BYTES], key)
    copy.sections[Tag.DEPARTED] = section and masked(salt, copy.spool.key) + section[SALT_BYTES:]


def _departed(section: bytes, read_key: bytes) -> tuple[bytes, list[bytes]]:
    """Servers read headers, so the signatures have a salt, as the counts do."""
    edits = [section[at : at + _HASH_BYTES] for at in range(SALT_BYTES, len(section), _HASH_BYTES)]
    return masked(section[:SALT_BYTES], read_key), edits


def _salted(salt: bytes, edit: bytes) -> bytes:
    return tagged_hash("departed", salt + edit)[:_HASH_BYTES]


def _hashed(name: str) -> bytes:
    return tagged_hash("former-name", fold(name).encode(errors="surrogatepass"))[:_HASH_BYTES]


def _moved(name: str) -> ConflictError:
    return ConflictError(f"{name!r} has been replaced or moved, and nothing was applied; open it again")


def _predecessors(entry: Entry, beside: list[Entry], elsewhere: list[Entry]) -> list[Entry]:
    """The other rows that its path may have led to: in its own directory, and in those that have had that one's."""
    name, hashed = fold(entry.name), _hashed(entry.name)
    rows = [row for row in (*beside, *elsewhere) if hashed in row.former_names or fold(row.name) == entry.aside]
    rows += [row for row in elsewhere if fold(row.name) == name]
    return [row for row in rows if row.kind is entry.kind and not row.names_same(entry)]


@dataclass(frozen=True)
class OpenedName:
    trail: Sequence[Entry]
    """From the root of its path to the file."""
    open_directory: Callable[[Entry], Holder]
    may_be_reused: bool = True

    @property
    def entry(self) -> Entry:
        return self.trail[-1]

    @cached_property
    def holder(self) -> Holder:
        return self.open_directory(self.trail[-2])

    async def confirm(self, caps: set[Cap], program: str, *, is_fenced: bool) -> None:
        """Saves the row, so that a rename which has read it starts again. One that has marked it is settled first.

        A file without a fence may have been renamed since it was opened. For its maker it may be anywhere.
        """
        name = now_named = self.entry.name
        if self.may_be_reused:
            elsewhere = await self._rows_in_former_directories(program, is_fenced=is_fenced)
            entries = (await self.holder.table.listing()).entries
            await self._rule_out_renamed(_predecessors(self.entry, entries, elsewhere), program)
            names = [entry.name for entry in entries if not caps.isdisjoint(entry.caps)]
            now_named = names[0] if names and not (is_fenced or name in names) else name
        with suppress(*[ConflictError, DeletedError] * (not (is_fenced or self.may_be_reused))):
            await self.holder.edit(partial(self._sign, len(self.trail) - 1, now_named, caps, program))
        for depth in range(1, len(self.trail) - 1):
            with suppress(*[ConflictError, DeletedError] * (not self.may_be_reused)):
                await self._sign_directory(depth, program)

    async def _sign_directory(self, depth: int, program: str) -> None:
        """It may have been renamed since the file was opened."""
        parent, entry = self.open_directory(self.trail[depth - 1]), self.trail[depth]
        rows = [row for row in (await parent.table.listing()).entries if row.names_same(entry)]
        row = min(rows, key=lambda row: row.name != entry.name, default=entry.but(first_edits=()))
        if self._signature(depth, program) not in row.first_edits:
            await parent.edit(partial(self._sign, depth, row.name, set(row.caps), program))

    async def _sign(self, depth: int, name: str, caps: set[Cap], program: str, rows: Rows) -> None:
        if not (row := await rows.get(name)) or caps.isdisjoint(row.caps):
            raise _moved(self.trail[depth].name)
        if (edit := self._signature(depth, program)) not in row.first_edits and self.may_be_reused:
            self._rule_out_departed(lambda tag: rows.draft.sections.get(tag, b""), rows.draft.spool.key, depth, program)
        ctime_ns = max(row.ctime_ns + 1, rows.session.peers.host.wall_us() * 1000)
        edits = tuple(dict.fromkeys((edit, *row.first_edits)))[:MAX_NAMES]
        await rows.set(row.name, row.but(ctime_ns=ctime_ns, first_edits=edits))

    def _signature(self, depth: int, program: str) -> bytes:
        return _hashed("/".join([*(entry.name for entry in self.trail[depth:]), program]))

    def _rule_out_departed(self, section: Callable[[int], bytes], read_key: bytes, depth: int, program: str) -> None:
        salt, departed = _departed(section(Tag.DEPARTED), read_key)
        counts = [*_departed_counts(section(Tag.DEPARTED_COUNTS), read_key)]
        names = [entry.name for entry in self.trail[depth:]]

        def has_counted(path: list[str], program: str) -> bool:
            return any(_along(path, key_of(program, its)) == count for count, its in counts)

        if has_counted(names, program) or _salted(salt, self._signature(depth, program)) in departed:
            raise ConflictError(
                f"{program}:1 was sent to a {'/'.join(names)!r} that has since been moved to another directory; if"
                " this is a new file, number its edits under another name"
            )
        for path in (names[:length] for length in range(1, len(names) + 1)):
            if has_counted(path, _EVERY_PROGRAM):
                raise ConflictError(
                    f"{program}:1 may have reached a {'/'.join(path)!r} that has since been moved to another"
                    " directory; if this is a new file, open it by its cap"
                )

    async def _rule_out_renamed(self, entries: list[Entry], program: str) -> None:
        """Raises if a file that was moved away from this name has counted the program's edits."""

        def check(former: Entry, counts: bytes) -> None:
            if Record.parse(counts, former.write_cap.read_cap().read_key).take(program)[1]:
                place = "in a renamed directory" if former.name == self.entry.name else repr(former.name)
                raise ConflictError(
                    f"{program}:1 was applied to the {self.entry.name!r} that is now {place}; if an editor is"
                    " saving it, try again, and if this is a new file, number its edits under another name"
                )

        for former in entries:
            if former.counted:
                with suppress(DeletedError):
                    await fence(self.holder.session, former, partial(check, former))

    async def _rows_in_former_directories(self, program: str, *, is_fenced: bool) -> list[Entry]:
        """In those that have had its directory's path. A fenced file must not have lost that path itself."""
        others: list[Entry] = []
        for depth, (parent, entry) in enumerate(pairwise(self.trail[:-1]), 1):
            rows = await self._rows_in([parent], depth)
            if is_fenced and not any(row.name == entry.name and row.names_same(entry) for row in rows):
                raise _moved(entry.name)
            others = _predecessors(entry, rows, await self._rows_in(others, depth, program))
        return await self._rows_in(others, len(self.trail) - 1, program)

    async def _rows_in(self, directories: list[Entry], depth: int, program: str = "") -> list[Entry]:
        """Raises if a row that the `program` has signed has left one of them."""
        session, rows = self.holder.session, []
        for directory in directories:
            if isinstance(directory.cap, WriteCap):
                with suppress(NotFoundError if directory.state is State.NEW else DeletedError):
                    rows += (await (table := Table(session, directory.cap)).listing()).entries
                    if program:
                        section = (await table.file.own_header()).section
                        self._rule_out_departed(section, directory.cap.read_cap().read_key, depth, program)
        return rows
