"""Members with their own aliases on a simulated grid."""

import asyncio
from contextlib import suppress

from tenfold.client.directory.entry import Kind
from tenfold.client.sharing.records import Grant, Record, grant_in
from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tests.simulation.machines import outcome


class Member:
    """One device of a member. `await member(lambda grid: ...)` runs that in its process."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.device = world.device(name)
        self.code, self.hoard = "", set()

    def __call__(self, call):
        self.device.start()
        self.device.grid.secret = self.name.encode()
        return self.device.run(call(self.device.grid))

    def another_device(self):
        return Member(self.world, self.name)

    async def set_up(self, *paths):
        """Each file has its path as its first line."""

        async def make(grid):
            await grid.aliases.create("home")
            for path in paths:
                await grid.path(f"home:{path}").parent.mkdir(parents=True, exist_ok=True)
                await grid.path(f"home:{path}").create(f"{path}\n".encode())

        await self(make)
        return self

    async def share(self, place, other, *, write=False):
        if code := await self(lambda grid: grid.shares.add(place, other.name, write=write)):
            other.code = code
            await other(lambda grid: grid.shares.accept(code))

    def remove(self, place, other, **options):
        return self(lambda grid: grid.shares.remove(place, other.name, **options))

    def read(self, place):
        async def read(grid):
            return (await (await grid.open(place)).read()).decode()

        return self(read)

    def append(self, place, text):
        async def append(grid):
            await (await grid.open(place)).append(text.encode())

        return self(append)

    async def aliases(self):
        return {one.alias: one.access for one in await self(lambda grid: grid.shares.received())}

    async def people(self):
        return {one.path: one.people for one in await self(lambda grid: grid.shares.given())}

    async def keep_keys(self):
        """Notes every cap that the member's code leads to now, as one who is about to be removed might."""

        async def gather(grid):
            grant = await Record(grid, grant_in(self.code), Grant).read()
            caps, seen = [cap for share in grant.shares for cap in (share.cap, share.next) if cap], set()
            while caps:
                if (cap := caps.pop()) not in seen:
                    seen.add(cap)
                    self.hoard.add(cap)
                    with suppress(TenfoldError):
                        rows = (await grid.directory(cap).table.stored()).entries if cap.directory else []
                        caps += [one for row in rows for one in (*row.caps, row.next_cap) if one]

        if self.code:
            await outcome(self(gather))

    async def opened_by_kept_keys(self):
        """The text of each file that they open, with whether they could change it."""

        async def open_all(grid):
            found = set()
            for cap in sorted(self.hoard, key=str):
                with suppress(TenfoldError):
                    async for path, entry in grid.path(cap).walk(lambda *_: None):
                        if entry.kind is Kind.FILE:
                            with suppress(TenfoldError):
                                found.add(
                                    ((await (await path.open()).read()).decode(), isinstance(entry.cap, WriteCap))
                                )
            return found

        return await self(open_all)


async def killed_after(member, call, delay_s):
    """Returns whether the call had ended by then."""
    task = asyncio.ensure_future(outcome(member(call)))
    done, _ = await asyncio.wait([task], timeout=delay_s)
    member.device.kill()
    return bool(done) and not isinstance(await task, BaseException)
