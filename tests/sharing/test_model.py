"""Random additions, removals, kills and racing edits, by the real client, against a plain table of who may do what."""

import asyncio
import itertools
import os

import pytest

from tenfold.client.directory.errors import PathError
from tenfold.errors import OutcomeUnknownError, RefusedError, TenfoldError
from tests.sharing.office import Member, killed_after
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

FILES = "team/ledger", "team/sub/notes", "solo"
PLACES = "team", "team", "team", "team/sub", "team/ledger", "solo"
NAMES = "ann", "bob", "cy"
NONE, READ, WRITE = range(3)
STEPS = 9
SEEDS = range(*map(int, os.environ.get("SHARING_SEEDS", "0 2").split()))


def lies_in(path, place):
    return f"{path}/".startswith(f"{place}/")


class Table:
    def __init__(self):
        self.rights = {}

    def of(self, name, path, *, besides=None):
        places = (place for who, place in self.rights if who == name and place != besides and lies_in(path, place))
        return max((self.rights[name, place] for place in places), default=NONE)

    def is_refused(self, name, place, right):
        """Nobody is said to have less than a directory above gives them."""
        had = self.rights.get((name, place), NONE)
        is_inside = any(self.rights[key] for key in self.rights if key[0] == name and lies_in(key[1], place))
        is_above = self.of(name, place, besides=place) > right
        return is_above or (not (right or had) and is_inside)

    def set(self, name, place, right):
        """Whoever loses a right loses it all the way down."""
        if self.rights.get((name, place), NONE) > right:
            for who, inner in self.rights:
                if who == name and lies_in(inner, place):
                    self.rights[who, inner] = min(right, self.rights[who, inner])
        self.rights[name, place] = right

    def ways(self, name, path, least):
        """The places by which that person reaches a file."""
        places = (place for (who, place), right in self.rights.items() if who == name and right >= least)
        return [f"{place.split('/')[-1]}:{path[len(place) :]}" for place in places if lies_in(path, place)]


class Run:
    def __init__(self, world, owner):
        self.world, self.random, self.table = world, world.random, Table()
        self.owners = [owner, owner.another_device()]
        self.people = {name: Member(world, name) for name in NAMES}
        self.confirmed, self.unknown, self.count = {path: [] for path in FILES}, set(), itertools.count()

    def command(self, name, place, right):
        async def change(grid):
            if right:
                return await grid.shares.add_untold(f"home:{place}", name, write=right == WRITE)
            await grid.shares.remove(f"home:{place}", name)

        return change

    async def step(self):
        """One or two changes. Each may be killed, and is only repeated once the other has run."""
        known = [name for name in NAMES if self.people[name].code]
        changes = []
        for name in self.random.sample(NAMES, self.random.choice([1, 2])):
            held = [place for (who, place), right in self.table.rights.items() if who == name and right]
            place = self.random.choice(held if held and self.random.random() < 0.6 else PLACES)
            right = self.random.choice([NONE, NONE, READ, WRITE] if place in held else [READ, WRITE, WRITE])
            changes.append((name, place, NONE if name in known and self.random.random() < 0.1 else right))
        self.world.note(f"changes: {changes}")
        stop = asyncio.Event()
        stays = {*NAMES} - {name for name, _, _ in changes}
        racing = [asyncio.ensure_future(self.race(name, stop, must_succeed=name in stays)) for name in NAMES]
        for change in changes:
            while not self.table.is_refused(*change) and self.random.random() < 0.6:
                await killed_after(self.random.choice(self.owners), self.command(*change), self.random.uniform(0, 0.5))
        for change in reversed(changes):
            await self.finish(*change)
        stop.set()
        await asyncio.gather(*racing)

    async def finish(self, name, place, right):
        result = await outcome(self.random.choice(self.owners)(self.command(name, place, right)))
        if self.table.is_refused(name, place, right):
            assert isinstance(result, RefusedError | PathError), result
            return
        if isinstance(result, BaseException):
            raise result
        self.table.set(name, place, right)
        if not (person := self.people[name]).code:
            await person(lambda grid: grid.shares.accept(result))
            person.code = result
        await person.aliases()

    async def race(self, name, stop, *, must_succeed):
        """Whoever keeps their rights is never refused, and never in doubt for long."""
        person = self.people[name]
        while not stop.is_set():
            await person.keep_keys()
            path = self.random.choice(FILES)
            if ways := self.table.ways(name, path, WRITE):
                line = f"{name} {next(self.count)}"
                error = await outcome(person.append(self.random.choice(ways), line + "\n"))
                if not error:
                    self.confirmed[path].append(line)
                elif isinstance(error, OutcomeUnknownError):
                    self.unknown.add(line)
                elif must_succeed or not isinstance(error, TenfoldError):
                    raise error
            await asyncio.sleep(self.random.uniform(0, 0.1))

    async def check(self):
        owner, texts = self.owners[0], {}
        for path in FILES:
            await owner.append(f"home:{path}", (line := f"owner {next(self.count)}") + "\n")
            self.confirmed[path].append(line)
            texts[path] = await owner.read(f"home:{path}")
            lines = texts[path].splitlines()[1:]
            assert len(lines) == len({*lines})
            assert {*lines} - self.unknown == {*self.confirmed[path]}
        listed = {
            (name, place): right for place, people in (await owner.people()).items() for name, right in people.items()
        }
        words = {READ: "read", WRITE: "write"}
        assert listed == {
            (name, f"home:{at}"): words[right] for (name, at), right in self.table.rights.items() if right
        }
        assert not any(one.unfinished or one.has_bare_cap for one in await owner(lambda grid: grid.shares.given()))
        for name, person in self.people.items():
            await person.keep_keys()
            opened = await person.opened_by_kept_keys()
            for path, text in texts.items():
                can = max((READ + writes for seen, writes in opened if seen == text), default=NONE)
                assert can == self.table.of(name, path), (name, path)
                for way in self.table.ways(name, path, READ):
                    assert await person.read(way) == text

    async def check_history(self):
        """The first version is still listed, with its author."""

        async def first(grid, path):
            oldest = (await grid.path(f"home:{path}").history())[-1]
            return oldest.author, await oldest.read()

        for path in FILES:
            assert await self.owners[1](lambda grid, path=path: first(grid, path)) == ("olga", f"{path}\n".encode())


@pytest.mark.parametrize("seed", SEEDS)
def test_each_person_can_do_just_what_the_table_says(seed):
    @simulated(seeds=(seed,), converges=False)
    async def script(world):
        run = Run(world, await Member(world, "olga").set_up(*FILES))
        for _ in range(STEPS):
            await run.step()
            await run.check()
        await run.check_history()

    script()
