"""Keeping the log in the key folder, on another disk than the rest of the store, while the store is open.

That is for a data folder on a hard disk beside a system disk of flash. The log moves out at the start, and back at a
clean stop, so a stopped server's data folder is complete. A move copies nothing. It makes an empty log in the new
place, and then one checkpoint both ends the old log and names the new one.

Each log that lies apart has a random name, so one that belongs to a missing data folder is not written over.

The log names the last checkpoint, which shows a data folder that has gone back. The data folder's notes show a log that
has: see `notes.py`.

While the log is apart, the manifests name a format that release 0.7.0 refuses. After a crash:

- If the log is gone or old, but lacks no change to a file, the store keeps everything. Its server catches up before it
  vouches for others.
- If the log lacks such a change, which can be up to about a minute old, the store comes up fresh with all other shares.
- If the data folder is empty or from before the last checkpoint, the store comes up fresh with a new log.
- If the data folder is another server's, it is not opened.
"""

import logging
import re
from contextlib import suppress
from functools import partial

from tenfold.store import notes
from tenfold.store.checkpoint import checkpoint
from tenfold.store.errors import StoreError
from tenfold.store.log import NUMBERS
from tenfold.store.manifest import LOG_APART_FORMAT, write_manifests
from tenfold.store.parts import LOG_PLACE, META_TOO, OWNER, RESERVE_BYTES, TORN, UNKNOWN_OWNER, Parts
from tenfold.store.volume import LOG_NAMES, KeyFolder

logger = logging.getLogger("tenfold.store")

SPARE_LOGS = 2
"""So many logs of other data folders are kept, in case one of those returns."""
_APART = re.compile(r"log-[ab]-[0-9a-f]{8}-[0-9a-f]{16}")


def find(parts: Parts) -> None:
    """At the start, once the catalog has been read."""
    suffix = parts.meta.get(LOG_PLACE, b"").decode()
    if suffix and not (parts.volume.keys and suffix.startswith(_owner_of(parts.volume.keys))):
        raise StoreError("it belongs to another server, whose own folder has its log; mount the right disk")
    use(parts, suffix)


def _owner_of(keys: KeyFolder) -> str:
    return f"-{keys.server[:4].hex()}-"


def use(parts: Parts, suffix: str) -> None:
    """An empty suffix stands for the data folder."""
    parts.volume.place_log(suffix)
    parts.log.sizes = [parts.volume.size(name) for name in parts.volume.log_names]


def allow_for_loss(parts: Parts, start: int, *, is_whole: bool, is_empty: bool) -> bool:
    """Whether a log that lies apart has every change to a file that the notes know of.

    If it may lack anything else, the store is marked as after a torn frame. `start` is the first frame that is needed.
    """
    note, following = notes.read_note(parts.volume.disk), parts.log.synced_frame + 1 if is_whole else start
    lost = range(following, start + NUMBERS)
    if (note and note.saved_frame in lost) or not (is_whole or (note and is_empty)):
        return False
    if not (is_whole and note) or note.frame in lost:
        parts.apply_meta(TORN + following.to_bytes(8), META_TOO)
    return True


async def settle(parts: Parts, *, apart: bool) -> None:
    """Move the log to where it should be, if both disks have room for that. Blocks."""
    volume, keys = parts.volume, parts.volume.keys
    if keys and parts.meta.get(OWNER, UNKNOWN_OWNER) not in (keys.server, UNKNOWN_OWNER):
        return  # The server is about to refuse this folder. A crash meanwhile must not leave its log here.
    if keys and apart and not volume.is_log_apart and keys.disk.free_bytes() < 9 * parts.log.limit_bytes:
        logger.warning("the disk of the server's own folder has no room for the log, which stays in the data folder")
    elif apart != volume.is_log_apart and volume.disk.free_bytes() > RESERVE_BYTES + 4 * parts.dirty_bytes:
        await move(parts, apart=apart)
    with suppress(OSError):
        _remove_unused(parts)


async def move(parts: Parts, *, apart: bool) -> None:
    volume, log = parts.volume, parts.log
    await log.reach(log.newest)
    former_disk, former_names = volume.log_disk, volume.log_names
    if apart:
        await write_manifests(volume, LOG_APART_FORMAT)
        await volume.write(partial(notes.make_first, volume.disk))
    else:
        await volume.write(partial(_remove_from_data_folder, parts, *LOG_NAMES))
    use(parts, suffix := _owner_of(volume.keys) + volume.disk.random(8).hex() if volume.keys and apart else "")
    log.restart()
    await log.make_files(marked=True)
    parts.apply_meta(LOG_PLACE, suffix.encode() or None)
    await checkpoint(parts)
    if not apart:
        await write_manifests(volume)
    for name in sorted({*former_names} & {*former_disk.names()}):
        await volume.write(partial(former_disk.remove, name))


def _remove_from_data_folder(parts: Parts, *names: str) -> None:
    for name in sorted({*names} & {*parts.volume.disk.names()}):
        parts.volume.disk.remove(name)


def _remove_unused(parts: Parts) -> None:
    """What a crash in the middle of a move has left, and the logs of data folders that are gone."""
    volume, other = parts.volume, parts.volume.keys and parts.volume.keys.disk
    if volume.is_log_apart:
        _remove_from_data_folder(parts, *LOG_NAMES)
    if other:
        unused = [name for name in other.names() if _APART.fullmatch(name) and name not in volume.log_names]
        newest_first = dict.fromkeys(name[len(LOG_NAMES[0]) :] for name in sorted(unused, key=other.age_s))
        for name in unused:
            if not name.endswith(tuple(newest_first)[:SPARE_LOGS]):
                other.remove(name)
