"""What a synced folder asks of a file system, and for which Python has no call."""

import ctypes
import errno
import math
import os
import signal
import struct
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tenfold.base import system
from tenfold.frontends.sync.disk.content import ChangedError, open_file
from tenfold.frontends.sync.trees import MOUNTED, birth_of

_LIBC = None if sys.platform == "win32" else ctypes.CDLL(None, use_errno=True)
_HERE, _NO_FOLLOW, _BIRTH, _MOUNT_ROOT = -100, 0x100, 0x800, 0x2000
_NO_REPLACE, _EXCHANGE = 1, 2
_NO_FILE = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENXIO, errno.ENAMETOOLONG}
_UNSUPPORTED = {errno.EINVAL, errno.ENOSYS, errno.ENOTSUP, errno.ENOLCK, errno.EBADF, errno.EROFS}
_NOT_POSSIBLE = {*_NO_FILE, *_UNSUPPORTED, errno.EACCES, errno.EPERM}
_STATX = struct.Struct("=I4xQ64xqI164x")
"""Which fields are filled in, the attributes, and the time of birth. See statx(2)."""
_MOUNT_ID, _STATX_MOUNT = 0x4000, struct.Struct("=I140xQ")
_BOOT_ID, _MOUNTS = Path("/proc/sys/kernel/random/boot_id"), Path("/proc/self/mountinfo")
_FLOCK = struct.Struct("hhqqi0q" if sys.platform == "linux" else "qqihh")
"""Linux has the type first, and the BSDs have the range first. See fcntl(2)."""


def identity_of(path: str, found: os.stat_result) -> str:
    """Tells a file that was renamed from a new one. Inode numbers alone do not, since they are used again at once.

    Where no time of birth is kept, the time of the last write takes its place, so a write ends the identity.
    """
    born, attributes = _birth(path, found)
    return f"{found.st_ino}:{found.st_mtime_ns if born is None else born}{MOUNTED if attributes & _MOUNT_ROOT else ''}"


def identity_at(place: str) -> str:
    """Empty if there is nothing."""
    with suppress(OSError):
        return identity_of(place, os.lstat(place))
    return ""


def may_exist(place: str) -> bool:
    try:
        os.lstat(place)
    except OSError as error:
        return not isinstance(error, FileNotFoundError | NotADirectoryError)
    return True


def keeps_births(path: str) -> bool:
    return _birth(path, os.lstat(path))[0] is not None


def mounted_since(place: Path) -> float:
    """A time of birth that nothing in a lower layer of overlayfs exceeds, as far as the system tells.

    Overlayfs makes `work` anew at each mount. A container cannot see that, but its root is as new.
    """
    identities = (identity_of(str(at), at.lstat()) for at in place.parents)
    root = next((identity for identity in identities if identity.endswith(MOUNTED)), "")
    options = (option for kind, _, text in disks_of(place) if kind == "overlay" for option in text.split(","))
    works = [f"{option.partition('=')[2]}/work" for option in options if option.startswith("workdir=")]
    return max(map(birth_of, filter(None, [root, *map(identity_at, works)])), default=0)


def disks_of(place: Path) -> list[list[str]]:
    """On Linux, the type, source and options of the file system that has this directory, for each of its mounts."""
    if sys.platform != "linux" or not _MOUNTS.exists():
        return []
    device = os.stat(place).st_dev
    number = f"{os.major(device)}:{os.minor(device)}"
    mounts = (line.split(" ") for line in os.fsdecode(_MOUNTS.read_bytes()).split("\n") if line)
    return [fields[fields.index("-") + 1 :][:3] for fields in mounts if fields[2] == number]


def mount_of(place: Path) -> str:
    """What no other mount has had or will have, even of the same disk. Only Linux 6.8 and later tell."""
    answer = ctypes.create_string_buffer(_STATX.size)
    if (statx := getattr(_LIBC, "statx", None)) and not statx(_HERE, os.fsencode(place), 0, _MOUNT_ID, answer):
        filled, number = _STATX_MOUNT.unpack_from(answer.raw)
        with suppress(OSError):
            return f"{_BOOT_ID.read_text().strip()}:{number}" if filled & _MOUNT_ID else ""
    return ""


def _birth(path: str, found: os.stat_result) -> tuple[float | None, int]:
    """And the attributes that statx gives with it."""
    born = found.st_ctime_ns if sys.platform == "win32" else getattr(found, "st_birthtime", None)
    if statx := getattr(_LIBC, "statx", None):
        answer = ctypes.create_string_buffer(_STATX.size)
        if not statx(_HERE, os.fsencode(path), _NO_FOLLOW, _BIRTH, answer):
            filled, attributes, seconds, nanoseconds = _STATX.unpack(answer.raw)
            return seconds * 10**9 + nanoseconds if filled & _BIRTH else born, attributes
    return born, 0


def is_locked(path: str, within: range, *, by_readers: bool) -> bool:
    """Whether a program has a write lock, or else any lock, that starts among these bytes. It takes none itself."""
    with _where_possible(), open_file(path, buffering=0) as file:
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


def is_open_for_writing(path: str) -> bool | None:
    """By any program. None if the system does not say, as of another user's file.

    Windows itself refuses to rename such a file, and macOS never says.
    """
    if sys.platform not in ("linux", "win32"):
        return None
    try:
        with holding_off_writers(path):
            return False
    except OSError as error:
        return isinstance(error, BlockingIOError) or None


def is_open(path: str) -> bool:
    """Whether the system says that a program has it open, if only for reading."""
    try:
        with holding_off_writers(path, and_readers=True):
            return False
    except OSError as error:
        return isinstance(error, BlockingIOError)


@contextmanager
def holding_off_writers(path: str, *, and_readers: bool = False) -> Iterator[Callable[[], bool]]:
    """On Linux, a program that opens the file for writing waits until the end. Gives a test for whether one does.

    Raises `BlockingIOError` if one has it open already.
    """
    if sys.platform == "linux":
        import fcntl

        with open_file(path, buffering=0) as file:
            # A program that opens the file during the lease causes a signal. The usual one would end this process.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK if and_readers else fcntl.F_RDLCK)
            yield lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK
    else:
        yield lambda: False


def uptime_s() -> float:
    """Including the time spent asleep."""
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.clock_gettime(time.CLOCK_BOOTTIME) if sys.platform == "linux" else math.inf


def give_back_memory() -> None:
    """The GNU library keeps what a scan's thread or a burst of steps has freed."""
    if trim := getattr(_LIBC, "malloc_trim", None):
        trim(0)


def make_durable(places: Iterable[str]) -> None:
    """Puts on disk what has these names, or that nothing has them.

    What is recorded, and then undone by a power cut, would be taken for the member's own change and be sent.
    """
    directories = set()
    for place in places:
        directories.add(Path(place).parent)
        with _where_possible(), open_file(place, buffering=0) as file:
            os.fsync(file.fileno())
    for directory in directories:
        with _where_possible():
            system.sync_folder(directory)


def write_durably(file: Path, data: bytes) -> None:
    """In one step, and durably. It sets no mode, which some disks refuse."""
    with open(new := file.with_name(f"new-{file.name}"), "wb") as out:
        out.write(data)
        out.flush()
        os.fsync(out.fileno())
    system.replace(new, file)
    system.sync_folder(file.parent)


def write_in_place(file: Path, data: bytes) -> None:
    """If it has that length already, this needs no room on the disk, and the file is never seen empty."""
    with open(os.open(file, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as out:
        out.write(data)


@contextmanager
def _where_possible() -> Iterator[None]:
    """It is no failure if there is no such file, or if the call is not for this user or this disk."""
    try:
        with suppress(ChangedError):
            yield
    except OSError as error:
        if error.errno not in _NOT_POSSIBLE:
            raise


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
