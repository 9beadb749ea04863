"""Inserted and removed bytes, against a bytearray."""

import asyncio
import io

import pytest

import tenfold
from tenfold.client.api.salvage import salvaged
from tenfold.client.write.placing import MAX_SPACE
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES, chunk_count
from tenfold.format.sections import Tag
from tenfold.protocol.file.accounting import file_bytes
from tenfold.protocol.wire.messages import Fetch, Stored
from tests.operations.test_quotas import MEMBER, set_quota
from tests.simulation.splicing import created, metered, opened, random_file, scatter, splice
from tests.simulation.test_rotten_files import rot
from tests.simulation.world import simulated


def some_length(random):
    return random.choice([0, 1, random.randrange(200), random.randrange(9000), CHUNK_BYTES, random.randrange(70_000)])


def some_offset(random, size):
    offset = random.randrange(size + 1)
    return random.choice(
        [offset, offset, offset, offset - offset % CHUNK_BYTES, 0, size, size + random.randrange(9000)]
    )


def some_data(random):
    length = some_length(random)
    return bytes(length) if random.random() < 0.2 else random.randbytes(length)


def rewritten(random, content):
    """As a program would save it: with changes, and now and then a part moved or repeated."""
    new = bytearray(content)
    for _ in range(random.randrange(5)):
        start = some_offset(random, len(new))
        data = new[start : start + some_length(random)] if random.random() < 0.3 else some_data(random)
        splice(new, start, some_length(random), b"")
        splice(new, random.choice([start, some_offset(random, len(new))]), 0, data)
    return bytes(new)


async def change_in_place(random, target, content):
    """On a file or a draft."""
    offset, length, data = some_offset(random, len(content)), some_length(random), some_data(random)
    kind = random.choice(["splice"] * 5 + ["write", "append", "truncate"])
    if kind == "splice":
        await target.splice(offset, length, data)
        splice(content, offset, length, data)
    elif kind == "truncate":
        size = max(0, len(content) + random.choice([-length, length]))
        await target.truncate(size)
        content[:] = content[:size].ljust(size, b"\0")
    else:
        offset = len(content) if kind == "append" else offset
        await target.write(offset, data)
        splice(content, offset, len(data), data)


async def change_somehow(random, file, content):
    kind = random.random()
    if kind < 0.2:
        content[:] = new = rewritten(random, content)
        await file.replace(random.choice([new, io.BytesIO(new)]))
    elif kind < 0.25:
        content[:] = new = rewritten(random, content)
        await file.update(lambda old: new)
    elif kind < 0.4:
        before, seed = bytes(content), random.random()

        async def apply(draft):
            own, content[:], matches = type(random)(seed), before, []
            for _ in range(20):
                await change_in_place(own, draft, content)
                offset, length = some_offset(own, len(content)), some_length(own)
                matches.append(await draft.read(offset, length) == content[offset : offset + length])
            return matches

        # It may run first on a base that is out of date. Only the run that was saved counts.
        assert await file.edit(apply) == [True] * 20
    else:
        await change_in_place(random, file, content)


async def stored_plaintext(file):
    """All that a read cap opens: every chunk of the current version, whether or not the table names it."""

    async def read():
        async with file.file.snapshot() as snapshot:
            return b"".join([await snapshot.chunks(at, 1) for at in range(snapshot.header.chunks)])

    return await file.device.run(read())


@pytest.mark.parametrize("chunks", [0, 12, 60, 400])
@simulated(seeds=range(2))
async def test_random_changes_from_two_devices(world, chunks):
    random = world.random
    first, content = await random_file(world, chunks, 100)
    files, tables = [first, await opened(world, first.cap)], 0
    for _ in range(60):
        before = bytes(content)
        await change_somehow(random, random.choice(files), content)
        reader, offset, length = random.choice(files), some_offset(random, len(content)), some_length(random)
        assert await reader.read(offset, length) == content[offset : offset + length]
        assert (await reader.stat()).size == len(content)
        assert reader.header.chunks <= MAX_SPACE * chunk_count(len(content))
        tables += bool(reader.header.section(Tag.EXTENTS))
        if random.random() < 0.2:
            assert await reader.read_like(before) == content
    assert tables > 10
    assert await (await opened(world, first.cap.read_cap())).read() == content
    assert (await (await opened(world, first.cap.verify_cap())).stat()).size == len(content)


@simulated()
async def test_at_a_full_quota_bytes_can_still_be_removed(world):
    """The table of extents outgrows the header, and takes chunks."""
    file, content = await random_file(world, 1000)
    await asyncio.sleep(1)
    await set_quota(world, file_bytes(world.servers[0].server.store.usage(MEMBER)))
    with pytest.raises(tenfold.RefusedError, match="quota"):
        await file.append(b"x")
    for _ in range(100):
        offset = world.random.randrange(len(content) - 9)
        await file.splice(offset, 9)
        splice(content, offset, 9, b"")
    assert file.depth == 1 and await file.read() == content


@simulated()
async def test_a_table_grows_into_pages_and_shrinks_out_of_them(world):
    file, content = await random_file(world, 1200)
    await scatter(world, file, content, 1500)
    assert file.depth == 1 and len(file.file.latest.layout.root) > 2
    other = await opened(world, file.cap)
    for _ in range(25):
        await change_somehow(world.random, world.random.choice([file, other]), content)
    assert await (await opened(world, file.cap)).read() == content
    await file.truncate(10_000)
    assert not file.header.section(Tag.EXTENTS) and await other.read() == content[:10_000]


@simulated(seeds=range(3))
async def test_racing_insertions_each_take_effect_once(world):
    file, content = await random_file(world, 100)
    files = [file, await opened(world, file.cap), await opened(world, file.cap)]
    rows = [b"<row %02d>" % number for number in range(30)]
    await asyncio.gather(*(files[at % 3].splice(5000, 0, row) for at, row in enumerate(rows)))
    now = await file.read()
    inserted = now[5000 : 5000 + 8 * len(rows)]
    assert now == content[:5000] + inserted + content[5000:]
    assert sorted(inserted[at : at + 8] for at in range(0, len(inserted), 8)) == rows


@pytest.mark.parametrize("length", [100, 1_500_000])
@simulated()
async def test_an_insertion_whose_confirmations_are_lost_takes_effect_once(world, length):
    file, content = await random_file(world, 100)
    data = world.random.randbytes(length)
    lost = world.hold(Stored, targets=[file.device])
    saving = file.splice(7000, 20, data)
    await world.until(lambda: len(lost.caught) >= 10)
    await (await opened(world, file.cap)).append(b"tail")
    lost.lift()
    await saving
    assert await file.read() == content[:7000] + data + content[7020:] + b"tail"


@simulated()
async def test_an_edit_that_fails_leaves_no_trace_of_its_splices(world):
    file, content = await random_file(world, 100)

    async def fail(draft):
        await draft.splice(9000, 50_000, b"never")
        raise KeyError

    results = await asyncio.gather(
        file.write(0, b"0"),
        file.splice(5, 0, b"a"),
        file.edit(fail),
        file.splice(70_000, 9, b""),
        return_exceptions=True,
    )
    assert isinstance(results[2], KeyError)
    splice(content, 0, 1, b"0"), splice(content, 5, 0, b"a"), splice(content, 70_000, 9, b"")
    assert await (await opened(world, file.cap)).read() == content


@simulated()
async def test_removed_text_is_in_no_chunk(world):
    content = bytearray(world.random.randbytes(300 * CHUNK_BYTES))
    secrets = {100: 40, 50_000: 20_000, 400_000: CHUNK_BYTES, 700_000: 30, len(content) - 2000: 2000}
    for offset, length in secrets.items():
        content[offset : offset + length] = (b"secret" * length)[:length]
    file = await created(world, content)
    for turn, (offset, length) in enumerate(sorted(secrets.items(), reverse=True)):
        splice(content, offset, length, b"")
        await (file.splice(offset, length) if turn % 2 else file.replace(content))
    reader = await opened(world, file.cap.read_cap())
    assert await reader.read() == content and reader.header.section(Tag.EXTENTS)
    assert b"secret" not in await stored_plaintext(reader)


@simulated()
async def test_a_large_removal_gives_the_space_back(world):
    file, content = await random_file(world, 600)
    await file.splice(1000, 300 * CHUNK_BYTES)
    splice(content, 1000, 300 * CHUNK_BYTES, b"")
    assert file.header.chunks == 300 and await file.read() == content
    del content[5000 : 5001 + 90 * CHUNK_BYTES]
    with metered(world, file) as meter:
        await file.replace(content)
    assert file.header.chunks <= MAX_SPACE * 210 and await file.read() == content
    assert meter.sent < 60 * 15_000
    await file.splice(0, len(content))
    assert (file.header.size, file.header.chunks, file.header.section(Tag.EXTENTS)) == (0, 0, b"")


@simulated()
async def test_hundreds_of_removals_in_one_version(world):
    file, content = await random_file(world, 3000)

    async def apply(draft):
        for chunk in reversed(range(5, 3000, 10)):
            await draft.splice(chunk * CHUNK_BYTES, CHUNK_BYTES)

    await file.edit(apply)
    for chunk in reversed(range(5, 3000, 10)):
        splice(content, chunk * CHUNK_BYTES, CHUNK_BYTES, b"")
    assert file.header.section(Tag.EXTENTS) and await (await opened(world, file.cap)).read() == content


@simulated()
async def test_watching_following_and_snapshots(world):
    file, content = await random_file(world, 100)
    await file.splice(10, 0, b"first")
    splice(content, 10, 0, b"first")
    reader = await opened(world, file.cap.read_cap())

    async def watch():
        async with reader.file.snapshot() as snapshot:
            following, versions = reader.file.follow(len(content) - 5), reader.file.watch()
            assert await anext(following) == content[-5:] and (await anext(versions)).size == len(content)
            await file.append(b"x" * 5000)
            assert await anext(following) == b"x" * 5000
            stat = await file.splice(0, 100)
            while await anext(versions) != stat:
                pass
            assert b"".join([part async for part in snapshot.stream(3)]) == content[3:]
            await following.aclose(), await versions.aclose()

    await reader.device.run(watch())


@simulated(converges=False)
async def test_a_spliced_file_is_salvaged_from_three_servers(world):
    file, content = await random_file(world, 300)
    await scatter(world, file, content, 60)
    await asyncio.sleep(5)
    for server in world.servers[3:]:
        server.kill()
    device = world.device()

    async def salvage():
        return await (await (await salvaged(device.grid, str(file.cap))).open()).read()

    assert await device.run(salvage()) == content


@simulated()
async def test_bad_arguments_change_nothing(world):
    file = await created(world, b"content")
    stat = await file.stat()
    for arguments in (
        (-1, 0, b""),
        (0, -1, b""),
        (0, None, b""),
        (0.5, 0, b""),
        (0, 0, "text"),
        (MAX_FILE_BYTES, 0, b"x"),
    ):
        with pytest.raises(tenfold.BadInputError):
            await file.splice(*arguments)
    with pytest.raises(tenfold.RefusedError):
        await (await opened(world, file.cap.read_cap())).splice(0, 1)
    with pytest.raises(tenfold.ConflictError):
        await file.splice(0, 1, if_version="0" * 64)
    assert await file.stat() == stat
    await file.truncate(MAX_FILE_BYTES)
    with pytest.raises(tenfold.BadInputError):
        await file.splice(0, 0, b"x")


@simulated()
async def test_sections_of_a_later_release(world):
    """An optional one is carried along. One that changes what a version means stops reads and edits."""
    file, content = await random_file(world, 20)

    def add(tag):
        async def apply(draft):
            draft.sections[tag] = b"later"

        return file.edit(apply)

    await add(200)
    assert file.header.plain
    other = await opened(world, file.cap)
    await other.splice(5, 0, b"new")
    assert other.header.section(200) == b"later"
    assert await file.read() == content[:5] + b"new" + content[5:]
    await add(100)
    for call in other.read, lambda: other.append(b"x"):
        with pytest.raises(tenfold.RefusedError, match="newer release"):
            await call()


@simulated()
async def test_a_file_with_a_bad_table_says_so_and_can_be_replaced(world):
    file, content = await random_file(world, 50)

    async def spoil(draft):
        draft.sections[Tag.EXTENTS] = b"not sealed by anyone" * 3

    await file.edit(spoil)
    with pytest.raises(tenfold.TenfoldError, match="table of extents"):
        await file.read()
    await file.replace(content[::-1])
    assert await file.read() == content[::-1]


@simulated(converges=False)
async def test_a_member_over_quota_can_remove_bytes_but_not_insert_them(world):
    file, content = await random_file(world, 200)
    await set_quota(world, 150 * CHUNK_BYTES)
    with pytest.raises(tenfold.RefusedError, match="quota"):
        await file.splice(5000, 0, b"more")
    await file.splice(5000, 10)
    await file.splice(5000, 100 * CHUNK_BYTES)
    await asyncio.sleep(30)
    await file.splice(5000, 0, b"more")
    assert await file.read() == content[:5000] + b"more" + content[5010 + 100 * CHUNK_BYTES :]


async def assert_whole_everywhere(world, file):
    await asyncio.sleep(60)
    for server in world.servers:
        copy = (await server.state(file.cap.index)).copies[-1]
        assert copy.header == file.header and not copy.missing and await server.is_intact(copy)


@simulated(converges=False)
async def test_servers_that_were_away_or_lost_their_disks_get_a_spliced_file_back(world):
    file, content = await random_file(world, 600)
    for server in world.servers[:3]:
        server.kill()
    await scatter(world, file, content, 100)
    await file.splice(1_000_000, 200_000)
    world.servers[0].wipe()
    for server in world.servers[:3]:
        server.start()
    await assert_whole_everywhere(world, file)
    for server in world.servers[4:]:
        server.kill()
    assert await (await opened(world, file.cap)).read() == content[:1_000_000] + content[1_200_000:]


@pytest.mark.parametrize("method", ["revive", "replace"])
@pytest.mark.parametrize("lost", ["a page", "the first bytes", "the last bytes"])
@simulated(converges=False)
async def test_a_spliced_file_that_has_rotted_is_saved_anew(world, method, lost):
    file, content = await random_file(world, 300)
    await file.splice(0, 0, moved := bytes(content[-40_000:]))
    content[:0] = moved
    await scatter(world, file, content, 60)
    await asyncio.sleep(10)
    places = await file.device.run(file.file.latest.places(0, len(content)))
    chunks = {"the first bytes": places[0].start // CHUNK_BYTES, "the last bytes": places[-1].start // CHUNK_BYTES}
    await rot(world, file, world.servers, chunks.get(lost, file.file.latest.layout.root[0].chunk))
    other = await opened(world, file.cap)
    with pytest.raises(tenfold.UnavailableError, match="tenfold revive"):
        await other.read()
    assert await getattr(other, method)(content)
    assert await (await opened(world, file.cap)).read() == content
    await assert_whole_everywhere(world, other)


@simulated()
async def test_calls_on_one_draft_that_run_at_once_take_effect_in_order(world):
    file, content = await random_file(world, 300)
    await scatter(world, file, content, 60)
    changes = [(len(content) + 9000, 3, b"far"), (len(content), 4, b"near"), (500_000, 0, b"in"), (900, 5000, b"")]

    async def apply(draft):
        writes = [draft.write(offset, data) for offset, _, data in changes[:2]]
        await asyncio.gather(*writes, *(draft.splice(*change) for change in changes[2:]))

    await (await opened(world, file.cap)).edit(apply)
    for change in changes:
        splice(content, *change)
    assert await file.read() == content


@simulated()
async def test_a_splice_that_an_edit_gives_up_on_changes_nothing(world):
    file, content = await random_file(world, 300)
    other = await opened(world, file.cap)
    unanswered = world.hold(Fetch, sources=[other.device])

    async def apply(draft):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(draft.splice(500_000, 0, b"never"), 0.5)
        unanswered.lift()
        await draft.write(0, b"!")

    await other.edit(apply)
    assert await file.read() == b"!" + content[1:]


@simulated(seeds=range(2), converges=False)
async def test_random_changes_while_packets_are_lost_and_servers_restart(world):
    random = world.random
    first, content = await random_file(world, 300)
    await scatter(world, first, content, 60)
    files = [first, await opened(world, first.cap)]
    world.network.loss, world.network.resets = 0.02, 0.005

    async def restart():
        while True:
            await asyncio.sleep(random.uniform(0, 0.3))
            (server := random.choice(world.servers)).kill(power=True)
            await asyncio.sleep(random.uniform(0, 0.3))
            server.start()
            await world.until(lambda server=server: server.server and server.server.membership.ready)

    restarting = asyncio.create_task(restart())
    for _ in range(40):
        await change_somehow(random, random.choice(files), content)
        await asyncio.sleep(0.1)
    restarting.cancel()
    assert await (await opened(world, first.cap)).read() == content


@simulated(converges=False)
async def test_an_insertion_may_bring_a_file_to_the_largest_size(world):
    file = await created(world, b"abc")
    await file.truncate(1 << 32)
    await file.splice(1, 1)
    assert (await file.splice(1, 0, b"Q")).size == 1 << 32
    assert await file.read(0, 3) == b"aQc"
