"""A link that opens in a browser: its code, and its record. docs/format.md has the layouts.

The *record* is an ordinary file without history, which its member deletes to revoke the link. Its read cap is the
*ticket*, which the page shows to a gateway. With that the gateway reads the link's terms, and which files it may fetch.
Their names and read keys are sealed under the link's *key*, which never leaves the browser.
"""

import base64
import binascii
import re
import struct
from typing import NamedTuple, Self

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tenfold.errors import BadInputError
from tenfold.format.caps import ReadCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash

FORMAT = 1
LINK_KEY_BYTES = 16
NONCE_BYTES = 12
MAX_FILES = 10_000
MAX_RECORD_BYTES = 8 << 20

_PREFIX = "tf1ln-"
"""Shaped like a cap's, so that it is kept out of messages and lists of processes."""
_CODE = re.compile(r"tf(\d{1,3})ln-([a-z2-7]*)")
_CHECK_BYTES = 3
_MAGIC = b"tfln"
_TERMS = struct.Struct(">4sBQQI")


class Code(NamedTuple):
    """What follows the # in a link's address."""

    ticket: ReadCap
    key: bytes

    def __str__(self) -> str:
        body = self.ticket.body + self.key
        check = tagged_hash("link", body)[:_CHECK_BYTES]
        return _PREFIX + base64.b32encode(body + check).decode().lower().rstrip("=")

    def __repr__(self) -> str:
        return f"<Code of {self.ticket.index[:4].hex()}>"

    @classmethod
    def parse(cls, text: str) -> Self:
        """Finds it in an address, as people paste that. Errors never repeat it."""
        if not (found := _CODE.search("".join(text.rpartition("#")[2].split()).lower())):
            raise BadInputError(f"that is not a link; one has #{_PREFIX} in it")
        if found[1] != str(FORMAT):
            raise BadInputError("this link needs a newer release of Tenfold")
        try:
            body = base64.b32decode(found[2].upper() + "=" * (-len(found[2]) % 8))[:-_CHECK_BYTES]
        except binascii.Error:
            body = b""
        code = cls(ReadCap(body[: ReadCap.body_bytes]), body[ReadCap.body_bytes :])
        if len(code.key) != LINK_KEY_BYTES or str(code) != found[0]:
            raise BadInputError("this link is mistyped or cut short")
        return code


class Listed(msgspec.Struct, frozen=True):
    path: str
    """Within the folder, with / between the names."""
    index: bytes
    key: bytes
    size: int | None
    """None if it follows the file."""
    floors: tuple[tuple[bytes, str], ...] = ()
    """The index and the number, in decimal, of the file's version when it was listed, and of its pointer's."""


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    is_folder: bool
    files: tuple[Listed, ...]
    is_partial: bool = False
    """A followed folder has files that the link cannot take."""


class Record(NamedTuple):
    expires_s: int
    most_bytes: int
    indexes: frozenset[bytes]
    """All that a gateway may fetch for this link, besides the files to which those point."""
    sealed: bytes

    @classmethod
    def of(cls, manifest: Manifest, expires_s: int, most_bytes: int, key: bytes, nonce: bytes) -> Self:
        sealed = nonce + AESGCM(key).encrypt(nonce, msgspec.json.encode(manifest), None)
        return cls(expires_s, most_bytes, frozenset(file.index for file in manifest.files), sealed)

    def manifest(self, key: bytes) -> Manifest:
        try:
            text = AESGCM(key).decrypt(self.sealed[:NONCE_BYTES], self.sealed[NONCE_BYTES:], None)
            return msgspec.json.decode(text, type=Manifest)
        except (InvalidTag, ValueError, msgspec.DecodeError):
            raise BadInputError("the link's list of files is damaged") from None

    def pack(self) -> bytes:
        terms = _TERMS.pack(_MAGIC, FORMAT, self.expires_s, self.most_bytes, len(self.indexes))
        if len(raw := b"".join([terms, *sorted(self.indexes), self.sealed])) > MAX_RECORD_BYTES:
            raise BadInputError("the folder's names are too long for one link; send a smaller folder, or an archive")
        return raw

    @staticmethod
    def check_start(start: bytes, size: int) -> None:
        """Raises unless a file of this size that begins so may be a record."""
        if not (_TERMS.size <= size <= MAX_RECORD_BYTES and start.startswith(_MAGIC)):
            raise BadInputError("that is not a link")
        if start[len(_MAGIC)] != FORMAT:
            raise BadInputError("this link needs a newer release of Tenfold")

    @classmethod
    def parse(cls, raw: bytes) -> Self:
        cls.check_start(raw, len(raw))
        _, _, expires_s, most_bytes, count = _TERMS.unpack_from(raw)
        if count > MAX_FILES or (end := _TERMS.size + count * KEY_BYTES) > len(raw):
            raise BadInputError("that is not a link")
        indexes = frozenset(raw[at : at + KEY_BYTES] for at in range(_TERMS.size, end, KEY_BYTES))
        return cls(expires_s, most_bytes, indexes, raw[end:])
