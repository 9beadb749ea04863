"""What ten honest holders say that a file contained at midnight. Run it with `python -m model.midnights`.

`holding.py` checks that enough is held. This checks that nothing else passes for a midnight's version. It has the same
servers and devices, with no thief and no liars, since three liars and one honest holder can vouch for a failed save.
Saves race with claims, and up to six holders are off for hours or days while stand-ins have their slots.

| Failure | Meaning |
|---|---|
| refused | Four servers list a refused save for some midnight |
| wrong | Of the versions that count for a midnight, the highest is not the last one that was saved by then |
| revived | With all back and repair at rest, four list a version for a midnight before which it was replaced |
| kept | Or any holder still has it on its shelf for that midnight |

It assumes that a holder which is up gets each save before the next, and answers. Where that fails, a version that was
replaced can be adopted before seven list the next. It then stays held, and midnight still gives the right one.
"""

import sys

from model.held_copies import SKEW_S
from model.holding import FIRST_DAY, Failure, RoughWorld, with_a_tree
from model.search import Result
from tenfold.protocol.file import holding, vouching
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S
from tenfold.protocol.file.quorums import WRITE_QUORUM

DAYS = 3
RULES = {
    "outbid": "a copy that comes beneath a higher claim has no day until it is shown to stay",
    "votes-against": "a version counts for no midnight at which it was outlived",
    "release": "a holder frees a copy that it held only for such midnights",
}


class HonestWorld(RoughWorld):
    liars_in_group = 0

    def __init__(self, seed, without):
        super().__init__(seed, without)
        for group in self.groups:
            group.some_silent = lambda asker: ()

    def some(self, header, least, most=WRITE_QUORUM):
        """Seven must acknowledge, since no liar does."""
        holders = self.group(header).holders
        return self.random.sample(holders, self.random.choice((WRITE_QUORUM, len(holders))))

    def use(self):
        self.read_day = 0
        file = self.random.choice(("a", "b"))
        self.random.choice((self.lose_a_race, self.win_a_race, self.save, lambda file: self.save(file, "edit")))(file)
        for holder in (group := self.group(header := self.read(file))).holders:
            group.catch_up(holder, header.index, ())

    def weather(self):
        """Disks are lost and slots move, but none is full."""
        super().weather()
        for server in (server for group in self.groups for server in group.servers):
            server.is_full = False

    def nights(self):
        """Those that are surely past."""
        return range(FIRST_DAY + 1, (self.now_s - SLACK_S - SKEW_S) // DAY_S + 1)

    def had(self, file, night):
        """As a device finds it: the versions that four list for that midnight, and that were not outlived."""
        group = self.group(first := self.saved[file][0])
        lists = group.cut_lists(None, first.index, (), NO_NIGHTS)
        return [header for header, listed in lists.items() if vouching.vouched(listed).covers(night)]

    def true_version(self, file, night):
        return [header for header in self.saved[file] if holding.signed_day(header) < night][-1]

    def check_answers(self):
        for file, night in ((file, night) for file in ("a", "b") for night in self.nights()):
            if self.refused.intersection(had := self.had(file, night)):
                raise Failure("refused")
            if max(had, key=lambda header: header.version, default=None) != self.true_version(file, night):
                raise Failure("wrong")

    def check_at_rest(self):
        for file, night in ((file, night) for file in ("a", "b") for night in self.nights()):
            if self.had(file, night) != [true := self.true_version(file, night)]:
                raise Failure("revived")
            held = (one for holder in self.group(true).holders for one in holder.shelf.get(true.index, {}).items())
            if any(header.version < true.version and hold.nights.covers(night) for header, hold in held):
                raise Failure("kept")


def schedule(seed, without=""):
    """Returns how many saves were confirmed."""
    world = with_a_tree(seed, without, HonestWorld)
    for day in range(1, DAYS + 1):
        world.run((FIRST_DAY + day) * DAY_S + DAY_S // 2, world.use, (0, 60, 600, 2000))
        world.check_answers()
    world.now_s += DAY_S
    world.drain()
    world.check_answers()
    world.check_at_rest()
    return sum(map(len, world.saved.values()))


def wander(seeds, without=""):
    saves = 0
    for done, seed in enumerate(seeds, 1):
        try:
            saves += schedule(seed, without)
        except Failure as failure:
            return Result(done, saves, str(failure), (seed,))
    return Result(len(seeds), saves)


if __name__ == "__main__":
    for rule in sys.argv[2:] or ("", *RULES):
        result = wander(range(int(sys.argv[1]) if sys.argv[1:] else 200), rule)
        outcome = f"{result.failure} with seed {result.trace[0]}" if result.failure else "nothing breaks"
        print(f"{'without ' + rule if rule else 'all rules':26} {result.count:5} schedules: {outcome}", flush=True)
