"""Making the log so far unnecessary: the packs are synced, and the changed rows go into the catalog.

Saves go on meanwhile, so a row may be newer than the point at which the log was cut. Each row has its change number,
and recovery skips what the row already has.
"""

from collections import Counter
from collections.abc import Iterable
from functools import partial

import msgspec

from tenfold.protocol.file.state import FileState
from tenfold.store import trees
from tenfold.store.catalog import NewRow, Root
from tenfold.store.errors import ForgottenError
from tenfold.store.files import EMPTY_STATE, FILE_BYTES, File
from tenfold.store.heads import Head, head_of
from tenfold.store.manifest import MANIFEST_NAMES
from tenfold.store.packs import Pack
from tenfold.store.parts import Parts
from tenfold.store.regions import regions_of
from tenfold.store.rows import Row, change_in, encode_row

SIZED_PACKS = 256


async def checkpoint(parts: Parts) -> None:
    files, packs, catalog, log = parts.files, parts.packs, parts.catalog, parts.log
    if not await catalog.mirrors.mend():  # What is not in memory will be found lost when it is wanted.
        catalog.renew()
        files.touch_all()
    number, log_start = files.next_checkpoint, log.cut()
    files.next_checkpoint += 1
    rows = _bury(parts)
    dirty, files.dirty = files.dirty, {}
    meta, parts.changed_meta = parts.changed_meta, {}
    parts.writing_bytes, parts.dirty_bytes, parts.dirty_since = parts.dirty_bytes, 0, None
    parts.logged_bytes = 0
    sizes, grown_bytes = packs.sizes_to_count(), parts.grown_bytes
    for index, file in dirty.items():
        loose_nodes = 0
        for region in regions_of(file, parts.regions.is_settled):
            loose_nodes += await parts.regions.fold(index, region, only_if_due=True)
            await packs.pace()
        rows[index] = write_row(parts, file, loose_nodes)
        await packs.pace()
    for pack in [pack for pack in packs.unsynced if pack.live]:
        await packs.flush(pack, sync=True)
    if not parts.volume.blocking:  # The log still has what went into a pack that is gone.
        await parts.volume.write(partial(_check_packs, parts, [pack for pack in packs.all.values() if pack.written]))
    await log.reach(log_start - 1)  # Recovery takes a log without that frame for a damaged one.
    catalog.note_lengths({pack.number: pack.synced for pack in packs.all.values() if pack.live})
    await catalog.append(Root(number, log_start, log.change), meta, list(rows.values()))
    parts.grown_bytes -= grown_bytes
    await log.reach(log.finish_checkpoint(number))
    if not parts.volume.blocking:
        await parts.volume.write(partial(check_names, parts))
    packs.note_counted(sizes)
    files.written, parts.writing_bytes = number, 0
    parts.checkpoints.advance(number)
    for file in dirty.values():
        files.settle(file)


def _bury(parts: Parts) -> dict[bytes, NewRow]:
    """Put new plots to use, and remove the rows that they hold. One commit of the catalog must record both."""
    burials, parts.graves.burials, removed = parts.graves.burials, [], {}
    for burial in burials:
        for key, value in parts.graves.use(burial).items():
            parts.apply_meta(key, value)
        for index, raw in burial.rows.items():
            number, _ = change_in(raw)
            if index in parts.heads.dead and parts.heads.get(index).number == number and index not in parts.files.busy:
                removed[index] = NewRow(Head(index, number))
    return removed


def write_row(parts: Parts, file: File, loose_nodes: int) -> NewRow:
    """Encode a file as it is now, and count the bytes that it uses."""
    lasting, (number, summary) = file.lasting(), parts.heads.last_change(file.index)
    head, raw = Head(file.index, number), b""
    encoded, _, used = trees.encode([version.rooted for version in lasting])
    if number and (lasting or file.state != EMPTY_STATE):  # With no number, it is unchanged from its grave.
        now, pinned = parts.volume.now(), tuple(version.copy for version in lasting[len(file.state.copies) :])
        row = Row(msgspec.Raw(file.state.encode()), msgspec.Raw(encoded), file.charges, used, loose_nodes)
        row.pins = {pin: until - now for pin, until in file.pins.items()}
        row.pinned = FileState(pinned).encode() if pinned else b""
        head = head_of(file.index, raw := encode_row(number, summary, row), row)
    sums = Counter[int | bytes]()
    for new, old in (used, file.used), (file.charges, file.charged):
        sums.update(new)
        sums.subtract(old)
    parts.packs.count(used, 1)
    parts.packs.count(file.used, -1)
    file.size = len(raw) + FILE_BYTES
    file.charged, file.used, needed = file.charges, used, frozenset(used)
    for version in file.versions.values():
        version.replayable &= version.superseded_at is None
    for version in lasting:
        version.packs = needed
    return NewRow(head, raw, sums)


def _check_packs(parts: Parts, packs: list[Pack]) -> None:
    """A large store looks at the sizes of its packs in turns."""
    names, turns = set(parts.volume.disk.names()), len(packs) // SIZED_PACKS + 1
    parts.packs.check_kept(pack for pack in packs if pack.name not in names)
    parts.packs.check_kept(packs[parts.files.written % turns :: turns])


def check_names(parts: Parts, packs: Iterable[Pack] = ()) -> None:
    """Writes to a deleted file succeed, and are gone with the process."""
    parts.packs.check_kept(packs)
    if not all(map(parts.volume.size, (*MANIFEST_NAMES, *parts.volume.log_names))):
        raise ForgottenError("files have been removed from the data folder")
