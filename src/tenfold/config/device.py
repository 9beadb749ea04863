"""A member's device folder."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.config.keys import ROSTER_FILE, Keys, create_keys, keep_roster, read_keys, read_roster
from tenfold.config.moves import read_book, read_moves, write_moves
from tenfold.config.private import locked
from tenfold.config.text import read_bounded
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.deed import Role
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.roster import Identity, Roster
from tenfold.protocol.wire.group_messages import News


class Device(msgspec.Struct, frozen=True):
    identity: Identity
    roster: Roster
    path: Path
    roster_raw: bytes
    keys: Keys
    """`keys.secret` is the same on all of a member's devices, and known to nobody else."""

    def moves(self) -> list[Move]:
        return read_moves(self.path)

    def book(self) -> AddressBook:
        return read_book(self.path, self.roster, self.roster_raw)

    def news(self) -> News:
        """What its folder has now, unchecked."""
        return News(roster=read_bounded(self.path / ROSTER_FILE), moves=tuple(self.moves()))

    def keep(self, book: AddressBook) -> None:
        """Otherwise it would find no server once all had moved. A read-only folder only means asking again."""
        with suppress(OSError):
            if book.roster.serial > self.roster.serial:
                keep_roster(self.path, book.roster, book.file(with_quotas=False))
            if book.moves and not {*book.moves.values()} <= {*self.moves()}:
                with locked(self.path):
                    both = AddressBook(book.roster)
                    both.take_moves(book.moves.values())
                    both.take_moves(self.moves())
                    write_moves(self.path, both.moves.values())


def default_home() -> Path:
    return Path(os.environ.get("TENFOLD_HOME") or "~/.tenfold").expanduser()


def load_device(home: str | os.PathLike[str] | None = None) -> Device:
    path = Path(home or default_home()).expanduser().absolute()
    keys = read_keys(path, Role.MEMBER)
    roster, raw = read_roster(path / ROSTER_FILE, keys.cooperative)
    return Device(keys.identity(), roster, path, raw, keys)


def create_device(home: Path, keys: Keys, roster_raw: bytes) -> None:
    """Keys from an invitation get a secret here. Those from a recovery code already have it."""
    create_keys(home, msgspec.structs.replace(keys, secret=keys.secret or os.urandom(KEY_BYTES)), roster_raw)
