"""Several devices use one file: no edit is lost or doubled, and no read mixes versions."""

import asyncio
import contextlib
import itertools
import random

import pytest

import tenfold

MIB = 1 << 20


async def devices(stack, grid, cap, count):
    return [await (await stack.enter_async_context(tenfold.connect(grid.home))).open(cap) for _ in range(count)]


async def test_concurrent_appends_are_each_applied_once_and_in_their_own_order(shared_grid, client):
    file = await client.create()

    async def append_all(name, mine):
        for number in range(20):
            await mine.append(f"{name} {number} {'.' * 300}\n".encode())

    async with contextlib.AsyncExitStack() as stack:
        files = await devices(stack, shared_grid, file.cap, 6)
        await asyncio.gather(*(append_all(name, mine) for name, mine in enumerate(files * 2)))
    lines = [line.split() for line in (await file.read()).decode().splitlines()]
    for name in range(12):
        assert [int(line[1]) for line in lines if line[0] == str(name)] == list(range(20))


async def test_combined_appends_land_once_and_where_their_calls_say_while_servers_die(make_grid):
    async def append_until_combined(name, mine, wanted):
        for _ in range(200):
            line = b"%d %d\n" % (name, next(numbers))
            landed[line] = await mine.append(line)
            if combined() >= wanted:
                return

    def combined():
        return len(landed) - len({stat.sequence for stat in landed.values()})

    servers, landed, numbers = make_grid(), {}, itertools.count()
    cap = servers.cli("put", "-").text
    async with contextlib.AsyncExitStack() as stack:
        files = await devices(stack, servers, cap, 24)
        for harm in (lambda: None), (lambda: servers.kill(*servers.holders(cap)[:2])):
            wanted = combined() + 50
            appending = [append_until_combined(name, mine, wanted) for name, mine in enumerate(files)]
            await asyncio.gather(*appending, asyncio.to_thread(harm))
            assert combined() >= wanted
        content = await files[0].read()
    assert len(content) == sum(map(len, landed))
    assert [line for line, stat in landed.items() if not content.startswith(line, stat.offset)] == []


async def test_a_large_append_gets_through_beside_a_busy_writer(client, other):
    file = await client.create(bytes(8))
    rival, large = await other.open(file.cap), random.Random(1).randbytes(8 * MIB)
    appending = asyncio.create_task(file.append(large))
    count = 0
    while not appending.done():
        count += 1
        await rival.write(0, count.to_bytes(8))
    await appending
    assert (await file.read() == count.to_bytes(8) + large) is True


async def test_concurrent_updates_lose_no_increment(shared_grid, client):
    file = await client.create(b"0")
    async with contextlib.AsyncExitStack() as stack:
        files = await devices(stack, shared_grid, file.cap, 5)
        await asyncio.gather(*(one.update(lambda old: b"%d" % (int(old) + 1)) for one in files * 20))
    assert await file.read() == b"100"


async def test_of_rival_conditional_writes_exactly_one_is_applied(shared_grid, client):
    file = await client.create(b"-")
    async with contextlib.AsyncExitStack() as stack:
        files = await devices(stack, shared_grid, file.cap, 4)
        for _ in range(15):
            version = (await file.stat()).version
            writes = (one.write(0, bytes([number]), if_version=version) for number, one in enumerate(files))
            outcomes = await asyncio.gather(*writes, return_exceptions=True)
            (winner,) = [at for at, outcome in enumerate(outcomes) if not isinstance(outcome, tenfold.ConflictError)]
            assert isinstance(outcomes[winner], tenfold.Stat)
            assert await file.read() == bytes([winner])


async def test_a_condition_is_judged_on_the_current_version_and_not_on_a_cached_one(client, other):
    file = await client.create(b"a")
    old = await file.stat()
    new = await (await other.open(file.cap)).append(b"b")
    with pytest.raises(tenfold.ConflictError):
        await file.append(b"x", if_version=old.version)
    await file.append(b"c", if_version=new.version)
    newest = await (await other.open(file.cap)).append(b"d")
    await file.append(b"e", if_version=newest.version)
    assert await file.read() == b"abcde"


async def test_a_failing_edit_spoils_nothing_else_in_its_batch(client):
    file = await client.create()

    async def fail(draft):
        await draft.write(0, b"spoilt")
        raise KeyError

    outcomes = await asyncio.gather(file.append(b"a"), file.edit(fail), file.append(b"b"), return_exceptions=True)
    assert [type(outcome) for outcome in outcomes] == [tenfold.Stat, KeyError, tenfold.Stat]
    assert await file.read() == b"ab"


async def test_watch_sees_each_save_and_then_the_deletion(client, other):
    file = await client.create(b"a")
    async with contextlib.aclosing((await other.open(file.cap.read_cap())).watch()) as stats:
        assert await anext(stats) == await file.stat()
        for _ in range(5):
            seen, saved = await asyncio.gather(anext(stats), file.append(b"b"))
            assert seen == saved
        await file.delete()
        with pytest.raises(tenfold.NotFoundError):
            await anext(stats)
    for operation in file.read(), file.append(b"c"):
        with pytest.raises(tenfold.NotFoundError):
            await operation


async def test_follow_gives_exactly_what_rival_appenders_saved(shared_grid, client):
    file = await client.create(b"skipped")

    async def append_all(mine, letter):
        for _ in range(20):
            await mine.append(letter * 500)

    async with contextlib.AsyncExitStack() as stack:
        reader, *writers = await devices(stack, shared_grid, file.cap, 4)
        appending = asyncio.gather(*map(append_all, writers, [b"a", b"b", b"c"]))
        parts, followed = await stack.enter_async_context(contextlib.aclosing(reader.follow(7))), b""
        while len(followed) < 30_000:
            followed += await anext(parts)
        await appending
    assert followed == await file.read(7)


async def test_follow_fails_once_what_it_gave_is_cut_off(client, other):
    file = await client.create(b"a line\n")
    async with contextlib.aclosing((await other.open(file.cap)).follow()) as parts:
        assert await anext(parts) == b"a line\n"
        await file.truncate(2)
        with pytest.raises(tenfold.TenfoldError, match="cut shorter"):
            await anext(parts)


async def test_a_slow_read_finishes_with_its_version_while_the_file_is_rewritten(client, other):
    """The reader stalls for longer than servers keep a superseded version that nobody has pinned."""
    rng = random.Random(2)
    file = await client.create(old := rng.randbytes(14 * MIB))
    async with contextlib.aclosing((await other.open(file.cap)).stream()) as parts:
        first = await anext(parts)
        for _ in range(14):
            await file.write(rng.randrange(MIB), b"already handed out")
            await file.write(rng.randrange(10 * MIB, 13 * MIB), rng.randbytes(100_000))
            await asyncio.sleep(1)
        assert (first + b"".join([part async for part in parts]) == old) is True


async def test_reads_beside_a_writer_never_mix_versions_or_go_back(client, other):
    file = await client.create(bytes(3 * MIB))
    reader = await other.open(file.cap)

    async def count_up():
        for number in range(1, 150):

            async def mark(draft, number=number):
                for place in range(3):
                    await draft.write(place * MIB, bytes([number]))

            await file.edit(mark)

    writing, last = asyncio.create_task(count_up()), 0
    while last < 149:
        if writing.done():
            writing.result()
        (number,) = set((await reader.read())[::MIB])
        assert number >= last
        last = number
    await writing


async def test_a_slow_edit_gets_through_when_its_own_devices_reads_show_each_loss(client, other):
    file = await client.create(b"_")
    rival, tries = await other.open(file.cap), 0

    async def disturb():
        while True:
            await rival.write(0, b"r")
            await file.stat()
            await asyncio.sleep(0.1)

    async def slowly(draft):
        nonlocal tries
        tries += 1
        assert tries <= 4
        await asyncio.sleep(2.5)
        await draft.write(1, b"slow")

    disturbing = asyncio.create_task(disturb())
    try:
        await file.edit(slowly)
    finally:
        disturbing.cancel()
    assert await file.read(1) == b"slow"
