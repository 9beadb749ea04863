"""A move that is called off should show no cap of its file to anyone who had none."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.client.directory.errors import IntoItselfError
from tenfold.client.directory.moves import veils
from tenfold.client.directory.table import Table
from tenfold.errors import NotFoundError
from tenfold.format import pointer
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Verdict
from tenfold.protocol.wire.messages import Report, Write
from tests.simulation.world import simulated


class LeakError(Exception):
    """What the known issues below fail with, so that a broken scene does not pass for one."""


def is_done(write):
    return bool(Header.parse(write.header).section(Tag.VERDICT))


class StalledMove:
    """Of a private draft into a directory that has `note`. Its verdict of done reaches only some servers."""

    async def make(self, world, name, *, reached=0):
        async def prepare(grid):
            private, shared = [grid.path((await grid.create(directory=True)).cap) for _ in range(2)]
            await (private / "draft").create(b"secret")
            self.note, self.shared = (await (shared / "note").create(b"old")).cap, shared.root
            return private / "draft", shared / name

        mover, self.colleague = world.device(), world.device()
        source, target = await mover.run(prepare(mover.grid))
        held = world.hold(Write, sources=[mover], targets=world.servers[reached:], where=is_done)
        moving = asyncio.ensure_future(mover.run(source.rename(target)))
        await world.until(lambda: held.caught)
        await asyncio.sleep(0.2)
        mover.kill()
        await asyncio.gather(moving, return_exceptions=True)
        (self.row,), _ = await self.colleague.run(Table(self.colleague.grid, self.shared).stored_each([name]))
        return self

    async def call_off(self):
        cap, number = self.row.move.ticket
        assert await self.colleague.run(self.colleague.grid.file(cap).decide(number, done=False)) is Verdict.OFF

    async def check_hidden(self, caps):
        for cap in filter(None, caps):
            with suppress(NotFoundError):
                if await self.colleague.run(self.colleague.grid.file(cap).read()) == b"secret":
                    raise LeakError


SHOWN = pytest.mark.xfail(strict=True, raises=LeakError, reason="a verdict that was never saved shows the number too")


@pytest.mark.parametrize("reached", [0, pytest.param(1, marks=SHOWN), pytest.param(2, marks=SHOWN)])
@simulated(converges=False)
async def test_the_holders_of_the_targets_cap_learn_nothing(world, reached):
    """They try every verdict of which any server tells them on the pointer that their file announces."""

    def note(report):
        heard.extend(map(Header.parse, [*report.doubts, *(raw for raw, _ in report.copies)]))

    move, holder, heard = await StalledMove().make(world, "note", reached=reached), world.device(), []
    file = holder.grid.file(move.note)
    header = await holder.run(file.own_header())
    world.hold(Report, targets=[holder], where=note)
    await holder.run(file.append(b"+"))
    assert heard and header.section(Tag.HEIR) and await holder.run(file.read()) == b"old+"
    await move.call_off()
    sections = [pointer.announced(header, one.section(Tag.VERDICT)) for one in heard]
    await move.check_hidden([pointer.successor_in(section, move.note) for section in sections])


@simulated(converges=False)
async def test_a_mover_who_wakes_after_the_call_off_never_sends_the_number(world):
    mover, rival, cap = world.device(), world.device(), WriteCap(bytes(range(32)))
    assert await mover.run((file := mover.grid.file(cap)).verdict(None)) is Verdict.OPEN
    await rival.run(rival.grid.file(cap).decide(b"", done=False))
    sent = world.hold(Write, sources=[mover], where=is_done)
    assert await mover.run(file.decide(b"a secret number.", done=True)) is Verdict.OFF
    assert not sent.caught


@pytest.mark.parametrize("name", ["note", "new"])
@simulated(converges=False)
async def test_the_destinations_readers_learn_nothing(world, name):
    move, reader = await StalledMove().make(world, name), world.device()
    (row,), _ = await reader.run(Table(reader.grid, move.shared.read_cap()).stored_each([name]))
    await move.call_off()
    header = await reader.run(reader.grid.file(move.note).own_header())
    announced = pointer.successor_in(pointer.announced(header, move.row.move.ticket.number), move.note)
    assert not any(veils.lifted(one, one.move.ticket.number) for one in (row, move.row))
    await move.check_hidden(
        [announced, *(entry.cap for one in (row, move.row) for entry in (one, one.move.heir) if entry)]
    )


@simulated()
async def test_a_move_into_a_shared_part_of_itself_writes_nothing_there(world):
    """The shared part is reached by its own cap, so the path does not show where it lies."""

    async def by_mistake(grid):
        home = grid.path((await grid.create(directory=True)).cap)
        await (home / "private").mkdir()
        shared = await (home / "private/shared").mkdir()
        before = (await grid.file(shared).stat()).sequence
        with pytest.raises(IntoItselfError):
            await (home / "private").rename(grid.path(shared) / "private")
        assert (await grid.file(shared).stat()).sequence == before

    mover = world.device()
    await mover.run(by_mistake(mover.grid))
