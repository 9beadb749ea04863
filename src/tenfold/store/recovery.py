"""Opening a store, whatever has happened to its folder.

A crash loses nothing that was durable. Rot loses a file's state only if it hits both mirrors of one cell, and that file
is then marked as lost. If something is gone and nothing says what, the store keeps every file but drops its meta
values. That makes it *fresh*: it vouches for nothing.

A read that fails shows none of that. If the mirrors cannot make up for it, the store does not open.

| What happened | What the store does |
|---|---|
| A record rotted, or a pack is missing | Counts those chunks as missing, until repair has fetched them again |
| Cells rotted, or one mirror or the manifests are gone | Writes them afresh, from the spares or the other mirror |
| A row or a logged save is beyond mending | Marks that file as lost, until it has adopted its state from others |
| A log, a file of graves or the whole catalog is gone | Logs an error, and comes up fresh |
| Reads fail in both manifests, both mirrors or several blocks of the log | Refuses to start, and gives nothing up |
| Some files were put back from a backup | Claims only the chunks that it has, and may count as fresh or old |
| The folder is in a newer format | Refuses to open it, and changes nothing |

Maps and graves survive the loss of any eight cells in each stripe of sixteen. The log and the catalog are stored twice,
and the catalog has one spare for every eight cells as well.
"""

import logging
from functools import partial

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.state import FileState
from tenfold.store import log_place, mirrors, notes, salvage
from tenfold.store.checkpoint import checkpoint
from tenfold.store.delta import Delta, Run
from tenfold.store.errors import ForgottenError
from tenfold.store.frames import Frame
from tenfold.store.graves import PLOT
from tenfold.store.heads import PINNED
from tenfold.store.legacy import format1, format4, old_catalog
from tenfold.store.log_reading import Replayed, find_start, read_log
from tenfold.store.manifest import FORMAT, LOG_APART_FORMAT, MANIFEST_NAMES, read_manifests, write_manifests
from tenfold.store.packs import PACK_NAME
from tenfold.store.parts import LOST, META_TOO, ONLY_FILES, SUSPECT, TORN, Parts, Saved
from tenfold.store.shortfall import note_shortfall
from tenfold.store.volume import LOG_NAMES, Volume, unreadable

logger = logging.getLogger("tenfold.store")

CHECKED_ROWS = 1024
"""A start reads every row if there are no more than this, and so knows at once of any that is lost."""

_decode_saved = msgspec.msgpack.Decoder(Saved).decode


async def recover(volume: Volume, capacity_bytes: int | None) -> Parts:
    manifests = await read_manifests(volume)
    formats = [version for version, _ in manifests]
    old_names = [name for name in volume.disk.names() if name in format1.NAMES or format4.NAME.fullmatch(name)]
    if set(formats) == {1}:
        parts = await _migrate(volume, capacity_bytes, [body for _, body in manifests])
    else:
        new = not (formats or any(map(PACK_NAME.fullmatch, volume.disk.names())))
        is_older = any(1 < version < FORMAT for version in formats)
        try:
            parts = await _open(Parts(volume, capacity_bytes), new=new, is_older=is_older, thorough=False)
        except ForgottenError:  # A row that it needs has rotted.
            parts = await _open(Parts(volume, capacity_bytes), new=new, is_older=is_older, thorough=True)
    current = LOG_APART_FORMAT if volume.is_log_apart else FORMAT
    if formats != [current] * len(MANIFEST_NAMES) or old_names:
        await write_manifests(volume, current)
    for name in old_names:
        await volume.write(partial(volume.remove, name))
    for pack in [pack for pack in parts.packs.unused if pack not in parts.packs.unsynced]:
        if pack not in parts.packs.filling.values() and not parts.files.uses(pack.number):
            await parts.packs.remove(pack)
    await parts.archive.open()
    await volume.drop_hollow_ballast()
    if not (formats and volume.ballast_bytes):
        await volume.fill_ballast(parts.packs.live_bytes)
    await log_place.settle(parts, apart=bool(volume.keys and volume.keys.takes_log))
    if volume.is_log_apart:
        await volume.write(partial(notes.make_file, volume.disk))
    parts.allow_for_a_lowered_limit()
    return parts


async def _migrate(volume: Volume, capacity_bytes: int | None, manifests: list[bytes]) -> Parts:
    """No file of the old format changes until the manifests do. After a power cut before that, it starts again."""
    logger.info("converting the data folder to format %d", FORMAT)
    old = format1.Folder(volume, manifests)
    for name in volume.disk.names():
        if name in (*LOG_NAMES, *mirrors.NAMES) or old.is_unused_pack(name):
            await volume.write(partial(volume.remove, name))
    parts = Parts(volume, capacity_bytes)
    await _begin(parts)
    await old.convert(parts)
    if failed := sorted(volume.failed_names - set(MANIFEST_NAMES)):
        raise unreadable(*failed)
    await checkpoint(parts)
    return parts


async def _open(parts: Parts, *, new: bool, is_older: bool, thorough: bool) -> Parts:
    volume, catalog, log, lost = parts.volume, parts.catalog, parts.log, set[bytes]()
    has_old = any(map(format4.NAME.fullmatch, volume.disk.names()))
    # While the manifests are old, so is the catalog that counts: its release may have run since an attempt to convert.
    is_listed = catalog_whole = not (is_older and has_old) and await catalog.open()
    if is_converted := has_old and not catalog.root.checkpoint:
        logger.info("converting the data folder to format %d", FORMAT)
        catalog_whole = await old_catalog.convert(parts, lost)
    if is_older:  # Until here its release could still open it, as it must if there is no room to convert it.
        await write_manifests(volume)
    missing_plots = await parts.graves.open(catalog.meta)
    if not (is_listed or is_converted):
        await salvage.find_rows(parts)
    is_suspect = thorough or SUSPECT in catalog.meta or catalog.has_worn_frames
    thorough = is_suspect or not is_listed or len(parts.heads.table) <= CHECKED_ROWS
    if thorough and not is_converted:
        lost |= await salvage.check_rows(parts)
    if is_listed:
        await catalog.vouch()
    await _take_catalog(parts)
    log_place.find(parts)
    finished, mend = catalog.root.checkpoint, is_suspect or bool(lost)
    start = catalog.root.log_start if finished else await find_start(volume)

    async def note_torn(frame: Frame) -> None:
        if catalog_whole:
            key, label = TORN + frame.number.to_bytes(8), frame.label()
            parts.meta[key] = parts.meta.get(key, ONLY_FILES) if label and not label.meta else META_TOO
            await catalog.commit(catalog.root, salvage.marks(lost) | {key: parts.meta[key]}, [], mirrors.Fit.INSIDE)

    frames, log_whole = await read_log(volume, log, start, note_torn) if start else ([], False)
    if not thorough and any(SUSPECT in frame.label.meta for frame in frames):
        raise ForgottenError("a row was found rotten in the last run")
    is_log_behind = False
    if volume.is_log_apart:
        log_whole = log_place.allow_for_loss(parts, start, is_whole=log_whole, is_empty=not frames)
        is_log_behind = any(key.startswith(TORN) for key in parts.changed_meta)
        log.saved_frame = log.synced_frame if any(frame.items for frame in frames) else 0
    whole = log_whole and catalog_whole and log.checkpoint <= finished and not missing_plots
    last = log.checkpoint = max(finished, log.checkpoint)
    parts.files.written, parts.files.next_checkpoint = last, last + 1
    parts.checkpoints.advance(last)
    logged = {index: parts.heads.get(index).spot for frame in frames for index, _ in frame.items}
    gapped = set(lost if whole else logged)
    for index in sorted(logged, key=logged.__getitem__):  # In this order, a hard disk has them in one sweep.
        await parts.files.load(index)
    cut = _name_packs(parts, frames)
    was_empty = not frames
    frames.reverse()
    while frames:  # Each makes room in the memory for what it brings.
        await _replay(parts, frames.pop(), finished or last, lost, gapped)
    is_short = await note_shortfall(parts, cut)
    if SUSPECT in parts.meta:
        parts.apply_meta(SUSPECT, None)
    if catalog.has_worn_frames:
        catalog.renew()
    log.synced_change = log.change
    if not whole:
        if last or not new:
            part = "catalog" if log_whole or not finished else "log"
            logger.error("the store's %s is damaged; keeping what is left, and catching up as an empty one would", part)
        for key in [key for key in parts.meta if not key.startswith(PLOT)] + [plot.key for plot in missing_plots]:
            parts.apply_meta(key, None)
        await _begin(parts)
    elif lost or is_short or mend or is_log_behind:
        if lost:
            logger.error(
                "the state of %d files is lost; this server will not vouch for them until it has it", len(lost)
            )
        for index in lost:
            parts.apply_meta(LOST + index, b"1")
        await (log_place.move(parts, apart=False) if is_log_behind else checkpoint(parts))
    elif was_empty:
        await log.reach(log.finish_checkpoint(last))
    return parts


async def _begin(parts: Parts) -> None:
    """Start a new log and a new catalog from what is in memory. A crash on the way leaves the damage to be seen."""
    log_place.use(parts, "")
    parts.log.restart()
    parts.catalog.renew()
    await checkpoint(parts)
    await parts.log.make_files()


async def _take_catalog(parts: Parts) -> None:
    catalog, heads = parts.catalog, parts.heads
    parts.meta = dict(catalog.meta)
    parts.log.change = heads.listed_above = catalog.root.change
    heads.charge({name: size for name, size in catalog.sums.items() if isinstance(name, bytes)}, 1)
    parts.packs.count({name: size for name, size in catalog.sums.items() if isinstance(name, int)}, 1)
    for head in heads.flagged(PINNED):
        await parts.files.load(head.file)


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


async def _replay(parts: Parts, frame: Replayed, finished: int, lost: set[bytes], gapped: set[bytes]) -> None:
    """`gapped` has the files of which some earlier change was lost."""
    for key, value in frame.label.meta.items():
        parts.apply_meta(key, value)
    for index, item in frame.items:
        if item is None:
            lost.add(index)
            gapped.add(index)
            continue
        saved = _decode_saved(item)
        if saved.needs > finished or parts.heads.last_change(index)[0] >= saved.change:
            continue
        delta, runs, at = saved.delta, [], saved.records_at
        for run in delta.runs if delta else ():
            runs.append(Run(run.first, bytes(frame.records[at : at + run.count * RECORD_BYTES]), run.leaves))
            at += run.count * RECORD_BYTES
        delta = delta and replace(delta, runs=runs)
        file = await parts.files.load(index)
        state, is_whole = file.state.changed_to(bytes(saved.state))
        if index in gapped:
            # A frame that a lost checkpoint had freed may be partly overwritten.
            unsound = ChunkSet.of([] if frame.are_sound else [(run.first, run.count) for run in runs])
            state = _over_gap(file.state, state, delta, unsound)
        parts.apply(file, saved.change, state, delta, len(item), saved.day)
        lost.discard(index) if is_whole else lost.add(index)
    parts.log.change = max(parts.log.change, frame.label.change)


def _over_gap(held: FileState, logged: FileState, delta: Delta | None, unsound: ChunkSet) -> FileState:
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
            lacking = lacking - ChunkSet.of([*delta.holes, *delta.written()]) | unsound
        copies[key] = replace(copy, missing=lacking & first_chunks(copy.header.chunks))
    return accept.pruned(replace(logged, copies=tuple(sorted(copies.values(), key=lambda copy: copy.header.version))))
