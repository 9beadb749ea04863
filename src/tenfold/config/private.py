"""Folders and files that only their owner can read, written so that a crash leaves the old or the new contents."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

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
            _sync_folder(path.resolve().parent)


def make_private_folder(path: Path) -> None:
    """An existing folder with other things in it, such as a home, is never closed to those who use it."""
    make_folder(path, 0o700)
    if path.stat().st_mode & 0o077:
        if any(path.iterdir()):
            raise BadInputError(f"{path} is open to other users and not empty; name a new folder")
        path.chmod(0o700)


def write_private(path: Path, data: bytes) -> None:
    """Replaces the file in one step. It is on disk when this returns."""
    scratch = path.with_name(f".{path.name}.{os.urandom(6).hex()}")
    try:
        with open(os.open(scratch, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        scratch.replace(path)
    finally:
        scratch.unlink(missing_ok=True)
    _sync_folder(path.parent)


def remove_durably(path: Path) -> None:
    path.unlink(missing_ok=True)
    _sync_folder(path.parent)


def _sync_folder(path: Path) -> None:
    with _opened(path) as folder:
        os.fsync(folder)


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Waits for other processes that change this folder."""
    with _opened(path) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield


@contextmanager
def _opened(path: Path) -> Iterator[int]:
    folder = os.open(path, os.O_RDONLY)
    try:
        yield folder
    finally:
        os.close(folder)
