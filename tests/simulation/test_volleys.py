"""Long runs of overlapping edits amid held, lost and refused writes. The random schedules have only short ones.

Every edit writes a word of its own, so the final content shows what became of each without the history checker.
"""

import asyncio
import contextlib
from dataclasses import dataclass
from unittest import mock

import pytest

from tenfold.client.cache.contents import Contents
from tenfold.errors import OutcomeUnknownError, TenfoldError
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.wire.messages import Fetch, Propose, Stored, Write
from tests.simulation.planted import swap
from tests.simulation.world import simulated

TRIP_S = 0.04
WORD_BYTES = 8


@dataclass
class Word:
    text: bytes
    offset: int | None
    """None for an append."""
    times: tuple[int, ...] = (0, 1)
    """How often it may be in the file."""


async def save(file, word, patience_s):
    try:
        async with asyncio.timeout(patience_s):
            await (file.append(word.text) if word.offset is None else file.write(word.offset, word.text))
        word.times = (1,)
    except (TimeoutError, OutcomeUnknownError):
        pass
    except TenfoldError:
        word.times = (0,)


async def volley(file, name, offsets, rng):
    words = [Word(b"<%d:%04d>" % (name, n), offsets.pop() if rng.random() < 0.5 else None) for n in range(30)]
    async with asyncio.TaskGroup() as tasks:
        for word in words:
            await asyncio.sleep(rng.random() * TRIP_S * rng.choice((0, 0.3, 0.3, 1, 1, 20 if name else 2)))
            tasks.create_task(save(file, word, 4 * TRIP_S * rng.random() if rng.random() < 0.1 else None))
    return words


async def disturb(world):
    rng = world.random
    while True:
        await asyncio.sleep(6 * TRIP_S * rng.random())
        servers = rng.sample(world.servers, rng.choice((3, 4, 4, 7, 8, 10)))
        with contextlib.ExitStack() as undo:
            if kind := rng.choice((Write, Write, Fetch, Propose, Stored, None)):
                ends = {"sources" if kind is Stored else "targets": servers}
                rule = world.hold(kind, **ends, where=lambda _: rng.random() < 0.8)
                undo.callback(rng.choice((rule.lift, rule.release)))
            else:
                refusal = Refusal(rng.choice((Reason.OVER_QUOTA, Reason.BUSY)))
                for server in servers:
                    undo.enter_context(mock.patch.object(server.server.writes, "admit", side_effect=refusal))
            await asyncio.sleep(rng.random() * rng.choice((TRIP_S, 5 * TRIP_S, 8)))


async def volleys(world):
    rng = world.random
    devices = [world.device(timeout_s=rng.choice((1, 10))) for _ in range(rng.randint(1, 2))]
    for machine in (*world.servers, *devices):
        machine.latency_s = TRIP_S * rng.uniform(0.1, 0.6)
    expected = bytearray(rng.randbytes(rng.choice((9000, 700_000))))
    first = await devices[0].run(devices[0].grid.create(bytes(expected)))
    files = [await device.run(device.grid.open(first.cap)) for device in devices]
    offsets = rng.sample(range(0, len(expected), WORD_BYTES), 60)
    disturbing = asyncio.create_task(disturb(world))
    runs = await asyncio.gather(*(devices[n].run(volley(file, n, offsets, rng)) for n, file in enumerate(files)))
    disturbing.cancel()
    await asyncio.sleep(10)
    judge = world.device()
    content = await judge.run(judge.grid.file(first.cap).read())
    appended = 0
    for words in runs:
        assert [word for word in words if content.count(word.text) not in word.times] == []
        applied = [word for word in words if word.text in content]
        places = [content.index(word.text) for word in applied if word.offset is None]
        assert places == sorted(places)
        appended += len(places)
        for word in applied:
            if word.offset is not None:
                expected[word.offset : word.offset + WORD_BYTES] = word.text
    assert content.startswith(expected) and len(content) == len(expected) + appended * WORD_BYTES


def test_every_edit_takes_effect_as_reported_and_in_order():
    simulated(seeds=range(12))(volleys)()


def first_cached(contents, known, number, chunk=Contents.chunk):
    """A cache that goes by a chunk's place, whatever has been written there since."""
    by_place = vars(contents).setdefault("by_place", {})
    by_place[number] = by_place.get(number) or chunk(contents, known, number)
    return by_place[number]


@pytest.mark.parametrize(
    "bug",
    [
        swap("client.write.line.Line.needless_tags", lambda line, batch, tags: tags),
        swap("client.write.line.Batch.failure", lambda batch, error: error),
        swap("client.cache.contents.Contents.chunk", first_cached),
    ],
)
def test_a_planted_bug_is_found(bug):
    with bug(), pytest.raises(AssertionError):
        simulated(seeds=range(60))(volleys)()
