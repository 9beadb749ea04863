"""A member's list of their links: one small file, whose cap follows from the same secret as their aliases'.

A link is listed before anything is stored for it, and unlisted after all that is freed. All its keys follow from the
listed secret. So wherever a device dies, another can revoke the link and free its copies.
"""

import msgspec

from tenfold.client.directory.session import Session
from tenfold.client.directory.stored_list import StoredList
from tenfold.errors import BadInputError, RefusedError, TenfoldError
from tenfold.format.caps import ReadCap, WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.weblink import LINK_KEY_BYTES, Code

_FORMAT = b"\1"


class Row(msgspec.Struct, frozen=True):
    secret: bytes
    path: str
    """As the member named it then."""
    name: str
    """The one that the page shows."""
    is_folder: bool
    expires_s: int
    most_bytes: int
    follows: bool
    copies: int = 0
    folder: bytes = b""
    """The read cap of the folder that it follows."""
    is_ready: bool = False
    has_ended: bool = False
    """What it follows is gone, and its record is deleted."""

    @property
    def record(self) -> WriteCap:
        return WriteCap(tagged_hash("link-record", self.secret)).without_history()

    @property
    def code(self) -> Code:
        return Code(self.record.read_cap(), tagged_hash("link-key", self.secret)[:LINK_KEY_BYTES])

    @property
    def followed(self) -> ReadCap | None:
        return ReadCap(self.folder, directory=True) if self.folder else None

    @property
    def files(self) -> list[WriteCap]:
        """All that is stored for it."""
        return [self.record, *map(self.copy, range(self.copies))]

    def copy(self, number: int) -> WriteCap:
        return WriteCap(tagged_hash("link-copy", self.secret + number.to_bytes(4))).without_history()


class Register(StoredList[list[Row]]):
    def __init__(self, session: Session, secret: bytes) -> None:
        if not secret:
            raise BadInputError("this device has no secret, so it cannot keep links")
        super().__init__(session, WriteCap(tagged_hash("links", secret)).without_history(), "your list of links")

    def decode(self, raw: bytes) -> list[Row]:
        if raw[:1] not in (b"", _FORMAT):
            raise RefusedError("your list of links needs a newer release of Tenfold")
        try:
            return msgspec.msgpack.decode(raw[1:], type=list[Row]) if raw else []
        except msgspec.DecodeError as error:
            raise TenfoldError(f"your list of links is damaged: {error}") from None

    def encode(self, value: list[Row]) -> bytes:
        return _FORMAT + msgspec.msgpack.encode(value)

    async def add(self, row: Row) -> None:
        await self.change(lambda rows: rows.append(row))

    async def update(self, row: Row) -> bool:
        """Returns False if the link is no longer listed."""

        def update(rows: list[Row]) -> None:
            rows[:] = [row if one.secret == row.secret else one for one in rows]

        return row in await self.change(update)

    async def drop(self, row: Row) -> None:
        def drop(rows: list[Row]) -> None:
            rows[:] = [one for one in rows if one.secret != row.secret]

        await self.change(drop)
