"""What a synced folder asks of a file system, and for which Python has no call."""

import ctypes
import errno
import os
import signal
import struct
import sys
from contextlib import suppress

from tenfold.frontends.sync.trees import MOUNTED

_LIBC = None if sys.platform == "win32" else ctypes.CDLL(None, use_errno=True)
_HERE, _NO_FOLLOW, _BIRTH, _MOUNT_ROOT = -100, 0x100, 0x800, 0x2000
_NO_REPLACE, _EXCHANGE = 1, 2
_STATX = struct.Struct("=I4xQ64xqI164x")
"""Which fields are filled in, the attributes, and the time of birth. See statx(2)."""
_FLOCK = struct.Struct("hhqqi0q" if sys.platform == "linux" else "qqihh")
"""Linux has the type first, and the BSDs have the range first. See fcntl(2)."""


def identity_of(path: str, found: os.stat_result) -> str:
    """Tells a file that was renamed from a new one. Inode numbers alone do not, since they are used again at once.

    Where no time of birth is kept, the time of the last write takes its place, so a write ends the identity.
    """
    born = found.st_ctime_ns if sys.platform == "win32" else getattr(found, "st_birthtime", found.st_mtime_ns)
    attributes = 0
    if statx := getattr(_LIBC, "statx", None):
        answer = ctypes.create_string_buffer(_STATX.size)
        if not statx(_HERE, os.fsencode(path), _NO_FOLLOW, _BIRTH, answer):
            filled, attributes, seconds, nanoseconds = _STATX.unpack(answer.raw)
            born = seconds * 10**9 + nanoseconds if filled & _BIRTH else born
    return f"{found.st_ino}:{born}{MOUNTED if attributes & _MOUNT_ROOT else ''}"


def is_locked(path: str, within: range, *, by_readers: bool) -> bool:
    """Whether a program has a write lock, or else any lock, that starts among these bytes. It takes none itself."""
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        if sys.platform == "win32":  # Its locks refuse a read. It never lets a reader's file be renamed.
            file.seek(within.start)
            try:
                file.read(len(within))
            except PermissionError:
                return True
        else:
            import fcntl

            kind, linux = fcntl.F_WRLCK if by_readers else fcntl.F_RDLCK, sys.platform == "linux"
            span = within.start, len(within), 0
            asked = _FLOCK.pack(kind, os.SEEK_SET, *span) if linux else _FLOCK.pack(*span, kind, os.SEEK_SET)
            found = _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, asked))
            kind, start = (found[0], found[2]) if linux else (found[3], found[0])
            return kind != fcntl.F_UNLCK and start in within
    return False


def is_open_for_writing(path: str) -> bool:
    """By any program, as far as the system tells. Windows itself refuses to rename such a file."""
    if sys.platform == "linux":
        import fcntl

        with suppress(OSError), open(path, "rb", buffering=0) as file:
            # A program that opens the file during the lease causes a signal, and the usual one would end this process.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            try:
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            except BlockingIOError:
                return True
    return False


def rename_new(source: str, target: str) -> None:
    """Raises FileExistsError if anything has the target's name, as the disk compares names."""
    if not _rename(source, target, _NO_REPLACE):
        if os.path.lexists(target):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), target)
        os.rename(source, target)


def exchange(first: str, second: str) -> bool:
    """Gives two files each other's names in one step. Returns False if this disk cannot."""
    return _rename(first, second, _EXCHANGE)


def _rename(source: str, target: str, flags: int) -> bool:
    if not (rename := getattr(_LIBC, "renameat2", None)):
        return False
    if not rename(_HERE, os.fsencode(source), _HERE, os.fsencode(target), flags):
        return True
    if (number := ctypes.get_errno()) in (errno.EINVAL, errno.ENOSYS):
        return False
    raise OSError(number, os.strerror(number), target)
