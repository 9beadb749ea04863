"""The properties that clients make up. The grid has no place for them, so they are kept in the device folder."""

from contextlib import suppress
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.config.private import make_folder, write_private
from tenfold.format.caps import Cap, VerifyCap
from tenfold.format.crypto import tagged_hash

Custom = dict[str, bytes]


class CustomProperties:
    """Filed by cap, so that they follow a file when it moves, and never pass to another of the same name."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def get(self, cap: Cap) -> Custom:
        with suppress(FileNotFoundError, CryptoError):
            return msgspec.msgpack.decode(_box(cap).decrypt(self._path(cap).read_bytes()), type=Custom)
        return {}

    def set(self, cap: Cap, custom: Custom) -> None:
        if custom:
            make_folder(self._folder, 0o700)
            write_private(self._path(cap), _box(cap).encrypt(msgspec.msgpack.encode(custom)))
        elif self._path(cap).exists():  # The folder may be read-only.
            self._path(cap).unlink(missing_ok=True)

    def _path(self, cap: Cap) -> Path:
        return self._folder / cap.index.hex()


def _box(cap: Cap) -> SecretBox:
    return SecretBox(tagged_hash("properties", (cap if isinstance(cap, VerifyCap) else cap.read_cap()).body))
