"""What a member sees of a synced folder. The process that syncs it keeps this in a file there."""

import enum
import os
import shlex
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.base.database_files import WALS, database_of
from tenfold.client.directory.entry import Kind
from tenfold.errors import (
    BadInputError,
    BygoneError,
    NotFoundError,
    OutcomeUnknownError,
    ReadOnlyError,
    RefusedError,
    UnavailableError,
)
from tenfold.frontends.sync.disk import databases, fingerprint
from tenfold.frontends.sync.disk.bin import DAYS, Binned, bin_of, count_binned
from tenfold.frontends.sync.disk.folder import LOCK_FILE
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.system import identity_at
from tenfold.frontends.sync.leaving_out.displaced import moved_out
from tenfold.frontends.sync.leaving_out.exclusions import INNER
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.planning.planner import Do, has_changed
from tenfold.frontends.sync.reporting.health import LOOKING, Health, State, printable, read_health
from tenfold.frontends.sync.reporting.progress import Progress
from tenfold.frontends.sync.trees import LEFT_OUT, TOP, Remote, Synced, above, is_within, name_of

CHECKING = "check both sides"
UNSEEN = "the folder has changed since it was last scanned"
PUT_OFF = "a release waits until the list and every directory can be read, and no name has a Unicode twin"
IN_DOUBT = "this may not be the directory that was shared under its name, so no change in it is sent"
SKIPPED = "it is skipped on this device; see --unskip"
STRANDED = "it is skipped on this device, so nothing here is saved of"
MAYBE_MOVED = "; if it was deleted, see 'tenfold sync --release'"
_FILE = "status.json"
_NO_RULE = "it is a socket, a pipe, a database's side file, or this device's own folder"


class Hindrance(enum.StrEnum):
    """A cause that holds up many paths at once."""

    OUTAGE = "outage"
    QUOTA = "quota"
    HISTORY_FULL = "history-full"
    READ_ONLY = "read-only"

    @classmethod
    def of(cls, error: Exception) -> "Hindrance | None":
        if isinstance(error, RefusedError) and error.reason == cls.HISTORY_FULL:
            return cls.HISTORY_FULL
        if isinstance(error, RefusedError):
            return cls.READ_ONLY if isinstance(error, ReadOnlyError) else cls.QUOTA if error.short_bytes else None
        is_passing = isinstance(error, UnavailableError | OutcomeUnknownError)
        return cls.OUTAGE if is_passing and not isinstance(error, NotFoundError | BygoneError) else None


class Status(msgspec.Struct):
    files: int = 0
    waiting: dict[str, str] = {}
    """What is to be done, by path."""
    conflicts: list[str] = []
    """The conflict copies in the folder, whichever device made them."""
    problems: dict[str, str] = {}
    """Why something could not be done, by path. The empty path is the whole folder."""
    left_out: dict[str, str] = {}
    """By which rule, by path."""
    kept_out: dict[str, str] = {}
    """What no rule leaves out any more, and stays out until it is released. With the rule that once did.

    Also each skipped directory that has files on the disk.
    """
    warnings: list[str] = []
    kept_directories: list[str] | None = None
    """Which of the kept out are directories. Some may be on the grid only. `read_status` fills in a None."""
    time_s: int = 0
    running: bool = False
    state: State = State.BEHIND
    """This and the rest come from `with_health`."""
    cause: str = ""
    last_contact_s: int = 0
    last_check_s: int = 0
    """Every file on both sides has been checked since then. 0 means never, as for the last contact."""
    last_sweep_s: int = 0
    """Every file on the grid has."""
    progress: Progress = Progress()
    fingerprint: int = 0
    """Of the folder, if nothing waits."""
    bin: Binned = Binned()
    hindrances: dict[str, Hindrance] = {}
    """By path, for those of the problems that have one."""
    open_by: dict[str, list[str]] = {}
    """Who has each office document open on another device."""


def write_status(top: Path, status: Status) -> None:
    status = msgspec.structs.replace(status, time_s=int(time.time()))
    (new := top / OWN_FOLDER / f"{_FILE}.new").write_bytes(msgspec.json.encode(status))
    system.replace(new, new.with_name(_FILE))


def read_status(top: Path) -> Status:
    if not (status := _last_written(top)):
        raise BadInputError(f"{top} has not been synced, or is emptied or not mounted")
    if status.kept_directories is None:  # As release 0.4.0 wrote it, which kept out only what the folder has.
        status.kept_directories = [
            path for path in status.kept_out if os.path.isdir(top / path) and not os.path.islink(top / path)
        ]
    status.running, status.bin = is_running(top), count_binned(top)
    return with_health(_with_unseen(top, status), read_health(top, running=status.running))


def read_running_status(top: Path, *, scanning: bool = False) -> Status | None:
    """For one who asks often about a folder that runs, and so watches its files itself."""
    if not (status := _last_written(top)):
        return None
    return with_health(_with_unseen(top, status) if scanning else status, read_health(top, running=True))


def _last_written(top: Path) -> Status | None:
    with suppress(FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return msgspec.json.decode((top / OWN_FOLDER / _FILE).read_bytes(), type=Status)
    return None


def is_running(top: Path) -> bool:
    with suppress(FileNotFoundError), open(top / OWN_FOLDER / LOCK_FILE, "ab") as lock:
        try:
            system.lock_or_raise(lock.fileno())
        except OSError:
            return True
    return False


def _with_unseen(top: Path, status: Status) -> Status:
    with suppress(OSError):
        if not status.fingerprint or fingerprint.of_disk(top, status.left_out | status.kept_out) == status.fingerprint:
            return status
    return msgspec.structs.replace(status, waiting={TOP: UNSEEN})


def with_health(status: Status, health: Health) -> Status:
    """A program that looks only at `waiting` and `problems` learns of the whole folder's trouble too."""
    state, cause, waiting, problems = health.state, health.cause, status.waiting, status.problems
    if cause == LOOKING:
        waiting = waiting or {TOP: CHECKING}
    elif cause:
        problems = problems or {TOP: cause}
    elif problems or waiting:
        counts = {"failed": len(problems), "waiting": len(waiting)}
        state, cause = State.BEHIND, ", ".join(f"{count} {what}" for what, count in counts.items() if count)
    return msgspec.structs.replace(
        status,
        waiting=waiting,
        problems=problems,
        time_s=max(status.time_s, health.time_s),
        state=state,
        cause=cause,
        last_contact_s=health.contact_s,
        last_check_s=health.checked_s,
        last_sweep_s=health.swept_s,
        progress=health.progress,
    )


def describe(
    tree: LocalTree,
    remote: Mapping[str, Remote],
    synced: Mapping[str, Synced],
    waits: dict[str, str],
    problems: dict[str, str],
    paths: Collection[str] | None = None,
) -> Status:
    """Adds what the folder shows. A change there waits even if no step is planned, as when the grid is out of reach.

    `paths` has at least those at which the trees differ.
    """
    paths = {*tree.nodes, *remote, *synced} if paths is None else paths
    local = {path: tree.nodes[path] for path in paths if path in tree.nodes}
    remote = {path: remote[path] for path in paths if path in remote}
    synced = {path: synced[path] for path in paths if path in synced}
    rules, gone = tree.rules, synced.keys() - local.keys()
    unsent = {path: Do.REMOVE_REMOTE.value for path in gone if is_within(path, problems)}
    not_synced = {path for path, node in remote.items() if node.skip == LEFT_OUT}
    for path, node in local.items():
        if not node.skip:
            is_unsent = path and has_changed(node, synced[path].local if path in synced else None)
            if is_unsent and not is_within(path, not_synced):
                unsent[path] = Do.SEND.value
        elif path.endswith(WALS) and _lacks_commits(tree, database_of(path)):
            waits = waits | {database_of(path): databases.IN_LOG}
    waits = unsent | waits
    for path, to in moved_out(local, {path: synced[path].local for path in sorted(gone, reverse=True)}).items():
        is_sure = os.path.lexists(tree.on_disk(to)) and name_of(path) in name_of(to)
        how = "was" if is_sure or identity_at(tree.on_disk(to)) == local[to].identity else "may have been"
        waits[path] = f"it {how} moved to {to!r}, which is left out, so it stays on the grid until either is deleted"
        waits[path] += MAYBE_MOVED
        if directories := [at for at in above(path) if at in gone]:  # One answer will do for all of its files.
            waits[directories[-1]] = f"of its files, {path!r} {waits.pop(path).removeprefix('it ')}"
    for path, to in moved_out(remote, {path: synced[path].remote for path in synced.keys() - remote.keys()}).items():
        waits[path] = f"it was moved on the grid to {to!r}, which is left out, so it stays here until either is deleted"
    problems = problems | {path: node.skip for path, node in local.items() if node.skip not in ("", LEFT_OUT)}
    problems |= rules.faults
    out = {path: node.kind for side in (remote, local) for path, node in side.items() if node.skip == LEFT_OUT}
    out = {path: kind for path, kind in out.items() if path != OWN_FOLDER and path not in tree.displaced.found}
    keeps = tree.exclusions.rule_that_keeps
    kept = {at: rule for at, kind in out.items() if (rule := keeps(at, kind is Kind.DIRECTORY))}
    left_out = {path: rules.rule_for(path, kind is Kind.DIRECTORY) or _NO_RULE for path, kind in out.items()}
    left_out |= {path: SKIPPED for path in out if path in tree.off}
    for path, (first, *others) in ((at, files) for at, files in tree.stranded.items() if files and at in out):
        kept[path] = f"{STRANDED} {first!r}" + f" and {len(others)} more" * bool(others)
    inner = sorted(path for path, rule in kept.items() if rule == INNER and tree.is_synced_folder(path))
    left_out |= {path: kept.pop(path) for path in inner}
    warnings = rules.warnings + [f"{path!r} is not synced with this folder, because {INNER}" for path in inner]
    return Status(
        tree.files,
        _in_order({path: what for path, what in waits.items() if path not in problems}),
        sorted(map(printable, tree.conflicts)),
        _in_order(problems),
        _in_order({path: rule for path, rule in left_out.items() if path not in kept}),
        _in_order(kept),
        list(map(printable, warnings)) + [PUT_OFF] * bool(tree.exclusions.put_off),
        sorted(printable(path) for path in kept if out[path] is Kind.DIRECTORY),
        fingerprint=0 if waits or problems else tree.fingerprint,
    )


def about_bin(top: Path) -> str:
    return f"removed or replaced files that the grid cannot give back stay in {bin_of(top)} for {DAYS} days"


def in_doubt(place: str) -> str:
    return f"{IN_DOUBT}. If it is another, rename it. Otherwise run: tenfold sync --release {shlex.quote(place)}"


def _lacks_commits(tree: LocalTree, database: str) -> bool:
    node = tree.nodes.get(database) if database else None
    return bool(node and not node.skip) and databases.has_commits_in_log(tree.on_disk(database))


def is_open_by(names: list[str]) -> str:
    return f"{', '.join(name or 'someone' for name in names)} {'have' if names[1:] else 'has'} it open"


def warnings_of(status: Status) -> set[str]:
    """What a running process says as it comes up."""
    kept = dict.fromkeys(status.kept_out, "it stays out until 'tenfold sync --release' lets it in")
    kept |= {path: is_open_by(names) for path, names in status.open_by.items()}
    return {*status.warnings, *(f"{path!r}: {why}" if path else why for path, why in (kept | status.problems).items())}


def _in_order(texts: Mapping[str, str]) -> dict[str, str]:
    return {printable(path): printable(text) for path, text in sorted(texts.items())}
