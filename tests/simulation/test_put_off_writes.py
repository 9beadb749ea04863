"""What happens between a late server's answer "busy" and the time when it stores the write after all."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce, Look, Noticed, Refused, Write
from tenfold.server.serving import queue
from tests.simulation.slow_processors import capacity, offer
from tests.simulation.taps import kind_of
from tests.simulation.test_weak_servers import WRITE_S, files_of, queue_of, weaken
from tests.simulation.world import simulated

LATE_S = 0.2


class NoTimeToSpare:
    """These servers take up requests late, and neither repair nor store what they have put off until `stop`."""

    def __init__(self, world, servers):
        self._queues = {server: queue_of(server) for server in servers}
        self.unrepaired = world.hold(Look, sources=servers)
        for server, one in self._queues.items():
            one.lets_pass = lambda request, arrived_at: False
            one._next_turn = lambda work, loop=server.host.loop: loop.call_later(LATE_S, work)
            one._take_turn = lambda one=one: bool(one._count or one._needed) and queue.Queue._take_turn(one)

    async def owe(self):
        await asyncio.sleep(3 * LATE_S)
        assert all(one._room.used for one in self._queues.values())

    async def stop(self):
        for server, one in self._queues.items():
            del one.lets_pass, one._next_turn, one._take_turn
            server.host.loop.call_soon(one._wake)
        await asyncio.sleep(1)
        assert not any(one.put_off or one._room.used for one in self._queues.values())


async def put_off_append(world, name="member"):
    """Three holders have put off the append of B."""
    file = await world.device(name).create(b"A")
    await asyncio.sleep(1)
    late = NoTimeToSpare(world, weak := world.holders(file)[:3])
    await file.append(b"B")
    await late.owe()
    return file, weak, late


async def sizes(file, servers):
    return {(await server.state(file.cap.index)).newest().size for server in servers}


@pytest.mark.parametrize("protocol_6", [False, True])
def test_a_write_that_is_stored_after_a_rivals_claim_does_not_undo_that_claim(protocol_6):
    @simulated(protocol_6=protocol_6)
    async def script(world):
        file, weak, late = await put_off_append(world)
        unsent = world.hold(Write, sources=[rival := world.device()])
        saving = (await rival.open(file.cap)).append(b"C")
        await asyncio.sleep(3 * LATE_S)
        claims = [(await server.state(file.cap.index)).claim for server in weak]
        assert all(claims) and await sizes(file, weak) == {1}
        await late.stop()
        assert [(await server.state(file.cap.index)).claim for server in weak] == claims
        unsent.release()
        await saving
        assert await file.read() == b"ABC"

    script()


@simulated()
async def test_a_write_that_was_put_off_is_dropped_once_its_member_is_revoked(world):
    file, weak, late = await put_off_append(world, "departing")
    world.amend(revoked=(file.device.identity.signer.key,))
    await (colleague := world.device()).create(b"brings the roster")
    await asyncio.sleep(1)
    await late.stop()
    assert await sizes(file, weak) == {1}
    late.unrepaired.release()
    assert await (await colleague.open(file.cap)).read() == b"AB"


@simulated(servers=14)
async def test_a_write_that_was_put_off_is_dropped_once_its_server_has_handed_the_slot_over(world):
    file, weak, late = await put_off_append(world)
    world.retire(*weak)
    await world.device().create(b"brings the roster")
    await world.until(lambda: not set(weak) & set(world.holders(file)), 300)
    await file.append(b"C")
    await late.stop()
    for server in weak:
        assert all(copy.header.size == 1 for copy in (await server.state(file.cap.index)).copies)
    assert await file.read() == b"ABC"


@simulated()
async def test_a_write_that_was_put_off_does_not_bring_back_a_deleted_file(world):
    file, weak, late = await put_off_append(world)
    missed = world.hold(Write, targets=weak)
    await (await world.device().open(file.cap)).delete()
    await late.owe()
    await late.stop()
    missed.lift()
    for server in weak:
        assert (await server.state(file.cap.index)).newest().deleted


@simulated()
async def test_a_confirmed_edit_survives_a_power_cut_that_takes_three_put_off_writes_and_three_other_disks(world):
    file, weak, _ = await put_off_append(world)
    for server in world.servers:
        server.kill(power=True)
    for server in [server for server in world.servers if server not in weak][:3]:
        server.wipe()
    world.calm()
    await asyncio.sleep(10)
    assert await (await world.device().open(file.cap)).read() == b"AB"


class RefusedNotices:
    """Liars that acknowledge every write, and say that they have no time for its notice, or say nothing."""

    def __init__(self, world, liars, *, are_silent):
        self._liars, self._taps = liars, world.network.taps
        self._lie = None if are_silent else messages.encode(Refused(Reason.BUSY))
        self._taps.append(self)

    def stop(self):
        self._taps.remove(self)

    def __call__(self, end, number, body):
        is_lie = end.local in self._liars and kind_of(body) == Noticed.__name__
        return self._lie if is_lie else body


@pytest.mark.parametrize("are_silent", [False, True])
@pytest.mark.parametrize("liars", [1, 3])
@simulated()
async def test_a_save_is_confirmed_once_if_its_notice_needs_a_holder_that_has_put_it_off(world, liars, are_silent):
    file = await world.device().create(b"A")
    await asyncio.sleep(1)
    late = NoTimeToSpare(world, world.servers[: 4 - liars])
    RefusedNotices(world, world.servers[-liars:], are_silent=are_silent)
    await file.append(b"B")
    new = await file.device.create(b"new")
    await late.stop()
    assert (await file.read(), await new.read()) == (b"AB", b"new")


def without_three(world, file):
    key = file.cap.signer.key
    return world.hold(Write, targets=world.servers[1:4], where=lambda write: key in write.header)


async def need_for_a_moment(world, file, weak):
    missed = without_three(world, file)
    await world.until(lambda: queue_of(weak)._needed)
    missed.release()


@simulated()
async def test_files_that_need_a_weak_server_take_turns(world):
    (busy, quiet), weak = await files_of(world, [world.device(), world.device("colleague")], 1), world.servers[0]
    weaken(world, [weak])
    world.hold(Look, sources=[weak])
    offering = asyncio.create_task(offer(world, [busy], 3 * capacity(WRITE_S), 4))
    await asyncio.sleep(1)
    while not queue_of(weak).put_off.get(quiet.cap.signer.key):
        await quiet.append(b"!")
        await asyncio.sleep(0.05)
    await need_for_a_moment(world, busy, weak)
    missed = without_three(world, quiet)
    await quiet.append(b"?")
    assert busy.cap.signer.key in queue_of(weak)._needed
    missed.release()
    await offering


@simulated()
async def test_a_busy_file_that_needed_a_weak_server_for_a_moment_is_put_off_again(world):
    (file,), weak = await files_of(world, [world.device()], 1), world.servers[0]
    weaken(world, [weak])
    world.hold(Look, sources=[weak])
    offering = asyncio.create_task(offer(world, [file], 3 * capacity(WRITE_S), 3))
    await asyncio.sleep(1)
    await need_for_a_moment(world, file, weak)
    await asyncio.sleep(1)
    assert queue_of(weak).put_off and not offering.done()
    await offering


@simulated()
async def test_the_notices_of_writes_that_are_put_off_count_toward_their_room(world):
    file, weak = await (device := world.device()).create(b"A"), world.servers[0]
    sent = world.hold(Write, Announce, targets=[weak])
    await file.append(b"B")
    sent.lift()
    write, notice = (message for _, _, message in sent.caught)
    late, padded = NoTimeToSpare(world, [weak]), replace(notice, deletion=bytes(100_000))
    queue_of(weak)._room = queue.Pool(1_000_000)

    async def send():
        await asyncio.gather(*(device.grid.peers.ask(weak.key, request, 10) for request in (write, padded)))

    kept_bytes = []
    for _ in range(20):
        await device.run(send())
        kept_bytes.append(sum(one.notice.length for line in queue_of(weak).put_off.values() for one in line))
    assert 0 < max(kept_bytes) <= 500_000
    await late.stop()
