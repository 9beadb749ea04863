"""Spare cells from which the lost cells of a text are worked out again. Pure.

A mirrored text is lost when any one cell is lost in every mirror, so the longer it is, the likelier that becomes.
Here its cells are dealt into *stripes* of up to eight, and each stripe gets some spares, by a Reed-Solomon code.
A stripe can then lose as many cells as it has spares, whichever they are.

Cell i of a text with w stripes is in stripe i % w, so a run of bad sectors is spread over all of them. Spares are
numbered on from the text's last cell, and are dealt out in the same way.
"""

from collections.abc import Iterable
from functools import cache

STRIPE_CELLS = 8
_POLYNOMIAL = 0x11D


def stripes(cells: int) -> int:
    return -(-cells // STRIPE_CELLS)


@cache
def _times(factor: int) -> bytes:
    """Each byte's product with a factor in GF(256), as a table for `bytes.translate`."""
    table = [0]
    for _ in range(8):
        table += [product ^ factor for product in table]
        factor = factor << 1 ^ (_POLYNOMIAL if factor & 0x80 else 0)
    return bytes(table)


def _inverse(factor: int) -> int:
    return _times(factor).index(1)


@cache
def _factors(spare: int) -> bytes:
    """A row of a Cauchy matrix, scaled so that the first spare is the plain XOR of its stripe."""
    return bytes(_times(STRIPE_CELLS ^ at)[_inverse(STRIPE_CELLS + spare ^ at)] for at in range(STRIPE_CELLS))


def _sum(terms: Iterable[tuple[int, bytes]], length: int) -> bytes:
    total = 0
    for factor, data in terms:
        total ^= int.from_bytes(data if factor == 1 else data.translate(_times(factor)), "little")
    return total.to_bytes(length, "little")


def spares_of(data: bytes, cell_bytes: int, spares: int) -> bytes:
    """That many spares for each stripe of a text, one after another."""
    length = stripes(-(-len(data) // cell_bytes)) * cell_bytes
    columns = [data[at * length : (at + 1) * length] for at in range(STRIPE_CELLS)]
    return b"".join([_sum(zip(_factors(spare), columns, strict=True), length) for spare in range(spares)])


def mend(cells: dict[int, bytes], count: int) -> None:
    """Add whichever of the first `count` cells can be worked out from the others."""
    width = stripes(count)
    for stripe in {position % width for position in range(count) if position not in cells}:
        own = list(enumerate(range(stripe, count, width)))
        lost = [(at, position) for at, position in own if position not in cells]
        # One equation for each spare: the lost cells' factors, and then what those cells must add up to.
        rows = []
        for spare in range(STRIPE_CELLS):
            if total := cells.get(count + spare * width + stripe):
                known = [(_factors(spare)[at], cells[position]) for at, position in own if position in cells]
                rows.append(bytes(_factors(spare)[at] for at, _ in lost) + _sum([(1, total), *known], len(total)))
        if len(rows) >= len(lost):
            for (_, position), row in zip(lost, _solve(rows[: len(lost)]), strict=True):
                cells[position] = row[len(lost) :]


def _solve(rows: list[bytes]) -> list[bytes]:
    """Gauss-Jordan elimination. Every square part of a Cauchy matrix can be inverted, so no pivot is zero."""
    for at in range(len(rows)):
        pivot = rows[at].translate(_times(_inverse(rows[at][at])))
        rows = [_sum([(1, row), (row[at], pivot)], len(row)) for row in rows]
        rows[at] = pivot
    return rows
