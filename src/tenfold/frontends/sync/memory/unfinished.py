"""What this device has sent that may have been only the start of a file.

A slow restore may finish such a file, and then put back a record that knows nothing of it. The part that was sent would
pass for a colleague's version. So it is noted in the device's own folder, by hashes of its path, identity and content.

A new file that a program is still writing is `Unfinished` until the whole has been sent. But a restore that is killed
leaves its half closed, like any file of the member's. So all that was lately `Sent` is noted too.
"""

import hashlib
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.base import system

MOST_FILES, MOST_SENT = 1000, 100_000


class Unfinished:
    def __init__(self, file: Path | None) -> None:
        self._file = file
        self._sent: dict[str, list[str]] = {}
        with suppress(OSError, msgspec.DecodeError):
            self._sent = msgspec.json.decode(file.read_bytes(), type=dict[str, list[str]]) if file else {}

    def has(self, path: str, identity: str, digest: bytes) -> bool:
        return any(_key(path, one, digest) in self._sent.get(_key(path), ()) for one in (identity, ""))

    def note(self, path: str, identity: str, *digests: bytes) -> None:
        """The contents that the grid may be left with. A file that is being added has no identity yet."""
        self._sent.pop(_key(path), None)
        self._sent[_key(path)] = [_key(path, identity, digest) for digest in digests]
        self._sent = dict(list(self._sent.items())[-MOST_FILES:])
        self._save()

    def note_saved(self, path: str, identity: str, digest: bytes, *, is_unfinished: bool) -> None:
        if is_unfinished:
            self.note(path, identity, digest)
        elif self._sent.pop(_key(path), None):
            self._save()

    def _save(self) -> None:
        if self._file:
            with suppress(OSError):  # A device's folder may be read-only.
                (new := self._file.with_suffix(".new")).write_bytes(msgspec.json.encode(self._sent))
                system.replace(new, self._file)


class Sent:
    """It is read only after a restore or an interruption. A note that is lost costs no more than a conflict copy."""

    def __init__(self, file: Path | None) -> None:
        self._files = [file, file.with_name(f"{file.name}-before")] if file else []

    def has(self, path: str, identity: str, digest: bytes) -> bool:
        for file in self._files:
            with suppress(OSError):
                if _key(path, identity, digest).encode() in file.read_bytes():
                    return True
        return False

    def note(self, path: str, identity: str, digest: bytes) -> None:
        if self._files:
            with suppress(OSError):
                with open(self._files[0], "ab") as out:
                    is_full = out.write(_key(path, identity, digest).encode()) * MOST_SENT <= out.tell()
                if is_full:
                    system.replace(*self._files)


def _key(path: str, identity: str = "", digest: bytes = b"") -> str:
    return hashlib.sha256(f"{path}\0{identity}\0".encode() + digest).hexdigest()[:24]
