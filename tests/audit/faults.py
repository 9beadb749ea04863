"""Rounds of faults on a local grid, aimed at the holders of one file at a time.

Disks forget as much as docs/design.md allows, and no more: three amid any other faults, or four while all other
servers stay up. (A fifth could take the third share of a save that seven acknowledged.) The count starts again only
when every server is ready and every file has been repaired. `outages` leaves the disks alone.

The other plans harm at most three servers at a time, so that seven witnesses stay in reach. `lies` has three more lie
all the while, and `damage` spoils sectors on every disk at once.

In most rounds, datagrams are also lost, doubled and delayed, or blocked. That counts as harm to no server.
"""

import contextlib
import time
from random import Random

from tests.audit import network, outside
from tests.audit.record import Log, files_of

PLANS = ("any", "three", "lies", "damage", "outages")
LIES = ("pretend", "disown", "deny", "replay", "freeze", "garble")
DISORDERS = (
    {},
    {"lost": 100},
    {"lost": 20},
    {"doubled": 50},
    {"late": 20},
    {"lost": 5, "doubled": 10, "late": 10},
)


class Faults:
    def __init__(self, grid, folder, seed, plan="any"):
        self.plan = plan
        self.grid, self.random, self.log = grid, Random(f"faults {seed}"), Log(folder, "faults")
        self.names = {cap: name for name, cap in files_of(folder).items()}
        self.caps = list(self.names)
        self.backups, self.forgetful, self.liars, self.narrow = {}, set(), {}, None
        self.prone_to_rot = self.random.sample(grid.everyone, len(grid.everyone) // 3)

    def run(self, seconds):
        harsh = [self._mixed] * 4 + [self._blackout, self._four_forget, self._long]
        kinds = {
            "any": [*harsh, self._three, self._three],
            "outages": [self._mixed, self._blackout, self._three, self._three],
            "three": [self._three],
            "lies": [self._lies],
            "damage": [self._damage, self._three],
        }[self.plan]
        deadline, rounds = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            rounds = rounds or self.random.sample(kinds, len(kinds))
            self.holders = self.grid.holders(self.random.choice(self.caps))
            self.holders += self.random.sample(self.grid.others(self.holders), max(0, 10 - len(self.holders)))
            if (kind := rounds.pop()) in harsh or kind == self._damage:
                self.narrow = self.narrow or self.log.begin("narrow")
            else:
                self._widen()
            self._disorder()
            kind()
            self._bring_back()
            if self.forgetful:
                self._mend()
            time.sleep(self.random.uniform(0, 3))
        self.grid.disorder([])
        self._widen()
        self.grid.corrupt(list(self.liars), [])
        for name in self.liars.values():
            self.log.end(name)

    def _widen(self):
        self.grid.wait_until_ready()
        if self.narrow:
            self.log.end(self.narrow)
            self.narrow = None

    def _disorder(self):
        nodes = self.random.choice([self.grid.everyone, [network.DEVICES], self._some()])
        percentages = self.random.choice(DISORDERS)
        with self._noting(f"datagrams of {nodes}: {percentages}"):
            self.grid.disorder(nodes, **percentages)

    def _three(self):
        three = self.random.sample([index for index in self.holders if index not in self.liars], 3)
        steps = [self._kill, self._pause, self._cut, *([] if self.liars else [self._forget])]
        for _ in range(self.random.randint(2, 5)):
            self.random.choice(steps)(sorted(self.random.sample(three, self.random.choice([1, 2, 3, 3]))))
            time.sleep(self.random.uniform(0.5, 3))
            if self.random.random() < 0.4:
                self._bring_back()

    def _lies(self):
        """The same three lie throughout, in new ways each round. What they dropped would make a fourth liar."""
        for index in [] if self.liars else self._some(3):
            self.liars[index] = self.log.begin("lie", server=self.grid.servers[index]["id"])
        lies, often = self.random.sample(LIES, self.random.randint(1, 4)), self.random.choice([0.3, 1, 1])
        with self._noting(f"{sorted(self.liars)} tell {lies} with probability {often}"):
            self.grid.corrupt(list(self.liars), lies, often)
        self.grid.wait_until_ready()
        time.sleep(3)
        self._three()

    def _damage(self):
        """Every disk at once, with the servers running or just killed. At these rates no chunk loses eight records."""
        rate, running = self.random.choice([0.001, 0.003, 0.01]), self.random.random() < 0.5
        if not running:
            self._kill(self.grid.everyone)
        for index in self.grid.everyone:
            with self._noting(f"spoil {rate} of the sectors on {index}", "rot", index):
                self.grid.damage(index, rate, self.random)
        self._bring_back()
        time.sleep(3)
        self._mend()

    def _mixed(self):
        steps = [self._kill, self._pause, self._cut, self._forget, self._forget, self._rot, self._bring_back]
        for _ in range(self.random.randint(3, 7)):
            self.random.choice(steps)()
            time.sleep(self.random.uniform(0.1, 2))

    def _blackout(self):
        self._kill(self.grid.everyone)
        self._forget(self._some(3))
        with self._noting("start some"):
            self.grid.start(*self.random.sample(sorted(self.grid.stopped), len(self.grid.stopped) * 2 // 3))
        time.sleep(self.random.uniform(0, 3))

    def _four_forget(self):
        self._mend()
        self._forget(self._some(4), limit=4)
        self._mend()

    def _long(self):
        """Long enough for stand-ins to take over. Then those that were away are all that devices can reach."""
        away = self._some(self.random.randint(4, 6))
        self.random.choice([self._kill, self._pause, self._cut])(away)
        time.sleep(16 if len(self.grid.everyone) > 10 else 5)
        with self._noting(f"only {away} return"):
            self.grid.heal()
            self.grid.cut([*away, network.DEVICES], self.grid.others(away))
            self.grid.resume(*away)
            self.grid.start(*self.grid.stopped)
        time.sleep(6)

    def _kill(self, indexes=None):
        indexes = indexes or self._some()
        with self._noting(f"kill {indexes}"):
            self.grid.kill(*indexes)
        for index in indexes:
            if index in self.holders and index not in self.forgetful and self.random.random() < 0.5:
                self.backups.setdefault(index, []).append(self.grid.back_up(index))

    def _pause(self, indexes=None):
        indexes = indexes or self._some()
        with self._noting(f"pause {indexes}"):
            self.grid.pause(*indexes)

    def _cut(self, indexes=None):
        indexes = indexes or self._some()
        others = self.grid.others(indexes)
        sides = [indexes, self.random.choice([others, [network.DEVICES], [*others, network.DEVICES]])]
        self.random.shuffle(sides)
        how = self.random.choice(network.WAYS)
        with self._noting(f"cut {how}: {sides[0]} to {sides[1]}"):
            self.grid.cut(*sides, how)

    def _forget(self, indexes=None, limit=3):
        indexes = [index for index in indexes or self._some() if self._may_forget(index, limit)]
        self.grid.kill(*indexes)
        for index in indexes:
            old = index in self.backups and self.random.random() < 0.7
            with self._noting(f"{'roll back' if old else 'wipe'} {index}", "forget", index):
                self.grid.restore(index, self.random.choice(self.backups[index])) if old else self.grid.wipe(index)
        self.grid.start(*indexes)

    def _rot(self):
        index = self.random.choice([index for index in self.prone_to_rot if index in self.holders] or self.prone_to_rot)
        if self._may_forget(index, 3):
            with self._noting(f"flip bits on {index}", "rot", index):
                self.grid.flip_bits(index, self.random.choice([1, 20, 300]), self.random)

    def _may_forget(self, index, limit):
        if len(self.forgetful) < limit and self.plan != "outages":
            self.forgetful.add(index)
        return index in self.forgetful

    def _bring_back(self):
        with self._noting("bring all back"):
            self.grid.heal()
            self.grid.resume(*self.grid.paused)
            self.grid.start(*self.grid.stopped)

    def _mend(self):
        with self._noting("wait until mended"):
            self.grid.wait_until_ready()
            outside.each(self._repair, self.caps)
        self.forgetful.clear()

    def _repair(self, cap):
        def repairs():
            name = self.log.begin("fault", note=f"repair {self.names[cap]}")
            result = self.grid.run("repair", cap)
            self.log.end(name, note=f"repair {self.names[cap]}: {result.stderr.decode()}")
            return result.returncode == 0

        outside.wait_until(repairs, f"a repair of {self.names[cap]} with every server up", 120)

    def _some(self, count=None):
        return sorted(self.random.sample(self.holders, count or self.random.choice([1, 2, 3, 3, 4, 6])))

    @contextlib.contextmanager
    def _noting(self, note, action="fault", index=None):
        name = self.log.begin(action, note=note, server="" if index is None else self.grid.servers[index]["id"])
        yield
        self.log.end(name)
