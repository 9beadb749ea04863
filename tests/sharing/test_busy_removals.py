"""`share add` and `share remove` succeed at the first try while colleagues work, and lose nothing of theirs."""

import asyncio
import itertools
import os
from contextlib import suppress

import pytest

from tenfold.client.directory.errors import BeingUnsharedError, NoSuchEntryError, SealedError
from tenfold.errors import OutcomeUnknownError
from tests.sharing.office import Member
from tests.sharing.test_removing import office
from tests.simulation.world import simulated
from tests.versions.helpers import texts

SEEDS = range(*map(int, os.environ.get("BUSY_SEEDS", "0 2").split()))


async def editor(top, files, name, text):
    await (top / f"{name}.tmp").put(text)
    await (top / f"{name}.tmp").rename(top / name)
    files[name] = text


async def sqlite(top, files, name, text):
    await (top / f"{name}-journal").create(text)
    await (top / name).put(text)
    files[name] = text
    await (top / f"{name}-journal").remove()


async def git(top, files, name, text):
    """An object gets its name by `link` and `unlink`, or by `rename` if the link is refused."""
    await (draft := top / f"{name}-tmp_obj").create(text)
    try:
        await (top / f"{name}-{text.decode()}").link(draft)
        await draft.remove()
    except (BeingUnsharedError, SealedError):
        await draft.rename(top / f"{name}-{text.decode()}")
    files[f"{name}-{text.decode()}"] = text


async def changing_their_mind(top, files, name, text):
    await (top / (name := f"{name}-{text.decode()}")).put(text)
    files[name] = text
    if text == b"2":
        await (top / name).remove()
        try:
            await (top / name).restore()
        except OutcomeUnknownError:  # Its directory has got a fresh key halfway through.
            with suppress(NoSuchEntryError):
                await (top / name).restore()


@pytest.mark.parametrize("program", [editor, sqlite, git, changing_their_mind])
@simulated(seeds=SEEDS)
async def test_people_are_added_and_removed_beside(world, program):
    async def work(grid, name):
        for count in itertools.count():
            await program(grid.path("team:"), files, f"work/{name}", str(count).encode())
            await asyncio.sleep(world.random.uniform(0, 0.1))
            if stop.is_set():
                return

    still = [f"old/{number}/f" for number in range(4)] + ["work/f"]
    olga, ann, bob = await office(world, *(f"team/{path}" for path in still))
    await olga.share("home:team", cy := Member(world, "cy"), write=True)
    files, stop = {path: f"team/{path}\n".encode() for path in still}, asyncio.Event()
    working = [one(lambda grid, one=one: work(grid, one.name)) for one in (ann, cy)]
    await olga.remove("home:team", bob)
    await olga(lambda grid: grid.shares.add("home:team", "dee", write=True))
    await olga(lambda grid: grid.shares.remove("home:team", "dee"))
    stop.set()
    await asyncio.gather(*working)
    assert await olga(lambda grid: texts(grid.path("home:team"))) == files
    assert not await bob.opened_by_kept_keys()
