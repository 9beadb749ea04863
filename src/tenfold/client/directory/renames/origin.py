"""The name by which a file was opened, as an edit numbered 1 needs it. `write/first_edit.py` has the rules."""

from contextlib import suppress
from dataclasses import dataclass

from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.renames.pointers import fence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.write.once import Record
from tenfold.errors import ConflictError, DeletedError
from tenfold.format.caps import Cap


@dataclass(frozen=True)
class OpenedName:
    holder: Holder
    entry: Entry

    @property
    def has_aside(self) -> bool:
        return bool(self.entry.aside)

    async def rule_out_repeat(self, program: str) -> None:
        """Raises if the file that was moved away from this name has counted the program's edits."""

        def check(counts: bytes) -> None:
            assert former
            if Record.parse(counts, former.write_cap.read_cap().read_key).take(program)[1]:
                raise ConflictError(
                    f"{program}:1 was applied to the {self.entry.name!r} that is now {former.name!r}; if an editor is"
                    " saving it, try again, and if this is a new file, number its edits under another name"
                )

        former = await self.holder.get(self.entry.aside)
        if former and former.kind is Kind.FILE and former.counted and not former.names_same(self.entry):
            with suppress(DeletedError):
                await fence(self.holder.session, former, check)

    async def confirm(self, file: Cap) -> None:
        """Saves the row, so that a rename which has read it starts again. One that has marked it is settled first."""

        async def touch(rows: Rows) -> None:
            if not (row := await rows.get(name)) or file not in row.caps:
                raise ConflictError(f"{name!r} has been replaced or moved, and nothing was applied; open it again")
            await rows.set(row.name, row.but(ctime_ns=max(row.ctime_ns + 1, now_ns)))

        name, now_ns = self.entry.name, self.holder.session.peers.host.wall_us() * 1000
        await self.holder.edit(touch)
