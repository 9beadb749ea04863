"""The slow ways to open a catalog after damage, which go through every row.

Each leaves the table of heads and the sums right in memory, for the next commit to record.
"""

from collections import Counter

from tenfold.format.chunks import HASH_BYTES
from tenfold.store.catalog import STEP_BLOCKS, Meta
from tenfold.store.heads import Head, head_of
from tenfold.store.mirrors import ROW_WIDTH
from tenfold.store.packed import END
from tenfold.store.parts import LOST, Parts
from tenfold.store.rows import change_in, decode_row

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
