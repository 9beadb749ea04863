"""What a server remembers of each file's history: a *card*, which leads to the file's list on the shelf.

Cards lie packed in memory, and are logged to two mirrors of a table. A frame of the table is written only after the
blobs that it leads to are synced, and a pack is removed only after a frame has counted it as dead. So a crash goes back
to the last `sync`. Frames are cells with spares. Beyond those, rot takes the table back further.
"""

import asyncio
import re
import struct
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import asynccontextmanager
from functools import partial
from itertools import chain
from typing import NamedTuple

import msgspec

from tenfold.format.chunks import HASH_BYTES
from tenfold.store import cells
from tenfold.store.errors import DiskFullError
from tenfold.store.numbering import gap_after
from tenfold.store.packed import END, PackedTable
from tenfold.store.shelf import Place, Shelf
from tenfold.store.volume import JOB_BYTES, Volume, unreadable

ANCHOR_BYTES = 4
_TABLE = re.compile(r"kept-table-(\d{11})-[ab]")
_FIRST_FIELDS = struct.Struct(f"<32sIIIB{ANCHOR_BYTES}s32sQQQIIBQ")
"""Those that release 0.7.0 knows. A table has the others apart, so that a server can go back to it."""
_CARD = struct.Struct(_FIRST_FIELDS.format + "QI")
_MORE_BYTES = _CARD.size - _FIRST_FIELDS.size
_DIGEST_AT = struct.calcsize(f"<32sIIIB{ANCHOR_BYTES}s32sQQQ")
_DIGEST = struct.Struct(f"<32s{_DIGEST_AT - 32}xI{_CARD.size - _DIGEST_AT - 4}x")
"""A card's file and digest."""
_SUMMED_RANGES = 256
_REVIEW = struct.Struct(f"<32s{_DIGEST_AT - 28}xI{_CARD.size - _DIGEST_AT - 8}x")
_SHARE_AT = struct.calcsize("<32sIII")
_SHARE = struct.Struct(f">H{_SHARE_AT - 2}xB{_CARD.size - _SHARE_AT - 1}x")
_SUMS = struct.Struct(f"<32xIIIx{ANCHOR_BYTES}x32sQQQ17xQ4x")
"""A card's place, and what its owner's account has of it."""
_FRAME_BYTES = 64 << 10
_SLACK_BYTES = 16 << 10
_MOST_SPARES = 4


class Card(NamedTuple):
    file: bytes
    """Its storage index."""
    pack: int
    """0 in the table stands for a card that has been removed."""
    offset: int = 0
    list_bytes: int = 0
    share: int = 0
    anchor: bytes = b""
    """The start of the id of the copy, in the store, that the file's earlier versions are laid over."""
    owner: bytes = b""
    quota_bytes: int = 0
    kept_bytes: int = 0
    guarded_bytes: int = 0
    digest: int = 0
    review_s: int = 0
    rank_bits: int = 0
    rank_us: int = 0
    """With the bits, the rank of the version that would give way first."""
    held_bytes: int = 0
    """What would be left of `kept_bytes` once all else had given way."""
    exposed_bytes: int = 0
    """What the newest held version shares with the anchor, and so could yet come to cost."""

    @property
    def place(self) -> Place:
        return Place(self.pack, self.offset, self.list_bytes)


class Account(msgspec.Struct, gc=False):
    """The sums of one member's cards."""

    quota_bytes: int = 0
    kept_bytes: int = 0
    guarded_bytes: int = 0
    held_bytes: int = 0


class _Work(NamedTuple):
    """A change of a file. Its new blobs may be in the packs that were being filled as it began, or in later ones."""

    filling: set[int]
    last: int
    ended: asyncio.Event


class _Frame(msgspec.Struct, array_like=True):
    cards: bytes
    live: dict[int, int] | None = None
    """Of the packs for which it has changed. The frames of one `sync` count only with the last, which has this."""
    more: bytes = b""
    """The cards' later fields."""

    @staticmethod
    def of(cards: bytes, live: dict[int, int] | None) -> "_Frame":
        each = [cards[at : at + _CARD.size] for at in range(0, len(cards), _CARD.size)]
        return _Frame(b"".join(one[:-_MORE_BYTES] for one in each), live, b"".join(one[-_MORE_BYTES:] for one in each))

    def whole_cards(self) -> bytes:
        size, count = _FIRST_FIELDS.size, len(self.cards) // _FIRST_FIELDS.size
        first, more = self.cards, self.more or bytes(count * _MORE_BYTES)
        return b"".join(
            first[n * size : (n + 1) * size] + more[n * _MORE_BYTES : (n + 1) * _MORE_BYTES] for n in range(count)
        )


_decode = msgspec.msgpack.Decoder(_Frame).decode


def _mirrors(generation: int) -> list[str]:
    return [f"kept-table-{generation:011}-{mirror}" for mirror in "ab"]


def _edge(start: int) -> bytes:
    """Of the indexes that start with these two bytes."""
    return start.to_bytes(2) if start < 1 << 16 else END


class Archive:
    def __init__(self, volume: Volume, names: list[str]) -> None:
        self.shelf = Shelf(volume, names)
        self.accounts: dict[bytes, Account] = {}
        self.live = Counter[int]()
        """By pack, the bytes that cards lead to."""
        self._volume = volume
        self._cards = PackedTable(HASH_BYTES, _CARD.size)
        self._digest_sums: dict[tuple[int, int], list[int]] = {}
        """Of the ranges that have been asked about."""
        self._generations = sorted({int(match[1]) for match in map(_TABLE.fullmatch, names) if match})
        self._table_bytes = 0
        self._is_begun = False
        """Each run begins a table of its own, so that none is appended to after a torn frame."""
        self._changed: dict[bytes, bytes] = {}
        self._recounted: set[int] = set()
        self._writing = asyncio.Lock()
        self._at_work: dict[bytes, _Work] = {}
        self._census: tuple[bytes, Counter[int]] | None = None

    @property
    def size(self) -> int:
        return self.shelf.size + 2 * self._table_bytes

    @property
    def owed_bytes(self) -> int:
        """About the most room that the next `sync` needs."""
        table_bytes = _stored_bytes(self._cards.size + 16 * len(self.live)) + cells.BLOCK_BYTES
        return self.shelf.buffered_bytes + 3 * table_bytes if self.shelf.size else 0

    @property
    def is_short(self) -> bool:
        """Whether cards lead to more than some pack has."""
        return any(size > self.shelf.sizes.get(pack, 0) for pack, size in self.live.items())

    # ---- Cards ----

    def card(self, index: bytes) -> Card | None:
        packed = self._cards.get(index)
        return Card(*_CARD.unpack(packed)) if packed else None

    async def cards(self, lo: int = 0, hi: int = 1 << 16, owner: bytes = b"") -> AsyncIterator[Card]:
        """Those whose indexes start with two bytes from `lo` up to `hi`, in order."""
        start, stop = _edge(lo), _edge(hi)
        while run := next(self._cards.runs(start, stop), b""):
            start = run[-_CARD.size :][:HASH_BYTES] + b"\0"
            if owner in run:
                for card in map(Card._make, _CARD.iter_unpack(run)):
                    if card.owner.startswith(owner):
                        yield card
                await self._volume.breathe()

    def due(self, now_s: int) -> list[bytes]:
        """In order, the files whose `review_s` has come."""
        found = chain.from_iterable(map(_REVIEW.iter_unpack, self._cards.runs()))
        return [index for index, review_s in found if review_s <= now_s]

    def shares(self, bits: int) -> set[tuple[int, int]]:
        """The first bits of each card's index, with its share number."""
        found = set(chain.from_iterable(map(_SHARE.iter_unpack, self._cards.runs())))
        return {(start >> 16 - bits, share) for start, share in found}

    def digest_sums(self, lo: int, hi: int) -> list[int]:
        """For each last byte of an index, the XOR of the digests in a range of `cards`. It is kept up to date."""
        if (lo, hi) not in self._digest_sums:
            if len(self._digest_sums) >= _SUMMED_RANGES:
                self._digest_sums.clear()
            sums = self._digest_sums[lo, hi] = [0] * 256
            for cards in self._cards.runs(_edge(lo), _edge(hi)):
                for index, digest in _DIGEST.iter_unpack(cards):
                    sums[index[-1]] ^= digest
        return self._digest_sums[lo, hi]

    def digests(self, lo: int, hi: int, last_bytes: Collection[int]) -> dict[bytes, int]:
        """By file, for those in that range whose indexes end in one of these bytes. No other card is unpacked."""
        is_wanted, found = bytes(byte in last_bytes for byte in range(256)), {}
        for cards in self._cards.runs(_edge(lo), _edge(hi)) if last_bytes else ():
            marks, at = cards[31 :: _CARD.size].translate(is_wanted), -1
            while (at := marks.find(1, at + 1)) >= 0:
                index, digest = _DIGEST.unpack_from(cards, at * _CARD.size)
                found[index] = digest
        return found

    @asynccontextmanager
    async def changing(self, index: bytes) -> AsyncIterator[None]:
        """Hold it from reading a file's list until its new card is `put`."""
        while index in self._at_work:
            await self._at_work[index].ended.wait()
        self._at_work[index] = _Work(self.shelf.filling, self.shelf.last, asyncio.Event())
        try:
            yield
        finally:
            self._at_work.pop(index).ended.set()

    def is_in_use(self, pack: int) -> bool:
        """Whether a change that is under way may have blobs in it that are not counted yet."""
        return any(pack > work.last or pack in work.filling for work in self._at_work.values())

    def is_changing(self, index: bytes) -> bool:
        return index in self._at_work

    async def append(self, index: bytes, data: bytes, *, is_text: bool = False) -> Place:
        if self.shelf.buffered_bytes >= JOB_BYTES:
            async with self._writing:
                await self.shelf.flush(sync=False)
        return (self.shelf.append_text if is_text else self.shelf.append)(index, data)

    def put(self, card: Card, gained: Mapping[int, int]) -> None:
        """`gained` has, by pack, how many more bytes the file uses now."""
        self._changed[card.file] = packed = _CARD.pack(*card)
        if old := self.card(card.file):
            self._count(old, -1)
        if card.pack:
            self._count(card, 1)
        self._cards.put(packed) if card.pack else self._cards.remove(card.file)
        self.live.update(gained)
        self._recounted.update(gained)
        if self._census and card.file <= self._census[0]:
            self._census[1].update(gained)

    def _count(self, card: Card, sign: int) -> None:
        for (lo, hi), sums in self._digest_sums.items():
            if lo <= card.file[0] << 8 | card.file[1] < hi:
                sums[card.file[-1]] ^= card.digest
        charges = sign * card.kept_bytes, sign * card.guarded_bytes, sign * card.held_bytes
        self._charge(card.owner, card.quota_bytes, *charges)

    def _charge(self, owner: bytes, quota_bytes: int, kept_bytes: int, guarded_bytes: int, held_bytes: int) -> None:
        account = self.accounts.get(owner) or self.accounts.setdefault(owner, Account())
        account.quota_bytes = max(account.quota_bytes, quota_bytes)
        account.kept_bytes += kept_bytes
        account.guarded_bytes += guarded_bytes
        account.held_bytes += held_bytes
        if not account.kept_bytes:
            del self.accounts[owner]

    async def recount(self, used_by: Callable[[bytes], Awaitable[Mapping[int, int] | None]]) -> None:
        """A list that has rotted leaves its blobs counted as live.

        `used_by` gives what a file uses as it returns. If it cannot tell for some file, the counts stay as they are.
        """
        live, last, is_complete = Counter[int](), b"", True
        try:
            while index := self._next_file(last):
                used = await used_by(index)
                is_complete &= used is not None
                if self._next_file(last) == index:  # Or else one has got a card in between.
                    live.update(used)
                    last, self._census = index, (index, live)
            if is_complete:
                self._recounted.update(pack for pack in (*self.live, *live) if self.live[pack] != live[pack])
                self.live = live
        finally:
            self._census = None

    def _next_file(self, after: bytes) -> bytes | None:
        return self._cards.take(after + b"\0", _CARD.size)[0][:HASH_BYTES] or None

    # ---- The table ----

    async def open(self) -> None:
        """Takes the newest table that goes with the shelf. A card whose list is gone would only keep repair away."""
        for generation in reversed(self._generations):
            batches, live, size = await self._read_table(generation)
            if any(live[pack] > 0 for pack in self.shelf.sizes):
                self.live, self._table_bytes = live, size
                self._take_cards(b"".join(batches))
                break
        self.shelf.last = max([self.shelf.last, *self.live])

    def _take_cards(self, logged: bytes) -> None:
        """The last of each file's counts. A start does this for every card, so none is unpacked whole."""
        size, sizes, kept = _CARD.size, self.shelf.sizes, []
        last = {logged[at : at + HASH_BYTES]: logged[at : at + size] for at in range(0, len(logged), size)}
        for packed in sorted(last.values()):
            pack, offset, length, owner, quota_bytes, kept_bytes, guarded_bytes, held_bytes = _SUMS.unpack(packed)
            if pack and offset + length <= sizes.get(pack, 0):
                kept.append(packed)
                self._charge(owner, quota_bytes, kept_bytes, guarded_bytes, held_bytes)
        self._cards.replace(b"", END, b"".join(kept))

    async def _read_table(self, generation: int) -> tuple[list[bytes], Counter[int], int]:
        """Its cards in order, the live bytes of each pack, and its length, as of its last whole `sync`."""
        reads = [await self._volume.try_read(name, 0, self._volume.size(name)) for name in _mirrors(generation)]
        mirrors = [data for data, _ in reads]
        at = size = count = 0
        batches, live = [], Counter[int]()
        while body := _frame_at(mirrors, generation, at):
            frame, at = _decode(body), at + _stored_bytes(len(body))
            batches.append(frame.whole_cards())
            if frame.live is not None:
                dict.update(live, frame.live)
                size, count = at, len(batches)
        beyond = [any(block + cells.BLOCK_BYTES > at for block in failed) for data, failed in reads if len(data) > at]
        if beyond and all(beyond):  # The packs that later frames lead to would pass for dead.
            raise unreadable(*_mirrors(generation))
        return batches[:count], live, size

    async def sync(self) -> None:
        """Makes every `put` so far durable, and removes the packs that are dead. Raises DiskFullError.

        On a full disk it takes ballast, if the dead packs give more back and a checkpoint would still find some.
        """
        shelf = self.shelf
        async with self._writing:
            dead = [pack for pack in shelf.sizes if self.live[pack] <= 0]
            for pack in dead:
                shelf.end_filling(pack)
            dead = [pack for pack in dead if not self.is_in_use(pack)]
            changed, self._changed, recounted, self._recounted = self._changed, {}, self._recounted, set()
            for pack in dead:
                shelf.discard_unwritten(pack)
            dead_bytes = sum(map(shelf.sizes.__getitem__, dead))
            to_free = self.owed_bytes < min(dead_bytes, self._volume.ballast_bytes * 3 // 4)
            try:
                if changed or recounted:
                    await self._write(changed.values(), recounted, to_free)
            except BaseException:
                self._changed, self._is_begun = changed | self._changed, False
                self._recounted |= recounted
                raise
            for pack in dead:
                await shelf.remove(pack)
                del self.live[pack]

    async def _write(self, cards: Iterable[bytes], packs: Iterable[int], to_free: bool) -> None:
        volume, at = self._volume, self._table_bytes
        write = volume.try_write_to_free if to_free else volume.try_write
        if not self._is_begun or at > 3 * self._cards.size + 16 * len(self.live) + _SLACK_BYTES:
            last = max(self._generations, default=0)
            self._generations.append(last + 1 + (0 if self._is_begun else gap_after(last, volume.disk)))
            cards, packs, at = self._cards.runs(), self.live, 0
        names, is_new = _mirrors(self._generations[-1]), not at
        packed, live = b"".join(cards), {pack: self.live[pack] for pack in packs}
        await self.shelf.flush(sync=True, to_free=to_free)
        step, stored = _FRAME_BYTES // _CARD.size * _CARD.size, b""
        for start in range(0, len(packed) + 1, step):
            frame = _Frame.of(packed[start : start + step], live if start + step > len(packed) else None)
            body = msgspec.msgpack.encode(frame)
            stored += cells.encode(_tag(self._generations[-1], at + len(stored)), body, spares=_spares(len(body)))
            if frame.live is None and len(stored) + 2 * _FRAME_BYTES < JOB_BYTES:  # They share a turn at the disk.
                await volume.breathe()
                continue
            try:
                for name in names:
                    await write(partial(volume.disk.write, name, at, stored))
            except DiskFullError:
                for name in names * is_new:  # Or else each try would take what little room had come free.
                    await volume.try_write(partial(volume.remove, name))
                raise
            at, stored = at + len(stored), b""
        for synced in (*names, *[None] * is_new):
            await volume.try_write(partial(volume.sync, synced))
        self._table_bytes, self._is_begun = at, True
        while len(self._generations) > 1:
            for name in _mirrors(self._generations[0]):
                await volume.try_write(partial(volume.remove, name))
            del self._generations[0]


def _tag(generation: int, at: int) -> int:
    return generation << 28 ^ at // cells.CELL_BYTES


def _spares(length: int) -> int:
    return min(-(-length // cells.PAYLOAD_BYTES), _MOST_SPARES)


def _stored_bytes(length: int) -> int:
    return cells.encoded_bytes(length, _spares(length))


def _frame_at(mirrors: list[bytes], generation: int, at: int) -> bytes | None:
    tag = _tag(generation, at)
    found = (cell for mirror in mirrors for cell in cells.scan(mirror[at : at + _FRAME_BYTES]))
    text = cells.Text(next((cell[2] for cell in found if cell and cell[0] == tag), 0))
    for mirror in mirrors:
        if text.take(mirror[at : at + _stored_bytes(text.length)], tag) and text.mend():
            return text.data()
    return None
