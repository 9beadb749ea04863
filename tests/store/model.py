"""Files as plain dictionaries, and the deltas that make a store agree with them."""

import random
from collections import defaultdict
from typing import NamedTuple

from tenfold.format import chunks as coding
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role, make_deed
from tenfold.format.statements import NO_VERSION, Header, Notice
from tenfold.format.tree import EMPTY, around, height, merge, subtract
from tenfold.format.validate import Change
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.store.store import Delta, Run
from tests.format import reference

COOPERATIVE = Signer(b"c" * 32)
MEMBER = Signer(b"m" * 32)
DEED = make_deed(MEMBER, Pass.issue(COOPERATIVE, Role.MEMBER, MEMBER.key), bytes(32))
SHARE = 4
HOLE = bytes(RECORD_BYTES), EMPTY


class Content(NamedTuple):
    header: Header
    chunks: dict
    """(record, leaf) by chunk number, without holes."""

    def hashes(self):
        return hashes_of(self.chunks, self.header.chunks)


def hashes_of(content, chunks):
    """Every node of the tree."""
    row = {at: leaf for at, (_, leaf) in content.items()}
    hashes = defaultdict(lambda: EMPTY)
    for level in range(height(chunks) + 1):
        hashes.update(((level, at), hashed) for at, hashed in row.items())
        pairs = {at >> 1 for at in row}
        row = {at: reference.node([row.get(2 * at + side, EMPTY) for side in (0, 1)], 1, 0) for at in pairs}
    return hashes


class Nowhere:
    """In place of a store, for the versions that the real one is to miss."""

    def __init__(self):
        self.state = FileState()

    async def load(self, index):
        return self.state

    def save(self, index, state, delta):
        self.state = state

    async def stage(self, first, records, leaves):
        pass

    async def sync_staged(self, extents):
        pass

    def release(self, extents):
        pass


class ModelFile:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.signer = Signer(self.random.randbytes(32))
        self.sequence = 0
        self.versions = {}
        self.head = None
        self.index = self._sign(0, NO_VERSION).index

    def _sign(self, chunks, saved, root=EMPTY, deleted=False):
        self.sequence += 1
        fields = {"size": chunks * CHUNK_BYTES, "root": root, "deed": DEED, "session": bytes(8), "saved": saved}
        return Header.sign(self.signer, sequence=self.sequence, deleted=deleted, **fields)

    async def edit(self, store, chunks, *, runs=(), staged=(), holes=(), base=..., saved=True, synced=None):
        """Save a version with random data in these spans. `saved` lets the store drop those before its base."""
        base = self.head if base is ... else base
        content = {at: chunk for at, chunk in (base.chunks if base else {}).items() if at < chunks}
        for first, count in holes:
            content = {at: chunk for at, chunk in content.items() if not first <= at < first + count}
        runs = merge(runs)
        staged = subtract(merge(staged), runs)
        old_chunks = min(chunks, base.header.chunks if base else 0)
        holes = subtract(merge([*holes, (old_chunks, chunks - old_chunks)]), merge([*runs, *staged]))
        extents = []
        try:
            for span in staged:
                run = self._fill(content, *span)
                extents.append(await store.stage(run.first, run.records, run.leaves))
            if extents and (self.sequence % 4 if synced is None else synced):
                await store.sync_staged(extents)
            new_runs = [self._fill(content, *span) for span in runs]
            state = await store.load(self.index)
            hashes = hashes_of(content, chunks)
            root = hashes[height(chunks), 0]
            header = self._sign(chunks, state.head.version if saved and state.head else NO_VERSION, root)
            change = Change(base.header.chunks if base else 0, chunks, [*runs, *staged], holes)
            kept = {node: hashes[node] for node in change.kept}
            state = accept.with_copy(state, Copy(header, SHARE, sum(count for _, count in (*runs, *staged))))
            delta = Delta(header.id, SHARE, chunks, base.header.id if base else None, new_runs, extents, holes, kept)
            store.save(self.index, state, delta)
        finally:
            store.release(extents)
        self.head = self.versions[header.id] = Content(header, content)
        return state

    async def refill(self, store):
        """Send some of the head's records again, as repair does for damaged ones."""
        chunks = sorted(self.head.chunks)
        return await self.fill(store, [(at, 1) for at in self.random.sample(chunks, min(3, len(chunks)))])

    async def fill(self, store, spans, base=..., grafts=()):
        """Give a store these chunks of the head, and only hashes for the rest."""
        (header, chunks), hashes, spans = self.head, self.head.hashes(), merge(spans)
        pieces = [zip(*(chunks[at] for at in range(first, first + count)), strict=True) for first, count in spans]
        runs = [Run(first, *map(b"".join, piece)) for (first, _), piece in zip(spans, pieces, strict=True)]
        nodes = [node for _, node in grafts] or around(spans, header.chunks)
        state = accept.with_copy(await store.load(self.index), Copy(header, SHARE, 0))
        base, kept = header.id if base is ... else base, {node: hashes[node] for node in nodes}
        store.save(self.index, state, Delta(header.id, SHARE, header.chunks, base, runs, kept=kept, grafts=grafts))
        return state

    async def delete(self, store):
        await self.edit(store, 0, base=None)
        return await self.edit(store, 0)

    async def mark_deleted(self, store):
        """As a member does it: a last header, and a notice of that."""
        header = self._sign(0, NO_VERSION, deleted=True)
        state = accept.with_copy(await store.load(self.index), Copy(header, SHARE, 0))
        state = accept.with_notice(state, Notice.sign(self.signer, header.version))
        store.save(self.index, state, Delta(header.id, SHARE, 0, None))
        return state

    def _fill(self, content, first, count):
        for at in range(first, first + count):
            record = self.random.randbytes(RECORD_BYTES)
            content[at] = record, coding.leaves(record, SHARE)
        records, leaves = zip(*(content[at] for at in range(first, first + count)), strict=True)
        return Run(first, b"".join(records), b"".join(leaves))

    async def check(self, store, version_id):
        """The store's copy has the model's records and hashes, at and around every chunk that is not a hole."""
        content = self.versions[version_id]
        last = max(0, content.header.chunks - 1)
        spans = merge([(0, 1), (last, 2), *((max(0, at - 1), 3) for at in content.chunks)])
        for first, count in spans:
            count = min(count, (1 << 20) - first)
            expected = b"".join(content.chunks.get(at, HOLE)[0] for at in range(first, first + count))
            if await store.read(self.index, version_id, SHARE, first, count) != expected:
                raise WrongRecords(f"chunks {first} to {first + count}")
        at = self.random.choice([last, *content.chunks])
        if content.header.chunks:
            first = max(0, at - len(content.chunks) % 40)
            count, hashes = min(1 + at % 70, last + 1 - first), content.hashes()
            _, proof = await store.read_with_proof(self.index, version_id, SHARE, first, count)
            assert proof == b"".join(hashes[node] for node in around([(first, count)], last + 1))
        top = height(content.header.chunks)
        nodes = [(level, at >> level) for level in (0, min(5, top), top, self.random.randint(0, top))]
        assert await store.nodes(self.index, version_id, SHARE, nodes) == list(map(content.hashes().__getitem__, nodes))


class WrongRecords(AssertionError):
    """Allowed only after rot: records carry no checksum in the store, because the server validates them."""
