"""Folders and files that only their owner can read, written so that a crash leaves the old or the new contents."""

import os
from contextlib import suppress
from pathlib import Path

from tenfold.base import system
from tenfold.base.system import locked as locked
from tenfold.errors import BadInputError


def make_folder(path: Path, mode: int = 0o777) -> None:
    """Makes a folder and those above it. A folder's name is part of its parent, so each parent is synced.

    The nearest that exists may be the work of a run that was killed before it could sync, so its parent is synced too.
    """
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(mode, exist_ok=True)
    with suppress(PermissionError):  # A parent that this user cannot read, such as a closed /home.
        if not os.path.ismount(path):
            system.sync_folder(path.resolve().parent)


def make_private_folder(path: Path) -> None:
    """An existing folder with other things in it, such as a home, is never closed to those who use it."""
    make_folder(path, 0o700)
    if not system.is_private(path):
        if any(path.iterdir()):
            raise BadInputError(f"{path} is open to other users and not empty; name a new folder")
        system.make_private(path)


def write_private(path: Path, data: bytes) -> None:
    """Replaces the file in one step. It is on disk when this returns."""
    scratch = path.with_name(f".{path.name}.{os.urandom(6).hex()}")
    try:
        with open(os.open(scratch, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            system.make_private(scratch)
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        system.replace(scratch, path)
    finally:
        scratch.unlink(missing_ok=True)
    system.sync_folder(path.parent)


def remove_durably(path: Path) -> None:
    path.unlink(missing_ok=True)
    system.sync_folder(path.parent)
