"""The changes of address that a device's, a server's or the cooperative's folder has heard of.

With only the roster, it would find no server once all had moved. They are signed, and checked when they are taken.
"""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from tenfold.config.private import write_private
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.roster import Roster

MOVES_FILE = "moves"


def read_moves(folder: Path) -> list[Move]:
    try:
        return msgspec.msgpack.decode((folder / MOVES_FILE).read_bytes(), type=list[Move])
    except (OSError, msgspec.DecodeError):
        return []


def write_moves(folder: Path, moves: Iterable[Move]) -> None:
    write_private(folder / MOVES_FILE, msgspec.msgpack.encode(list(moves)))


def read_book(folder: Path, roster: Roster, roster_raw: bytes) -> AddressBook:
    book = AddressBook(roster, roster_raw)
    book.take_moves(read_moves(folder))
    return book
