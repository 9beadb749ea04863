"""Which file system a server's data folder was on, so that a disk that failed to mount is not taken for a new one.

A server that refilled the folder underneath would make its real disk count as old. If many did, and all got their
disks back at once, the saves made in between would be gone. Only the volunteer knows whether the disk will return.
"""

import os
import shlex
from pathlib import Path

import msgspec

from tenfold.config.records import read_record, write_record
from tenfold.config.server import ServerFolder, mount_point_of
from tenfold.errors import TenfoldError

DISK_FILE = "disk.json"


class FileSystem(msgspec.Struct, frozen=True):
    """Device numbers change between boots. The id comes from the UUID on ext4 and Btrfs, but from that number on XFS.

    So the mount point counts too. An id that changes by itself costs a question, and only if the folder is outdated.
    """

    mount: str
    id: int

    @classmethod
    def of(cls, folder: Path) -> "FileSystem":
        """Where the folder is, or would be made."""
        folder = folder.resolve()
        there = next(path for path in (folder, *folder.parents) if path.exists())
        return cls(ascii(str(mount_point_of(there) or "/")), os.statvfs(there).f_fsid)


class _Note(msgspec.Struct, frozen=True):
    file_system: FileSystem
    is_accepted: bool = False
    """The volunteer has said to start on whatever the folder holds there. That lasts for one start."""


class DataDisk:
    """The disk under a server's data folder now, beside the one of its last start."""

    def __init__(self, server: ServerFolder, *, is_accepted: bool = False) -> None:
        self._server = server
        self._path = server.path / DISK_FILE
        self._now = FileSystem.of(server.settings.data)
        self._note = read_record(self._path, _Note) if self._path.exists() else None
        self._is_accepted = is_accepted or self._note == _Note(self._now, is_accepted=True)

    def check_not_empty(self) -> None:
        """Before the store is opened, which would write to the wrong disk."""
        data = self._server.settings.data
        if not (data.is_dir() and any(data.iterdir())):
            self.check_not_moved("empty")

    def check_not_moved(self, state: str) -> None:
        if self._note and self._note.file_system != self._now:
            self.refuse(
                f"is {state}, and is on another file system than last time. If the server's disk has failed to mount,"
                " mount it. If that disk is gone for good"
            )

    def refuse(self, why: str) -> None:
        """Unless the volunteer has accepted the folder."""
        if not self._is_accepted:
            command = f"tenfold server accept-disk --dir {shlex.quote(str(self._server.path))}"
            raise TenfoldError(f"the data folder {self._server.settings.data} {why}, run: {command}")

    def note_start(self) -> None:
        if self._note != _Note(self._now):
            write_record(self._path, _Note(self._now))


def accept_disk(server: ServerFolder) -> None:
    server.check_mounted()
    write_record(server.path / DISK_FILE, _Note(FileSystem.of(server.settings.data), is_accepted=True))
