"""The one save that decides a change to several files, such as a move between two directories.

Each of those files first records a *ticket*: the cap of a further file, and a random number. That file's only version
is its deletion. If this shows the number, the change is done; any other deletion has called it off. Until there is
one, the change is open and has no effect.

Servers keep a deletion for good and charge nobody for it. So a verdict needs no quota, leaves nothing to free, and is
still there for whoever reads an old ticket. It is in the header, so a verify cap shows it.
"""

import enum
from typing import NamedTuple

from tenfold.format.caps import Cap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

NUMBER_BYTES = 16
"""It must not be guessed, since it also hides what is moved until the move is done. See `veil`."""


class Verdict(enum.Enum):
    OPEN = enum.auto()
    DONE = enum.auto()
    OFF = enum.auto()


class Ticket(NamedTuple):
    cap: Cap
    """The write cap can give the verdict, and has no other power."""
    number: bytes
    """Keeps a change from taking an earlier one's verdict for its own, should the key be used twice."""


def sections_for(number: bytes, *, done: bool) -> dict[int, bytes]:
    return {Tag.VERDICT: number} if done else {}


def veil(data: bytes, purpose: str, key: bytes) -> bytes:
    """Hides or reveals up to 8 KiB. A key is used for only one text of each purpose."""
    blocks = (tagged_hash(purpose, key + bytes([block])) for block in range(len(data) // KEY_BYTES + 1))
    return xor(data, b"".join(blocks)[: len(data)])


def verdict_of(header: Header, number: bytes | None) -> Verdict:
    """Without a number, it is that on whichever ticket was decided."""
    if not header.deleted:
        return Verdict.OPEN
    shown = header.section(Tag.VERDICT)
    return Verdict.DONE if shown and number in (shown, None) else Verdict.OFF
