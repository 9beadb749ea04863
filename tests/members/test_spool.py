"""A spool gives back what was put in, wherever a run falls among its files."""

import asyncio
import errno
import gc
import os
import random

import pytest

from tenfold.base.waiting import abandon
from tenfold.client.write import spool
from tenfold.format import chunks
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.net.host import Host

KEY = bytes(32)


def new_spool(host, key, folder, seed=bytes(32), base=bytes(32)):
    kept = spool.Spool(host, key, folder)
    kept.build_on(seed, base)
    return kept


async def test_a_salt_comes_again_only_with_the_same_writer_base_place_and_plaintext(tmp_path):
    async def salts(first, plaintext, **options):
        kept = new_spool(Host(), KEY, tmp_path, **options)
        slot = await kept.add(first, plaintext)
        await kept.finish()
        records = await kept.records(slot, 2, 0)
        kept.close()
        return [records[at : at + chunks.SALT_BYTES] for at in (0, chunks.RECORD_BYTES)]

    run = bytes(2 * CHUNK_BYTES)
    assert await salts(0, run) == await salts(0, run)
    found = await salts(0, run) + await salts(1, run) + await salts(0, run[:-1] + b"x")
    found += await salts(0, run, seed=b"s" * 32) + await salts(0, run, base=b"b" * 32)
    assert len(set(found)) == 10


async def test_runs_that_straddle_stripes_come_back_whole_to_early_and_late_servers(monkeypatch, tmp_path):
    monkeypatch.setattr(spool, "_STRIPE_SLOTS", 3)
    monkeypatch.setattr(spool, "_UNSTRIPED", 2)
    rng, kept, runs, first = random.Random(1), new_spool(Host(), KEY, tmp_path), [], 0
    for count in (rng.randint(1, 17) for _ in range(30)):
        plaintext = rng.randbytes(count * CHUNK_BYTES)
        runs.append((first, await kept.add(first, plaintext), count, plaintext))
        first += count
    await kept.finish()
    for shares in (0, 4, 9), (1, 2, 9):
        for first, slot, count, plaintext in runs:
            three = tuple([(share, await kept.records(slot, count, share)) for share in shares])
            assert chunks.open_records(KEY, first, three) == (plaintext, kept.leaves(slot, count))
            assert await kept.plaintext(first, slot, count) == plaintext
    kept.close()


class SteppedHost(Host):
    async def offload(self, function):
        await asyncio.sleep(0)
        return function()


@pytest.mark.parametrize("close_at", range(4))
@pytest.mark.parametrize("cancel_at", range(4))
async def test_a_spool_that_closes_under_its_senders_leaves_no_traceback(tmp_path, close_at, cancel_at):
    gc.collect()
    reported = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: reported.append(context))
    kept = new_spool(SteppedHost(), KEY, tmp_path)
    slot = await kept.add(0, bytes(CHUNK_BYTES))
    await kept.finish()
    senders = [asyncio.create_task(kept.records(slot, 1, share)) for share in range(3)]
    for turn in range(6):
        if turn == close_at:
            kept.close()
        if turn == cancel_at:
            abandon(senders)
        await asyncio.sleep(0)
    del kept, senders
    gc.collect()
    assert reported == []


async def test_closing_frees_the_disk_even_if_cancelled_work_is_still_referred_to(tmp_path):
    gc.collect()
    before = len(os.listdir("/proc/self/fd"))
    kept = new_spool(SteppedHost(), KEY, tmp_path)
    slot = await kept.add(0, bytes(CHUNK_BYTES))
    await kept.finish()
    work = [asyncio.create_task(job) for job in (kept.records(slot, 1, 0), kept.plaintext(0, slot, 1))]
    await asyncio.sleep(0)
    abandon(work)
    kept.close()
    await asyncio.wait(work)
    assert len(os.listdir("/proc/self/fd")) == before


async def test_one_that_has_filled_the_disk_gives_the_room_back_although_its_failure_is_kept(monkeypatch, tmp_path):
    def fill(file, offset, data):
        files.append(file), write(file, offset, data)
        raise OSError(errno.ENOSPC, "full")

    files, write, kept = [], spool.DiskFile.write, new_spool(Host(), KEY, tmp_path)
    monkeypatch.setattr(spool.DiskFile, "write", fill)
    with pytest.raises(OSError, match="full"):
        for first in range(0, 2048, 64):
            await kept.add(first, bytes(64 * CHUNK_BYTES))
        await kept.finish()
    kept.close()
    assert files[0].read(0, 1) == b""
