"""Converting a catalog of formats 2 to 4, which `format4.py` reads. It goes through every row."""

from tenfold.store.catalog import Catalog, NewRow, Root
from tenfold.store.errors import DiskFullError, StoreError
from tenfold.store.files import state_of
from tenfold.store.heads import Head, head_of
from tenfold.store.legacy import format4
from tenfold.store.mirrors import ROW_WIDTH, Fit
from tenfold.store.parts import Parts
from tenfold.store.rows import change_in, decode_row, encode_row, shares_in
from tenfold.store.salvage import check_rows, marks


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
