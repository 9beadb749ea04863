"""Two members at full quotas move, link, remove, restore and unshare at once, and die or sleep at any step.

Every file that nobody has deleted for good stays reachable, by a name or by a restore, with its content.
"""

import asyncio
import itertools
import math
import re
from contextlib import AsyncExitStack

import pytest

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.trash.emptying import SavedInTrashError
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tests.members.household import Household

SCRAP_BYTES = 50_000
MEMBERS = ["ann", "sam"]
VERBS = ["put", "put", "mkdir", "mv", "mv", "ln", "rm", "rm", "rm-r", "restore", "restore", "restore", "unshare"]


class WholeWalk(Walk):
    async def _enters(self, item):
        """A directory that is in use is entered by such a name. One whose names are all removed is entered too."""
        return item.entry.counted and (not item.removed_us or self.is_past_live)

    is_past_live = False

    async def of(self, top):
        await self.through([Place.of(top)])
        self.is_past_live = True
        await self.through([item.inside for item in self.items if item.inside and item.entry.counted])
        return self.items


class History:
    def __init__(self, home):
        self.home, self.rng, self.numbers = home, home.world.random, itertools.count()
        self.saved = set()
        """The contents that must be kept."""

    async def look(self):
        """The paths in use and the removed ones, each with its content, or None for a directory."""
        grid, live, removed = self.home.session(), {}, []
        for item in await WholeWalk(grid).of(self.home.top):
            path = "/".join([*item.place.names, item.name])
            content = await self.home.shown(item.entry.cap) if item.entry.kind is Kind.FILE else None
            if item.removed_us:
                removed.append((path, content))
            else:
                assert content is not None or item.entry.kind is Kind.DIRECTORY, f"{path} is a dead name"
                live[path] = content
        await grid.chores.close()
        return live, removed

    def pick(self, live, removed):
        verb, number = self.rng.choice(VERBS), next(self.numbers)
        new = f"{self.rng.choice(['.', *(path for path, content in live.items() if content is None)])}/n{number}"
        paths = [path for path, _ in removed] if verb == "restore" else [*live]
        if verb in ("put", "mkdir") or not paths:
            return f"mkdir {new}" if verb == "mkdir" else f"put {new} text{number}"
        return f"{verb} {self.rng.choice(paths)} {new if verb in ('mv', 'ln') else ''}"

    async def run(self, command):
        options = {"member": (member := self.rng.choice(MEMBERS)), "secret": member.encode()}
        for _ in range(self.rng.randrange(60)):
            await asyncio.sleep(0)
        steps = self.rng.choice([math.inf, math.inf, self.rng.randrange(40)])
        if not await self.home.run(command, steps=steps, **options) and command.startswith("put"):
            self.saved.add(command.split()[2])

    async def fill_quota(self, member):
        world = self.home.world
        await self.home.run(f"scrap n{next(self.numbers)} {SCRAP_BYTES}", member=member, secret=member.encode())
        world.quotas[member] = world.used_bytes(member) + self.rng.choice([0, -30_000, -2_000_000])
        racing = [self.pick(*await self.look()), f"put n{next(self.numbers)} filler", "early . 9000000"]
        options = {"member": member, "secret": member.encode()}
        await asyncio.gather(self.run(racing[0]), *(self.home.run(one, **options) for one in racing[1:]))
        await self.check()

    async def check(self):
        live, removed = await self.look()
        assert self.saved <= {*live.values(), *(content for _, content in removed)}


@pytest.mark.parametrize("seed", range(60))
async def test_random_histories(seed):
    home = await Household.make("mkdir a/b", "mkdir c", seed=seed)
    history, rng = History(home), home.world.random
    for _ in range(6):
        async with AsyncExitStack() as sleepers:
            if not (command := history.pick(*await history.look())).startswith("put"):
                await sleepers.enter_async_context(home.asleep(command, rng.randrange(40)))
            for _ in range(3):
                live, removed = await history.look()
                commands = [history.pick(live, removed) for _ in range(rng.randint(1, 3))]
                await asyncio.gather(*map(history.run, commands))
                await history.check()
                home.world.now_s += rng.choice([0, 60])
        await history.check()
        await history.fill_quota(rng.choice(MEMBERS))
        if rng.random() < 0.7:
            home.world.quotas.clear()
    home.world.quotas.clear()
    await restore_everything(history)
    assert isinstance(await home.run("empty ."), SavedInTrashError | None)  # A command may have raced a removal.
    assert await home.trash() == []
    assert history.saved <= {*(await history.look())[0].values()}


@pytest.mark.parametrize("seed", range(20))
async def test_emptying_brings_nothing_back_where_no_commands_have_raced(seed):
    home = await Household.make("mkdir a/b", "mkdir c", "put a/f 1", "put a/b/g 2", seed=seed)
    history = History(home)
    for _ in range(20):
        await home.run(history.pick(*await history.look()))
    live, _ = await history.look()
    await home.do("empty .")
    assert await history.look() == (live, [])


async def restore_everything(history):
    for _ in range(100):
        history.home.world.now_s += 60
        live, removed = await history.look()
        wanted = [path for path, content in removed if content in history.saved and content not in live.values()]
        if not wanted:
            return
        path = history.rng.choice(wanted)
        error = await history.home.run(f"restore {path}")
        if shared := re.search(r"since '(\w+)' is now another directory, and may be shared", str(error)):
            path = "/".join((names := path.split("/"))[: names.index(shared[1]) + 1])
        if (shared or isinstance(error, FileExistsError)) and path in live:
            await history.home.run(f"mv {path} {path}x{next(history.numbers)}")
