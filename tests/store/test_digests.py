"""What the store keeps up to date, or finds in its table at once, is what a look at every file would give."""

import asyncio
import random
from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tenfold.format.statements import Claim, Notice
from tenfold.protocol.file import accept
from tenfold.protocol.file.summary import LOST, has_votes, is_settled
from tenfold.protocol.file.twins import Votes
from tenfold.protocol.wire.compare_messages import CELL_BITS, Range
from tenfold.store import digests
from tenfold.store.packed import END, PackedTable
from tenfold.store.store import PAYER_BYTES
from tests.store.machine import simulate
from tests.store.model import SHARE, ModelFile

pytestmark = pytest.mark.usefixtures("small_limits")
RANGES = Range(0, 0), Range(1, 1), Range(2, 0)


async def change(store, file, rng):
    state, kind = await store.load(file.index), rng.randrange(6)
    if state.head and state.head.deleted:
        return
    if kind < 2 or not state.copies:
        await file.edit(store, 1, runs=[(0, 1)], base=None, saved=bool(kind))
    elif kind == 2:
        await file.mark_deleted(store)
    elif kind == 3:
        store.save(file.index, replace(state, claim=Claim.sign(file.signer, rng.randrange(99, 999), bytes(8))))
    elif kind == 4:
        store.save(file.index, replace(state, votes=None if state.votes else Votes((state.copies[0].header.version,))))
    else:  # It hears of a version that it lacks.
        store.save(
            file.index, accept.with_notice(state, Notice.sign(file.signer, file._sign(1, state.floor()).version))
        )


async def digests_anew(store, where):
    cells = [await store.list_all(lo, hi, 999) for lo, hi in pairwise(where.edges(CELL_BITS))]
    return sum(map(len, cells)), [digests.digest(digests.pack(heads)) for heads in cells]


async def check_searches(store):
    heads = store.heads(b"", END, 999)
    unsettled = [index for index, summary in heads if not is_settled(summary)]
    assert store.unsettled(b"", END) == unsettled
    assert store.unsettled(b"", END, with_copies=True) == list(filter(store.shares, unsettled))
    assert store.with_votes(b"", END) == [index for index, summary in heads if has_votes(summary)]
    assert store.with_share(b"", END, SHARE) == [index for index, _ in heads if SHARE in store.shares(index)]
    assert not store.with_share(b"", END, 9)
    (sums, unread), expected = store.charges_without(b"", END, 9), Counter()
    for index in {index for index, _ in heads} - unread:
        expected.update({key[:PAYER_BYTES]: size for key, size in (await store.peek(index)).charges().items()})
    assert sums == expected


@pytest.mark.parametrize("seed", range(3))
def test_digests_and_searches_follow_changes_checkpoints_and_burials(seed, monkeypatch):
    monkeypatch.setattr(digests, "LEAST_FILES", 2)
    monkeypatch.setattr(digests, "MOST_RANGES", 2)

    async def work(store):
        rng, files = random.Random(seed), [ModelFile(number) for number in range(80)]
        store.put_meta(b"joined", b"yes")
        for _ in range(60):
            asking = asyncio.gather(*(store.digests().of(where) for where in rng.choices(RANGES, k=2)))
            for file in rng.sample(files, rng.choice([1, 3, 15])):
                await change(store, file, rng)
            await asking
            await asyncio.sleep(rng.choice([0, 0, 1, 30]))
            where = rng.choice(RANGES)
            assert await store.digests().of(where) == await digests_anew(store, where)
            await check_searches(store)
        assert len(store.heads(b"", END, 999)) < len(await store.list_all(b"", END, 999))

    async def scenario(machine):
        await machine.run(work(await machine.start()))

    simulate(scenario, seed)


def test_only_the_cells_that_have_changed_are_hashed_again(monkeypatch):
    async def work(store):
        files, hashed, plain = [ModelFile(number) for number in range(200)], [], digests.digest
        for file in files:
            await file.edit(store, 0)
        store.lost.add(files[1].index)
        await store.digests().of(Range(0, 0))
        monkeypatch.setattr(digests, "digest", lambda packed: hashed.append(packed) or plain(packed))
        await files[0].edit(store, 0)
        store.regain(files[1].index)
        await store.digests().of(Range(0, 0))
        await store.digests().of(Range(0, 0))
        assert len(hashed) == 2 and LOST not in b"".join(hashed)

    async def scenario(machine):
        await machine.run(work(await machine.start()))

    simulate(scenario)


def test_a_table_takes_many_changes_at_once_as_it_does_one_by_one():
    rng, at_once, singly = random.Random(0), PackedTable(2, 3), PackedTable(2, 3)
    for _ in range(20):
        keys = [rng.randbytes(2) for _ in range(rng.choice([1, 50, 900]))]
        changes = {key: key + rng.randbytes(1) for key in keys}
        changes |= {key: b"" for run in singly.runs(rng.randbytes(2)) for key in (run[:2], run[-3:-1])}
        at_once.update(changes)
        for key, record in changes.items():
            singly.put(record) if record else singly.remove(key)
        assert b"".join(at_once.runs()) == b"".join(singly.runs()) and len(at_once) == len(singly)
        assert list(map(at_once.get, changes)) == list(changes.values())
