"""Every kind of call is started on one file at once. Some order of the calls must explain all that they return."""

import asyncio
from contextlib import aclosing
from dataclasses import dataclass
from itertools import pairwise

import pytest

from tenfold.errors import ConflictError, DeletedError
from tenfold.protocol.wire.history_messages import GetKept
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


async def stamp(draft, mark):
    """It goes by the base, which must be the content that it is given."""
    await draft.write(draft.base.size, mark)


async def rewrite(draft, mark):
    await draft.truncate(0)
    await draft.write(0, mark)


async def repeat_base(draft):
    draft.stand_for_base()


async def streamed(file):
    return b"".join([part async for part in file.stream()])


async def watched(file):
    async with aclosing(file.watch()) as stats:
        return await anext(stats)


def appended(old, mark):
    return old + mark


def replaced(old, mark):
    return mark


def kept(old, mark):
    return old


FIRST = b"first" * 1000
KINDS = {
    # How it is called, given the file's first version and the round's, and what it makes of the content.
    "write": (lambda file, mark, _: file.write(0, mark), lambda old, mark: mark + old[len(mark) :]),
    "append": (lambda file, mark, _: file.append(mark), appended),
    "once": (lambda file, mark, _: file.append(mark, once=f"{mark.hex()}:1"), appended),
    "splice": (lambda file, mark, _: file.splice(0, 2, mark), lambda old, mark: mark + old[2:]),
    "truncate": (lambda file, *_: file.truncate(4500), lambda old, _: old[:4500].ljust(4500, b"\0")),
    "empty": (lambda file, *_: file.truncate(0), lambda *_: b""),
    "replace": (lambda file, mark, _: file.replace(mark), replaced),
    "update": (lambda file, mark, _: file.update(lambda old: old[::-1] + mark), lambda old, mark: old[::-1] + mark),
    "edit": (lambda file, mark, _: file.edit(lambda draft: stamp(draft, mark)), appended),
    "commit": (lambda file, mark, _: file.commit(lambda draft: stamp(draft, mark)), appended),
    "rewrite": (lambda file, mark, _: file.edit(lambda draft: rewrite(draft, mark)), replaced),
    "append if": (lambda file, mark, since: file.append(mark, if_version=since[1]), appended),
    "replace if": (lambda file, mark, since: file.replace(mark, if_version=since[1]), replaced),
    "restore": (lambda file, _, since: file.restore(version=since[0]), lambda *_: FIRST),
    "touch": (lambda file, *_: file.touch(), kept),
    "repeat": (lambda file, *_: file.edit(repeat_base), kept),
    "read": (lambda file, *_: file.read(), kept),
    "stream": (lambda file, *_: streamed(file), kept),
    "stat": (lambda file, *_: file.stat(), kept),
    "watch": (lambda file, *_: watched(file), kept),
    "delete": (lambda file, *_: file.delete(), lambda *_: None),
}
SPARING = [kind for kind in KINDS if kind != "delete"]
SMALL_EDITS = "write", "append", "once", "splice", "truncate", "append if"
WHOLE_SAVES = "empty", "replace", "update", "rewrite", "replace if", "restore"


@dataclass(eq=False)
class Call:
    program: int
    kind: str
    mark: bytes
    start_s: float = 0.0
    end_s: float = 0.0
    result: object = None

    @property
    def is_edit(self):
        return KINDS[self.kind][1] is not kept

    def precedes(self, other):
        in_line = self.program == other.program and self.is_edit and other.is_edit
        return self.end_s < other.start_s or (in_line and self.start_s < other.start_s)

    def after(self, old, has_changed, history):
        """The content and whether it has changed in this round, or None if the call cannot have come here."""
        if old is None or isinstance(self.result, DeletedError):
            return (None, True) if old is None and isinstance(self.result, DeletedError) else None
        is_refused = isinstance(self.result, ConflictError)
        if is_refused != (has_changed and self.kind.endswith(" if")):
            return None
        if is_refused:
            return old, has_changed
        new, result = KINDS[self.kind][1](old, self.mark), self.result
        if (isinstance(result, bytes) and result != old) or getattr(result, "offset", None) not in (None, len(old)):
            return None
        if self.kind in ("stat", "watch") and result.size != len(old):
            return None
        if history and self.kind in WHOLE_SAVES and old not in history:
            return None
        return new, has_changed or self.is_edit


def is_explained(calls, first, last, history):
    states = {(frozenset(calls), first, False)}
    for _ in calls:
        states = {
            (left - {call}, *after)
            for left, content, has_changed in states
            for call in left
            if not any(other.precedes(call) for other in left) and (after := call.after(content, has_changed, history))
        }
    return any(content == last for _, content, _ in states)


@pytest.mark.parametrize("programs", [1, 2])
@simulated(seeds=range(4), converges=False)
async def test_some_order_of_the_calls_explains_their_results(world, programs):
    async def make(call, delay_s, since):
        await asyncio.sleep(delay_s)
        call.start_s = world.clock()
        call.result = await outcome(KINDS[call.kind][0](files[call.program], call.mark, since))
        call.end_s = world.clock()
        assert isinstance(call.result, ConflictError | DeletedError) or not isinstance(call.result, BaseException), call

    async def watch():
        async for stat in files[0].watch():
            seen.append(stat)

    rng, judge, devices = world.random, world.device(), [world.device() for _ in range(programs)]
    judged = await judge.run(judge.grid.create(FIRST))
    files = [await device.run(device.grid.open(judged.cap)) for device in devices]
    oldest, seen = await judge.run(judged.stat()), []
    watching = asyncio.ensure_future(outcome(devices[0].run(watch())))
    # Among all kinds, those that can share a version are seldom next to each other.
    rounds = (SPARING, 0), (SPARING, 0.02), (SPARING, 0.2), *[(SMALL_EDITS, 0)] * 6, (KINDS, rng.choice((0, 0.2)))
    for kinds, spread_s in rounds:
        first, stat = await judge.run(judged.read()), await judge.run(judged.stat())
        await world.until(lambda stat=stat: seen and seen[-1].version == stat.version)
        since = oldest.version, stat.version
        calls = [Call(rng.randrange(programs), kind, rng.randbytes(6)) for kind in rng.sample(list(kinds), len(kinds))]
        calls[:0] = [Call(program, "touch", b"") for program in range(programs)]  # The others queue behind these.
        await asyncio.gather(*(devices[one.program].run(make(one, spread_s * rng.random(), since)) for one in calls))
        if "delete" in kinds:
            assert isinstance(await outcome(judge.run(judged.read())), DeletedError)
            assert is_explained(calls, first, None, None), calls
        else:
            history = {b"", *[await judge.run(revision.read()) for revision in await judge.run(judged.history())]}
            assert is_explained(calls, first, await judge.run(judged.read()), history), calls
    assert isinstance(await watching, DeletedError)
    assert all(earlier.sequence < later.sequence for earlier, later in pairwise(seen))


@simulated(converges=False)
async def test_a_restore_that_a_deletion_overtakes_says_so(world):
    restorer, file = world.device(), await world.device().create(FIRST)
    version = (await file.stat()).version
    await file.replace(b"second")
    slow = world.hold(GetKept, sources=[restorer])
    restoring = asyncio.ensure_future(outcome(restorer.run(restorer.grid.file(file.cap).restore(version=version))))
    await world.until(lambda: slow.caught)
    await file.delete()
    await asyncio.sleep(0.5)
    slow.release()
    assert isinstance(await restoring, DeletedError)
