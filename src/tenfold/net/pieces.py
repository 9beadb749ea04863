"""A message on its way out or in. A set of its units is an integer with a bit for each."""

from msgspec import Struct

from tenfold.net.packets import UNIT_BYTES, Packet

ALL = -1
"""Every unit of a message, however long it is."""
SLIGHT_BYTES = 5 * UNIT_BYTES
"""Room for a share of an edit to three chunks."""
MAX_DATAGRAM_MESSAGE_BYTES = 32 << 10
"""A longer message goes by TCP. This is room for one share of 64 KiB of a file."""


def units_in(length: int) -> int:
    return -(-length // UNIT_BYTES) or 1


def unit_set(units: int) -> bytes:
    return units.to_bytes((units.bit_length() + 7) // 8, "little")


def first_run(bits: int) -> int:
    """How many of the lowest bits are set."""
    return (~bits & (bits + 1)).bit_length() - 1


class Outgoing(Struct, eq=False):
    body: bytes
    number: int = 0
    tag: int = 0
    unsent: int = 0
    """The units that wait for the uplink."""
    left_at: float = 0.0
    yields_until: float = 0.0
    """Until then it gets only what others leave of the line."""

    @property
    def whole(self) -> int:
        return (1 << units_in(len(self.body))) - 1

    @property
    def last_unit(self) -> int:
        return 1 << (units_in(len(self.body)) - 1)

    def length_of(self, units: int) -> int:
        return len(self.body) if units == ALL else min(len(self.body), units.bit_count() * UNIT_BYTES)

    def lacking(self, have: bytes) -> int:
        return self.whole & ~int.from_bytes(have, "little")

    def take(self, most_units: int) -> range:
        """The next run of unsent units."""
        first = (self.unsent & -self.unsent).bit_length() - 1
        run = self.unsent >> first
        count = min(first_run(run), most_units)
        self.unsent = run >> count << (first + count)
        return range(first, first + count)


class Incoming:
    """Pieces may come in any order, twice, and cut differently the second time."""

    __slots__ = ("_pieces", "_whole", "have", "length")

    def __init__(self, length: int) -> None:
        self.length = length
        self.have = 0
        self._whole = (1 << units_in(length)) - 1
        self._pieces: dict[int, bytes] = {}

    @property
    def lacking_units(self) -> int:
        return (self._whole & ~self.have).bit_count()

    @property
    def held_bytes(self) -> int:
        return self.have.bit_count() * UNIT_BYTES

    def add(self, piece: Packet) -> bytes | None:
        """The message, if this completes it. A piece that does not fit is ignored."""
        body, first = piece.body, piece.first
        stop = first * UNIT_BYTES + len(body)
        if not body or stop > self.length or (stop < self.length and stop % UNIT_BYTES):
            return None
        count = units_in(len(body))
        units = ((1 << count) - 1) << first
        if not units & self.have:
            self._pieces[first] = body
        else:
            new = (at for at in range(count) if not self.have >> (first + at) & 1)
            self._pieces |= {first + at: body[at * UNIT_BYTES : (at + 1) * UNIT_BYTES] for at in new}
        self.have |= units
        return b"".join([self._pieces[at] for at in sorted(self._pieces)]) if self.have == self._whole else None


def is_last(piece: Packet) -> bool:
    """Pieces leave in order, so whatever is missing when the last one comes has been lost or overtaken."""
    return piece.first * UNIT_BYTES + len(piece.body) == piece.length
