"""The slow ways to open a catalog, which go through every row: after damage, and for one of an older format.

Each leaves the table of heads and the sums right in memory, for the next commit to record.
"""

from collections import Counter

from tenfold.format.chunks import HASH_BYTES
from tenfold.store import format4
from tenfold.store.catalog import STEP_BLOCKS, Catalog, Meta, NewRow, Root
from tenfold.store.errors import DiskFullError, StoreError
from tenfold.store.files import state_of
from tenfold.store.heads import Head, head_of
from tenfold.store.mirrors import ROW_WIDTH, Fit
from tenfold.store.packed import END
from tenfold.store.parts import LOST, Parts
from tenfold.store.rows import change_in, decode_row, encode_row, shares_in

_PAGE = 4096


async def check_rows(parts: Parts) -> set[bytes]:
    """Read every row in both mirrors, and add the sums up anew. Drops lost rows, and returns their files."""
    catalog, heads, lost, sums = parts.catalog, parts.heads, set(), Counter[int | bytes]()
    for key in sorted(head.spot.offset.to_bytes(7) + head.file for head in heads.all()):
        head = heads.get(key[-HASH_BYTES:])
        item, is_worn = await catalog.read_item(head.spot, ROW_WIDTH, both=True)
        if item:
            row = decode_row(item[HASH_BYTES:])
            sums.update(row.used)
            sums.update(row.charges)
            if is_worn:
                catalog.worn[head.file] = None
        else:
            lost.add(head.file)
            heads.put(Head(head.file))  # Its blocks stay taken in this run, since the root still leads to them.
    if lost or +sums != catalog.sums:
        catalog.sums = +sums
        catalog.renew()
    return lost


async def find_rows(parts: Parts) -> None:
    """With no table to go by, take the last row that was written of each file. Some may have been removed since."""
    catalog, heads, mirrors = parts.catalog, parts.heads, parts.catalog.mirrors
    for first in range(1, len(mirrors), STEP_BLOCKS):
        for spot, start in await mirrors.scan(range(first, min(first + STEP_BLOCKS, len(mirrors)))):
            index, mirrors.serial = start[:HASH_BYTES], max(mirrors.serial, spot.serial + 1)
            if spot.serial > heads.get(index).spot.serial and (item := (await catalog.read_item(spot, ROW_WIDTH))[0]):
                head = head_of(index, item[HASH_BYTES:], decode_row(item[HASH_BYTES:]))
                heads.put(head.at(spot, mirrors.is_split(spot)))
                catalog.root.change = max(catalog.root.change, head.number)
    await catalog.hold_rows()
    after = b""
    while graves := await parts.graves.heads(after, END, _PAGE):
        for index, _ in graves:
            if index in heads and heads.get(index).number <= change_in(await parts.graves.find(index))[0]:
                heads.put(Head(index))
        after = graves[-1][0] + b"\0"


def marks(lost: set[bytes]) -> Meta:
    """A commit that drops the heads of lost rows must have these."""
    return {LOST + index: b"1" for index in sorted(lost)}


async def convert(parts: Parts, lost: set[bytes]) -> bool:
    """Copy a catalog of formats 2 to 4, and commit it if it was whole. Returns whether it was.

    It takes all the room that the start needs. If it cannot, it leaves the folder as it was, with half of its ballast.
    """
    volume, catalog, old = parts.volume, parts.catalog, format4.Generations(parts.volume)

    def lacking_bytes() -> int:
        return old.size * 9 // 4 - volume.disk.free_bytes() - volume.ballast_bytes // 2

    await volume.write(catalog.mirrors.remove)  # Of an earlier attempt.
    volume.ballast_floor_bytes = volume.ballast_bytes // 2
    try:
        if lacking_bytes() <= 0:
            await _copy_rows(catalog, old, lost)
            lost |= await check_rows(parts)
            if old.whole:
                await catalog.commit(catalog.root, marks(lost), [], Fit.ANYWHERE)
            if await catalog.take_working_room() or (old.whole and not lost):
                volume.ballast_floor_bytes = 0
                return old.whole
    except StoreError as error:
        if not isinstance(error.__cause__, DiskFullError):
            raise
    catalog.mirrors.remove()
    raise StoreError(
        f"free {max(1, -(-lacking_bytes() // 10**6))} MB on its disk, for this release to convert the folder"
    )


async def _copy_rows(catalog: Catalog, old: format4.Generations, lost: set[bytes]) -> None:
    async for label, frame in old.read():
        catalog.root = Root(frame.number, label.own[0], label.change)
        # A generation starts with every meta value.
        meta = (catalog.meta if label.offset else {}) | label.meta
        catalog.meta, rows = {key: value for key, value in meta.items() if value is not None}, []
        for index, raw in frame.items(label):
            if raw is None:
                lost.add(index)
            else:
                lost.discard(index)
                rows.append(_converted(index, raw) if raw else NewRow(Head(index)))
        for spot in (await catalog.write_rows(rows, Fit.ANYWHERE))[1]:
            catalog.mirrors.release(spot, ROW_WIDTH)
        catalog.mirrors.serial += 1


def _converted(index: bytes, raw: bytes) -> NewRow:
    row = decode_row(raw)
    if len(shares_in(row)) > 1:  # Releases up to 0.4.0 charged for those by another rule.
        row.charges = state_of(row).charges()
        raw = encode_row(*change_in(raw), row)
    return NewRow(head_of(index, raw, row), raw)
