"""Tests a record against the promises. It knows only what users saw, and when.

`skew_s` is how far the recorders' clocks may differ: one thing is before another only by more than that.
"""

import itertools
import math
from collections import Counter, defaultdict
from typing import NamedTuple

from tests.audit import past, staying, turns
from tests.audit.contents import CELLS, FIRST
from tests.audit.record import kind_of
from tests.audit.recording import is_as_whole_as_it_can_be, is_whole
from tests.audit.staying import Highest

NOT_APPLIED = ("unavailable", "refused", "conflict")
RULES = {
    "invented": "1: a read returns only bytes that a writer sent, of one version",
    "two-contents": "1, 4: a version id always means one number and one content",
    "lowered": "2: no server lowers a sequence number",
    "stale": "3, 6: a read returns the last saved version or a newer one",
    "not-restored": "4: once servers are back, the file gets ten shares unaided",
    "lost": "5: a confirmed edit is never dropped",
    "twice": "5: an edit is applied once",
    "reordered": "5: edits take effect in order, and the next save settles an unknown one",
    "out-of-turn": "edits to one open file take effect in the order of the calls, awaited or not",
    "applied": "an edit that was reported unavailable or refused is not applied",
    "taken-back": "follow and watch give only what stays",
    "fleeting": "with seven witnesses in reach, a read gives only what stays",
    "less": "a second reader never sees less than such a read",
    "forgotten": "history has every save of a whole file, and each of its versions can be read",
    "false-past": "history shows only versions that were saved, as they were and in their order",
    "stuck": "6: faults cost only time",
    "miscounted": "check counts distinct shares, one for each server",
    "ending": "only the documented errors, in one line; no crash, and no cap in a log",
    "idle": "the run did enough to show something",
}


class Violation(NamedTuple):
    rule: str
    operation: str
    detail: str


def check(operations, skew_s=0.0):
    found = [*_endings(operations), *_effort(operations)]
    for name in sorted({operation.file for operation in operations} - {""}):
        found += _File(name, operations, skew_s).violations()
    return found


def _endings(operations):
    for operation in operations:
        if operation.outcome in ("wrong", "refused") or "tf1" in operation.note:
            yield Violation("ending", operation.name, operation.note)


def _effort(operations):
    busy = [operation for operation in operations if not operation.calm]
    done = {(operation.way, operation.action) for operation in busy if operation.outcome == "done"}
    needed = {*itertools.product(("api", "command", "mount", "far", "warm"), ("write", "read")), ("observer", "check")}
    for way, action in sorted(needed - done):
        yield Violation("idle", "", f"no {action} succeeded by way of the {way}")


class _File:
    def __init__(self, name, operations, skew_s):
        self.name, self.kind, self.skew_s = name, kind_of(name), skew_s
        self.disk_faults = [operation for operation in operations if operation.action in ("forget", "rot", "lie")]
        self.all = [operation for operation in operations if operation.file == name]
        self.writes = {operation.name: operation for operation in self.all if operation.action == "write"}
        self.saves, self.reads, self.follows, self.checks = map(self._done, ("write", "read", "follow", "check"))
        self.final = next((read for read in reversed(self.reads) if read.calm == "final"), None)
        self.firm = staying.firm(self.reads, operations, skew_s)

    def _done(self, action):
        return [operation for operation in self.all if (operation.action, operation.outcome) == (action, "done")]

    def violations(self):
        content = {"ledger": self._ledger, "folder": self._folder}.get(self.kind, self._cells)
        rules = self._calm, content, self._turns, self._versions, self._watches, self._servers, self._stays, self._less
        return [violation for rule in (*rules, self._false_past, self._forgotten) for violation in rule()]

    def _false_past(self):
        listings = self._done("history")
        may_be_saved = {FIRST, *(name for name, write in self.writes.items() if write.outcome not in NOT_APPLIED)}
        ledger = self.final.names if self.final and self.kind == "ledger" else None
        false = [*past.unsaved(listings, may_be_saved, ledger), *past.changed(listings, self.reads)]
        if self.kind == "page":
            false += past.disorder(listings, self.writes, self.skew_s)
        return (Violation("false-past", *each) for each in false)

    def _forgotten(self):
        if self.kind == "page":
            omissions = past.omissions(self._done("history"), self.writes, self.skew_s)
            yield from (Violation("forgotten", *each) for each in omissions)
        if (tries := [each for each in self.all if each.calm == "recalled"]) and tries[-1].outcome != "done":
            yield Violation("forgotten", tries[-1].name, f"{self.name}: {tries[-1].note}")

    def _stays(self):
        winners = {save.sequence: save.version for save in self.saves if save.version}
        failed = {write.name for write in self.writes.values() if write.outcome in NOT_APPLIED}
        truth = self.final.names if self.final and self.kind == "ledger" else None
        for read in self.firm:
            if shown := failed.intersection(read.names):
                yield Violation("fleeting", read.name, f"{self.name} showed {sorted(shown)}, which failed")
            if read.version and winners.setdefault(read.sequence, read.version) != read.version:
                yield Violation("fleeting", read.name, f"another version of {self.name} stayed under its number")
            if truth and (same := _common_length(read.names, truth)) < len(read.names):
                yield Violation("fleeting", read.name, f"{self.name} showed {read.names[same]}, which was dropped")

    def _less(self):
        numbered = [[read for read in reads if read.version] for reads in (self.firm, self.reads)]
        found = [*staying.shrinking(*numbered, lambda read: read.sequence, self.skew_s)]
        if self.kind == "ledger":
            found += staying.shrinking(self.firm, self.reads, lambda read: len(read.names), self.skew_s)
        elif self.kind == "folder":
            found += staying.vanishing(self.firm, self.reads, self.skew_s)
        else:
            found += staying.alternating(self.firm, self.writes, self.skew_s)
        return (Violation("less", *each) for each in found)

    def _turns(self):
        if self.kind == "ledger":
            found = turns.in_ledger(self.reads, self.writes)
        else:
            found = turns.in_cells(self.reads, self.writes, self.skew_s)
        return (Violation("out-of-turn", *each) for each in found)

    def _watches(self):
        watches = self._done("watch")
        given = Highest([(watch.end, watch.sequence) for watch in watches], self.skew_s)
        winners = {save.sequence: save.version for save in self.saves if save.version}
        for watch in watches:
            if winners.setdefault(watch.sequence, watch.version) != watch.version:
                yield Violation("taken-back", watch.name, f"another version of {self.name} was saved under its number")
        for read in self.reads:
            if read.version and read.sequence < given.before(read.start):
                yield Violation("taken-back", read.name, f"{self.name} went below a version that a watch had given")

    def _calm(self):
        last = {operation.calm: operation for operation in self.all}
        for step in ("readable", "writable", "final"):
            if step not in last or last[step].outcome != "done":
                yield Violation("stuck", self.name, f"not {step}: {last[step].note if step in last else 'not tried'}")
        for step, holds in (("restored", is_as_whole_as_it_can_be), ("whole", is_whole)):
            if not (health := step in last and last[step].health) or not holds(health):
                yield Violation("not-restored", self.name, f"not {step}: {health and health['shares']} shares")

    def _origins(self, read, names):
        """A read may show an edit that fails later, but not one that had failed already."""
        for name in names:
            write = self.writes.get(name)
            if write is None or read.end + self.skew_s < write.start:
                yield Violation("invented", read.name, f"{self.name} showed {name}")
            elif write.outcome in NOT_APPLIED and (write.end + self.skew_s < read.start or read is self.final):
                yield Violation("applied", read.name, f"{self.name} showed {name}, which ended with {write.note}")

    def _ledger(self):
        if self.final is None:
            return
        truth = self.final.names
        places = {name: place for place, name in enumerate(truth)}
        yield from self._origins(self.final, truth)
        yield from (Violation("twice", name, self.name) for name, count in Counter(truth).items() if count > 1)
        yield from (Violation("lost", save.name, self.name) for save in self.saves if save.name not in places)
        kept = [self.writes[name] for name in places if name in self.writes]
        ended = Highest([(write.end, places[write.name]) for write in kept if write.settled], self.skew_s)
        saved = Highest([(write.end, places[write.name] + 1) for write in kept if write.outcome == "done"], self.skew_s)
        for write in kept:
            if write.outcome == "done" and ended.before(write.start) > places[write.name]:
                yield Violation("reordered", write.name, f"it is before {truth[ended.before(write.start)]}")
        for read in self.reads:
            same = _common_length(read.names, truth)
            if same < saved.before(read.start):
                yield Violation("stale", read.name, f"{self.name} had {same} of {saved.before(read.start)} records")
            if same < len(read.names):
                yield from self._origins(read, read.names[same:])
                if len(set(read.names)) < len(read.names):
                    yield Violation("twice", read.name, self.name)
            if same and truth[same - 1] in self.writes:
                yield from self._origins(read, [truth[same - 1]])
        for follow in self.follows:
            if follow.names != truth[: len(follow.names)]:
                yield Violation("taken-back", follow.name, self.name)

    def _folder(self):
        for read in self.reads:
            names = set(read.names)
            yield from self._origins(read, names)
            if len(names) < len(read.names):
                yield Violation("twice", read.name, self.name)
            due = [save.name for save in self.saves if save.end + self.skew_s < read.start]
            if missing := [name for name in due if name not in names]:
                yield Violation("lost" if read is self.final else "stale", read.name, f"{self.name} lacked {missing}")

    def _cells(self):
        """A value is old if a save of its cell began after its own had ended, and ended before the read began."""
        starts = defaultdict(list)
        for save in self.saves:
            starts[save.cell or 0].append((save.end, save.start))
        cells = [Highest(starts[cell], self.skew_s) for cell in range(CELLS)]
        for read in self.reads:
            for cell, name in enumerate(read.names, read.cell or 0):
                write = self.writes.get(name)
                if cell >= CELLS or (write and (write.cell or 0) != cell):
                    yield Violation("invented", read.name, f"{self.name} showed {name} in cell {cell}")
                    continue
                if name != FIRST:
                    yield from self._origins(read, [name])
                ended = 0 if name == FIRST else write.end if write and write.settled else math.inf
                if ended + self.skew_s < cells[cell].before(read.start):
                    yield Violation("lost" if read is self.final else "stale", read.name, f"{self.name} showed {name}")

    def _versions(self):
        numbered = [save for save in self.saves if save.version]
        saved = Highest([(save.end, save.sequence) for save in numbered], self.skew_s)
        numbers, contents, winners = {}, {}, {}
        for save in numbered:
            if save.sequence <= saved.before(save.start) and self.kind != "page":
                yield Violation("reordered", save.name, f"{self.name} was saved under a number already used")
            if winners.setdefault(save.sequence, save.version) != save.version:
                yield Violation("lost", save.name, f"two versions of {self.name} were confirmed under one number")
        for read in (read for read in self.reads if read.version):
            if read.sequence < saved.before(read.start):
                yield Violation("stale", read.name, f"{self.name} at {read.sequence} after {saved.before(read.start)}")
            if contents.setdefault(read.version, read.names) != read.names:
                yield Violation("two-contents", read.name, self.name)
        stamps = [(each.name, vars(each)) for each in self.all if each.version]
        stamps += [(each.name, server) for each in self.checks for server in each.health["servers"]]
        for name, stamp in stamps:
            if numbers.setdefault(stamp["version"], stamp["sequence"]) != stamp["sequence"]:
                yield Violation("two-contents", name, f"a version of {self.name} has two numbers")

    def _servers(self):
        sightings = defaultdict(list)
        for seen in self.checks:
            servers = seen.health["servers"]
            if seen.health["shares"] > min(10, len({*(server["id"] for server in servers), *seen.health["damaged"]})):
                yield Violation("miscounted", seen.name, f"{seen.health['shares']} shares on {len(servers)} servers")
            for server in servers:
                sightings[server["id"]].append((seen, (server["sequence"], server["version"])))
        for server, places in sightings.items():
            faults = [fault for fault in self.disk_faults if fault.server in (server, "any")]
            for (earlier, high), (later, low) in itertools.combinations(places, 2):
                if low < high and earlier.end + self.skew_s < later.start and not self._excused(faults, earlier, later):
                    yield Violation("lowered", later.name, f"{self.name} on {server[:8]}: {high[0]} to {low[0]}")

    def _excused(self, faults, earlier, later):
        """A disk may have been swapped in between. Rot may be found at any later time. A liar may say anything."""
        faults = [fault for fault in faults if fault.start < later.end + self.skew_s]
        return any(fault.action == "rot" or earlier.start < fault.end + self.skew_s for fault in faults)


def _common_length(names, truth):
    if names == truth[: len(names)]:
        return len(names)
    return next((place for place, (a, b) in enumerate(zip(names, truth, strict=False)) if a != b), len(truth))
