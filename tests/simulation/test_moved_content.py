"""What insertions cost. Bytes and requests are counted, and the only clock is the simulator's."""

import asyncio
import io

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.sections import Tag
from tests.simulation.by_hand import Hand
from tests.simulation.splicing import created, metered, opened, random_file, scatter, splice
from tests.simulation.world import simulated

CHUNK_SENT = 14_750
"""One chunk's records for ten servers."""


def table(random, rows):
    return b"".join(b"%d,2026-01-%02d,paid,%d.00\n" % (row, row % 28 + 1, random.randrange(99)) for row in range(rows))


def archive(random, members):
    """Mostly zeros."""
    return b"".join(random.randbytes(3000) + bytes(30_000) for _ in range(members))


@pytest.mark.parametrize(
    "make",
    [
        lambda random: random.randbytes(4_000_000),
        lambda random: table(random, 140_000),
        lambda random: archive(random, 120),
    ],
    ids=["noise", "table", "archive"],
)
@simulated()
async def test_three_scattered_changes_from_a_device_that_never_saw_the_file(world, make):
    content = bytearray(make(world.random))
    cap = (await created(world, content)).cap
    for turn in range(3):
        old = bytes(content)
        (
            splice(content, 3_000_000 + turn, 500, b""),
            splice(content, 1_500_000, 10, b"y" * 70),
            splice(content, 9, 0, b"x"),
        )
        writer, reader = await opened(world, cap), await opened(world, cap.read_cap())
        with metered(world, writer) as meter:
            await writer.replace(content)
        assert meter.sent < 14 * CHUNK_SENT and meter.received < len(content) / 20
        with metered(world, reader) as meter:
            assert await reader.read_like(old) == content
        assert meter.received < len(content) / 20


@simulated()
async def test_halves_that_change_places_are_not_sent(world):
    file, content = await random_file(world, 500)
    content = content[1_000_001:] + content[:1_000_001]
    with metered(world, file) as meter:
        await file.replace(content)
    assert meter.sent < 5 * CHUNK_SENT
    assert await (await opened(world, file.cap)).read() == content


@pytest.mark.parametrize("call", ["replace", "update"])
@simulated()
async def test_a_line_at_the_top_of_a_small_document(world, call):
    file, content = await random_file(world, 30, 7)
    new = b"a new first line\n" + content
    with metered(world, file) as meter:
        await (file.replace(new) if call == "replace" else file.update(lambda old: new))
    assert meter.sent < 4 * CHUNK_SENT
    assert await (await opened(world, file.cap)).read() == new


@simulated()
async def test_a_file_that_is_changed_only_in_place_or_near_its_end_stays_plain(world):
    content = bytearray(world.random.randbytes(400 * CHUNK_BYTES) + bytes(100 * CHUNK_BYTES) + b"end")
    file = await created(world, content)
    content[:CHUNK_BYTES] = content[9 * CHUNK_BYTES : 10 * CHUNK_BYTES]
    for change in (450 * CHUNK_BYTES, 1, b"1"), (len(content), 0, b"more" * 5000), (len(content) + 15_000, 0, b"in"):
        splice(content, *change)
        with metered(world, file) as meter:
            await file.replace(content)
        assert not file.header.section(Tag.EXTENTS) and meter.sent < 8 * CHUNK_SENT
    await file.splice(len(content) - 5000, 1)
    assert not file.header.section(Tag.EXTENTS) and await file.read() == content[:-5000] + content[-4999:]


@pytest.mark.parametrize("insertions", [1, 400])
@simulated()
async def test_edits_and_reads_of_a_spliced_file_keep_their_round_trips(world, insertions):
    file, content = await random_file(world, 800, 100)
    await file.splice(100, 0, bytes(300_000))
    splice(content, 100, 0, bytes(300_000))
    await scatter(world, file, content, insertions)
    assert file.depth == (insertions > 1)
    await file.read(2_000_000, 100), await file.read(len(content) - 1)
    for call in (
        lambda: file.write(2_000_010, b"in place"),
        lambda: file.splice(2_000_020, 3),
        lambda: file.append(b"x"),
    ):
        await asyncio.sleep(1)
        with metered(world, file) as meter:
            await call()
        assert meter.kinds[0] == "Write"
    reader = await opened(world, file.cap.read_cap())
    await reader.read(1_000_000, 10)
    await asyncio.sleep(5)
    with metered(world, reader) as meter:
        assert await reader.read(1_100_000, 100) == content[1_100_000:1_100_100]
    assert meter.kinds == ["Look"]


@simulated()
async def test_a_much_edited_file_is_read_with_few_more_bytes(world):
    file, content = await random_file(world, 768)
    await scatter(world, file, content, 4000)
    received = []
    for cap in file.cap, (await created(world, content)).cap:
        reader = await opened(world, cap.read_cap())
        with metered(world, reader) as meter:
            assert await reader.read() == content
        received.append(meter.received)
    assert received[0] < 1.2 * received[1]


@simulated()
async def test_a_local_copy_that_is_wrong_or_changes_costs_only_traffic(world):
    file, content = await random_file(world, 700, 5)

    class Changing(io.BytesIO):
        """After it has been searched, it is overwritten and then cut short."""

        reads = 0

        def read(self, length=-1):
            self.reads += 1
            if self.reads == 4:
                self.getbuffer()[::50_000] = bytes(len(content[::50_000]))
            elif self.reads == 6:
                self.truncate(1000)
            return super().read(length)

    for like in b"", b"short", world.random.randbytes(len(content)), content * 2, Changing(content):
        assert await file.read_like(like) == content


@simulated(converges=False)
async def test_a_file_whose_salts_hide_no_checksums(world):
    """As earlier releases made them. What follows a single change is still found, and what is sent gains checksums."""
    recorded, content = await world.device().create(), bytearray(world.random.randbytes(250 * CHUNK_BYTES))
    await asyncio.sleep(5)
    world.old_files = True  # Sealing it again for history would give it checksums.
    hand = Hand(world, recorded)
    version = hand.sign((await hand.look(hand.holders[0])).head, bytes(content))
    for server in hand.holders:
        await hand.send(version, server)

    async def sent_chunks(*changes):
        old = bytes(content)
        for change in changes:
            splice(content, *change)
        file = await opened(world, recorded.cap)
        with metered(world, file) as meter:
            await file.replace(content)
        assert await file.read_like(old) == content
        return meter.sent / CHUNK_SENT

    assert await sent_chunks((500_000, 1, b"=")) < 3
    assert await sent_chunks((100_000, 0, b"inserted")) < 4
    assert 90 < await sent_chunks((900_000, 0, b"two"), (520_000, 0, b"at once")) < 100
    assert await sent_chunks((800_000, 0, b"two"), (600_000, 0, b"more")) < 8


@simulated()
async def test_a_read_whose_chunks_lie_apart_takes_one_round_trip(world):
    file, content = await random_file(world, 300)
    await file.splice(500_000, 0, b"inserted")
    reader = await opened(world, file.cap.read_cap())
    reader.device.latency_s = 0.05
    await reader.read(0, 1)
    await asyncio.sleep(1)
    asked_at = world.clock()
    assert await reader.read(490_000, 30_008) == content[490_000:500_000] + b"inserted" + content[500_000:520_000]
    assert 0.1 < world.clock() - asked_at < 0.15
