"""Caps: the strings that name a file and grant access to it. Each weakens offline, one way only."""

import base64
import binascii
import re
from dataclasses import dataclass, field
from functools import cached_property
from typing import ClassVar

from tenfold.errors import BadInputError, ReadOnlyError, RefusedError
from tenfold.format.crypto import KEY_BYTES, Signer, storage_index, tagged_hash

_CHECK_BYTES = 3
_MARK_BYTES = 8
_MAX_TEXT = 1000
ANY_FORMAT = r"tf(\d{1,3})[a-z]{2}-"
"""How a cap starts, in every later format too."""
_SHAPE = re.compile(r"tf1([fd])([wrv])-(.*)")


def _checksum(prefix: str, body: bytes) -> bytes:
    return tagged_hash("cap", prefix.encode() + body)[:_CHECK_BYTES]


@dataclass(frozen=True, repr=False)
class Cap:
    """What all three kinds have in common. `str(cap)` is the secret; `repr(cap)` is safe to log."""

    body: bytes
    directory: bool = field(default=False, kw_only=True)

    letter: ClassVar[str]
    body_bytes: ClassVar[int]

    @cached_property
    def index(self) -> bytes:
        return self.body[:KEY_BYTES]

    def verify_cap(self) -> "VerifyCap":
        return VerifyCap(self.index, directory=self.directory)

    def read_cap(self) -> "ReadCap":
        raise RefusedError("this is a verify cap; reading needs a read cap or a write cap")

    def write_cap(self) -> "WriteCap":
        raise ReadOnlyError("this cap is read-only; changing the file needs its write cap")

    def __str__(self) -> str:
        prefix = f"tf1{'d' if self.directory else 'f'}{self.letter}-"
        return prefix + base64.b32encode(self.body + _checksum(prefix, self.body)).decode().lower().rstrip("=")

    def __repr__(self) -> str:
        return f"<{type(self).__name__} of {self.index[:4].hex()}>"


class VerifyCap(Cap):
    """The storage index: enough to check and repair a file."""

    letter = "v"
    body_bytes = KEY_BYTES


class ReadCap(Cap):
    """The storage index and the key that unseals the chunks."""

    letter = "r"
    body_bytes = 2 * KEY_BYTES

    @property
    def read_key(self) -> bytes:
        return self.body[KEY_BYTES:]

    def read_cap(self) -> "ReadCap":
        return self


class WriteCap(Cap):
    """The seed of the file's signing key."""

    letter = "w"
    body_bytes = KEY_BYTES

    @cached_property
    def signer(self) -> Signer:
        return Signer(tagged_hash("signing-seed", self.body))

    @cached_property
    def index(self) -> bytes:
        return storage_index(self.signer.key)

    @cached_property
    def history_key(self) -> bytes:
        """The key of the openers: see `chunks.py`."""
        return tagged_hash("history-key", self.body)

    def without_history(self) -> "WriteCap":
        """For a new file that is to get no history. The hash at its end tells it from a file from before history."""
        start = self.body[:-_MARK_BYTES]
        return WriteCap(start + tagged_hash("no-history", start)[:_MARK_BYTES], directory=self.directory)

    @cached_property
    def declines_history(self) -> bool:
        return self == self.without_history()

    @cached_property
    def _read_cap(self) -> ReadCap:
        return ReadCap(self.index + tagged_hash("read-key", self.body), directory=self.directory)

    def read_cap(self) -> ReadCap:
        return self._read_cap

    def write_cap(self) -> "WriteCap":
        return self


_KINDS: dict[str, type[Cap]] = {kind.letter: kind for kind in (WriteCap, ReadCap, VerifyCap)}


def parse_cap(text: str) -> Cap:
    """Read a cap as people paste it: in either case, quoted, or broken over lines. Errors never repeat it."""
    if len(text) > _MAX_TEXT:
        raise BadInputError("that is too long to be a cap")
    clean = "".join(text.split()).strip("\ufeff\u200b'\"`<>\u2018\u2019\u201c\u201d").lower()
    if (start := re.match(ANY_FORMAT, clean)) and start[1] != "1":
        raise BadInputError(f"this cap has format {start[1]}; it needs a newer release of Tenfold")
    match = _SHAPE.fullmatch(clean)
    if not match:
        raise BadInputError("that is not a cap; a cap starts like tf1fw-")
    shape, letter, digits = match.groups()
    kind = _KINDS[letter]
    try:
        body = base64.b32decode(digits.upper() + "=" * (-len(digits) % 8))[:-_CHECK_BYTES]
    except (binascii.Error, ValueError):
        body = b""
    cap = kind(body, directory=shape == "d")
    if len(body) != kind.body_bytes or str(cap) != clean:
        raise BadInputError("this cap is mistyped or cut short: its checksum does not match")
    return cap
