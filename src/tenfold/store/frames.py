"""A frame is what one sync adds to the log: an item for each of some files, under a label. Older catalogs had them too.

There are two mirrors of every frame, and each has the label twice. So when an item is lost, the label almost
surely survives to say whose it was, and the loss costs only that file.
"""

from collections.abc import Iterator

import msgspec

from tenfold.store import _cells, cells
from tenfold.store.cells import Cell, Text

_PART_BITS = 2
_LABEL, _ITEMS, _MARK = range(3)
MAX_NUMBER = 1 << 64 - _PART_BITS


class Label(msgspec.Struct, array_like=True, gc=False):
    offset: int
    """Where the frame starts in its file."""
    change: int
    """The store's change number."""
    meta: dict[bytes, bytes | None]
    own: tuple[int, ...]
    """Numbers that the log or the catalog has a use for."""
    indexes: list[bytes] = []
    sizes: list[int] = []
    spares: int = 0
    """How many spare cells the items have for each stripe."""
    own_spares: int = 0
    """The same for each copy of the label."""


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Label).decode


def encode_for_log(number: int, label: Label, items: bytes) -> bytes:
    """Cells that count wherever they lie, with no spares. The label must list the items."""
    head = _encode(label)
    head = _cells.encode(number << _PART_BITS | _LABEL, head, len(head), None)
    return head + _cells.encode(number << _PART_BITS | _ITEMS, items, len(items), None) + head


def mark(number: int) -> bytes:
    """A cell that only shows that the frames before this one were finished."""
    return _cells.encode(number << _PART_BITS | _MARK, b"", 0, None)


def tags_of(first: int, stop: int) -> range:
    """Of the cells of the frames with these numbers."""
    return range(first << _PART_BITS, stop << _PART_BITS)


def number_of(cell: Cell) -> int:
    return cell[0] >> _PART_BITS


class Frame:
    """What has been found of one frame."""

    def __init__(self, number: int) -> None:
        self.number = number
        self._texts: dict[int, Text] = {}

    def add(self, cell: Cell) -> None:
        tag, position, length, payload = cell
        part = tag % (1 << _PART_BITS)
        if part not in self._texts:
            self._texts[part] = Text(length)
        self._texts[part].cells[position] = payload

    @property
    def is_mark(self) -> bool:
        return list(self._texts) == [_MARK]

    def label(self) -> Label | None:
        text = self._texts.get(_LABEL)
        return _decode(text.data()) if text and text.mend() else None

    @property
    def whole(self) -> bool:
        return all(part in self._texts and self._texts[part].mend() for part in (_LABEL, _ITEMS))

    def mirror_bytes(self, label: Label) -> int:
        label_bytes = cells.encoded_bytes(self._texts[_LABEL].length, label.own_spares)
        return 2 * label_bytes + cells.encoded_bytes(sum(label.sizes), label.spares)

    def items(self, label: Label) -> Iterator[tuple[bytes, bytes | None]]:
        """By storage index. None for an item that is lost."""
        text = self._texts.get(_ITEMS) or Text(sum(label.sizes))
        whole, data, at = text.mend(), text.data(), 0
        for index, size in zip(label.indexes, label.sizes, strict=True):
            yield index, data[at : at + size] if whole or text.has(at, at + size) else None
            at += size
