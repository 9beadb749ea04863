"""The name by which a file was opened, as an edit numbered 1 needs it. `write/first_edit.py` has the rules.

Number 1 may be the repeat of an edit that reached the name's former file, as after the rotation of a log. Nothing tells
it from a new file's first edit. So a renamed file remembers its names, and the edit is refused while a file that had
its name has counted its program. Such files are fenced too, in case the first attempt is still on its way.
"""

from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.renames.pointers import fence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.write.once import Record
from tenfold.errors import ConflictError, DeletedError
from tenfold.format.caps import Cap
from tenfold.format.crypto import tagged_hash

_MAX_FORMER_NAMES = 16


def noting_name(entry: Entry) -> Entry:
    """For an entry that is about to be renamed."""
    if entry.kind is not Kind.FILE:
        return entry
    return entry.but(former_names=tuple(dict.fromkeys((_hashed(entry.name), *entry.former_names)))[:_MAX_FORMER_NAMES])


def _hashed(name: str) -> bytes:
    return tagged_hash("former-name", fold(name).encode())[:4]


@dataclass(frozen=True)
class OpenedName:
    holder: Holder
    entry: Entry
    may_be_reused: bool = True

    async def rule_out_repeat(self, program: str) -> None:
        """Raises if a file that was moved away from this name has counted the program's edits."""

        def check(former: Entry, counts: bytes) -> None:
            if Record.parse(counts, former.write_cap.read_cap().read_key).take(program)[1]:
                raise ConflictError(
                    f"{program}:1 was applied to the {self.entry.name!r} that is now {former.name!r}; if an editor is"
                    " saving it, try again, and if this is a new file, number its edits under another name"
                )

        name = _hashed(self.entry.name)
        try:
            entries = (await self.holder.table.listing()).entries
        except DeletedError:
            return
        for former in entries:
            had_name = name in former.former_names or fold(former.name) == self.entry.aside
            if had_name and former.kind is Kind.FILE and former.counted and not former.names_same(self.entry):
                with suppress(DeletedError):
                    await fence(self.holder.session, former, partial(check, former))

    async def confirm(self, file: Cap) -> None:
        """Saves the row, so that a rename which has read it starts again. One that has marked it is settled first."""

        async def touch(rows: Rows) -> None:
            if not (row := await rows.get(name)) or file not in row.caps:
                raise ConflictError(f"{name!r} has been replaced or moved, and nothing was applied; open it again")
            await rows.set(row.name, row.but(ctime_ns=max(row.ctime_ns + 1, now_ns)))

        name, now_ns = self.entry.name, self.holder.session.peers.host.wall_us() * 1000
        await self.holder.edit(touch)
