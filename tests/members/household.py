"""Commands on files in memory, each in a session of its own, which can be cut off or put to sleep at any step."""

import asyncio
import itertools
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.moves.replacing import force
from tenfold.errors import NotFoundError, TenfoldError
from tests.members.memory import MemoryGrid, World


class Household:
    """A member's directory, `top`. In a command, `name:` is an alias.

    `scrap NAME SIZE` leaves a temporary file in the trash, and `early . SIZE` frees so much of the week-old trash.
    """

    @classmethod
    async def make(cls, *commands, seed=0):
        self = cls()
        self.world = World(seed)
        self.top = await self.session().new_directory()
        await self.do(*commands)
        return self

    def session(self, **options):
        return MemoryGrid(self.world, **{"secret": b"secret"} | options)

    def path(self, grid, text):
        alias, _, names = text.rpartition(":")
        return grid.path(alias or self.top) / names

    async def perform(self, grid, command):
        verb, name, other = [*command.split(), ""][:3]
        path, target = self.path(grid, name), self.path(grid, other)

        async def save():
            await (path.parent / "tmp").create(other.encode())
            await (path.parent / "tmp").rename(path)

        async def scrap():
            await path.create(bytes(int(other)))
            await path.remove()

        async def alias():
            await grid.aliases.add(name, await target.cap())

        await {
            "put": lambda: path.put(other.encode()),
            "fill": lambda: path.put(bytes(int(other))),
            "save": save,
            "scrap": scrap,
            "early": lambda: grid.trash.free_week_old(int(other)),
            "mkdir": lambda: path.mkdir(parents=True, exist_ok=True),
            "ln": lambda: target.link(path),
            "mv": lambda: path.rename(target, replace=False),
            "mv-f": lambda: path.rename(target),
            "force": lambda: force(path, target, nullcontext()),
            "rm": path.remove,
            "rm-r": lambda: path.remove(recursive=True),
            "final": lambda: path.remove(recursive=True, final=True),
            "restore": path.restore,
            "list": path.trash,
            "empty": path.empty_trash,
            "unshare": lambda: path.unshare(links=other or None),
            "alias": alias,
            "unalias": lambda: grid.aliases.remove(name),
        }[verb]()

    async def run(self, command, grid=None, **options):
        """Returns the error, if any."""
        grid = grid or self.session(**options)
        self.world.now_s += 1
        try:
            await self.perform(grid, command)
        except TenfoldError as error:
            return error
        finally:
            await grid.chores.close()

    async def do(self, *commands, **options):
        for command in commands:
            if error := await self.run(command, **options):
                raise error

    @asynccontextmanager
    async def asleep(self, command, steps, **options):
        """The command sleeps through the block. Afterwards the result has its `error`, and whether it ever `slept`."""
        grid = self.session(steps=steps, **options)
        grid.awake, task = asyncio.Event(), asyncio.ensure_future(self.run(command, grid))
        awake = grid.awake

        async def advance(more):
            grid.steps = more
            awake.set()
            awake.clear()
            while grid.steps >= 0 and not task.done():
                await asyncio.sleep(0)
            return task.done()

        def dies_after(more):
            grid.awake, grid.steps = None, more

        await advance(steps)
        result = SimpleNamespace(slept=not task.done(), advance=advance, dies_after=dies_after)
        try:
            yield result
        finally:
            awake.set()
            result.error = await task

    async def entries(self):
        grid = self.session()
        found = {"/".join(path.names): entry async for path, entry in grid.path(self.top).walk() if path.names}
        await grid.chores.close()
        return found

    async def files(self):
        """The content under each name. A name that leads nowhere raises an error."""
        grid, found = self.session(), {}
        for name, entry in (await self.entries()).items():
            if entry.kind is Kind.FILE:
                found[name] = (await (await self.path(grid, name).open()).read()).decode()
                assert found[name] == await self.shown(entry.cap)
        await grid.chores.close()
        return found

    async def cap(self, name):
        grid = self.session()
        cap = await self.path(grid, name).cap()
        await grid.chores.close()
        return cap

    async def shown(self, cap):
        try:
            return (await self.session().file(cap).read()).decode()
        except NotFoundError:
            return None

    async def trash(self):
        grid = self.session()
        found = [one.path for one in await grid.path(self.top).trash()]
        await grid.chores.close()
        return found


async def cut_off(first, command, **options):
    """Gives a household for each step at which the command can die."""
    for steps in itertools.count():
        home = await Household.make(*first, seed=steps)
        await home.run(command, grid := home.session(steps=steps, **options))
        yield home
        if grid.steps >= 0:
            return


async def at_each_step(first, command, meanwhile):
    """Gives a household for each step at which the command can sleep, its error, and what `meanwhile` returned."""
    for steps in itertools.count():
        home = await Household.make(*first, seed=steps)
        async with home.asleep(command, steps) as sleeper:
            if not sleeper.slept:
                return
            result = await meanwhile(home)
        yield home, sleeper.error, result
