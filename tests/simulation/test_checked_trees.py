"""The exit code of `check -r` agrees with its report, also for the files that have no name."""

import asyncio
import json
from argparse import Namespace

import pytest

from tenfold.cli.health import _tree
from tenfold.client.api.health import check, repair
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Look, Write
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


async def checked(world, top, capsys):
    device, arguments = world.device(), Namespace(cap=str(top.cap), json=True)
    error = await outcome(device.run(_tree(device.grid, arguments, check)))
    report = json.loads(capsys.readouterr().out)
    return error, report["shares"], [row["path"] for row in report["files"] if "error" in row]


@pytest.mark.parametrize("left", [0, 2])
@simulated(servers=40, group_bits=2, converges=False)
async def test_it_fails_if_a_file_in_the_trash_has_too_few_shares(world, capsys, left):
    device = world.device()
    while True:
        top = await device.run(device.grid.create(directory=True))
        path = device.grid.path(top.cap) / "old"
        await device.run(path.create(b"text"))
        away = world.holders(await device.run(path.open()))[left:]
        others = top, device.grid.file(trash_cap(top.cap))
        if all(len(set(away) & set(world.holders(other))) <= 3 for other in others):
            break
    await asyncio.sleep(10)  # A younger file would skip the trash.
    await device.run(path.remove())
    await asyncio.sleep(10)
    assert await checked(world, top, capsys) == (None, 10, [])
    for server in away:
        server.kill()
    world.hold(Look, sources=world.servers)
    error, shares, paths = await checked(world, top, capsys)
    assert isinstance(error, UnavailableError)
    assert (shares, paths) == (left, ["old (in the trash)"])


@simulated(converges=False)
async def test_it_passes_over_a_file_whose_maker_died_when_one_holder_had_it(world, capsys):
    device, dying = world.device(), world.device()
    top = await device.run(device.grid.create(directory=True))
    cap = change_log_cap(top.cap)
    world.hold(Write, sources=[dying], targets=world.servers[1:])
    dying.run(dying.grid.create(b"text", cap=cap)).add_done_callback(lambda done: done.exception())
    await asyncio.sleep(1)
    dying.kill()
    assert (await device.run(check(device.grid.peers, cap.index))).shares == 1
    assert await checked(world, top, capsys) == (None, 10, [])


@pytest.mark.parametrize("action", [check, repair])
@pytest.mark.parametrize("change", ["replaced", "removed", "deleted by its cap"])
@simulated(converges=False)
async def test_a_deleted_file_is_an_error_only_while_it_has_its_name(world, capsys, action, change):
    async def late(peers, index):
        if index == old.index:
            if change == "replaced":
                await save()
            else:
                await (path.remove(final=True) if change == "removed" else device.grid.file(old).delete())
            await asyncio.sleep(10)
        return await action(peers, index)

    async def save():
        await (path.parent / "tmp").create(b"text")
        await (path.parent / "tmp").rename(path)

    device = world.device()
    top = await device.run(device.grid.create(directory=True))
    path = device.grid.path(top.cap) / "note"
    for _ in range(2):  # The first file stays, as the name's pointer.
        await device.run(save())
    old = (await device.run(path.entry())).cap
    error = await outcome(device.run(_tree(device.grid, Namespace(cap=str(top.cap), json=True), late)))
    rows = json.loads(capsys.readouterr().out)["files"]
    assert bool(error) == any("error" in row for row in rows) == (change == "deleted by its cap")


@simulated(converges=False)
async def test_a_directory_that_is_unshared_meanwhile_is_not_passed_over(world, capsys):
    """What is in it may not have been seen."""

    async def late(peers, index):
        if index == old.index:
            await path.unshare()
            await asyncio.sleep(10)
        return await check(peers, index)

    device = world.device()
    top = await device.run(device.grid.create(directory=True))
    await device.run((path := device.grid.path(top.cap) / "sub").mkdir())
    old = (await device.run(path.entry())).cap
    assert await outcome(device.run(_tree(device.grid, Namespace(cap=str(top.cap), json=True), late)))
    assert [row["path"] for row in json.loads(capsys.readouterr().out)["files"] if "error" in row] == ["sub"]
