"""What repair and history do, and leave undone, in a group of many files when holders vanish and return."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from tenfold.protocol.file import danger
from tenfold.protocol.file.danger import FEW_FILES, REBOOT_S
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.history_messages import GetKept, GetKeptOfFiles, KeptOfFiles
from tenfold.protocol.wire.messages import Look
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.convergence import eventually
from tests.repair.scripts import offers, restored
from tests.simulation.taps import kind_of
from tests.simulation.world import simulated
from tests.versions.helpers import later, settled

FILES = 2 * FEW_FILES


class Requests(Counter):
    """Between servers, by kind."""

    def __init__(self, world):
        self._servers = set(world.servers)
        world.network.taps.append(self)

    __eq__, __hash__ = object.__eq__, object.__hash__

    def __call__(self, end, number, body):
        if end.dialed and {end.local, end.remote} <= self._servers:
            self[kind_of(body)] += 1
        return body

    def stop(self):
        pass


async def old_files(world):
    """Each has an earlier version."""
    device = world.device()
    files = await asyncio.gather(*(device.create(world.random.randbytes(9000)) for _ in range(FILES)))
    await edit(files)
    await settled()
    await later(world, 2, reviewed=False)
    return files


async def edit(files):
    await asyncio.gather(*(file.write(0, b"edited") for file in files))


async def replaced(world, file, count):
    for server in (gone := world.holders(file)[:count]):
        server.kill(power=True)
    await world.until(lambda: set(gone).isdisjoint(world.holders(file)), 120)
    return gone


async def all_restored(world, files):
    async def complaint():
        running = (one.server for one in world.servers if one.server)
        return any(one.repair.jobs.jobs or one.history.mender.is_behind for one in running)

    for file in files:
        await restored(world, file, limit_s=120)
    assert not await eventually(complaint, 120)


@pytest.mark.parametrize("away", [4, 6])
@simulated(servers=21, group_bits=0, converges=False)
async def test_stand_ins_copy_nothing_for_two_minutes_and_then_everything(world, away):
    files, requests = await old_files(world), Requests(world)
    await replaced(world, files[0], away)
    await asyncio.sleep(REBOOT_S / 2)
    assert not (requests["Supply"] or requests["Look"])
    await asyncio.sleep(REBOOT_S / 2)
    await all_restored(world, files)


@simulated(servers=21, group_bits=0, converges=False)
async def test_a_group_with_no_share_to_spare_gets_spare_copies_without_that_wait(world):
    files = await old_files(world)
    for server in world.holders(files[0])[:7]:
        server.kill(power=True)
    await asyncio.sleep(REBOOT_S * 3 / 4)
    assert min([len(await offers(world, file)) for file in files]) > 3


@simulated(servers=21, group_bits=0, converges=False)
async def test_edits_cost_waiting_stand_ins_no_questions(world):
    files = await old_files(world)
    await replaced(world, files[0], 4)
    await asyncio.sleep(20)
    requests = Requests(world)
    await edit(files)
    await asyncio.sleep(30)
    assert sum(requests[kind] for kind in ("Look", "Supply", "GetKept", "GetKeptOfFiles")) < FILES


@simulated(group_bits=0)
async def test_a_refill_asks_one_holder_about_each_file_and_all_about_many_at_once(world):
    files, requests = await old_files(world), Requests(world)
    (server := world.holders(files[0])[0]).wipe()
    server.start()
    await all_restored(world, files)
    assert requests["Look"] < 2 * FILES and requests["GetKept"] + requests["GetKeptOfFiles"] < 3 * FILES
    assert all(server.server.store.archive.card(file.cap.index) for file in files)


@simulated(group_bits=0, converges=False)
async def test_three_liars_keep_nothing_from_a_refill_that_goes_by_summaries_and_batches(world):
    def corrupt(handlers):
        async def no_copies(peer, request):
            return replace(await look(peer, request), copies=[])

        async def short(peer, request):
            return KeptOfFiles([None])

        look = handlers[Look]
        handlers |= {Look: no_copies, GetKeptOfFiles: short}

    files = await old_files(world)
    server, *liars = world.holders(files[0])[:4]
    for liar in liars:
        corrupt(liar.server.connections.handlers)
    server.wipe()
    server.start()
    await asyncio.sleep(180)
    for file in files:
        [copy] = (await server.state(file.cap.index)).copies
        assert not copy.missing and server.server.store.archive.card(file.cap.index)


@simulated(group_bits=0, protocol_6=False)
async def test_no_batch_is_sent_until_the_feature_is_on(world):
    files, requests = await old_files(world), Requests(world)
    (server := world.holders(files[0])[0]).wipe()
    server.start()
    await all_restored(world, files)
    assert requests["GetKept"] > FILES and not requests["GetKeptOfFiles"]


@simulated(servers=21, group_bits=0)
async def test_a_stand_in_frees_the_few_shares_that_it_has_of_a_large_group(world):
    files = await old_files(world)
    gone = await replaced(world, files[0], 4)
    await edit(files[:1])
    for server in gone:
        server.start()
    await world.until(lambda: set(gone) <= set(world.holders(files[0])), 120)
    await all_restored(world, files)

    async def surplus():
        return sum(bool(state.copies) for state in (await world.states(files[0].cap.index)).values()) - 10

    assert not await eventually(surplus, 120)


def test_a_long_backlog_goes_first_only_among_files_with_eight_shares():
    def turn(live, backlog_bytes):
        return danger.turn_at_source(danger.rank(bytes(32), 0, live, ()), backlog_bytes)

    assert turn(6, 0) < turn(7, 0) == turn(7, 10**13) < turn(8, 10**13) < turn(9, 10**13) < turn(8, 0) < turn(9, 0)
    assert turn(9, 0) < danger.turn_at_source(danger.ROUTINE, 10**13)


@simulated(group_bits=0)
async def test_a_returning_holder_makes_no_other_ask_about_the_files_that_it_has_missed(world):
    files = await old_files(world)
    (server := world.holders(files[0])[0]).kill()
    await asyncio.gather(*(file.replace(b"rewritten") for file in files))
    await asyncio.sleep(10)
    asked_by_others = world.hold(GetKept, GetKeptOfFiles, sources=[one for one in world.servers if one is not server])
    no_records, requests = world.hold(Supply), Requests(world)
    server.start()
    await asyncio.sleep(15)
    assert requests["CompareKept"] >= 9 * 9  # The others have compared their lists while it lacked the files.
    no_records.release()
    await all_restored(world, files)
    assert len(asked_by_others.caught) < FEW_FILES
    asked_by_others.release()


@simulated(group_bits=2)
async def test_the_running_sums_of_digests_follow_every_change(world):
    async def check(archive):
        for group in Group(0, 0), *Group(0, 0).at(2), Group.of(files[0].cap.index, 16):
            digests, sums = {one.file: one.digest async for one in archive.cards(group.lo, group.hi)}, [0] * 256
            for index, digest in digests.items():
                sums[index[-1]] ^= digest
            assert archive.digest_sums(group.lo, group.hi) == sums
            odd = {index: digest for index, digest in digests.items() if index[-1] % 2}
            assert archive.digests(group.lo, group.hi, range(1, 256, 2)) == odd

    files, server = await old_files(world), world.servers[0]
    await server.run(check(server.server.store.archive))
    await asyncio.gather(*(file.replace(b"rewritten") for file in files[::2]), *(file.delete() for file in files[1::4]))
    await settled()
    await server.run(check(server.server.store.archive))
    await later(world, 9)
    await server.run(check(server.server.store.archive))
    assert any(server.server.store.archive.digest_sums(0, 1 << 16))


@simulated(group_bits=0)
async def test_a_holder_asks_for_earlier_versions_once_while_it_waits_for_the_current_one(world):
    file = await world.device().create(world.random.randbytes(9000))
    (server := world.holders(file)[0]).kill()
    for _ in range(2):
        await file.replace(world.random.randbytes(9000))
    no_records, requests = world.hold(Supply), Requests(world)
    server.start()
    await asyncio.sleep(18)
    assert 0 < requests["GetKept"] <= 18
    no_records.release()
    await all_restored(world, [file])
