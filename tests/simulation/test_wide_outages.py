"""When a large part of the grid falls silent at once, its holders get time to come back before they are replaced."""

import asyncio

from tenfold.protocol.membership.outages import BACKLOG_S, LONGEST_S, TURNS_S, Outage
from tenfold.protocol.wire.group_messages import Endorse, Poll
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Look, Propose
from tenfold.server.history.holds import SETTLE_S
from tenfold.server.history.keeper import PUT_OFF_S
from tests.simulation.world import simulated


async def struck(world, count, *, councillors=False):
    """Files in many groups, and so many servers without power. Four of them held the first file."""
    world.one_ring = False
    await world.add_servers(30)
    device = world.device()
    files = [await device.create(b"first") for _ in range(8)]
    await asyncio.sleep(5)
    holders = world.holders(files[0])
    others = [server for server in world.servers if server not in holders]
    if councillors:
        others.sort(key=lambda server: server.key not in world.views(files[0])[0].everyone)
    victims = [*holders[:4], *others][:count]
    for server in victims:
        server.kill(power=True)
    return files, victims


@simulated(servers=0, group_bits=5, converges=False)
async def test_no_slot_moves_and_no_save_fails_if_a_third_are_back_in_ten_seconds(world):
    bids = world.hold(Endorse)
    files, victims = await struck(world, 11)
    saves = asyncio.gather(*(file.write(0, b"later") for file in files))
    await asyncio.sleep(10)
    for server in victims:
        server.start()
        await asyncio.sleep(0.8)
    await saves
    await asyncio.sleep(20)
    assert not bids.caught


@simulated(servers=0, group_bits=5, converges=False)
async def test_a_save_resumes_within_30_s_if_they_stay_away(world):
    files, victims = await struck(world, 11)
    began_s = world.clock()
    await files[0].write(0, b"later")
    assert TURNS_S[0] < world.clock() - began_s < 30 and len(set(victims) & set(world.holders(files[0]))) < 4


@simulated(servers=0, group_bits=5, converges=False)
async def test_the_holders_of_a_narrow_outage_are_replaced_at_once(world):
    files, _ = await struck(world, 5)
    began_s = world.clock()
    await files[0].write(0, b"later")
    assert world.clock() - began_s < 4


@simulated(servers=0, group_bits=5, converges=False)
async def test_calls_wait_at_little_cost_for_most_of_a_council_and_go_on_soon_after_its_return(world):
    (file, *_), victims = await struck(world, 11, councillors=True)
    calls = asyncio.gather(file.write(0, b"later"), *(file.read() for _ in range(5)))
    await asyncio.sleep(15)
    asked = []
    survivors = [server for server in world.servers if server not in victims]
    world.hold(Look, Poll, Propose, sources=[file.device], targets=survivors, where=asked.append)
    await asyncio.sleep(16)
    assert len(asked) < 600 and not calls.done()
    began_s = world.clock()
    for server in victims:
        server.start()
    await calls
    assert world.clock() - began_s < 8


def test_a_server_that_returns_again_and_again_prolongs_the_wait_only_so_far():
    outage = Outage()
    for now in range(200):
        outage.note_wide(now)
        outage.note_return(b"liar", now)
        assert bool(outage.wait_s(7, now)) == (now < LONGEST_S)


def test_a_slow_spell_shortens_the_wait_for_the_rest_of_that_outage_only():
    (outage := Outage()).note_wide(0.0)
    outage.note_pace(1.0, is_late=False)
    outage.note_pace(0.0, is_late=False)
    outage.note_return(b"one", 1.0)
    assert not outage.wait_s(7, 1.0)
    outage.note_wide(100.0)
    assert outage.wait_s(7, 100.0) >= TURNS_S[0]


def test_returns_alone_make_no_group_wait():
    (outage := Outage()).note_return(b"one", 5.0)
    assert not outage.wait_s(7, 5.0)


def test_only_the_return_of_many_servers_puts_repair_off_and_not_for_long():
    outage = Outage()
    for number in range(30):
        outage.note_return(bytes([number % 9]), number / 10)
    assert not outage.has_backlog(3.0)
    outage.note_return(b"tenth", 3.0)
    assert outage.has_backlog(4.0) and not outage.has_backlog(3.0 + BACKLOG_S)


@simulated()
async def test_earlier_versions_are_put_away_only_after_the_backlog(world):
    file = await world.device().create(b"first")
    await file.replace(b"second")
    await asyncio.sleep(40)
    server = world.servers[0].server
    server.membership.budget.follows_outage = lambda: True
    for _ in range(8):
        await file.replace(b"again")
        await asyncio.sleep(5)
    assert not server.store.archive.card(file.cap.index) and world.servers[1].server.store.archive.card(file.cap.index)
    server.membership.budget.follows_outage = bool
    await asyncio.sleep(15)
    assert server.store.archive.card(file.cap.index)


@simulated()
async def test_a_server_that_stays_late_lists_earlier_versions_and_puts_them_away_ten_minutes_later(world):
    file = await world.device().create(b"first")
    await file.replace(b"second")
    server, began_s = world.servers[0].server, world.clock()
    server.membership.budget.are_answers_late = lambda: True
    while not server.store.archive.card(file.cap.index):
        assert (await world.servers[0].run(server.history.reads.versions(None, GetKept(file.cap.index)))).versions
        assert world.clock() < began_s + PUT_OFF_S + 2 * SETTLE_S
        await asyncio.sleep(20)
        await file.read()
    assert world.clock() > began_s + PUT_OFF_S
