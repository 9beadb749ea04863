"""Why appends that one device saves for others are each applied exactly once.

Devices that take turns save one version in a round trip. So a device that would wait long *offers* its appends instead,
and whoever has the turn, the *combiner*, puts all the offers into its own version. A holder only passes them on, and
may drop, delay, repeat or misdirect any of them.

1. An offer is sealed for one base, under the write cap. The file's line of versions has at most one child of that base.
   So the offer is an attempt like any other (`saving.py`): the next save settles it, and no replay can revive it.
   Its device has also tried the edit on that very base, so every rule about pointers and fences has been applied.
2. A combiner takes each offer once, and none of the batch that it applies itself.
3. It lists each among the version's editors, under the offer's tag and mark. The tag's end says where the bytes landed.
   So whatever becomes of the combiner, any later header shows the outcome.
4. A device offers again, or takes its own turn, only on a base that is shown to lack its earlier attempts.
5. Its call returns on a header that lists it and has a *receipt*: the combiner's word that seven holders have stored
   the notice. The notice itself would not do, since it is signed before any has.

Changes to a directory's rows are offered in the same way. Their device only guesses what the base has, so a combiner
may also list one as *declined*, which is an outcome like any other. See `client/directory/stored/offering.py`.

`model/combining.py` checks this.
"""

from collections.abc import Container, Iterable, Iterator
from typing import Annotated, Self

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.format.crypto import tagged_hash, xor
from tenfold.format.statements import MAX_SEQUENCE, SESSION_BYTES, Header
from tenfold.protocol.file.numbers import clock_number

MAX_OFFERED_BYTES = 8 << 10
MAX_OFFERED_LINES = 64
PLACES = 1 << 16
"""An offer's bytes begin fewer than this after the end of its base."""
MARKS = 1 << 12
"""A mark is drawn from so many, which makes up for most of what its tag gives to the place."""
DECLINED = 1
"""The place under which an offer of rows is listed if it was not applied."""


class RowChange(msgspec.Struct, frozen=True, array_like=True):
    """None stands for no row."""

    key: str
    old: bytes | None
    new: bytes | None


class Appended(msgspec.Struct, frozen=True, array_like=True):
    data: bytes
    once: str | None = None


class Offer(msgspec.Struct, frozen=True, array_like=True):
    tag: Annotated[bytes, msgspec.Meta(min_length=SESSION_BYTES, max_length=SESSION_BYTES)]
    mark: Annotated[int, msgspec.Meta(gt=0, lt=MAX_SEQUENCE)]
    replaced: tuple[bytes, ...]
    """The tags that its session no longer needs, whether or not the offer is taken."""
    lines: tuple[Appended, ...]
    credit: bytes = b""
    """Its member's signature of the `digest`."""
    rows: tuple[RowChange, ...] = ()

    def digest(self, base: Header) -> bytes:
        return tagged_hash("offered", base.id + self.tag + msgspec.msgpack.encode(self.rows or self.lines))

    def sealed(self, seed: bytes, base: Header) -> bytes:
        """`seed` is that of the file's signing key."""
        key, plaintext = _key(seed, base), msgspec.msgpack.encode(self)
        return bytes(SecretBox(key).encrypt(plaintext, tagged_hash("nonce", key + plaintext)[: SecretBox.NONCE_SIZE]))

    @classmethod
    def open(cls, sealed: bytes, seed: bytes, base: Header) -> Self | None:
        try:
            return msgspec.msgpack.decode(SecretBox(_key(seed, base)).decrypt(sealed), type=cls)
        except (CryptoError, ValueError, msgspec.DecodeError):
            return None

    def tag_at(self, place: int) -> bytes:
        """How a version lists it, if its bytes begin so far after the base's end."""
        return xor(self.tag, place.to_bytes(SESSION_BYTES))

    def place_in(self, editors: dict[bytes, int]) -> int | None:
        places = (int.from_bytes(xor(tag, self.tag)) for tag, mark in editors.items() if mark == self.mark)
        return next((place for place in places if place < PLACES), None)


def least_mark(base: Header, wall_us: int) -> int:
    return max(base.sequence, clock_number(wall_us), *base.editors.values()) + 1


def usable(sealed: Iterable[bytes], seed: bytes, base: Header, own: Container[bytes]) -> Iterator[Offer]:
    """Of what a holder has passed on. `own` has the tags of the combiner's offers of the batch that it is saving."""
    seen = set()
    for one in sealed:
        if (offer := Offer.open(one, seed, base)) and offer.tag not in own and offer.tag not in seen:
            seen.add(offer.tag)
            yield offer


def receipt_for(seed: bytes, header: Header) -> bytes:
    return tagged_hash("combined", seed + header.id)


def _key(seed: bytes, base: Header) -> bytes:
    return tagged_hash("offer", seed + base.id)
