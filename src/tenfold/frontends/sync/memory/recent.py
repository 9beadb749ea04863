"""What the folder has lately sent to the trash, in case that turns out not to have been the member's wish.

The start of a slow emptying or restore looks just like the member's own work, and is followed. So each deletion and
each version that is kept (see `undoing.py`) is noted first. Those with no long pause between them are one *run*. If the
folder then turns out to be emptied or restored, the run is *owed*, and is brought back.

The notes are in the device's own folder, which a restore does not reach. They have no names, and a power cut may lose
the last. The trash then still has what they stood for.
"""

import hashlib
import time
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.base import system
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import fold
from tenfold.frontends.sync.trees import Remote, Synced, name_of

PAUSE_S = 3600.0
"""The longest pause within one emptying or restore."""


class Note(msgspec.Struct, array_like=True):
    key: str
    time_s: float
    turn: int
    """The record's. See `copies.py`."""
    version_of: str = ""
    """The identity of the file whose version this is. Empty for a deletion."""
    is_owed: bool = False
    backed_up: str = ""
    """The `mark_of` that file's content in the backup."""
    is_before_arrival: bool = False
    made_s: float = 0
    """The folder had this change by then."""
    is_before_work: bool = False
    copy: str = ""
    """The identity of the file in the trash that has the version, or of a directory that a new one has replaced."""
    only_if_here: bool = False
    """It is owed only if the folder has its path. It then keeps its caps, and need not be sent again."""


def key_of(path: str, node: Remote) -> str:
    """By which it is known in the trash."""
    if node.kind is Kind.DIRECTORY:  # Release 0.5.0 gave it another identity there.
        return hashlib.sha256(fold(path).encode()).hexdigest()[:24]
    return hashlib.sha256(f"/{fold(name_of(path))}/{node.identity}".encode() + _target(node)).hexdigest()[:24]


def mark_of(digest: bytes) -> str:
    return hashlib.sha256(digest).hexdigest()[:24]


def _target(node: Remote) -> bytes:
    return b"" if node.identity else node.content


def _read(file: Path) -> Iterator[Note]:
    with suppress(OSError, msgspec.DecodeError):
        for line in file.read_bytes().splitlines():
            yield msgspec.json.decode(line, type=Note)


class Recent:
    def __init__(self, file: Path | None) -> None:
        self._file = file
        self._run: list[Note] = []
        self._owed: list[Note] = []
        self._worked_s = 0.0
        for note in _read(file) if file else ():
            (self._owed if note.is_owed else self._run).append(note)
        self._save()  # The last line may be unfinished.

    @property
    def owed(self) -> dict[str, Note]:
        return {note.key: note for note in sorted(self._owed, key=lambda note: not note.only_if_here)}

    def deletions_up_to(self, time_s: float, pause_s: float) -> dict[str, Note]:
        """Those that left the folder before that time, with no longer pause since."""
        found = {}
        for note in sorted((note for note in self._run if not note.version_of), key=lambda note: -note.made_s):
            if note.made_s < time_s - pause_s:
                break
            found[note.key], time_s = note, min(time_s, note.made_s)
        return found

    def wanted_copies(self) -> set[bytes]:
        """The indexes of those that must not give way to the folder's own saves, which may be the same restore's."""
        self._end_after_pause()
        notes = [*self._owed, *(note for note in self._run if not note.is_before_work)]
        return {bytes.fromhex(note.copy) for note in notes if note.copy}

    def note(self, key: str, turn: int, version_of: str, made_s: float, copy: str) -> None:
        self._end_after_pause()
        if (is_before_work := made_s < self._worked_s) and not version_of:
            return
        note = Note(key, time.time(), turn, version_of, made_s=made_s, is_before_work=is_before_work, copy=copy)
        self._run.append(note)
        if self._file:
            with suppress(OSError), open(self._file, "ab") as out:  # A device's folder may be read-only.
                out.write(msgspec.json.encode(note) + b"\n")

    def note_work(self, time_s: float) -> None:
        """The member was using the folder then, and so has most likely meant the changes before that.

        Those deletions stay. A version may still come back, but only as a conflict copy.
        """
        if self._worked_s < time_s <= time.time():
            self._worked_s = time_s
            if earlier := [note for note in self._run if note.made_s < time_s and not note.is_before_work]:
                for note in earlier:
                    note.is_before_work = True
                self._run = [note for note in self._run if note.version_of or not note.is_before_work]
                self._save()

    def note_arrival(self, path: str) -> None:
        """Of a new file. If that goes too, the folder is in use as an inbox. A restore does add files, though."""
        if not path.startswith(".") and self._run and not self._run[-1].is_before_arrival:
            for note in self._run:
                note.is_before_arrival = True
            self._save()

    def note_emptied(self) -> None:
        self._owe(note for note in self._run if not (note.version_of or note.is_before_arrival))

    def note_restored(self, turn: int, backed_up: Mapping[str, Synced]) -> None:
        """A restore did nothing before its backup was taken, and deletes nothing that this has."""
        had = {key_of(path, was.remote) for path, was in backed_up.items()} if self._run else set()
        contents = {was.remote.identity: was.local.content for was in backed_up.values()}
        for note in self._run:
            if note.version_of and note.version_of in contents and not note.is_before_work:
                note.backed_up = mark_of(contents[note.version_of])
        self._owe(note for note in self._run if note.turn >= turn and note.key not in had)
        self._owe_if_here(self._run)

    def note_moved(self, original: Path) -> None:
        """The folder is a copy of one with these notes. A slow move out of that was followed as deletions."""
        self._owe_if_here(_read(original))

    def _owe_if_here(self, notes: Iterable[Note]) -> None:
        self._owed += [replace(note, is_owed=True, only_if_here=True) for note in notes if not note.version_of]
        self._save()

    def note_brought_back(self, keys: Container[str]) -> None:
        self._owed = [note for note in self._owed if note.key not in keys]
        self._save()

    def _owe(self, notes: Iterable[Note]) -> None:
        if not self._end_after_pause():
            for note in notes:
                note.is_owed = True
                self._owed.append(note)
            self._keep([note for note in self._run if not note.is_owed])

    def _end_after_pause(self) -> bool:
        if has_ended := bool(self._run) and time.time() > self._run[-1].time_s + PAUSE_S:
            self._keep([])
        return has_ended

    def _keep(self, run: list[Note]) -> None:
        if len(run) < len(self._run):
            self._run = run
            self._save()

    def _save(self) -> None:
        if self._file:
            with suppress(OSError):
                if notes := self._owed + self._run:
                    (new := self._file.with_suffix(".new")).write_bytes(msgspec.json.Encoder().encode_lines(notes))
                    system.replace(new, self._file)
                else:
                    self._file.unlink()
