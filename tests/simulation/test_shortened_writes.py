"""A write leaves out what the one before it has said, and the holder gets it whole all the same."""

import asyncio
import random

from tenfold.net import shortening
from tenfold.net.answer import Shelf
from tenfold.net.packets import UNIT_BYTES
from tests.simulation.world import simulated


def note_restored(world):
    """The length of each shortened request that reaches a server, and whether that could restore it."""
    noted, restore = [], shortening.restore

    def noting(body, take_text):
        restored = restore(body, take_text)
        noted.append((len(body), bool(restored)))
        return restored

    world.patches.callback(setattr, shortening, "restore", restore)
    shortening.restore = noting
    return noted


async def edited_file(world):
    file = await world.device().create(world.random.randbytes(1 << 20))
    await file.write(5000, b"first")
    await asyncio.sleep(2)
    return file


@simulated(packets=True)
async def test_a_small_edit_after_another_is_two_datagrams_to_each_holder(world):
    file, noted = await edited_file(world), note_restored(world)
    for offset in 5100, 9000, 900_000:
        await file.write(offset, b"x" * 100)
        await asyncio.sleep(2)
    assert len(noted) == 30 and all(is_whole and length <= 2 * UNIT_BYTES for length, is_whole in noted)
    assert noted[0][0] < 2100


@simulated(packets=True)
async def test_holders_that_have_dropped_the_earlier_text_get_the_whole_write(world):
    file, noted = await edited_file(world), note_restored(world)
    for server in world.servers:
        shelf: Shelf = server.host.listener._shelves[0].texts
        shelf.put("others' texts", 1 << 30, lambda: None)
    versions = len(world.headers)
    await file.append(b"second")
    await asyncio.sleep(0.1)
    assert [is_whole for _, is_whole in noted] == [False] * 10 and len(world.headers) == versions + 1
    assert {state.head.size for state in (await world.states(file.cap.index)).values()} == {(1 << 20) + 6}
    assert not any(link.backlog or link._owed or link._waiting_bytes for link in file.device.grid.peers._links.values())


@simulated(packets=True)
async def test_a_shortened_write_is_repeated_whole_to_holders_that_have_restarted(world):
    file = await edited_file(world)
    for server in world.servers:
        server.kill()
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    noted = note_restored(world)
    await file.write(5000, b"again")
    assert await file.read(5000, 5) == b"again" and all(is_whole for _, is_whole in noted)


@simulated(packets=True)
async def test_edits_to_more_files_than_a_session_remembers_never_cost_a_second_try(world):
    device, noted = world.device(), note_restored(world)
    files = [await device.create(b"x") for _ in range(shortening.KEPT_TEXTS + 4)]
    for file in *files, *reversed(files):
        await file.append(b"y")
    assert len(noted) > 10 * len(files) and all(is_whole for _, is_whole in noted)
    sessions = [answer for server in world.servers for answer, _ in server.host.listener._sessions.values()]
    assert max(len(answer._texts) for answer in sessions) == shortening.KEPT_TEXTS


def test_any_request_is_restored_exactly_and_a_damaged_one_raises_nothing():
    rng, shortener, texts = random.Random(1), shortening.Shortener(), {}
    body = rng.randbytes(3000)
    for number in range(1, 300):
        at = rng.randrange(len(body))
        body = body[:at] + rng.randbytes(rng.randrange(60)) + body[at + 30 :]
        short = shortener.shorten(body, slice(*sorted(rng.choices(range(len(body)), k=2))), number, b"file", 0.0)
        at = rng.randrange(min(len(short), 60))
        for damaged in short[:at], short[:at] + rng.randbytes(1) + short[at + 1 :]:
            shortening.restore(damaged, texts.get)
        restored, texts[number] = shortening.restore(short, texts.pop)
        assert restored == body and len(texts) == 1
        shortener.note_answered(number, b"file")


def test_a_text_that_inflates_past_the_limit_is_not_restored():
    for length in shortening.MAX_TEXT_BYTES, shortening.MAX_TEXT_BYTES + 1, 1 << 20:
        deflated, _ = shortening._deflated(bytes(length), b"")
        head = shortening._HEAD.pack(shortening.MARKER, 0, 0, len(deflated), 0, 0)
        restored = shortening.restore(head + deflated, {}.get)
        assert bool(restored) == (length == shortening.MAX_TEXT_BYTES)


def test_zeros_near_the_end_of_the_records_are_left_out_and_restored():
    for zeros, after in (32, 112), (1312, 112), (1500, 0), (3000, 1), (31, 112), (100, 2000):
        body = b"text" + b"r" * 50 + bytes(zeros) + b"r" * after + b"\0end"
        short = shortening.Shortener().shorten(body, slice(4, len(body) - 4), 1, b"", 0)
        assert shortening.restore(short, {}.get) == (body, b"text\0end")
        assert zeros < 1000 or len(short) < len(body) - 1000
