"""Fellow holders name a server that loses shares or is seldom there, and no other."""

import asyncio
from datetime import datetime
from unittest import mock

import pytest

from tenfold.admin.census import Census
from tenfold.admin.overview import take_overview
from tenfold.admin.status_page.render import render, verdict
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES
from tenfold.format.refusal import Reason
from tenfold.format.statements import Notice
from tenfold.protocol.audit.naming import DAY_S, Fault, named
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce, Fetch, Pin, Pinned, Records, Refused, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.protocol.wire.status_messages import Complaint, Conduct
from tenfold.server.audit import auditor, logbook
from tenfold.server.repair import scrub
from tenfold.store.arm import Urgency
from tests.format import reference
from tests.repair.scripts import MIB, Traffic, record, restored
from tests.repair.test_rot import healed
from tests.simulation.by_hand import Hand
from tests.simulation.taps import decode, kind_of
from tests.simulation.test_meddling_servers import always
from tests.simulation.test_miscoded_versions import two_faced
from tests.simulation.world import simulated

A_DAYS_AUDITS = int(DAY_S / auditor.GAP_S)


def complaints(world):
    return {server.key: server.server.audits.findings()[1] for server in world.servers if server.server}


def accused(world):
    """By even one fellow, whom three liars would join."""
    keys = {complaint.key for told in complaints(world).values() for complaint in told}
    return {server for server in world.servers if server.key in keys}


async def overview(world):
    device = world.device()
    return await device.run(take_overview(Census(device.identity, device.host), device.grid.peers.groups.book))


async def charged(world):
    return {line.name: line.charges.label for line in (await overview(world)).servers if line.charges}


async def audit(world, rounds):
    """Each server's next audits, without the minutes in between."""
    for _ in range(rounds):
        await asyncio.gather(*(one.run(one.server.audits.auditor.audit_one()) for one in world.servers if one.server))


@pytest.fixture
def hurried():
    """A day's reminders take a few minutes."""
    with mock.patch.multiple(auditor, GAP_S=0.5, REMINDER_S=5.0, REMINDERS=2, _NEXT_BEAT_S=6.0):
        yield


def lose(world, server, files, *, claims=True, answer=None):
    """The server goes on listing these files, and gives this answer for their chunks."""
    indexes = {file.cap.index for file in files}

    def tap(end, number, body):
        if not (end.remote is server and kind_of(body) in (Fetch.__name__, Pin.__name__)):
            return body
        if (request := decode(end, body)).index not in indexes or (claims and isinstance(request, Pin)):
            return body
        if reply := answer if claims else Pinned([]):
            end.peer.inject(number, messages.encode(reply))
        return None

    world.network.taps.append(tap)


@simulated(converges=False)
async def test_a_server_that_has_lost_one_file_in_a_hundred_is_named_within_a_week(world):
    device = world.device()
    files = [await device.create(b"%d" % number) for number in range(100)]
    await restored(world, *files)
    lose(world, world.servers[4], files[:1], answer=Refused(Reason.DAMAGED))
    for _ in range(7 * A_DAYS_AUDITS // 20):
        if named(complaints(world), Fault.PROOFS):
            break
        await audit(world, 20)
    assert await charged(world) == {"s4": "failed audits"}
    assert verdict(await overview(world)) == ("weak", "1 server failed audits")
    assert "<bdi>s4</bdi> failed the audits of" in render(await overview(world), datetime.now())
    assert accused(world) == {world.servers[4]}
    assert world.servers[4] in world.holders(files[0])


@pytest.mark.parametrize(
    "excuse",
    [
        {"answer": Records(0, b"made up", b"")},
        {"answer": Refused(Reason.NOT_HELD)},
        {"answer": Refused(Reason.BUSY)},
        {"answer": None},
        {"claims": False},
    ],
    ids=["forges", "denies", "is busy", "is silent", "never refills"],
)
@simulated(converges=False)
async def test_no_excuse_hides_a_lost_share(world, hurried, excuse):
    lose(world, world.servers[4], [await world.device().create(b"text")], **excuse)
    await world.until(lambda: named(complaints(world), Fault.PROOFS), 600)
    assert accused(world) == {world.servers[4]}


@simulated()
async def test_a_failed_proof_has_the_whole_share_mended(world):
    world.patches.enter_context(mock.patch.object(scrub, "REST_S", (DAY_S, DAY_S)))
    file = await world.device().create(world.random.randbytes(MIB // 4))
    await restored(world, file)
    server = world.holders(file)[3]
    good = [await record(server, file, chunk) for chunk in range(64)]
    await asyncio.sleep(15)
    server.kill()
    for one in good[::4]:
        server.rot(one[100:140])
    server.start()
    await world.until(lambda: server.server and server.server.membership.ready)
    while not accused(world):
        await audit(world, 1)
    for chunk in range(0, 64, 4):
        await healed(server, file, chunk, good[chunk], 20)


@simulated(servers=12)
async def test_saves_deletions_refills_and_hand_overs_bring_no_complaint(world, hurried):
    device = world.device()
    files = [await device.create(world.random.randbytes(40_000)) for _ in range(12)]
    await restored(world, *files)

    async def edit():
        for turn in range(150):
            await world.random.choice(files[:3]).write(turn * 200, b"edit")
            await asyncio.sleep(0.3)

    editing = asyncio.create_task(edit())
    emptied, leaver = world.holders(files[5])[:2]
    slowly = world.hold(Supply, sources=[emptied])
    emptied.wipe()
    emptied.start()
    await leaver.run(leaver.server.membership.leave())
    for file in files[9:]:
        await asyncio.sleep(5)
        await file.delete()
    slowly.release()
    await editing
    await asyncio.sleep(90)
    assert (await overview(world)).audits > 1000
    assert not accused(world)


@simulated(converges=False)
async def test_a_share_that_nobody_could_rebuild_is_not_held_against_its_holder(world, hurried):
    file = await world.device().create(b"text")
    for server in world.servers[2:]:
        lose(world, server, [file], claims=False)
    await asyncio.sleep(400)
    assert not accused(world)


@simulated(converges=False)
async def test_three_liars_frame_nobody_and_four_servers_are_believed(world):
    lies = tuple(Complaint(world.servers[9].key, fault, Conduct(*[1 << 40] * 6)) for fault in Fault) * 10
    for liar in *world.servers[:3], world.servers[9]:
        liar.server.audits.findings = lambda: (0, lies)
    assert verdict(await overview(world)) == ("good", "All is well")
    world.servers[3].server.audits.findings = lambda: (0, lies)
    assert await charged(world) == {"s9": "failed audits"}


@pytest.mark.parametrize(("paused_s", "running_s"), [(1.9, 0.1), (5, 0.3), (20, 1), (60, 3)])
@simulated(servers=12, group_bits=3)
async def test_servers_that_are_paused_nearly_all_the_time_are_named(world, paused_s, running_s):
    await asyncio.sleep(10)
    for _ in range(max(4, int(90 / paused_s))):
        for server in world.servers[:4]:
            server.pause()
        await asyncio.sleep(paused_s)
        for server in world.servers[:4]:
            server.resume()
        await asyncio.sleep(running_s)
    await asyncio.sleep(10)
    assert await charged(world) == {f"s{number}": "unreliable" for number in range(4)}
    assert verdict(await overview(world))[1] == "4 servers often away or late"
    assert accused(world) == set(world.servers[:4])


@pytest.mark.parametrize(("cut_s", "one_way"), [(2, False), (6, False), (40, False), (40, True)])
@simulated(servers=12)
async def test_servers_that_are_often_cut_off_blame_nobody_else(world, cut_s, one_way):
    for _ in range(120 // cut_s):
        world.network.partition(world.servers[:4], world.servers[4:], one_way=one_way)
        await asyncio.sleep(cut_s)
        world.network.heal()
        await asyncio.sleep(cut_s / 2)
        assert accused(world) <= set(world.servers[:4])


@simulated()
async def test_one_outage_brings_no_complaint(world):
    await asyncio.sleep(10)
    world.servers[0].kill()
    await asyncio.sleep(300)
    world.servers[0].start()
    await asyncio.sleep(30)
    assert not accused(world)


@simulated(servers=12)
async def test_an_absence_goes_on_counting_after_a_stand_in_has_taken_over(world):
    file = await world.device().create(b"text")
    gone, fellow = world.holders(file)[:2]
    await asyncio.sleep(10)
    gone.kill()
    await world.until(lambda: gone not in world.holders(file), 200)
    await asyncio.sleep(900)
    [today] = fellow.server.audits._logbook._days.values()
    assert today[gone.key].away_s > 600


@simulated(converges=False)
async def test_a_failure_is_remembered_for_thirty_days_through_restarts_and_lost_disks(world):
    lose(world, world.servers[4], [await world.device().create(b"text")], answer=Refused(Reason.DAMAGED))
    await audit(world, 60)
    world.network.taps.pop()
    for days, expected in (30, {"s4": "failed audits"}), (31, {}):
        await asyncio.sleep(200)
        world.servers[0].wipe()
        for server in world.servers:
            server.kill()
            server.skew_s = days * DAY_S
            server.start()
        await asyncio.sleep(20)
        assert await charged(world) == expected
        assert bool(complaints(world)[world.servers[0].key]) == bool(expected)
    await asyncio.sleep(200)
    assert sum(name.startswith(logbook.PREFIX) for name in world.servers[0].key_drive.files) == 2


@simulated(converges=False)
async def test_audits_cost_a_few_megabytes_a_day(world):
    await restored(world, await world.device().create(world.random.randbytes(MIB)))
    await asyncio.sleep(20)
    traffic = Traffic(world, audits=True)
    await audit(world, 40)
    assert 2e6 < sum(traffic.received_bytes.values()) / 10 * A_DAYS_AUDITS / 40 < 4e6


@simulated(converges=False)
async def test_an_audit_never_takes_the_disk_from_a_waiting_sync(world):
    file = await world.device().create(world.random.randbytes(MIB))
    await restored(world, file)
    await asyncio.sleep(15)
    world.patches.enter_context(mock.patch.object(scrub, "REST_S", (DAY_S, DAY_S)))
    busy = world.servers[0]
    busy.kill(power=True)
    busy.start()
    await asyncio.sleep(15)
    arm, loop = busy.server.store._volume.arm, busy.host.loop

    async def sync_without_a_pause():
        for _ in range(500):
            await arm.take(Urgency.LOG, loop)
            await asyncio.sleep(0.01)
            arm.give_back(loop)

    busy.drive.cached = 0
    traffic, syncing = Traffic(world, audits=True), [busy.run(sync_without_a_pause()) for _ in range(2)]
    auditing = asyncio.create_task(audit(world, 10))
    await asyncio.sleep(9)
    assert not traffic.records_out[busy]
    await asyncio.gather(auditing, *syncing)
    assert traffic.records_out[busy]


@simulated(converges=False)
async def test_a_writer_cannot_frame_a_holder_with_a_version_that_nobody_can_rebuild(world, hurried):
    file = await world.device().create(b"_")
    hand, key = Hand(world, file), file.cap.read_cap().read_key
    coded = [reference.code(reference.seal(key, at, bytes(CHUNK_BYTES), b"s" * SALT_BYTES)) for at in range(40)]
    coded[17] = two_faced(key, 17)
    root = tree.fold(tree.cover_hashes(0, b"".join(leaf for leaf, _ in coded)), 40)
    header = hand.sign((await hand.look(hand.holders[0])).head, bytes(40 * CHUNK_BYTES), root=root).header
    for share, server in enumerate(hand.holders[:9]):
        runs = [(0, b"".join(records[share] for _, records in coded))]
        assert (await hand.ask(server, Write(0, header.raw, None, share, runs, [], b""))).acknowledged
    for server in hand.holders:
        await hand.ask(server, Announce(Notice.sign(file.cap.signer, header.version).raw))
    await asyncio.sleep(200)
    assert (await overview(world)).audits > 1000
    assert not accused(world)


@pytest.mark.parametrize("chunk", [0, 1])
@simulated(converges=False)
async def test_calling_a_sound_version_miscoded_is_no_excuse(world, hurried, chunk):
    lose(world, world.servers[4], [await world.device().create(b"text")], claims=False)
    always(world.servers[4], Supply, Refused(Reason.BAD_PROOF, missing=[(chunk, 1)]))
    await world.until(lambda: named(complaints(world), Fault.PROOFS), 600)
