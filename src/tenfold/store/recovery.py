"""Opening a store, whatever has happened to its folder.

A crash loses nothing that was durable. Rot loses a file's state only if it hits both mirrors of one cell, and that file
is then marked as lost. If something is gone and nothing says what, the store keeps every file but drops its meta
values. That makes it *fresh*: it vouches for nothing.

A read that fails shows none of that. If the mirrors cannot make up for it, the store does not open.
"""

import logging
from functools import partial

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.state import FileState
from tenfold.store import format1
from tenfold.store.catalog import CATALOG_NAME
from tenfold.store.checkpoint import checkpoint
from tenfold.store.delta import Delta, Run
from tenfold.store.graves import PLOT
from tenfold.store.heads import decode_row
from tenfold.store.log import LOG_NAMES
from tenfold.store.log_reading import Replayed, find_start, read_log
from tenfold.store.manifest import FORMAT, MANIFEST_NAMES, read_manifests, write_manifests
from tenfold.store.packs import PACK_NAME
from tenfold.store.parts import LOST, Parts, Saved
from tenfold.store.shortfall import note_shortfall
from tenfold.store.volume import Volume, unreadable

logger = logging.getLogger("tenfold.store")


class _Copies(msgspec.Struct, array_like=True):
    """The start of a state. Decoding all of every state would slow the start down."""

    copies: list[msgspec.Raw]


_decode_saved = msgspec.msgpack.Decoder(Saved).decode
_decode_copies = msgspec.msgpack.Decoder(_Copies).decode


async def recover(volume: Volume, capacity_bytes: int | None) -> Parts:
    manifests = await read_manifests(volume)
    formats = [version for version, _ in manifests]
    old_names = [name for name in volume.disk.names() if name in format1.NAMES]
    if set(formats) == {1}:
        parts = await _migrate(volume, capacity_bytes, [body for _, body in manifests])
    else:
        # An older one can be read as it is. Its release must not open it once anything has been added.
        if any(1 < version < FORMAT for version in formats):
            await write_manifests(volume)
        parts = await _open(
            volume, capacity_bytes, new=not (formats or any(map(PACK_NAME.fullmatch, volume.disk.names())))
        )
    if formats != [FORMAT] * len(MANIFEST_NAMES) or old_names:
        await write_manifests(volume)
    for name in old_names:
        await volume.write(partial(volume.remove, name))
    for pack in [pack for pack in parts.packs.unused if pack not in parts.packs.unsynced]:
        if pack not in parts.packs.filling.values() and not parts.files.uses(pack.number):
            await parts.packs.remove(pack)
    await parts.archive.open()
    await volume.drop_hollow_ballast()
    if not (formats and volume.ballast_bytes):
        await volume.fill_ballast(parts.packs.live_bytes)
    parts.allow_for_a_lowered_limit()
    return parts


async def _migrate(volume: Volume, capacity_bytes: int | None, manifests: list[bytes]) -> Parts:
    """No file of the old format changes until the manifests do. After a power cut before that, it starts again."""
    logger.info("converting the data folder to format %d", FORMAT)
    old = format1.Folder(volume, manifests)
    for name in volume.disk.names():
        if name in LOG_NAMES or CATALOG_NAME.fullmatch(name) or old.is_unused_pack(name):
            await volume.write(partial(volume.remove, name))
    parts = Parts(volume, capacity_bytes)
    parts.heads.arrange()
    await _begin(parts)
    await old.convert(parts)
    if failed := sorted(volume.failed_names - set(MANIFEST_NAMES)):
        raise unreadable(*failed)
    await checkpoint(parts)
    return parts


async def _open(volume: Volume, capacity_bytes: int | None, *, new: bool) -> Parts:
    parts, lost = Parts(volume, capacity_bytes), set[bytes]()
    await _load_catalog(parts, lost)
    catalog, log, missing_plots = parts.catalog, parts.log, await parts.graves.open(parts.meta)
    start = catalog.log_start if catalog.number else await find_start(volume)
    frames, log_whole = await read_log(volume, log, start) if start else ([], False)
    whole, mend = log_whole and catalog.whole and log.checkpoint <= catalog.number and not missing_plots, bool(lost)
    finished = catalog.number
    catalog.number = log.checkpoint = max(catalog.number, log.checkpoint)
    parts.files.written, parts.files.next_checkpoint = catalog.number, catalog.number + 1
    parts.checkpoints.advance(catalog.number)
    gapped = set() if finished else {index for frame in frames for index, _ in frame.items}
    cut = _name_packs(parts, frames)
    for frame in frames:
        _replay(parts, frame, finished or catalog.number, lost, gapped)
    parts.heads.arrange()
    is_short, mend = await note_shortfall(parts, cut), mend or catalog.blocked
    log.synced_change = log.change
    if not whole:
        if catalog.number or not new:
            part = "catalog" if log_whole or not finished else "log"
            logger.error("the store's %s is damaged; keeping what is left, and catching up as an empty one would", part)
        for key in [key for key in parts.meta if not key.startswith(PLOT)] + [plot.key for plot in missing_plots]:
            parts.apply_meta(key, None)
        await _begin(parts)
    elif lost or is_short or mend:
        if lost:
            logger.error(
                "the state of %d files is lost; this server will not vouch for them until it has it", len(lost)
            )
        for index in lost:
            parts.apply_meta(LOST + index, b"1")
        await checkpoint(parts, renew=mend)
    elif not frames:
        await log.reach(log.finish_checkpoint(catalog.number))
    while catalog.copied is not None and (lost or mend or not whole):
        await checkpoint(parts)
    return parts


async def _begin(parts: Parts) -> None:
    """Start a new log and a new catalog from what is in memory. A crash on the way leaves the damage to be seen."""
    parts.log.restart()
    await checkpoint(parts, renew=True)
    await parts.log.make_files()


async def _load_catalog(parts: Parts, lost: set[bytes]) -> None:
    heads, rows = parts.heads, parts.heads.rows
    async for label, frame in parts.catalog.recover():
        parts.log.change = label.change
        if not label.offset:  # A generation starts with every meta value.
            parts.meta.clear()
        for key, value in label.meta.items():
            parts.meta.pop(key, None) if value is None else parts.meta.update({key: value})
        for index, raw in frame.items(label):
            if raw is None:
                lost.add(index)
            else:
                lost.discard(index)
                rows[index] = raw
                if not raw:
                    del rows[index]
    for index, raw in rows.items():
        row = decode_row(raw)
        heads.count(index, 0, raw, row)
        heads.charge(row.charges, 1)
        parts.packs.count(row.used, 1)
        if len(_decode_copies(row.state).copies) > 1:  # Releases up to 0.4.0 charged for those by another rule.
            parts.files.recharge(parts.files.get(index))
        elif row.pins:
            parts.files.get(index)


def _name_packs(parts: Parts, frames: list[Replayed]) -> set[int]:
    """Replaying begins new packs, which must not get the number of a missing one that the log points to.

    Returns those that lack what it points to.
    """
    cut = set()
    for delta in (_decode_saved(item).delta for frame in frames for _, item in frame.items if item):
        for extent in delta.extents if delta else ():
            if parts.packs.named(extent.pack).size < extent.end:
                cut.add(extent.pack)
    return cut


def _replay(parts: Parts, frame: Replayed, finished: int, lost: set[bytes], gapped: set[bytes]) -> None:
    """`gapped` has the files of which some earlier change was lost."""
    for key, value in frame.label.meta.items():
        parts.apply_meta(key, value)
    for index, item in frame.items:
        if item is None:
            lost.add(index)
            gapped.add(index)
            continue
        saved = _decode_saved(item)
        if saved.needs > finished or parts.heads.head(index)[0] >= saved.change:
            continue
        delta, runs, at = saved.delta, [], saved.records_at
        for run in delta.runs if delta else ():
            runs.append(Run(run.first, frame.records[at : at + run.count * RECORD_BYTES], run.leaves))
            at += run.count * RECORD_BYTES
        delta = delta and replace(delta, runs=runs)
        file = parts.files.get(index)
        state, is_whole = file.state.changed_to(bytes(saved.state))
        parts.apply(
            file, saved.change, _over_gap(file.state, state, delta) if index in gapped else state, delta, len(item)
        )
        lost.discard(index) if is_whole else lost.add(index)
    parts.log.change = max(parts.log.change, frame.label.change)


def _over_gap(held: FileState, logged: FileState, delta: Delta | None) -> FileState:
    """A logged state, less the chunks that came with a lost change. Older copies stay, since they have the rest."""
    copies = {(copy.header.id, copy.share): copy for copy in held.copies}
    for copy in logged.copies:
        key = copy.header.id, copy.share
        lacking = copy.missing | (copies[key].missing if key in copies else first_chunks(copy.header.chunks))
        if delta and key == (delta.version, delta.share):
            lacking = copy.missing
            for name in {*filter(None, [delta.base]), *(name for name, _ in delta.grafts)}:
                source = held.copy(name, delta.share)
                lacking |= source.missing if source else first_chunks(delta.chunks)
            lacking -= ChunkSet.of([*delta.holes, *delta.written()])
        copies[key] = replace(copy, missing=lacking & first_chunks(copy.header.chunks))
    return accept.pruned(replace(logged, copies=tuple(sorted(copies.values(), key=lambda copy: copy.header.version))))
