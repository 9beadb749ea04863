"""The newest saved version that this device has seen of each file. It never accepts an older one."""

import asyncio
import contextlib
import os
import struct
import zlib
from pathlib import Path

from tenfold.format.statements import NO_VERSION, Version

_ENTRY = struct.Struct(">Q32s")
SAVE_AFTER_S = 60.0
_MAX_IN_MEMORY = 100_000


def _pack(version: Version) -> bytes:
    entry = _ENTRY.pack(*version)
    return entry + zlib.crc32(entry).to_bytes(4)


class Floors:
    """A second line of defence behind the quorums, so a folder that cannot be read or written only weakens it."""

    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._floors: dict[bytes, Version] = {}
        self._unsaved: dict[bytes, None] = {}

    def get(self, index: bytes) -> Version:
        floor = self._floors.get(index)
        if floor is None:
            if len(self._floors) >= _MAX_IN_MEMORY and self._folder:
                self.save()
                self._floors.clear()
            floor = self._floors[index] = self._load(index)
        return floor

    def raise_to(self, index: bytes, version: Version) -> None:
        if version > self.get(index):
            self._floors[index] = version
            if self._folder and not self._unsaved:
                asyncio.get_running_loop().call_later(SAVE_AFTER_S, self.save)
            self._unsaved[index] = None

    def save(self) -> None:
        unsaved, self._unsaved = self._unsaved, {}
        if not (self._folder and unsaved):
            return
        with contextlib.suppress(OSError):
            self._folder.mkdir(mode=0o700, exist_ok=True)
            for index in unsaved:
                if self._floors[index] > self._load(index):
                    descriptor = os.open(self._folder / index.hex(), os.O_WRONLY | os.O_CREAT, 0o600)
                    with open(descriptor, "wb") as entry:
                        entry.write(_pack(self._floors[index]))

    def _load(self, index: bytes) -> Version:
        with contextlib.suppress(OSError, struct.error):
            if self._folder:
                raw = (self._folder / index.hex()).read_bytes()
                version = Version(*_ENTRY.unpack_from(raw))
                return version if raw == _pack(version) else NO_VERSION
        return NO_VERSION
