"""Notes in the device folder by which a command finds the new file that an interrupted one was uploading."""

import os
from contextlib import suppress
from pathlib import Path
from typing import IO, Self

from tenfold.base import system
from tenfold.client.local.fingerprints import Fingerprinted
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash

RESUMABLE_BYTES = 4 << 20
"""A file of up to this size simply starts again."""


def is_resumable(data: IO[bytes]) -> bool:
    return system.can_seek(data) and os.fstat(data.fileno()).st_size > RESUMABLE_BYTES


def ticket_name(folder: Path, subject: bytes) -> str:
    """A copy of the folder gives other names, since its locks say nothing of the original's processes."""
    return tagged_hash("ticket", f"{folder.stat().st_ino} ".encode() + subject)[:8].hex()


def parse_ticket(raw: bytes) -> tuple[str, str]:
    text, _, fingerprint = raw.decode("ascii", "replace").partition(" ")
    return text, fingerprint


class Ticket:
    """A private file that stays locked while its process lives, even if that is paused.

    Its `text` leads to the upload's key. Its `fingerprint` stands for the one content that may be sealed under it.
    """

    def __init__(self, path: Path, file: IO[bytes]) -> None:
        self.text, self.fingerprint = parse_ticket(file.read())
        self._path = path
        self._file = file

    @classmethod
    def take(cls, path: Path, *, create: bool = True) -> Self | None:
        """None if another process has it, or the folder cannot be written."""

        def opener(name: str, flags: int) -> int:
            return os.open(name, flags | (os.O_CREAT if create else 0), 0o600)

        try:
            file = open(path, "r+b", buffering=0, opener=opener)  # noqa: SIM115
        except OSError:
            return None
        try:
            system.lock_or_raise(file.fileno())
            return cls(path, file)
        except OSError:
            file.close()
            return None

    def is_for(self, content: Fingerprinted, key: WriteCap) -> bool:
        """The content must have been read through."""
        return bool(self.fingerprint) and self.fingerprint == content.fingerprint(key)

    def issue(self, text: str, content: Fingerprinted, key: WriteCap) -> None:
        """Writes the text now, and adds the fingerprint once the upload has read all of the content."""

        def complete() -> None:
            if fingerprint := content.fingerprint(key):
                self.write(f"{text} {fingerprint}")

        self.write(f"{text} {content.fingerprint(key)}".rstrip())
        content.on_progress = complete

    def write(self, text: str) -> None:
        """A full disk only means that the upload cannot be resumed."""
        with suppress(OSError):
            self._file.seek(0)
            self._file.write(text.encode("ascii"))
            self._file.truncate()

    def close(self) -> None:
        self._file.close()

    def forget(self) -> None:
        self.close()  # Windows cannot remove an open file.
        with suppress(OSError):
            self._path.unlink()
