"""Hiding what arrives in a directory until its move or link is done, so that one which fails gives no cap away.

The marked row has a *stand-in* for the entry, and only a hash of the ticket's number. The stand-in holds the entry,
encrypted under the number itself. Only a verdict of done shows that, so whoever learns of one can lift the veil.

The entry is packed as if the stand-in were its directory. So its write cap goes only to this directory's writers, and
the row stays right if it is copied to a directory with another key. No file is ever made under the stand-in's key.

A verdict can be lost with its disks, and the row then becomes a link (`stored/rules.py`). So the number is also kept
under the mover's secret. For everyone else that link leads nowhere, until the mover rewrites it.
"""

from tenfold.client.directory.entry import Entry, Kind, Move, Role
from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.verdict import NUMBER_BYTES, veil

_NO_NAME = "-"


def veiled(row: Entry, fresh_key: bytes, secret: bytes) -> Entry:
    """For a row that is arriving or replaced. `secret` is the mover's, if the device has one."""
    assert row.move
    entry, number = row.move.heir or row.but(move=None), row.move.ticket.number
    cap = WriteCap(fresh_key, directory=entry.kind is Kind.DIRECTORY and entry.counted)
    check, spare = _hashed(cap.index, number), veil(number, "veil-number", cap.index + (secret or number))
    hidden = veil(entry.but(name=_NO_NAME).pack(cap), "veil-entry", cap.index + number)
    return _with(row, Entry.for_cap(row.name, cap).but(veiled=check + spare + hidden), check)


def is_veiled(row: Entry) -> bool:
    return bool(row.move and (row.move.heir or row).veiled)


def lifted(row: Entry, number: bytes) -> Entry | None:
    """The row as it would be without a veil, if this is its ticket's number."""
    assert row.move
    entry = _behind(row.move.heir or row, number)
    return entry and _with(row, entry, number)


def for_mover(row: Entry, secret: bytes) -> Entry:
    """A row whose verdict is lost, or the link that has become of it, as the member with this secret can read it."""
    stand_in = (row.move and row.move.heir) or row
    if not (stand_in.veiled and stand_in.cap):
        return row
    number = veil(stand_in.veiled[NUMBER_BYTES : 2 * NUMBER_BYTES], "veil-number", stand_in.cap.index + secret)
    if row.move:
        return lifted(row, number) or row
    entry = _behind(row, number)
    return entry.without_caps().but(owned=False, register=0) if entry else row


def _behind(stand_in: Entry, number: bytes) -> Entry | None:
    cap = stand_in.caps[0]
    if _hashed(cap.index, number) != stand_in.veiled[:NUMBER_BYTES]:
        return None
    entry = Entry.parse(_NO_NAME, veil(stand_in.veiled[2 * NUMBER_BYTES :], "veil-entry", cap.index + number), cap)
    if entry.move or entry.veiled:
        raise MalformedDirectoryError(f"the entry {stand_in.name!r} cannot be decoded")
    return entry.but(name=stand_in.name)


def _with(row: Entry, arriving: Entry, number: bytes) -> Entry:
    assert row.move
    ticket = row.move.ticket._replace(number=number)
    if row.move.heir:
        return row.but(move=Move(ticket, Role.REPLACED, arriving))
    return arriving.but(move=Move(ticket, Role.ARRIVING))


def _hashed(index: bytes, number: bytes) -> bytes:
    return tagged_hash("veil-check", index + number)[:NUMBER_BYTES]
