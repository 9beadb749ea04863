"""What a member sees of a synced folder. The process that syncs it keeps this in a file there."""

import time
from collections.abc import Mapping
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.client.directory.entry import Kind
from tenfold.errors import BadInputError
from tenfold.frontends.sync.folder import CONFLICT, LOCK_FILE
from tenfold.frontends.sync.ignoring import OWN_FOLDER
from tenfold.frontends.sync.planner import Do, has_changed
from tenfold.frontends.sync.trees import LEFT_OUT, Local, Synced, is_within

CHECKING = "check both sides"
_FILE = "status.json"


class Status(msgspec.Struct):
    files: int = 0
    waiting: dict[str, str] = {}
    """What is to be done, by path."""
    conflicts: list[str] = []
    """The conflict copies in the folder, whichever device made them."""
    problems: dict[str, str] = {}
    """Why something could not be done, by path. The empty path is the whole folder."""
    time_s: int = 0
    running: bool = False


def write_status(top: Path, status: Status) -> None:
    status = msgspec.structs.replace(status, time_s=int(time.time()))
    (new := top / OWN_FOLDER / f"{_FILE}.new").write_bytes(msgspec.json.encode(status))
    system.replace(new, new.with_name(_FILE))


def read_status(top: Path) -> Status:
    try:
        status = msgspec.json.decode((top / OWN_FOLDER / _FILE).read_bytes(), type=Status)
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        raise BadInputError(f"{top} has not been synced, or is emptied or not mounted") from None
    with open(top / OWN_FOLDER / LOCK_FILE, "ab") as lock:
        try:
            system.lock_or_raise(lock.fileno())
        except OSError:
            status.running = True
    return status


def describe(
    local: Mapping[str, Local], synced: Mapping[str, Synced], waits: dict[str, str], problems: dict[str, str]
) -> Status:
    """Adds what the folder shows. A change there waits even while the grid is out of reach, and no step is planned."""
    files, conflicts, unsent = 0, [], dict.fromkeys(synced.keys() - local.keys(), Do.REMOVE_REMOTE.value)
    for path, node in local.items():
        if not node.skip:
            files += node.kind is Kind.FILE
            if path and problems and has_changed(node, synced[path].local if path in synced else None):
                unsent[path] = Do.SEND.value
            if CONFLICT.search(path):
                conflicts.append(path)
    waits = {path: what for path, what in unsent.items() if is_within(path, problems)} | waits
    problems = problems | {path: node.skip for path, node in local.items() if node.skip not in ("", LEFT_OUT)}
    return Status(
        files,
        {_printable(path): what for path, what in sorted(waits.items()) if path not in problems},
        sorted(conflicts),
        {_printable(path): _printable(why) for path, why in sorted(problems.items())},
    )


def _printable(text: str) -> str:
    """A local name may be bytes that are not UTF-8."""
    return text.encode(errors="backslashreplace").decode()
