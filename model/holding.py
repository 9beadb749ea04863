"""Holds, against a client that has all of a member's keys and follows no rule. Run it with `python -m model.holding`.

A member's devices have wrong clocks, and use a tree: a list of aliases, a directory and documents. Their saves reach
any four honest holders. Some fail, some change one chunk on holders that lack the rest, and some have twins. Then every
key is stolen, for seven days. The tree lies in two groups, each with three liars and with clocks up to 20 minutes out.
All the while servers crash, disks fill up and are lost one at a time, and slots move, many at once and back again.
In a second kind of schedule, saves also race with claims, and up to four holders are off while stand-ins take over.

The rules are the product's: `holding.py`, `vouching.py`, `testimony.py` and `accept.py` in `protocol/file/`. Each entry
of `RULES` and `ROUGH_RULES` can be left out, and the model then fails. `midnights.py` checks that no more is held.

| Failure | Meaning |
|---|---|
| lost | Under four honest servers list a file's version of the promised midnight, or under three have some chunk |
| forged | An honest server lists one of the thief's versions for that midnight, so three liars could vouch for it |
| torn | That midnight's tree names a file which then had no content |
| prolonged | Something is held for a midnight that is still to come |
| stuck | With every server in reach and room on every disk, a former holder waits for ever |

A later save of the member's from before that midnight may stand in for the version, although it was never confirmed.

It leaves out the shelf's format, rot, and uploads that take over an hour. It assumes that repair has run before a disk
is lost, since that would otherwise be a fourth fault beside the three liars.
"""

import random
import sys
from collections import defaultdict
from itertools import count

from model.held_copies import QUOTA_CHUNKS, SKEW_S, Group
from model.search import Result
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.crypto import Signer
from tenfold.format.deed import DEED_BYTES
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID, NO_VERSION, Claim, Header, Notice
from tenfold.protocol.file import holding, vouching
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S, Nights
from tenfold.protocol.file.quorums import LIARS, READ_QUORUM, WRITE_QUORUM

CHUNKS, GROUPS, FIRST_DAY = 2, 2, 100
RULES = {
    "signed-day": "near midnight, the signed day chooses between two days",
    "slack": "at any other hour it counts for nothing",
    "grid-time": "a device signs the day of its holders' clocks",
    "unconfirmed": "a copy is held although its holder never heard that it was saved",
    "deletions": "a final deletion ends no hold",
    "eight-days": "a hold lasts for eight days",
    "logged": "a copy's day outlasts a crash",
    "never-give-way": "holds do not give way to repair on a full disk",
    "four": "it takes four to vouch",
    "undated-copies": "repair does not believe a signed day",
    "dating": "a repaired copy gets the day that four list",
    "ask-again": "it asks again while silent holders could make the copy older",
    "marked": "it still does so after a crash",
    "no-current": "holds are adopted although the current version cannot be had",
    "any-number": "and although the current version has a lower number",
    "compare-unsettled": "holders compare the copies that lie beneath an unconfirmed or lost version",
    "passed-day": "a former holder waits until its successor has a current copy's day",
    "synced": "and until that is on disk",
    "room": "and while its successor has no room",
    "silence": "and while silent servers may list a version",
    "older-copies": "it keeps an older copy until its successor has the later versions that are held",
    "whole-first": "a holder frees an outlived copy only if it has all of the version that outlived it",
    "pooled": "a held version's chunks are fetched under whichever version a former holder has them",
}
ROUGH_RULES = {
    "acknowledged": "a copy that was acknowledged keeps its day, whatever is claimed later",
    "dated-late": "one that gets its day only when it is shown to be saved is then asked about",
}


class Failure(Exception):
    pass


class World:
    liars_in_group = LIARS

    def __init__(self, seed, without):
        self.random, self.without, self.now_s = random.Random(seed), without, FIRST_DAY * DAY_S + DAY_S // 2
        self.groups = [Group(self) for _ in range(GROUPS)]
        self.numbers, self.signers, self.read_day = count(1000, 20), {}, 0
        self.headers, self.contents, self.names, self.rivals = {}, {}, {}, {}
        self.saved, self.hostile = defaultdict(list), set()
        self.storm = self.random.choice((self.lose_disks, self.move_slots))
        self.liars = self.random.choice(("hide", "hide", "any"))

    def group(self, header):
        return self.groups[header.index[0] % GROUPS]

    def some(self, header, least, most=WRITE_QUORUM):
        number = self.random.choice((least, least, self.random.randint(least, most)))
        return self.random.sample(self.group(header).holders, number)

    def lie(self):
        """Of a version, liars list nothing, that it has only just come, that it was always there, or that it is old."""
        lies = NO_NIGHTS, vouching.since(self.now_s // DAY_S), vouching.since(0), Nights(1, 2)
        return self.random.choice(lies[:2] if self.liars == "hide" else lies)

    def sign(self, file, day, content, names=(), base=None, sequence=0):
        signer = self.signers.setdefault(file, Signer(len(self.signers).to_bytes(32)))
        header = Header.sign(
            signer,
            sequence=sequence or next(self.numbers),
            size=len(content or ()) * CHUNK_BYTES,
            root=self.random.randbytes(32),
            deed=bytes(DEED_BYTES),
            session=bytes(8),
            parent=base.id if base else NO_ID,
            saved=base.version if base else NO_VERSION,
            deleted=content is None,
            sections={Tag.DAY: holding.day_section(day)},
        )
        self.headers[header.id], self.contents[header.id], self.names[header.id] = header, content or (), names
        return header

    def new_chunks(self, number=CHUNKS):
        return tuple(next(self.numbers) for _ in range(number))

    def announce(self, file, header, holders):
        notice = Notice.sign(self.signers[file], header.version)
        for holder in holders:
            holder.announce(header, notice)
            holder.sync()

    # ---- Honest devices ----

    def read(self, file):
        self.read_day = max(self.read_day, holding.signed_day(self.saved[file][-1]))
        return self.saved[file][-1]

    def day(self):
        own_s = self.now_s + self.random.choice((0, -3 * DAY_S, 400 * DAY_S))
        clocks_s = [one.now_s for one in self.random.sample(self.groups[0].holders, READ_QUORUM)]
        clocks_s += [self.random.choice((0, 10**10))] * LIARS
        time_s = own_s if self.without == "grid-time" else holding.grid_time_s(own_s, [one - own_s for one in clocks_s])
        self.read_day = holding.day_to_sign(time_s, self.read_day)
        return self.read_day

    def save(self, file, how="whole", names=()):
        """Whether it is confirmed. The liars acknowledge anything."""
        base, content, changed = self.read(file) if self.saved[file] else None, self.new_chunks(), ()
        if how == "edit":
            changed = [(at := self.random.randrange(CHUNKS), 1)]
            content = tuple((content if one == at else self.contents[base.id])[one] for one in range(CHUNKS))
        header = self.sign(file, day := self.day(), None if how == "delete" else content, names, base)
        if how in ("fail", "twin"):
            loser = self.sign(file, day, self.new_chunks(), names, base, header.sequence)
            for holder in self.some(header, 1, LIARS):
                holder.write(loser)
        holders, wanted, acknowledged = self.some(header, WRITE_QUORUM), len(self.some(header, READ_QUORUM)), []
        for holder in holders * (how != "fail"):
            if len(acknowledged) < wanted and holder.write(header, base if changed else None, changed):
                acknowledged.append(holder)
        if len(acknowledged) >= READ_QUORUM:
            self.saved[file].append(header)
            self.announce(file, header, self.some(header, READ_QUORUM))
        return len(acknowledged) >= READ_QUORUM

    def use(self):
        self.read_day = 0
        names = self.names[self.read(self.names[self.read("aliases").id][0]).id]
        name, how = self.random.choice(names), self.random.choice(("whole", "edit", "edit", "fail", "twin", "rename"))
        if how != "rename":
            self.save(name, how)
            return
        new = f"file {next(self.numbers)}"
        if self.save(new) and self.save("home", names=tuple(new if one == name else one for one in names)):
            self.save(name, "delete")

    # ---- The thief ----

    def attack(self):
        choice = self.random.choice
        file = choice([*self.saved, "junk"])
        if choice((0, 0, 0, 1)) and file in self.signers:  # It calls anything saved, such as a save that failed.
            header = choice([one for one in self.headers.values() if one.key == self.signers[file].key])
        else:
            day = self.now_s // DAY_S + choice((-99, -2, -1, 0, 0, 1, 99))
            content = choice((None, *[self.new_chunks()] * 5, (), self.new_chunks(QUOTA_CHUNKS // 4)))
            header = self.sign(file, day, content, sequence=choice((0, 5)) * (content is None))
            self.hostile.add(header)
            for holder in self.some(header, choice((0, 1, WRITE_QUORUM - 1, WRITE_QUORUM))):
                holder.write(header)
        self.announce(file, header, choice(((), self.some(header, 1), self.group(header).holders)))

    # ---- Servers ----

    def lose_disks(self, group):
        for slot in self.random.sample(range(WRITE_QUORUM), self.random.choice((1, WRITE_QUORUM))):
            group.lose_disk(slot)

    def move_slots(self, group):
        is_full = self.random.random() < 0.3
        for slot in self.random.sample(range(WRITE_QUORUM), self.random.choice((1, WRITE_QUORUM))):
            group.move(slot, is_full)
        self.hand_over(group)

    def hand_over(self, group):
        for giver in group.givers.copy():
            group.hand_over(giver, group.some_silent(giver), group.some_silent(giver))
            if self.random.random() < 0.7:
                group.holders[giver.slot].crash()

    def weather(self):
        group, draw = self.random.choice(self.groups), self.random.random()
        for server in (server for one in self.groups for server in one.servers):
            server.expire()
        if draw < 0.05:
            self.storm(group)
        elif draw < 0.1:
            self.hand_over(group)
        elif draw < 0.15:
            group.mend(holder := self.random.choice(group.holders), group.some_silent(holder))
        elif draw < 0.2:
            for server in group.servers:
                server.crash()
        elif draw < 0.22:
            is_full = self.random.random() < 0.5
            for holder in group.holders:
                holder.is_full = is_full

    def run(self, until_s, act, steps_s):
        """Most happens within an hour and a half of midnight."""
        near_s = SLACK_S + 2 * SKEW_S
        while self.now_s < until_s:
            left_s = (-near_s - self.now_s) % DAY_S
            is_near = not left_s or left_s >= DAY_S - 2 * near_s
            step_s = self.random.choice(steps_s) if is_near else min(left_s, self.random.choice((300, 40_000)))
            self.now_s = min(until_s, self.now_s + step_s)
            act()
            self.weather()

    # ---- The promise ----

    def check(self, night):
        """From the recovery code alone, down the tree."""
        for server in (server for group in self.groups for server in group.servers):
            lists = (one for file in server.files() for one in server.versions(file).items())
            if any(header in self.hostile and hold.nights.covers(night) for header, hold in lists):
                raise Failure("forged")
            holds = (hold for held in server.shelf.values() for hold in held.values())
            if any(hold.nights.last * DAY_S > server.now_s + SLACK_S + 2 * SKEW_S for hold in holds):
                raise Failure("prolonged")
        files = ["aliases"]
        while files:
            before = [header for header in self.saved[files.pop()] if holding.signed_day(header) < night]
            if not before or (header := before[-1]).deleted:
                raise Failure("torn")
            later = (
                one for one in self.headers.values() if one.index == header.index and one.version >= header.version
            )
            readable = [one for one in later if not one.deleted and self.can_read(one, night)]
            if not readable:
                raise Failure("lost")
            files += self.names[max(readable, key=lambda one: one.version).id]

    def can_read(self, header, night):
        listed = (server.versions(header.index).get(header) for server in self.group(header).servers)
        listers = sum(hold.nights.covers(night) for hold in listed if hold)
        return listers > LIARS and holding.signed_day(header) < night and not self.group(header).lost_chunks(header)

    def drain(self):
        for group in self.groups:
            for holder in group.holders:
                holder.is_full = False
            for _ in range(3):
                group.is_quiet()
                for giver in group.givers.copy():
                    group.hand_over(giver, (), ())
            if group.givers:
                raise Failure("stuck")


class RoughWorld(World):
    """Devices also race with claims, and holders are off for hours or days while stand-ins have their slots."""

    def __init__(self, seed, without):
        super().__init__(seed, without)
        self.refused = set()

    def claim(self, file, header, holders):
        """A rival's, just above that version. Later saves have higher numbers still."""
        claim = Claim.sign(self.signers[file], header.sequence + 10, bytes(8))
        self.rivals[claim.id] = header
        for holder in holders:
            holder.grant(header, claim)

    def lose_a_race(self, file):
        """Seven have granted a claim before the write comes, so it is refused. Every holder may store it."""
        base = self.read(file)
        header = self.sign(file, self.day(), self.new_chunks(), base=base)
        self.claim(file, header, self.some(header, WRITE_QUORUM - self.liars_in_group, len(self.group(header).holders)))
        self.refused.add(header)
        for holder in self.group(header).holders:
            holder.write(header)

    def win_a_race(self, file):
        """The claim comes too late at seven, and first at the others. Those hear only later that it is saved."""
        base = self.read(file)
        header = self.sign(file, self.day(), self.new_chunks(), base=base)
        holders = self.random.sample(holders := self.group(header).holders, len(holders))
        self.claim(file, header, holders[(needed := WRITE_QUORUM - self.liars_in_group) :])
        acknowledged = [holder for holder in holders if holder.write(header)]
        self.claim(file, header, holders)
        if len(acknowledged) >= needed:
            self.saved[file].append(header)
            self.announce(file, header, acknowledged)

    def use(self):
        self.read_day = 0
        if race := self.random.choice((self.lose_a_race, self.win_a_race, None, None)):
            race(self.random.choice(self.names[self.read("home").id]))
        else:
            super().use()

    def attack(self):
        if self.random.random() < 0.2:
            file = self.random.choice(list(self.signers))
            header = self.random.choice([one for one in self.headers.values() if one.key == self.signers[file].key])
            self.claim(file, header, self.group(header).holders)
        super().attack()

    def weather(self):
        group, draw = self.random.choice(self.groups), self.random.random()
        if draw < 0.06 and not group.away:
            self.begin_outage(group)
        elif draw < 0.06:
            self.end_outage(group)
        super().weather()

    def begin_outage(self, group):
        """Four holders must be left for stand-ins to adopt from, and repair has run."""
        if group.is_quiet():
            slots = range(len(group.holders))
            group.go_away(self.random.sample(slots, self.random.randint(1, min(6, len(slots) - LIARS))))

    def end_outage(self, group):
        for holder in group.come_back():
            group.mend(holder, group.some_silent(holder))
        self.hand_over(group)

    def drain(self):
        for group in self.groups:
            group.come_back()
        super().drain()


def with_a_tree(seed, without, kind=World):
    world = kind(seed, without)
    for file, names in ("a", ()), ("b", ()), ("home", ("a", "b")), ("aliases", ("home",)):
        world.save(file, names=names)
    return world


def unrepaired_schedule(seed, without):
    """Edits reach different holders, the file is deleted the next day, and slots move before any repair has run."""
    world = with_a_tree(seed, without)
    for _ in range(world.random.randint(2, 4)):
        world.save("a", "edit")
    world.now_s += DAY_S
    world.hostile.add(deletion := world.sign("a", FIRST_DAY + 1, None))
    world.announce("a", deletion, (group := world.group(deletion)).holders)
    for slot in world.random.sample(range(WRITE_QUORUM), world.random.randint(1, WRITE_QUORUM)):
        group.move(slot, is_full=False)
    world.hand_over(group)
    world.check(FIRST_DAY + 1)
    world.drain()
    world.check(FIRST_DAY + 1)


def raced_schedule(seed, without):
    """Three holders hear only the next day that a raced save won. Then disks are lost, and the file is deleted."""
    world = with_a_tree(seed, without, RoughWorld)
    world.win_a_race("a")
    world.now_s += DAY_S
    world.lose_disks(group := world.group(world.read("a")))
    world.hostile.add(deletion := world.sign("a", FIRST_DAY + 1, None))
    world.announce("a", deletion, group.holders)
    world.check(FIRST_DAY + 1)


def schedule(seed, without="", kind=World):
    """Returns how many of the member's saves were confirmed."""
    world = with_a_tree(seed, without, kind)
    theft_s = (FIRST_DAY + 2) * DAY_S + world.random.choice((world.random.randint(-6000, 6000), 50_000))
    night = (theft_s - SLACK_S - SKEW_S) // DAY_S
    assert theft_s - night * DAY_S <= 26 * 3600
    world.run(theft_s - world.random.choice((0, 0, world.random.randrange(DAY_S))), world.use, (0, 60, 600, 2000))
    world.run(theft_s, lambda: None, (600, 2000))
    for _ in range(world.random.choice((1, 20))):
        world.attack()
    for day in range(1, 8):
        world.run(theft_s + day * DAY_S, world.attack, (300, 4000))
        world.check(night)
    world.now_s = (world.now_s // DAY_S + 2) * DAY_S + DAY_S // 2
    world.drain()
    return sum(map(len, world.saved.values()))


def wander(seeds, without="", *, is_rough=False):
    saves = 0
    for done, seed in enumerate(seeds, 1):
        try:
            for variant in range(20):
                (raced_schedule if is_rough else unrepaired_schedule)(20 * seed + variant, without)
            saves += schedule(seed, without, RoughWorld if is_rough else World)
        except Failure as failure:
            return Result(done, saves, str(failure), (seed,))
    return Result(len(seeds), saves)


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]) if sys.argv[1:] else 200)
    for rule in sys.argv[2:] or ("", *RULES, *ROUGH_RULES):
        result = wander(seeds, rule, is_rough=rule in ROUGH_RULES)
        result = result if rule or result.failure else wander(seeds, is_rough=True)
        outcome = f"{result.failure} with seed {result.trace[0]}" if result.failure else "nothing breaks"
        print(f"{'without ' + rule if rule else 'all rules':26} {result.count:5} schedules: {outcome}", flush=True)
