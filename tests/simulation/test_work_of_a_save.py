"""What one small save costs, and that doing less has weakened nothing."""

import asyncio
import gc
from unittest import mock

from tenfold.client.cache.database import Database
from tenfold.client.cache.sessions import Sessions
from tenfold.format.statements import Notice
from tenfold.peers.survey import Survey
from tenfold.protocol.file import keeping
from tenfold.protocol.file.saving import Session, StandingClaim
from tenfold.protocol.membership.rollback import Memory
from tenfold.protocol.wire.messages import Announce, Look, Write
from tenfold.server.serving.connection import Connection
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


async def settled_file(world):
    file = await world.device().create(bytes(40_000))
    await file.write(0, b"first")
    await asyncio.sleep(20)
    return file, world.holders(file)[0]


@simulated()
async def test_a_run_of_saves_takes_one_sync_and_one_change_for_each_round(world):
    file, holder = await settled_file(world)
    rounds = 2
    store = holder.server.store
    for _ in range(2):  # The log of an idle store is short, and each time that it grows costs a sync.
        changes, syncs = store.change_number, holder.drive.counts["sync"]
        for step in range(3):
            await file.write(step, b"x")
            await asyncio.sleep(0.9)
    assert store.change_number - changes == 3 * rounds and holder.drive.counts["sync"] - syncs <= 3 * rounds + 1
    assert len((await holder.state(file.cap.index)).copies) == 1


@simulated()
async def test_a_save_makes_no_task_on_its_holder_and_leaves_nothing_counted(world):
    file, holder = await settled_file(world)
    connections, waited = holder.server.connections, []
    write = connections.handlers[Write]

    async def noting(peer, request):
        reply = await write(peer, request)
        waited.append(asyncio.current_task())
        return reply

    holder.server.handle(Write, noting)
    ended = world.patches.enter_context(
        mock.patch.object(Connection, "_ended", autospec=True, side_effect=Connection._ended)
    )
    for step in range(3):
        await file.write(step, b"x")
    await asyncio.sleep(0.5)
    assert waited == [None] * 3
    assert not [call for call in ended.call_args_list if call.args[0].is_member]
    assert not connections.request_bytes._held.get(file.device.identity.signer.key)


@simulated()
async def test_a_forged_notice_is_never_believed_and_cannot_displace_the_true_one(world):
    file, holder = await settled_file(world)
    hand, held = Hand(world, file), world.lose_notices(sources=[file.device])
    await file.write(0, b"second")
    await asyncio.sleep(0.1)
    true = Notice.sign(file.cap.signer, (await holder.state(file.cap.index)).head.version).raw
    forged = true[:-1] + bytes([true[-1] ^ 1])
    for sent, believed in ([forged], False), ([forged, true, forged], True):
        for notice in sent:
            await hand.ask(holder, Announce(notice))
        report = await hand.ask(holder, Look(0, file.cap.index))
        assert (report.notice == true, len(report.copies)) == (believed, 2 - believed) and report.notice != forged
    held.lift()


@simulated(seeds=range(3))
async def test_a_backup_is_found_old_however_soon_after_the_next_save_its_server_is_killed(world):
    file, holder = await settled_file(world)
    holder.key_drive.cached = 1
    await file.write(0, b"backed up")
    await asyncio.sleep(0.02)
    backup, store = holder.snapshot(), holder.server.store
    number, saving = store.change_number, file.write(0, b"newer")
    while store.durable_change <= number:
        await asyncio.sleep(0.00001)
    holder.restore(backup)
    await saving
    for other in world.servers:
        other.kill()
    holder.start()
    await world.until(lambda: holder.server)
    assert holder.server.membership.seat(file.cap.index).memory is Memory.NOTHING


@simulated(packets=True)
async def test_reads_and_saves_leave_no_survey_for_the_garbage_collector(world):
    file, _ = await settled_file(world)
    if gc.isenabled():
        world.patches.callback(gc.enable)
        gc.disable()
    for _ in range(5):
        await file.write(0, await file.read(1, 5))
        await asyncio.sleep(1)
    assert not [one for one in gc.get_objects() if isinstance(one, Survey) and one.peers is file.device.grid.peers]


@simulated()
async def test_the_folder_is_asked_for_a_newer_claim_only_after_it_has_changed(world, tmp_path):
    file, holder = await settled_file(world)
    index, head = file.cap.index, (await holder.state(file.cap.index)).head
    own, other, queries = Database(tmp_path), Database(tmp_path), []
    mount, command = Sessions(own), Sessions(other)
    own._connect().set_trace_callback(queries.append)
    assert [mount.take_newer(index, Session()) for _ in range(3)] == [None] * 3 and len(queries) == 1
    command.put_back(index, Session(StandingClaim(head, head.sequence + 1, 0)))
    command.save()
    assert mount.take_newer(index, Session()).claim.base == head
    own.close()
    other.close()


@simulated()
async def test_a_small_save_that_names_nothing_new_does_not_consult_the_rules_of_history(world, monkeypatch):
    file, _ = await settled_file(world)
    asked, to_keep = [], keeping.to_keep
    monkeypatch.setattr(keeping, "to_keep", lambda *known: asked.append(known) or to_keep(*known))
    await file.write(0, b"second")
    assert not asked
    await file.replace(b"third")
    assert asked
