"""Whether the record describes the very files that are in the folder.

A backup takes the files and the record at different moments, and a restore puts them back one at a time. After either,
a file that differs from the record may be an older version and not an edit, and one that is missing may never have
arrived. Such paths are forgotten, so that the two sides are compared, and nothing is overwritten or deleted.
What the grid lacks is sent again, since it may be just what the backup was restored for.

- A copy has another lock file, and a restore by renaming gives it another database. The record notes both.
- A restore that writes in place brings back an earlier *turn*. That is a count of the record's changes, which is also
  kept in the file `turn`, for the running process to check, and in the device's mark, for the next one.

A record that this device has never used was *left behind*, as by an earlier installation. It is right about edits, but
the folder is being added, and that is always a merge.
"""

import hashlib
import math
import os
import sys
import time
from collections.abc import Container, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.base import system
from tenfold.client.directory.entry import Kind
from tenfold.config.keys import KEYS_FILE
from tenfold.errors import TenfoldError
from tenfold.frontends.sync.choices import changing_choices
from tenfold.frontends.sync.disk.content import modified_ns
from tenfold.frontends.sync.disk.identities import have_one_birth
from tenfold.frontends.sync.disk.system import identity_at, identity_of, write_in_place
from tenfold.frontends.sync.leaving_out.exclusions import Spare
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.memory.recent import PAUSE_S, Recent
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.memory.unfinished import Sent, Unfinished
from tenfold.frontends.sync.planning.planner import has_changed
from tenfold.frontends.sync.trees import MOUNTED, TOP, UNKNOWN, Local, Synced

MISSING_S, OLDER_S = 10.0, 600.0
"""For so long after the last sign of a restore, any file that goes or gets an old time is its doing."""
_MARK_BYTES, _TURN_BYTES = 256, 20


class MissingError(TenfoldError):
    def __init__(self, top: Path) -> None:
        super().__init__(
            f"{top} is missing, emptied or not mounted, so nothing is synced or deleted. "
            f"To fetch all its files again, make the folder {top / OWN_FOLDER}"
        )


class RestoredError(TenfoldError):
    def __init__(self, top: Path) -> None:
        super().__init__(f"{top} is being restored from a backup, so it will be compared with the grid afresh")


class _Mark(msgspec.Struct):
    top: str = ""
    lock: str = ""
    """Both are identities."""
    turn: int = 0
    directory: bytes = b""


def mark_of(top: Path, home: Path) -> Path:
    """The file that says that this device has synced this folder."""
    return home / "synced" / hashlib.sha256(os.fsencode(top)).hexdigest()


def check_not_bare(top: Path, home: Path | None) -> None:
    """A folder that was synced may have lost its record. Any other directory in its place may be a bare mount point."""
    if home and mark_of(top, home).exists() and not (top / OWN_FOLDER).is_dir():
        is_same = top.exists() and _read(mark_of(top, home)).top == _identity(top)
        if not (is_same and os.listdir(top)):
            raise MissingError(top)


class Origin:
    def __init__(self, top: Path, lock: Path, record: Record, home: Path | None, *, keeps_ctime: bool) -> None:
        self._top, self._record, self._mark = top, record, home and mark_of(top, home)
        self._turn_file, self._turn = lock.with_name("turn"), int(record.notes.get("turn", 0))
        self._lock, self._identities = lock, (_identity(top), _identity(lock))
        self._notes = {
            "folder": self._identities[1].encode(),
            "lock changed": b"%d" % lock.stat().st_ctime_ns,
            "database": b"%d" % record.inode,
        }
        differ = {key for key, value in self._notes.items() if record.notes.get(key, value) != value}
        # FAT numbers its inodes anew at each mount. A copy has a later ctime, where the disk has those.
        same_time = record.notes.get("lock changed") == self._notes["lock changed"]
        if "folder" in differ and "lock changed" not in record.notes and not keeps_ctime:  # Release 0.4.0 wrote it.
            same_time = record.notes["folder"].partition(b":")[2] == self._notes["folder"].partition(b":")[2]
        self._is_renumbered = "folder" in differ and same_time and sys.platform != "win32"
        self._may_be_copy = not keeps_ctime and sys.platform != "win32"
        mark = _read(self._mark) if self._mark else _Mark()
        is_behind = mark.lock == self._identities[1] and mark.turn > self._turn
        self._is_copy = is_behind or bool(differ & {"folder", "database"} and not self._is_renumbered)
        if home and self._mark:
            self._notes |= {(device := f"device {identity_at(str(home / KEYS_FILE))}"): b"1"}
            self._notes["mark"] = self._mark.name.encode()
            if record.synced and device not in record.notes and mark.lock != self._identities[1]:
                with changing_choices(top) as choices:
                    choices.merges = True
        self._restored_turn = self._turn
        self._turn = max(self._turn, mark.turn) if is_behind else self._turn
        self._backed_up: dict[str, bytes] = {}
        """What a restored record had, by its identity on the grid. The content is forgotten once it is edited here."""
        self._made_since: set[str] = set()
        """The paths that the folder had then, and the record did not."""
        self._added: set[str] = set()
        self.recent = Recent(self._mark.with_suffix(".recent") if self._mark else None)
        self.unfinished = Unfinished(self._mark.with_suffix(".unfinished") if self._mark else None)
        self.sent = Sent(self._mark.with_suffix(".sent") if self._mark else None)
        self.first_contents = Sent(self._mark.with_suffix(".added") if self._mark else None)
        """Of the files that this device has made on the grid, noted before they get their names."""
        self._opened_ns, self._last_sign_at = time.time_ns(), None if self._is_copy else -math.inf
        self.spare = Spare(self._mark.with_suffix(".left-out"), self._is_copy) if self._mark else None
        self.directory = mark.directory
        """The index of the directory that this device last synced at this path."""
        self._shown = b""
        self._show_turn()

    @property
    def is_copy(self) -> bool:
        return self._is_copy

    def bind(self, directory: bytes, *, is_new_folder: bool) -> None:
        """What an earlier folder at this path left out does not count for a new one."""
        if self.spare and is_new_folder:
            with suppress(OSError):
                self.spare.file.unlink()
        self.directory = directory
        self._write_mark(self._turn)

    def note_trashing(self, key: str, made_s: float, version_of: str = "", copy: str = "") -> None:
        self.recent.note(key, self._turn, version_of, made_s, copy)

    def note_added(self, path: str, identity: str) -> None:
        """The grid did not have it, so it is no colleague's work that a restore might delete or replace."""
        self._made_since.discard(path)
        self._added.update([identity] if self._is_copy else [])

    def check(self) -> None:
        """Raises if the record has gone or been replaced since it was opened."""
        with suppress(FileNotFoundError):
            if not self._record.is_replaced and (not self._shown or self._turn_file.read_bytes() == self._shown):
                return
        if not self._lock.exists():  # The whole folder may have gone only just now.
            raise MissingError(self._top)
        self._record.is_restored = True
        self._write_mark(self._turn + 1)
        raise RestoredError(self._top)

    def forget_doubtful(self, local: Mapping[str, Local], busy: Container[str]) -> None:
        """Call this after each scan. `busy` are the paths that steps may have changed since it began."""
        if local[TOP].skip:
            return
        synced, notes = self._record.synced, self._record.notes
        if self._last_sign_at is None or notes.get("folder") != self._notes["folder"]:
            self._record.put_times(dict.fromkeys(self._record.times))  # A copy, or FAT's next mount, may shift them.
            self._adopt_directories(local)
        if self._may_be_copy:
            self._may_be_copy = False
            self._record.put({path: None for path in self._differing(local) if self._may_be_older(path, local[path])})
        if self._last_sign_at is None:
            self._last_sign_at = system.now() if synced else -math.inf
            self._backed_up = {was.remote.identity: was.local.content for was in synced.values()}
            self._made_since = local.keys() - synced.keys()
            if synced:
                self.recent.note_restored(self._restored_turn, synced)
                if self._mark and (original := notes.get("mark", b"").decode()) not in ("", self._mark.name):
                    self.recent.note_moved(self._mark.with_name(original).with_suffix(".recent"))
            self._record.put(dict.fromkeys([*self._record.attempts, *self._differing(local)]))
            self._record.doubt_deletions(local)
        elif self._is_renumbered and notes.get("folder") != self._notes["folder"]:
            self._record.forget_missing(local)
        elif self._is_copy and (since_s := system.now() - self._last_sign_at) < PAUSE_S:
            self._record.put(dict.fromkeys(self._restored_since(local, busy, since_s)))
        if not synced and not any(node.kind is Kind.FILE for node in local.values()):
            self.recent.note_emptied()  # With its record.
        for key, value in self._notes.items():
            if notes.get(key) != value:
                self._record.note(key, value)

    def flush(self) -> None:
        """Puts the record on disk, as its next turn if it has changed."""
        if not self._record.is_flushed:
            self.check()
            self._record.note("turn", b"%d" % (self._turn + 1))
            self._record.flush()
            self._turn += 1
            self._show_turn()

    def _adopt_directories(self, local: Mapping[str, Local]) -> None:
        """In a copy each has a new identity, and may still be the same. So the record drops those that mean nothing.

        The next plan then judges whichever directory has the path. A mount's says more, and stays.
        """
        present, changes = {node.identity for node in local.values()}, {}
        recorded = {was.local.identity for was in self._record.synced.values()} - {""}
        for path, was in self._record.synced.items():
            old, node = was.local, local.get(path)
            has_moved = old.identity in present or (node and node.identity in recorded)
            if old.kind is Kind.DIRECTORY and not has_moved and not old.identity.endswith(MOUNTED):
                identity = node.identity if node and have_one_birth(old.identity, node.identity) else ""
                changes[path] = Synced(replace(old, identity=identity), was.remote)
        self._record.put(changes)

    def _restored_since(self, local: Mapping[str, Local], busy: Container[str], since_s: float) -> list[str]:
        """What a restore may have done after it put the record back.

        However long it pauses, it brings its backup's contents, and deletes what was made since. That is spared once.
        """
        synced, is_fresh = self._record.synced, since_s < MISSING_S
        gone = {at: synced[at] for at in synced.keys() - local.keys() if at not in busy}
        renamed = {was.local.identity for was in gone.values()}  # As when a conflict copy is chosen.
        differing = [at for at in self._differing(local) if at not in busy and local[at].identity not in renamed]
        older = [at for at in differing if local[at].stamp and self._is_old(local[at], synced[at], since_s)]
        edited = {synced[at].remote.identity for at in {*differing} - {*older}}
        present = {node.identity for node in local.values()} if gone else set()
        missing = [
            at
            for at, was in gone.items()
            if was.local.identity not in present and (older or is_fresh or at in self._made_since)
        ]
        if older:
            self._last_sign_at = system.now()
        self._backed_up |= dict.fromkeys(edited, UNKNOWN)
        self._made_since -= gone.keys()
        return older + missing

    def _is_old(self, node: Local, was: Synced, since_s: float) -> bool:
        is_back = self._backed_up.get(was.remote.identity) == node.content != was.local.content
        is_older = since_s < OLDER_S and modified_ns(node.stamp) < self._opened_ns
        return is_back or (is_older and was.remote.identity not in self._added)

    def _may_be_older(self, path: str, node: Local) -> bool:
        """On FAT a copy looks like the same folder, mounted again. Only a later time shows that a file was edited."""
        was = self._record.synced[path].local.stamp
        since_ns = max(modified_ns(was) if was else 0, self._record.written_ns if self._is_renumbered else 0)
        return bool(node.stamp) and modified_ns(node.stamp) < since_ns

    def _differing(self, local: Mapping[str, Local]) -> list[str]:
        pairs = ((path, local[path], was.local) for path, was in self._record.synced.items() if path in local)
        return [path for path, node, was in pairs if has_changed(node, was) or node.executable != was.executable]

    def _show_turn(self) -> None:
        with suppress(OSError):  # A full disk may refuse it.
            write_in_place(self._turn_file, shown := b"%0*d" % (_TURN_BYTES, self._turn))
            self._shown = shown
        self._write_mark(self._turn)

    def _write_mark(self, turn: int) -> None:
        if self._mark:
            with suppress(OSError):  # A device's folder may be read-only.
                self._mark.parent.mkdir(0o700, exist_ok=True)
                mark = _Mark(*self._identities, turn, self.directory)
                write_in_place(self._mark, msgspec.json.encode(mark).ljust(_MARK_BYTES))


def _identity(place: Path) -> str:
    return identity_of(str(place), place.lstat())


def _read(mark: Path) -> _Mark:
    """Release 0.4.0 left it empty."""
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(mark.read_bytes(), type=_Mark)
    return _Mark()
