"""Confirming a notice with no two syncs in a row, on one holder. Run it with `python -m model.two_disks`.

The holder has a data folder and a key folder, and its log lies in either. Each folder has a *note*, except the data
folder while the log is in it. A note says how many of the log's changes were on disk when it was written, and carries
the notices that were not. The log and the notes are synced side by side, in any order.

The power may fail at any instant. One of the two folders may then be lost, or go back to any earlier instant, which is
also what a disk does that ignores syncs. The search finds every state, with one or two saves and a restart,
and asks two things:

- The holder has every notice that it has confirmed, with its version, or else it knows that it has forgotten something.
- It never takes itself for forgetful after a mere power cut. Seven such mistakes would lose a group.
"""

from collections.abc import Iterator
from typing import NamedTuple

RULES = {
    "lag": "a note counts only changes that are on disk",
    "carry": "it carries the notices that it does not count",
    "version": "a notice is carried only once its version is counted",
    "turns": "notes take turns in two places, since a write may be torn",
    "log": "the reply waits for the log as well as for the notes",
    "replay": "a start takes the carried notices in",
    "resync": "and syncs them before it writes another note",
}
APART_RULES = {
    "data note": "with the log in the key folder, the data folder has a note",
    "key note": "the key folder keeps its own, since a backup of the data folder may have a log in it",
    "catalog": "the log names the last checkpoint, which the data folder must have",
}
FORGETS, ACCUSES = "a confirmed notice is forgotten unawares", "a sound disk is taken for an old one"


class Note(NamedTuple):
    count: int = 0
    carried: str = ""


Places = tuple[Note, Note]
"""The newer comes first."""
BLANK = Note(), Note()


class Folder(NamedTuple):
    log: str | None = None
    """All changes so far, though those up to `checkpoint` can no longer be read from it."""
    checkpoint: int = 0
    catalog: str = ""
    notes: Places = BLANK


class Holder(NamedTuple):
    data: Folder
    keys: Folder
    memory: str = ""
    writing: tuple[Note | None, Note | None] = (None, None)
    """On its way to the data folder, and to the key folder."""
    replayed: str = ""
    confirmed: str = ""
    backup: tuple[str, Folder] | None = None
    has_restarted: bool = False
    has_lost_a_folder: bool = False


class Setting(NamedTuple):
    is_apart: bool
    """The log is in the key folder."""
    without: str = ""
    saves: str = "ab"
    """The versions. Their notices are the capitals."""

    @property
    def logging(self) -> str:
        return "keys" if self.is_apart else "data"

    def has_note(self, name: str) -> bool:
        if name == "keys":
            return self.without != "key note"
        return self.is_apart and self.without != "data note"


FOLDERS = "data", "keys"


def note_for(holder: Holder, setting: Setting) -> Note:
    on_disk = len(holder.memory if setting.without == "lag" else getattr(holder, setting.logging).log)
    counted = holder.memory[:on_disk]
    notices = (one for one in holder.memory[on_disk:] if one.isupper() and one not in holder.replayed)
    return Note(on_disk, "".join(one for one in notices if one.lower() in counted or setting.without == "version"))


def covers(note: Note, holder: Holder, notice: str) -> bool:
    return notice in holder.memory[: note.count] + note.carried


def steps(holder: Holder, setting: Setting) -> Iterator[Holder]:
    def changed(name: str, **changes: object) -> Holder:
        return holder._replace(**{name: getattr(holder, name)._replace(**changes)})

    memory, log = holder.memory, getattr(holder, setting.logging).log
    for version in setting.saves:
        if version not in memory:
            yield holder._replace(memory=memory + version)
        elif version.upper() not in memory:
            yield holder._replace(memory=memory + version.upper())
    yield changed(setting.logging, log=memory)
    if setting.is_apart and not holder.data.catalog:
        yield changed("data", catalog=log)
    if setting.is_apart:
        yield changed("keys", checkpoint=len(holder.data.catalog))
    may_write = setting.without == "resync" or set(holder.replayed) <= set(log)
    for at, name in enumerate(FOLDERS):
        writing, newest = list(holder.writing), getattr(holder, name).notes[0]
        if note := writing[at]:
            writing[at] = None
            yield changed(name, notes=(note, newest))._replace(writing=tuple(writing))
        elif setting.has_note(name) and may_write and (note := note_for(holder, setting)) != newest:
            writing[at] = note
            yield holder._replace(writing=tuple(writing))
        if not (holder.backup or holder.has_lost_a_folder):
            yield holder._replace(backup=(name, getattr(holder, name)))
    for notice in (one for one in memory if one.isupper() and one not in holder.confirmed):
        notes = [getattr(holder, name).notes[0] for name in FOLDERS if setting.has_note(name)]
        if (notice in log or setting.without == "log") and all(covers(one, holder, notice) for one in notes):
            yield holder._replace(confirmed="".join(sorted(holder.confirmed + notice)))


def after_a_power_cut(holder: Holder, setting: Setting) -> Iterator[tuple[Holder, bool]]:
    """What the folders may hold, and whether one of them has been lost or has gone back."""
    for name, note in zip(FOLDERS, holder.writing, strict=True):
        if note:  # It is torn. One that is whole is a step like any other.
            left = Note() if setting.without == "turns" else getattr(holder, name).notes[0]
            holder = holder._replace(**{name: getattr(holder, name)._replace(notes=(left, Note()))})
    yield holder, False
    if not holder.has_lost_a_folder:
        stopped_copy = "data", Folder(log="")
        for name, folder in filter(None, [holder.backup, stopped_copy, ("data", Folder()), ("keys", Folder())]):
            yield holder._replace(**{name: folder}), True


def started(holder: Holder, setting: Setting) -> tuple[str, str] | None:
    """The changes that a start finds, and the notices that it takes in. None if it knows that it has forgotten."""
    data, keys = holder.data, holder.keys
    logging = data if data.log is not None or not setting.is_apart else keys
    if logging.checkpoint > len(data.catalog) and setting.without != "catalog":
        return None
    found = data.catalog + (logging.log or "")[max(logging.checkpoint, len(data.catalog)) :]
    count, notes = max(len(logging.log or ""), len(data.catalog)), (*data.notes, *keys.notes)
    if any(note.count > count for note in notes):
        return None
    carried = "" if setting.without in ("carry", "replay") else "".join(note.carried for note in notes)
    return found, "".join(one for one in sorted(set(carried) - set(found)) if one.lower() in found)


def search(setting: Setting) -> tuple[int, list[str]]:
    """How many states there are, and the kinds of fault among them."""
    states = [Holder(Folder(), Folder(log="")) if setting.is_apart else Holder(Folder(log=""), Folder())]
    seen, faults = set(states), set()
    for holder in states:
        following = set(steps(holder, setting))
        for cut, has_lost in after_a_power_cut(holder, setting):
            if not (start := started(cut, setting)):
                faults |= set() if has_lost else {ACCUSES}
                continue
            found, replayed = start
            if not set(holder.confirmed + holder.confirmed.lower()) <= set(found + replayed):
                faults.add(FORGETS)
            elif not holder.has_restarted:
                folders = {"data": cut.data._replace(log=None), "keys": cut.keys}
                folders[setting.logging] = folders[setting.logging]._replace(log=found, checkpoint=0)
                following.add(
                    Holder(**folders, memory=found + replayed, replayed=replayed, confirmed=holder.confirmed)._replace(
                        has_restarted=True, has_lost_a_folder=has_lost
                    )
                )
        if faults:
            break
        states += following - seen
        seen |= following
    return len(seen), sorted(faults)


SETTINGS = Setting(is_apart=False), Setting(is_apart=True, saves="a")
"""Two saves with the log apart have too many states."""

if __name__ == "__main__":
    for setting in SETTINGS:
        print(f"The log lies with the {setting.logging}; saves: {len(setting.saves)}")
        for rule in "", *RULES, *(APART_RULES if setting.is_apart else ()):
            count, faults = search(setting._replace(without=rule))
            label = f"without {rule}" if rule else "with every rule"
            print(f"  {label:20}{count:9,} states:", "; ".join(faults) or "safe", flush=True)
