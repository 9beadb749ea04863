"""The pages of a directory's B+ tree. Each fills one chunk, so changing a page sends one chunk."""

import itertools
import struct
from typing import Annotated, Self

import msgspec

from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES

FORMAT = 3
"""Pages of earlier formats are laid out the same way. Only their entries differ."""
MAGIC = b"TFD"
MAX_HEIGHT = 15

_START = struct.Struct(">3sBH")
ROOM_BYTES = CHUNK_BYTES - _START.size


def is_current(raw: bytes) -> bool:
    """Whether a stored page has this release's format."""
    return raw[len(MAGIC)] == FORMAT


class Page(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    height: Annotated[int, msgspec.Meta(ge=0, le=MAX_HEIGHT)]
    """0 for a leaf."""
    keys: list[str]
    """Ascending. A leaf has one for each value; a branch has one between each two children."""
    values: list[bytes]
    children: list[Annotated[int, msgspec.Meta(gt=0)]]
    """Page numbers. Child i + 1 holds the keys from keys[i] on."""

    @classmethod
    def parse(cls, raw: bytes) -> Self:
        if len(raw) != CHUNK_BYTES or not raw.startswith(MAGIC):
            raise MalformedDirectoryError("a page is missing or has no marker")
        _, version, length = _START.unpack_from(raw)
        if version > FORMAT:
            raise TenfoldError(f"this directory has format {version}; it needs a newer release of Tenfold")
        try:
            page = msgspec.msgpack.decode(raw[_START.size : _START.size + length], type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise MalformedDirectoryError("a page cannot be decoded") from None
        counts = (0, len(page.keys) + 1) if page.height else (len(page.keys), 0)
        in_order = all(low < high for low, high in itertools.pairwise(page.keys))
        if not version or (len(page.values), len(page.children)) != counts or not in_order:
            raise MalformedDirectoryError("a page contradicts itself")
        return page

    def pack(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return _START.pack(MAGIC, FORMAT, len(body)) + body + bytes(ROOM_BYTES - len(body))

    @property
    def used_bytes(self) -> int:
        return len(msgspec.msgpack.encode(self))

    def joined(self, between: str, right: "Page") -> "Page":
        """This page and its right neighbour as one, which may be too large."""
        keys = [*self.keys, between, *right.keys] if self.height else self.keys + right.keys
        return Page(self.height, keys, self.values + right.values, self.children + right.children)

    def halves(self) -> tuple["Page", str, "Page"]:
        """Two pages of about equal size, and a key that tells them apart."""
        weights = [len(key.encode()) + 8 for key in self.keys]
        for at, value in enumerate(self.values):
            weights[at] += len(value)
        before = [0, *itertools.accumulate(weights)]
        cut = min(range(1, len(weights)), key=lambda at: abs(2 * before[at] - before[-1]))
        if self.height:
            left = Page(self.height, self.keys[:cut], [], self.children[: cut + 1])
            return left, self.keys[cut], Page(self.height, self.keys[cut + 1 :], [], self.children[cut + 1 :])
        last, first = self.keys[cut - 1 : cut + 1]
        # The shorter the keys in a branch, the more children it has.
        between = next(first[:length] for length in range(1, len(first) + 1) if first[:length] > last)
        return Page(0, self.keys[:cut], self.values[:cut], []), between, Page(0, self.keys[cut:], self.values[cut:], [])
