"""Devices race every command that changes names, and are killed or paused at any save. See `judge.py` for the rules.

python -m tests.names.history memory|simulated FIRST_SEED [LAST_SEED]

One seed prints its whole story.
"""

import asyncio
import random
import sys
from collections import Counter
from functools import partial
from itertools import count

from tenfold.client.directory.path import GridPath
from tenfold.client.directory.trash import restoring
from tenfold.client.directory.trash.trashed import KEPT_S
from tenfold.errors import OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.protocol.file.accounting import OVERDRAFT_BYTES
from tests.names.commands import WEIGHTS, Command, draw, perform
from tests.names.judge import Judge
from tests.names.stages import InMemory, Simulated
from tests.names.survey import survey
from tests.simulation.loop import KilledError
from tests.simulation.world import World

FOLDERS = "a", "b", "a/c", "a/c/d", "b/e"
FILES = "x", "a/x", "a/y", "b/x", "a/c/z", "a/c/d/y", "b/e/z"
PAST = "mv-onto x a/x", "ln a/x a/c/x", "ln a/c/z b/z", "ln a/y a/c/d/z", "rm a/y", "rm b/e/z", "rm-r a/c/d"
LONGEST_HOLD_S = 900


class History:
    def __init__(self, stage, seed, *, copies=False):
        """With `copies`, a move may leave its original in a trash, with the caps that were handed out for it."""
        self._copies = copies
        self.faults, self.story, self.done = [], [], Counter()
        self._world, self._rng = World(seed), random.Random(seed)
        self._stage = stage(self._world)
        self._top = WriteCap(self._rng.randbytes(32), directory=True)
        self._weights = {verb: weight * self._rng.choice([0.1, 0.1, 1, 3]) for verb, weight in WEIGHTS.items()}
        """A history that favours a few commands has them meet more often."""
        self._known = {}
        """Every cap that the tree's writers could have kept."""
        self._lines = (f"n{number}" for number in count())
        self._handed = {}
        """The caps that have been given out, with the paths that they had then."""
        self._may_expire, self._is_due = set(), False
        self._late = set()
        """The lines that were saved to what was in the trash."""

    def run(self, rounds=6):
        async def script(world):
            await self._stage.start()
            await self._alone(self._plant)
            endings = self._rng.sample([self._tidy, self._unshare, self._restore, self._expire], self._rng.randrange(4))
            for step in [self._race] * self._rng.randint(1, rounds) + [*endings, self._clear]:
                if not self.faults:
                    await step()

        self.faults += [("simulator", violation) for violation in self._world.run(script)]
        return self

    async def _plant(self, grid):
        await grid.file(self._top).create(b"", None, new_key=True)
        for verb, paths in ("mkdir", FOLDERS), ("create", FILES):
            for path in paths:
                await perform(grid, self._top, Command(verb, next(self._lines), (*path.split("/"),)))
        self._stage.skip(60)
        for verb, *paths in (text.split() for text in PAST if self._rng.random() < 0.4):
            await perform(grid, self._top, Command(verb, "", *((*path.split("/"),) for path in paths)))

    async def _race(self):
        rng, commands = self._rng, []
        if not self._handed or rng.random() < 0.3:  # This also finishes much of what the last race has left.
            named = (await self._survey()).named
            await self._alone(partial(self._hand_out, [one.path for one in named if rng.random() < 0.6]))
        before = await self._survey()
        if rng.random() < 0.15:
            self._pass_a_month()
        room = rng.choice([0, 12_000, 12_000 - OVERDRAFT_BYTES, -2 * OVERDRAFT_BYTES]) if rng.random() < 0.1 else None
        self._stage.leave_room(room)
        self.story += [f"the quota has room for {room} bytes"] * (room is not None)
        focus = rng.choice(before.found).path if before.found else ()
        programs = partial(draw, rng, self._weights, before, self._handed, focus)
        parts = []
        for _ in range(rng.choice([2, 2, 3])):
            self._has_stopped = asyncio.Future()
            parts.append(asyncio.ensure_future(self._take_part(programs, commands)))
            if rng.random() < 0.6:
                await asyncio.wait([parts[-1], self._has_stopped], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(*parts)
        self._stage.leave_room(None)
        await self._judge(before, commands, is_full=room is not None)

    async def _take_part(self, programs, commands):
        async def run(grid, calls):
            for command in calls:
                commands.append(command)
                self._tell(f"{command.line} {command.verb} begins")
                try:
                    await perform(grid, self._top, command)
                    command.is_done = True
                except TenfoldError as error:
                    command.error = error
                self._tell(command)
                if command.error:
                    break
            await asyncio.sleep(self._rng.choice([0, 0, 1, 8]))  # As a mount does, it may live on and do its chores.
            await grid.chores.close()

        for _ in range(self._rng.choice([1, 1, 2])):
            await asyncio.sleep(self._rng.choice([0, 0.1, 0.3]) * self._rng.random())
            device, calls = self._stage.device(), programs(line := next(self._lines))
            self._plan_mishap(device, line)
            try:
                await device.run(run(device.grid, calls))
            except KilledError:
                self._tell(f"killed: {', '.join(map(str, calls))}")
            device.kill()

    def _plan_mishap(self, device, line):
        async def at_save():
            if next(moments) == moment:
                stop(f"{'after' if moment % 2 else 'before'} save {moment // 2 + 1}")
                await asyncio.sleep(0)

        def stop(when):
            self._tell(f"{line} stops {when}, for {pause_s} s")
            self._has_stopped.cancel()
            if pause_s is None:
                device.kill()
            else:
                device.pause(suspend=rng.random() < 0.5)
                self._stage.skip(max(0, pause_s - 20))
                self._world.loop.call_later(min(pause_s, 20), device.resume)

        rng, moments = self._rng, count()
        moment, pause_s = rng.randrange(rng.choice([6, 14, 14, 80])), rng.choice([None, None, 2, 6, 20, 1000])
        if pause_s and rng.random() < 0.3:
            device.host.loop.call_later(moment * 3 * device.latency_s * rng.random(), stop, "at no save")
        else:
            self._stage.at_save[device.host.loop] = at_save

    async def _judge(self, before, commands, *, is_full=False):
        await asyncio.sleep(3)
        after = await self._survey(cap for one in before.found for cap in one.entry.caps)
        self.story.append(f"now: {', '.join(map(str, after.found))}; {len(after.hidden)} hidden\n")
        judge = Judge(before, commands, after, set(), self._is_due, copies=self._copies)
        removed = {(one.who, line) for one in before.found if one.is_removed for line in one.lines or ()}
        removed -= {(one.who, line) for one in before.named for line in one.lines or ()}
        if not is_full:
            self.faults += judge.removed_links()
        if self._is_due or is_full:
            judge.may_expire = removed - self._late
        if is_full:
            leaving = judge.reached_by("rm", "rm-r", "rmdir") | judge.replaced
            lines = before.lines | {(one.landed_in or one.line, one.line) for one in commands}
            judge.may_expire |= {line for line in lines if line[0] in leaving}
        judge.may_expire |= before.expiring - before.lines - self._late
        self.faults += judge.faults(self._handed)
        self.done.update(command.verb for command in commands if command.is_done)
        self._late |= after.lines - before.lines - before.expiring
        in_use = judge.reached_by("rm", "rm-r", "rm-aside") | {one.who for one in before.named + after.named}
        self._late = {line for line in self._late if line[0] not in in_use | judge.replaced}
        self._late |= after.expiring - before.expiring - after.lines - judge.may_expire
        return after

    async def _tidy(self):
        self._stage.skip(2 * LONGEST_HOLD_S)
        before, command = await self._survey(), Command("tidy", "")
        await self._alone(partial(perform, top=self._top, command=command))
        self.faults += [("left by tidy", row) for row in (await self._judge(before, [command])).hidden]

    async def _unshare(self):
        async def unshare(grid):
            await grid.aliases.add("home", self._top)
            try:
                await GridPath(grid, "home").unshare(force=True)
            except OutcomeUnknownError:  # It has met an unsharing that was being called off, or expiry has restored.
                await GridPath(grid, "home").unshare(force=True)
            self._top = await grid.aliases.get("home")

        before, known = await self._survey(), [*self._known]
        self.story.append("all is unshared")
        await self._alone(unshare)
        if not self.faults:
            await self._judge(before, [Command("unshare", "", (one.path[0],)) for one in before.found])
            shown = (await self._survey(known)).shown
            self.faults += [("cap outlives unshare", lines) for lines in shown.values() if lines is not None]

    async def _restore(self):
        before = await self._survey()
        for path in {one.path: None for one in before.found if one.is_removed and one.lines}:
            if not self.faults and {one.is_removed for one in before.found if one.path == path} == {True}:
                before = await self._make_way(before, path)
                self.story.append(f"{'/'.join(path)} is restored")
                await self._alone(partial(perform, top=self._top, command=(command := Command("restore", "", path))))
                command.is_done = True
                before = await self._judge(before, [command])

    async def _make_way(self, before, path):
        """Renames a newer directory that is in the way, as the refusal advises. Its cap must have been handed out."""

        async def ask(grid):
            place = grid.path(self._top) / "/".join(path)
            try:
                await restoring.find(grid, await place.parent.known_trail(), path)
            except RefusedError:
                newer.extend(one for one in before.found if one.path == path[: len(one.path)] and not one.is_removed)

        newer, removed = [], {one.path for one in before.found if one.is_removed}
        if any(one.path in removed and one.entry.cap in self._handed and not one.is_removed for one in before.found):
            await self._alone(ask)
        for one in [one for one in newer if one.path in removed and one.entry.cap in self._handed][:1]:
            command = Command("mv", "", one.path, (*one.path[:-1], f"aside{len(self.story)}"))
            await self._alone(partial(perform, top=self._top, command=command))
            before = await self._survey()
        return before

    async def _expire(self):
        for _ in range(3):
            before = await self._survey()
            self._pass_a_month()
            await self._alone(partial(perform, top=self._top, command=Command("tidy", "")))
            after = await self._judge(before, [])
        self.faults += [("never expires", one) for one in after.found if one.is_removed]

    def _pass_a_month(self):
        self.story.append("a month passes")
        self._stage.skip(KEPT_S + 3600)
        self._is_due = True

    async def _clear(self):
        async def clear(grid):
            await grid.path(self._top).remove(recursive=True)
            await grid.trash.expire_everywhere()
            for cap in [*grid.trash.lists, grid.aliases.directory.cap]:
                await grid.file(cap).delete(missing_ok=True)

        await self._alone(clear)
        await asyncio.sleep(60)
        if used := self._stage.used_bytes():
            self.faults.append(("still charged", used))

    async def _hand_out(self, paths, grid):
        for path in paths:
            self._handed[await (grid.path(self._top) / "/".join(path)).cap()] = path

    async def _alone(self, work):
        device = self._stage.device()
        try:
            await device.run(work(device.grid))
        except TenfoldError as error:
            self.faults.append(("fails undisturbed", repr(error)))
        await device.run(device.grid.chores.close())
        device.kill()

    async def _survey(self, caps=()):
        seen = await self._stage.onlooker(partial(survey, self._top, [*self._handed, *caps]))
        for entry in [one.entry for one in seen.found] + seen.hidden:
            self._known |= dict.fromkeys(filter(None, [*entry.caps, entry.next_cap]))
        return seen

    def _tell(self, text):
        self.story.append(f"[{self._world.clock():.3f}] {text}")


if __name__ == "__main__":
    stage, seeds = {"memory": InMemory, "simulated": Simulated}[sys.argv[1]], [*map(int, sys.argv[2:])]
    for seed in range(seeds[0], seeds[-1] + 1):
        history = History(stage, seed, copies=True).run()
        print(*history.story * (len(seeds) == 1), sep="\n", end="")
        for rule, what in history.faults[:3]:
            print(f"{seed}: {rule}: {what}", flush=True)
