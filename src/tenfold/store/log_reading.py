"""Reading the log at the start.

After each sync a mark with the next number is written. So a bad frame with a higher number anywhere beyond it was once
whole and has rotted. A bad frame with none was most likely torn, and so never acknowledged. It is dropped, but the
caller hears of it: the mark may have rotted too, or gone with the power.

The mirrors make up for one block that cannot be read. More could hide whole frames, so then nothing is concluded.
"""

import zlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from tenfold.store import cells, frames
from tenfold.store.cells import BLOCK_BYTES, CELL_BYTES, round_up
from tenfold.store.frames import Frame, Label
from tenfold.store.log import MIN_LOG_BYTES, NUMBERS, Log, end_of
from tenfold.store.volume import READ_BYTES, Volume, unreadable

Sector = tuple[int, int]
"""A file of the log, and an offset in it."""


class Replayed(NamedTuple):
    label: Label
    items: list[tuple[bytes, bytes | None]]
    records: memoryview
    are_sound: bool
    file: int
    end: int
    blocks: bytes
    """All that it lies in."""


async def read_log(
    volume: Volume, log: Log, start: int, note_torn: Callable[[Frame], Awaitable[None]]
) -> tuple[list[Replayed], bool]:
    """The frames from this number on, and whether every frame that was ever synced is among them.

    If so, they are durable on return, and the log goes on after them. A torn frame is noted before it is erased.
    """
    failed = set[Sector]()
    found, last, last_sectors = await _scan(volume, log, start, failed)
    whole, last_frame = bool(found) and min(log.sizes) >= MIN_LOG_BYTES, found.get(last)
    replayed, following = [], start
    for number in sorted(found):
        frame = found.pop(number)
        if number < start or not (label := frame.label()):
            continue
        file, checkpoint, record_bytes, checksum, *has_format = label.own
        mirror_bytes = frame.mirror_bytes(label)
        end = (end_of if has_format else _format2_end)(label.offset, record_bytes, mirror_bytes)
        whole &= end + BLOCK_BYTES <= log.sizes[file]
        at = label.offset + (mirror_bytes if has_format else 0)
        first = label.offset - label.offset % BLOCK_BYTES
        blocks = await _read(volume, file, first, end - first, failed)
        records = memoryview(blocks)[at - first : at - first + record_bytes]
        is_unread = bool(_within(failed, file, label.offset, at + record_bytes))
        are_sound = zlib.crc32(records) == checksum
        if number < last or is_unread or (frame.whole and are_sound):
            whole &= number == following
            replayed.append(Replayed(label, list(frame.items(label)), records, are_sound, file, end, blocks))
            following, log.checkpoint = number + 1, checkpoint
    whole &= last <= following
    if whole:  # The next frame would begin after the last, or at the start of a file.
        spans = [(frame.file, frame.label.offset, frame.end + 2 * BLOCK_BYTES) for frame in replayed]
        spans += [(file, 0, 2 * BLOCK_BYTES) for file in range(len(volume.log_names))]
        failed = {block for span in spans for block in _within(failed, *span)}
    if len(failed) > (1 if whole else 0):
        raise unreadable(*sorted({volume.log_names[file] for file, _ in failed}))
    if whole:
        await _write_again(volume, replayed)
        if last_frame and not last_frame.is_mark and last == following:
            await note_torn(last_frame)
            await volume.write(partial(_erase, volume, last_sectors, following))
        files = (replayed[0].file, replayed[-1].file) if replayed else (0, 0)
        await log.resume(following, *files, replayed[-1].end if replayed else 0)
    return replayed, whole


async def find_start(volume: Volume) -> int:
    """Without a catalog: the oldest frame that begins a file, or 0. A member's data never lies there."""
    failed = set[Sector]()
    heads = [
        next(cells.scan(await _read(volume, file, 0, CELL_BYTES, failed))) for file in range(len(volume.log_names))
    ]
    if failed:
        raise unreadable(*sorted(volume.log_names[file] for file, _ in failed))
    numbers = [frames.number_of(cell) for cell in heads if cell]
    # The second file may be left over from an earlier log, which had other numbers.
    return min((number for number in numbers if abs(number - numbers[0]) < NUMBERS), default=0)


def _format2_end(offset: int, record_bytes: int, mirror_bytes: int) -> int:
    """Its frames had the records and then both mirrors, a block or more apart, and no trailer."""
    length = round_up(record_bytes, CELL_BYTES) + max(mirror_bytes, BLOCK_BYTES) + mirror_bytes
    return offset + round_up(length, BLOCK_BYTES)


def _within(blocks: set[Sector], file: int, start: int, stop: int) -> set[Sector]:
    return {block for block in blocks if block[0] == file and start - BLOCK_BYTES < block[1] < stop}


async def _read(volume: Volume, file: int, offset: int, length: int, failed: set[Sector]) -> bytes:
    """A block that gives an error, in either of its readings, is added to `failed`."""
    data, blocks = await volume.try_read(volume.log_names[file], offset, length)
    failed.update((file, block) for block in blocks)
    return data


async def _scan(
    volume: Volume, log: Log, start: int, failed: set[Sector]
) -> tuple[dict[int, Frame], int, list[Sector]]:
    """What there is of each frame from just before `start`; the highest number; and where that one's cells lie."""
    found: dict[int, Frame] = {}
    last, sectors = 0, list[Sector]()
    for file, offset in ((file, at) for file, size in enumerate(log.sizes) for at in range(0, size, READ_BYTES)):
        data = await _read(volume, file, offset, min(READ_BYTES, log.sizes[file] - offset), failed)
        for at, cell in cells.tagged(data, frames.tags_of(start - 1, start + NUMBERS)):
            number = frames.number_of(cell)
            (found.get(number) or found.setdefault(number, Frame(number))).add(cell)
            if number > last:
                last, sectors = number, []
            if number == last:
                sectors.append((file, offset + at))
    return found, last, sectors


async def _write_again(volume: Volume, replayed: list[Replayed]) -> None:
    """What was read may be in the page cache only, and after a failed sync a second one would not move it."""
    for frame in replayed:
        offset = frame.label.offset - frame.label.offset % BLOCK_BYTES
        await volume.write(partial(volume.log_disk.write, volume.log_names[frame.file], offset, frame.blocks))
    for name in volume.log_names:
        await volume.write(partial(volume.sync, name))


def _erase(volume: Volume, sectors: list[Sector], number: int) -> None:
    """The next frame has a torn one's number, and their cells must not mix."""
    for file, offset in sectors:
        volume.log_disk.write(volume.log_names[file], offset, frames.mark(number))
    for name in volume.log_names:
        volume.sync(name)
