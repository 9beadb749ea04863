"""What a device's folder spares its next process, such as a command. Requests are counted, and nothing is timed."""

import asyncio

import pytest

from tenfold.client.api.grid import Grid
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Kind, State
from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Fetch, Look, Propose
from tests.simulation.world import simulated

PLACE = "work:a/b/note"


def start_in(world, folder, *, days=0):
    device = world.device()
    device.skew_s = days * 86_400
    device.grid = Grid(device.grid.peers, folder, b"secret")
    return device


async def leave_a_note(world, folder):
    async def make(grid):
        await grid.aliases.create("work")
        await grid.path(PLACE).parent.mkdir(parents=True)
        return (await grid.path(PLACE).put(b"_" * 30_000)).cap

    world.history.complete = False
    device = start_in(world, folder)
    cap = await device.run(make(device.grid))
    await device.close()
    return cap


async def read(world, place):
    device = start_in(world, None)
    return await device.run((await device.run(device.grid.open(place))).read())


@simulated()
async def test_a_whole_path_is_looked_up_and_its_file_claimed_in_one_round_trip(world, tmp_path):
    await leave_a_note(world, tmp_path)
    colleague = start_in(world, None)
    await colleague.run(colleague.grid.path(PLACE).put(b"C" * 30_000))
    device = start_in(world, tmp_path, days=1)
    aliases = device.grid.aliases.directory.cap.index
    first_lookup = world.hold(Look, where=lambda look: look.index == aliases and not look.count)
    save = device.run(device.grid.path(PLACE).put(b"A" + b"C" * 29_999))
    await asyncio.sleep(0.1)
    assert len(first_lookup.caught) > 3
    later = []
    world.hold(Look, Propose, Fetch, sources=[device], where=later.append)
    first_lookup.release()
    await save
    assert [request for request in later if not (type(request) is Fetch and request.salts)] == []
    assert await read(world, PLACE) == b"A" + b"C" * 29_999


@simulated()
async def test_a_path_that_has_changed_since_leads_to_its_new_file(world, tmp_path):
    async def rearrange(grid):
        await grid.path("work:a").rename(grid.path("work:old"))
        await grid.path(PLACE).parent.mkdir(parents=True)
        await grid.path(PLACE).put(b"new")

    await leave_a_note(world, tmp_path)
    colleague = start_in(world, None)
    await colleague.run(rearrange(colleague.grid))
    device = start_in(world, tmp_path, days=1)
    await device.run(device.grid.path(PLACE).put(b"A"))
    assert (await read(world, PLACE), await read(world, "work:old/b/note")) == (b"A", b"_" * 30_000)


@simulated()
async def test_a_read_renews_the_claim_that_was_left_yesterday(world, tmp_path):
    cap = await leave_a_note(world, tmp_path)
    device = start_in(world, tmp_path, days=1)
    file, claims = await device.run(device.grid.open(cap)), []
    world.hold(Propose, where=claims.append)
    await device.run(file.read())
    await device.run(file.append(b"A"))
    assert not claims


@pytest.mark.parametrize(("kind", "path"), [(Kind.DIRECTORY, "new/note"), (Kind.FILE, "new")])
@simulated()
async def test_what_is_asked_ahead_and_only_made_by_the_lookup_is_not_missing(world, kind, path):
    world.history.complete = False
    device = start_in(world, None)
    top = Directory(device.grid, (await device.run(device.grid.create(directory=True))).cap)
    unmade = top.new_entry("new", kind).but(state=State.NEW)
    await device.run(top.table.edit(lambda rows: rows.set("new", unmade)))
    await device.run(device.grid.path(f"{top.cap}/{path}").put(b"text"))
    assert await read(world, f"{top.cap}/{path}") == b"text"


@simulated()
async def test_saves_side_by_side_may_each_make_their_directories(world):
    async def save(number):
        await asyncio.sleep(number * 0.004)
        await inner.mkdir(parents=True, exist_ok=True)
        await (inner / str(number)).put(b"text")

    world.history.complete = False
    device = start_in(world, None)
    inner = device.grid.path((await device.run(device.grid.create(directory=True))).cap) / "a/b"
    await asyncio.gather(*(device.run(save(number)) for number in range(20)))
    assert len(await device.run(inner.entries())) == 20


@pytest.mark.parametrize("call", [lambda file: file.read(), lambda file: file.update(bytes)], ids=["read", "save"])
@simulated(converges=False)
async def test_a_running_program_never_goes_below_a_save_by_another_process_of_its_device(world, tmp_path, call):
    world.history.complete = False
    maker, program, command = world.device(), start_in(world, tmp_path), start_in(world, tmp_path)
    cap = (await maker.run(maker.grid.create(b"old"))).cap
    file = await program.run(program.grid.open(cap))
    assert await program.run(file.read()) == b"old"
    await asyncio.sleep(5)
    backups = [server.clone() for server in world.servers]
    await command.run(command.grid.file(cap).replace(b"new"))
    await asyncio.sleep(6)
    for server, backup in zip(world.servers, backups, strict=True):
        server.revert(backup)
    world.calm()
    await asyncio.sleep(10)
    with pytest.raises(UnavailableError):
        await program.run(call(file))
    await program.close()
    await command.close()
