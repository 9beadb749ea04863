"""Promise 5 with copies of a device, which all have the same standing claim."""

import asyncio
import copy

import pytest

from tenfold.errors import DeletedError
from tenfold.format.caps import WriteCap
from tenfold.protocol.wire.messages import Announce, Commit, Part, Propose, Write
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.planted import edit, swap
from tests.simulation.world import World, simulated

LARGE = 257 * 4096
"""Too much for one message."""


async def copy_of(world, file):
    """The same file, open on a snapshot of its device."""
    world.history.siblings = True
    sessions, device = file.device.grid.cache.sessions, world.device()
    session = sessions.take(file.cap.index)
    sessions.put_back(file.cap.index, session)
    device.grid.cache.sessions.put_back(file.cap.index, copy.copy(session))
    twin = await device.open(file.cap)
    await twin.read()
    return twin


async def pair(world):
    file = await world.device().create(b"_")
    await file.append(b"_")
    await asyncio.sleep(1)
    return file, await copy_of(world, file)


async def follow(file, *letters):
    """Appends, each sent before the one ahead is confirmed."""
    saves = []
    for letter in letters:
        saves.append(file.append(letter))
        await asyncio.sleep(file.device.latency_s / 4)
    await asyncio.gather(*saves)


SAVES = {
    "small": (lambda file: file.append(b"b"), b"b"),
    "following": (lambda file: follow(file, b"b", b"c", b"d"), b"bcd"),
    "in parts": (lambda file: file.append(b"b" * LARGE), b"b" * LARGE),
}


@pytest.mark.parametrize("kind", SAVES)
@pytest.mark.parametrize(("saves_since", "other_device"), [(1, False), (1, True), (2, False)])
@simulated(seeds=range(3))
async def test_a_restored_device_saves_after_what_it_has_forgotten(world, kind, saves_since, other_device):
    file, twin = await pair(world)
    for _ in range(saves_since):
        await file.append(b"A")
    if other_device:
        await (await world.device().open(file.cap)).append(b"O")
    save, added = SAVES[kind]
    await save(twin)
    assert await file.read() == b"__" + b"A" * saves_since + b"O" * other_device + added


@simulated(seeds=range(4))
async def test_a_restored_device_deletes_the_file_above_what_it_has_forgotten(world):
    file, twin = await pair(world)
    forgotten = await file.append(b"A")
    assert (await twin.delete()).sequence > forgotten.sequence
    assert isinstance(await outcome(file.append(b"B")), DeletedError)


@simulated(seeds=range(4))
async def test_only_one_copy_creates_the_file_of_a_new_key(world):
    world.history.siblings = True
    cap, devices = WriteCap(world.random.randbytes(32)), [world.device(), world.device()]

    async def create(device, data):
        file = await device.grid.open(cap)
        return await file.create(data, None, new_key=True, shared=True), await file.read()

    assert await devices[0].run(create(devices[0], b"first")) == (True, b"first")
    assert await devices[1].run(create(devices[1], b"second")) == (False, b"first")


async def lose_to_three(world, kind, *, notice, liars=0, survives=False):
    """Seven confirm one copy's append. The other copy's version reaches the other three, and its writer dies."""
    file, twin = await pair(world)
    holders = world.holders(file)
    world.network.partition(holders, holders)
    for server in holders[:liars]:
        Liar(server, world.random, ("deny",))
    missed = world.hold(Write, Announce, sources=[file.device], targets=holders[7:])
    if not notice:
        world.hold(Announce, sources=[file.device])
    await file.append(b"A")
    await asyncio.sleep(0.1)
    file.device.kill()
    held = world.hold(Write, Part, Commit, sources=[twin.device], targets=holders[:7])
    claims = world.hold(Propose, sources=[twin.device])
    saving = asyncio.ensure_future(outcome(SAVES[kind][0](twin)))
    await asyncio.sleep(1)
    assert missed.caught and held.caught
    if survives:
        held.release()
        claims.release()
    else:
        twin.device.kill()
    await saving
    world.network.heal()
    await asyncio.sleep(30)
    third = await world.device().open(file.cap)
    content = await third.read()
    await third.append(b"T")
    assert await third.read() == content + b"T" == b"__A" + SAVES[kind][1] * survives + b"T"


@pytest.mark.parametrize("kind", SAVES)
@pytest.mark.parametrize("survives", [False, True])
@pytest.mark.parametrize(("notice", "liars"), [(False, 0), (True, 0), (True, 3)])
@simulated(seeds=range(4))
async def test_a_twin_on_three_holders_does_not_replace_the_confirmed_one(world, kind, notice, liars, survives):
    await lose_to_three(world, kind, notice=notice, liars=liars, survives=survives)


async def race(world, copies, liars=0, silent=0):
    first = await world.device().create(b"_")
    await first.append(b"_")
    await asyncio.sleep(1)
    files = [first, *[await copy_of(world, first) for _ in range(copies - 1)]]
    holders = world.random.sample(world.holders(first), 10)
    for server in holders[:liars]:
        Liar(server, world.random, ("replay", "deny", "pretend", "disown"), often=0.7)
    for server in holders[10 - silent :]:
        server.pause()
    late = [world.hold(Write, sources=[f.device], targets=world.random.sample(holders, 5)) for f in files]
    saves = [follow(file, b"%d" % at, b"%c" % (65 + at)) for at, file in enumerate(files)]
    saving = asyncio.gather(*saves)
    await asyncio.sleep(0.05)
    for rule in world.random.sample(late, copies):
        rule.release()
    await saving
    wanted = b"__" + b"".join(b"%d%c" % (at, 65 + at) for at in range(copies))
    assert sorted(await first.read()) == sorted(wanted)


@pytest.mark.parametrize(("liars", "silent"), [(0, 0), (0, 3), (3, 0)])
@pytest.mark.parametrize("copies", [2, 4])
@simulated(seeds=range(6))
async def test_copies_that_save_at_once_each_have_their_edits_applied_once(world, copies, liars, silent):
    await race(world, copies, liars, silent)


BUGS = {
    "take-a-second-twin": swap("protocol.file.accept.has_twin", lambda *_: False),
    "the-higher-twin-wins": edit(
        "protocol.file.reading.stands_against_twins", "    if any(", "    return True\n    if any("
    ),
    "followers-are-no-twins": edit("protocol.file.twins.are_twins", "tag is not None and", "False and"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_drops_an_edit(bug):
    async def script(world):
        await world.add_servers(10)
        if bug == "take-a-second-twin":
            file, twin = await pair(world)
            world.hold(Announce)
            await file.append(b"A")
            await twin.append(b"B")
        else:
            await lose_to_three(world, "following", notice=False)

    def fails(seed):
        try:
            return bool(World(seed).run(script))
        except AssertionError:
            return True

    with BUGS[bug]():
        seed = next(seed for seed in range(20) if fails(seed))
    assert not fails(seed)
