"""`revive` gives up only what is lost."""

import asyncio
import io

import pytest

from tenfold.client.directory.aliases import Aliases
from tenfold.errors import BygoneError, OutcomeUnknownError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.protocol.wire.messages import Fetch, Part, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.test_leaving import publish
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.test_eras import declare_lost, empty, unrecorded
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_the_counts_of_once_outlast_it(world):
    file = await created(world, b"")
    await file.append(b"a", once="till:1")
    await asyncio.sleep(10)
    await empty(world, world.holders(file)[:7])
    assert await unrecorded(world, file, "revive") is True
    file = await opened(world, file.cap)
    assert (await file.append(b"a", once="till:1")).repeated
    await file.append(b"b", once="till:2")
    assert await file.read() == b"ab"


@pytest.mark.parametrize("retired", [False, True])
@simulated(servers=20, group_bits=0)
async def test_it_leaves_a_save_alone_whose_servers_are_only_switched_off(world, retired):
    file = await world.device().create(b"v1")
    await asyncio.sleep(10)
    holders = world.holders(file)
    for server in holders[:3]:
        server.kill()
    await file.append(b"v2")
    await asyncio.sleep(0.1)
    for server in holders[3:8]:
        server.kill()
    world.calm(dead=holders[3:8])
    await asyncio.sleep(90)
    if retired:
        world.retire(*holders[3:8])
        await publish(world)
        await asyncio.sleep(90)
    refusal = await unrecorded(world, file, "revive")
    assert isinstance(refusal, UnavailableError) and holders[3].name in str(refusal)
    world.calm()
    await asyncio.sleep(30)
    assert await file.read() == b"v1v2"


@pytest.mark.parametrize("fault", ["rebooting", "slow"])
@simulated(converges=False)
async def test_it_does_not_take_a_backups_version_while_a_holder_of_the_last_save_is_out_of_reach(world, fault):
    file = await world.device().create(b"v1")
    await asyncio.sleep(10)
    holders = world.holders(file)
    backups = [server.snapshot() for server in holders[:7]]
    await file.replace(b"v2")
    await asyncio.sleep(10)
    refilling = world.hold(Supply, Fetch, sources=holders[:7])
    for server, backup in zip(holders, backups, strict=False):
        server.restore(backup)
        server.start()
    await asyncio.sleep(10)
    await declare_lost(world)
    if fault == "slow":
        world.hold(Fetch, targets=holders[9:])
    else:
        holders[9].kill()
    refusal = await unrecorded(world, file, "revive")
    assert isinstance(refusal, UnavailableError) and holders[9].name in str(refusal)
    refilling.lift()
    world.calm()
    await asyncio.sleep(30)
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == b"v2"


@pytest.mark.parametrize("disks", ["return", "are gone"])
@simulated(converges=False)
async def test_a_list_of_aliases_that_may_be_on_missing_disks_is_not_taken_for_empty(world, disks):
    async def use(method, *arguments):
        device = world.device(timeout_s=20)
        return await outcome(device.run(getattr(Aliases(device.grid, b"secret"), method)(*arguments)))

    home = await use("create", "home")
    await asyncio.sleep(10)
    real = [server.snapshot() for server in world.servers]
    await empty(world, world.servers)
    if disks == "are gone":
        await declare_lost(world)
    for call in ("all",), ("get", "home"), ("create", "scratch"):
        assert isinstance(await use(*call), BygoneError if disks == "are gone" else UnavailableError)
    if disks == "return":
        for server, disk in zip(world.servers, real, strict=True):
            server.restore(disk)
            server.start()
            await asyncio.sleep(20)
        assert await use("all") == {"home": home}
    else:
        assert await use("revive") is True
        assert await use("all") == {}


@simulated(converges=False)
async def test_a_file_keeps_its_owner_and_its_time(world):
    owner = world.device(name="colleague")
    file = await owner.run(owner.grid.create(b"ledger"))
    before = file.latest.header
    await asyncio.sleep(10)
    await empty(world, world.holders(file)[:7])
    assert await unrecorded(world, file, "revive") is True
    after = await unrecorded(world, file, "own_header")
    assert (after.deed, after.modified_us) == (before.deed, before.modified_us)


@simulated(converges=False)
async def test_an_outage_during_its_upload_leaves_what_could_be_salvaged(world):
    content = world.random.randbytes(3 << 20)
    file = await created(world, content)
    await asyncio.sleep(10)
    holders = world.holders(file)
    await empty(world, holders[:7])
    await declare_lost(world)
    parts = world.hold(Part)
    reviving = asyncio.create_task(unrecorded(world, file, "revive"))
    await world.until(lambda: parts.caught)
    for server in holders[6:]:
        server.kill()
    parts.lift()
    await asyncio.sleep(5)
    holders[6].start()
    failure = await reviving
    world.calm()
    await asyncio.sleep(30)
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == content
    assert isinstance(failure, OutcomeUnknownError)


@simulated(converges=False)
async def test_a_creation_whose_source_fails_at_the_second_attempt_leaves_no_empty_file(world):
    class Failing(io.BytesIO):
        def read(self, *size):
            if lost.caught:
                raise OSError("the disk has gone")
            return super().read(*size)

        def readinto(self, buffer):
            data = self.read(len(buffer))
            buffer[: len(data)] = data
            return len(data)

    device, cap, lost = world.device(), WriteCap(bytes(32)), world.hold(Write, Part)
    creating = device.run(device.grid.create(Failing(world.random.randbytes(3 << 20)), cap=cap))
    await world.until(lambda: lost.caught)
    lost.lift()
    await asyncio.wait([creating])
    await device.run(device.grid.create(b"whole", cap=cap))
    assert await device.run(device.grid.file(cap).read()) == b"whole"
    assert isinstance(creating.exception(), OutcomeUnknownError)
