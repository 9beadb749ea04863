"""Opening a store, whatever has happened to its folder.

A crash loses nothing that was durable. Rot or a cut file may. If any file's state could be among the losses, the
store keeps what is left but drops its meta values, which makes it *fresh*: it vouches for nothing.
"""

import logging
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.protocol.file.state import FileState
from tenfold.store.checkpoint import Checkpoint
from tenfold.store.errors import DamagedError
from tenfold.store.log import LOG_NAMES, MetaPut, Position, Saved
from tenfold.store.manifest import MANIFEST_NAMES, Manifest, read_manifest
from tenfold.store.packs import OFFSET_BITS, PACK_NAME, Stream
from tenfold.store.parts import DAMAGED, Parts, weigh
from tenfold.store.tables import Tables, Tally
from tenfold.store.volume import Volume

logger = logging.getLogger("tenfold.store")

CHECKED_LEAVES = 4
"""A store with no more index leaves than this has every row checked at each start."""
CHECKED_PACKS = 64


async def recover(volume: Volume, capacity_bytes: int | None) -> Parts:
    manifest = await read_manifest(volume)
    if manifest is None:
        return await _create(volume, capacity_bytes)
    parts = Parts(volume, manifest, capacity_bytes)
    suspect = not await _tidy_packs(parts) or DAMAGED in volume.disk.names()
    entries, log_whole = await parts.log.recover()
    for entry in entries:
        if isinstance(entry, Saved) and not suspect:
            try:
                await parts.files.load(entry.index)
            except DamagedError:
                suspect = True
    rows_whole = True
    if suspect or len(parts.index.places) <= CHECKED_LEAVES:
        rows_whole = await _check_rows(parts)
    for entry in entries:
        await _replay(parts, entry)
    if not (log_whole and rows_whole):
        lost = "log" if rows_whole else "index"
        logger.error("the store's %s was damaged; keeping what is left, and catching up as an empty server would", lost)
        parts.tables.meta.clear()
        await _begin(parts)
    if DAMAGED in volume.disk.names():
        await volume.write(partial(volume.disk.remove, DAMAGED))
    return parts


async def _create(volume: Volume, capacity_bytes: int | None) -> Parts:
    ours = [name for name in volume.disk.names() if name in (*LOG_NAMES, *MANIFEST_NAMES) or PACK_NAME.fullmatch(name)]
    if ours:
        logger.error("both copies of the store's manifest are missing or damaged; starting empty")
    for name in ours:
        await volume.write(partial(volume.disk.remove, name))
    tables = msgspec.Raw(msgspec.msgpack.encode(Tables()))
    parts = Parts(volume, Manifest(0, Position(b""), tables, [], [0] * len(Stream), 1, [b""], [0]), capacity_bytes)
    await _begin(parts)
    await volume.fill_ballast(0)
    return parts


async def _begin(parts: Parts) -> None:
    """Start a new log, from a checkpoint of what is in memory. A crash on the way leaves the damage to be seen."""
    parts.log.restart()
    await Checkpoint(parts).write()
    await parts.log.make_files()


async def _tidy_packs(parts: Parts) -> bool:
    """Drop what no checkpoint came to use. False if a pack that one does use is missing or short."""
    disk, packs = parts.volume.disk, parts.packs
    names = {name for name in disk.names() if PACK_NAME.fullmatch(name)}
    for name in sorted(names - {pack.name for pack in packs.all.values()}):
        await parts.volume.write(partial(disk.remove, name))
    whole = True
    for age, pack in enumerate(reversed(packs.all.values())):
        if pack.name in names and age >= CHECKED_PACKS and pack not in packs.filling:
            continue
        size = disk.size(pack.name) if pack.name in names else 0
        if size < pack.size:
            logger.warning("%s has %d of its %d bytes", pack.name, size, pack.size)
            packs.seal(pack)
            whole = False
        elif size > pack.size:
            await parts.volume.write(partial(disk.truncate, pack.name, pack.size))
    return whole


async def _check_rows(parts: Parts) -> bool:
    """Read every row. If any is gone, rebuild the index and every total from the rest, and return False."""
    index, packs = parts.index, parts.packs
    tables, live = Tables(), dict.fromkeys(packs.all, 0)
    lost_rows, lost_leaves = {}, []
    for at, place in enumerate(index.places):
        try:
            entries = list(await index.entries(place))
        except DamagedError:
            lost_leaves.append(at)
            continue
        if place:
            live[place >> OFFSET_BITS] += index.leaf_bytes(len(entries))
        for key, row in entries:
            try:
                file = await parts.files.read_row(key, row)
            except DamagedError:
                lost_rows[key] = 0
                continue
            tables.count(key, Tally(), Tally.of(file.state))
            for number, size in (*file.packs.items(), (row >> OFFSET_BITS, file.row_bytes)):
                live[number] += size
    if not (lost_rows or lost_leaves):
        return True
    parts.tables.sums, parts.tables.wide_sums, parts.tables.usage = tables.sums, tables.wide_sums, tables.usage
    for number, size in live.items():
        packs.all[number].live = size
    for at in lost_leaves:
        index.places[at] = 0
    await index.update(lost_rows)
    return False


async def _replay(parts: Parts, entry: Saved | MetaPut) -> None:
    parts.dirty_since = 0.0
    if isinstance(entry, MetaPut):
        parts.tables.put_meta(entry.key, entry.value)
        return
    file, state, size = (
        await parts.files.load(entry.index),
        FileState.decode(entry.state),
        weigh(entry.state, entry.delta),
    )
    # A save that builds on what only an unfinished checkpoint held was never acknowledged.
    with suppress(KeyError):
        parts.files.sources(file, state, entry.delta)
        parts.files.change(file, state, entry.delta, size, 0.0)
        parts.dirty_bytes += size
