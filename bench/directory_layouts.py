"""Three ways to lay a directory out in a file, counted in chunks. Run as `python -m bench.directory_layouts`."""

import asyncio
import hashlib
import random
import statistics

import msgspec

from tenfold.client.directory.btree import BTree
from tenfold.format.chunks import CHUNK_BYTES

SLOT_BYTES = 2 * CHUNK_BYTES


class Counted:
    """A file that counts dependent reads, and the chunks whose bytes really change."""

    def __init__(self):
        self.data, self.reads, self.chunks_read, self.changed = bytearray(), 0, 0, set()

    size = property(lambda self: len(self.data))

    async def read(self, offset, length):
        part = bytes(self.data[offset : offset + length])
        self.reads += 1
        self.chunks_read += -(-len(part) // CHUNK_BYTES)
        return part

    async def write(self, offset, data):
        self.data += bytes(max(0, offset + len(data) - self.size))
        for at in range(0, len(data), CHUNK_BYTES):
            if not self.data.startswith(part := data[at : at + CHUNK_BYTES], offset + at):
                self.data[offset + at : offset + at + len(part)] = part
                self.changed.add((offset + at) // CHUNK_BYTES)

    async def truncate(self, size):
        del self.data[size:]


async def flat(file, items):
    old = msgspec.msgpack.decode(await file.read(0, file.size)) if file.size else {}
    await file.write(0, msgspec.msgpack.encode(old | dict(items), order="sorted"))


async def btree(file, items):
    tree = BTree(file)
    for key, value in items:
        await tree.set(key, value)
    await tree.flush(file)


def bucket_of(key, buckets):
    number = int.from_bytes(hashlib.sha256(key.encode()).digest()[:4]) % (2 << (buckets.bit_length() - 1))
    return number if number < buckets else number - (1 << (buckets.bit_length() - 1))


async def linear(file, items):
    """The file's size gives the number of buckets. A bucket's second chunk is a hole until it overflows."""

    async def load(number):
        raw = await file.read(number * SLOT_BYTES, SLOT_BYTES)
        return msgspec.msgpack.decode(raw[2 : 2 + int.from_bytes(raw[:2])]) if raw else {}

    for key, value in items:
        buckets = file.size // SLOT_BYTES or 1
        held = {(home := bucket_of(key, buckets)): await load(home) | {key: value}}
        room = CHUNK_BYTES
        while max(len(msgspec.msgpack.encode(bucket)) for bucket in held.values()) + 2 > room:
            split = buckets - (1 << (buckets.bit_length() - 1))
            mixed = held.get(split) or await load(split)
            for half in (split, buckets):
                held[half] = {k: v for k, v in mixed.items() if bucket_of(k, buckets + 1) == half}
            buckets, room = buckets + 1, SLOT_BYTES
        for number, bucket in held.items():
            raw = msgspec.msgpack.encode(bucket)
            await file.write(number * SLOT_BYTES, (len(raw).to_bytes(2) + raw).ljust(SLOT_BYTES, b"\0"))


async def main():
    for name_bytes in (20, 200):
        for layout, adds in ((flat, 30), (linear, 50_000), (btree, 50_000)):
            rng, file = random.Random(0), Counted()
            items = [(rng.randbytes(name_bytes // 2).hex(), rng.randbytes(124)) for _ in range(100_000)]
            await layout(file, items[:-adds])
            rows = []
            for item in items[-adds:]:
                file.reads, file.chunks_read, file.changed = 0, 0, set()
                await layout(file, [item])
                rows.append((file.reads, file.chunks_read, len(file.changed)))
            used = sum(any(file.data[at : at + 64]) for at in range(0, file.size, CHUNK_BYTES))
            costs = [f"{statistics.mean(column):.2f} (at most {max(column)})" for column in zip(*rows, strict=True)]
            print(f"{name_bytes}-byte names, {layout.__name__}: reads, chunks read, chunks written:", *costs, end="; ")
            print(f"{file.size / 1e6:.1f} MB long, {used * CHUNK_BYTES / 1e6:.1f} MB without holes")


asyncio.run(main())
