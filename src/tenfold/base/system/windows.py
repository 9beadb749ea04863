"""Windows. Modes mean nothing there, so privacy is a matter of access control lists."""

import asyncio
import hashlib
import msvcrt
import os
import re
import signal
import stat
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

assert sys.platform == "win32"

import ntsecuritycon  # noqa: E402
import pywintypes  # noqa: E402
import win32api  # noqa: E402
import win32event  # noqa: E402
import win32file  # noqa: E402
import win32security as security  # noqa: E402

_REPLACE_TRIES, _REPLACE_PAUSE_S = 50, 0.02
_FORBIDDEN = re.compile(r'[\x00-\x1f<>:"/\\|?*]')
_DEVICE = re.compile(r"(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\..*)?", re.IGNORECASE | re.DOTALL)
_ADMINISTRATIVE = ("S-1-5-18", "S-1-5-32-544", "S-1-3-4", "S-1-3-0")
"""The system, administrators, and two ways to say the owner."""

now = time.perf_counter
new_event_loop = asyncio.ProactorEventLoop


def most_descriptors() -> int:
    return 1 << 24


def on_stop_signals(stop: Callable[[], None]) -> None:
    loop = asyncio.get_running_loop()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGBREAK):
        signal.signal(number, lambda *_: loop.call_soon_threadsafe(stop))


def mode_of(found: os.stat_result) -> int:
    """Python makes up one that lets everybody write."""
    return found.st_mode & ~0o022


def is_private(path: Path) -> bool:
    rules = _rules(path)
    if rules is None:
        return False
    entries = map(rules.GetAce, range(rules.GetAceCount()))
    allowed = [who for (kind, _), *_, who in entries if kind != security.ACCESS_DENIED_ACE_TYPE]
    return all(who == _user() or security.ConvertSidToStringSid(who) in _ADMINISTRATIVE for who in allowed)


def make_private(path: Path) -> None:
    rules = security.ACL()
    inherited = security.OBJECT_INHERIT_ACE | security.CONTAINER_INHERIT_ACE if path.is_dir() else 0
    for who in _user(), security.ConvertStringSidToSid(_ADMINISTRATIVE[0]):
        rules.AddAccessAllowedAceEx(security.ACL_REVISION, inherited, ntsecuritycon.FILE_ALL_ACCESS, who)
    _set_rules(path, rules)


def command_to_make_private(folder: Path) -> str:
    return f'icacls "{folder}" /reset /T && icacls "{folder}" /inheritance:r /grant:r "%USERNAME%:(OI)(CI)F"'


def copy_permissions(source: str, target: str, descriptor: int) -> None:
    with suppress(OSError):  # FAT and some network drives keep none.
        _set_rules(target, _rules(source))


def replace(source: str | Path, target: str | Path) -> None:
    """Windows refuses while a reader or a virus scanner has either file open, which is seldom for long."""
    flags = win32file.MOVEFILE_REPLACE_EXISTING | win32file.MOVEFILE_WRITE_THROUGH
    for left in reversed(range(_REPLACE_TRIES)):
        try:
            with _as_os_error(target):
                return win32file.MoveFileEx(str(source), str(target), flags)
        except PermissionError:
            if not left:
                raise
            time.sleep(_REPLACE_PAUSE_S)


def sync_folder(path: Path) -> None:
    """A folder cannot be synced. `replace` writes through instead."""


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """A folder cannot be locked, so a mutex is named after it. That of a process that dies is released."""
    name = hashlib.sha256(os.fsencode(os.path.normcase(path.resolve(strict=True)))).hexdigest()
    with _as_os_error(path):
        mutex = win32event.CreateMutex(None, False, f"Global\\tenfold-{name}")
    win32event.WaitForSingleObject(mutex, win32event.INFINITE)
    try:
        yield
    finally:
        win32event.ReleaseMutex(mutex)


def lock_or_raise(descriptor: int) -> None:
    """A locked byte cannot be read, so this takes one far past the end."""
    position = os.lseek(descriptor, 0, os.SEEK_CUR)
    os.lseek(descriptor, 1 << 30, os.SEEK_SET)
    try:
        msvcrt.locking(descriptor, msvcrt.LK_NBLCK, 1)
    finally:
        os.lseek(descriptor, position, os.SEEK_SET)


def can_seek(file: IO[bytes]) -> bool:
    """Pipes and consoles say that they can, and then ignore it."""
    with suppress(OSError, AttributeError):
        if not stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            return False
    return file.seekable()


def wait_for_input(descriptor: int, timeout_s: float) -> bool:
    """Only sockets can be waited for, so the read itself waits."""
    return True


def fault_in_name(name: str) -> str | None:
    if found := _FORBIDDEN.search(name):
        return f"Windows allows no {found[0]!r} in a name"
    if not name or name.endswith((".", " ")):
        return "Windows would drop its last character"
    return "Windows takes it for a device" if _DEVICE.fullmatch(name) else None


def _user() -> object:
    token = security.OpenProcessToken(win32api.GetCurrentProcess(), security.TOKEN_QUERY)
    return security.GetTokenInformation(token, security.TokenUser)[0]


def _rules(path: str | Path) -> "security.ACL | None":
    with _as_os_error(path):
        found = security.GetNamedSecurityInfo(str(path), security.SE_FILE_OBJECT, security.DACL_SECURITY_INFORMATION)
    return found.GetSecurityDescriptorDacl()


def _set_rules(path: str | Path, rules: "security.ACL | None") -> None:
    """Exactly these, with none inherited from the folder above."""
    descriptor = security.SECURITY_DESCRIPTOR()
    descriptor.SetSecurityDescriptorDacl(True, rules, False)
    descriptor.SetSecurityDescriptorControl(security.SE_DACL_PROTECTED, security.SE_DACL_PROTECTED)
    with _as_os_error(path):
        security.SetFileSecurity(str(path), security.DACL_SECURITY_INFORMATION, descriptor)


@contextmanager
def _as_os_error(path: str | Path) -> Iterator[None]:
    try:
        yield
    except pywintypes.error as error:
        raise OSError(None, error.strerror, str(path), error.winerror) from None


def share_one_heap() -> None:
    pass


def kill_with_children(pid: int) -> None:
    subprocess.run(["taskkill", "/F", "/T", "/PID", str(pid)], capture_output=True, check=False)
