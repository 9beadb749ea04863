"""With seven witnesses in reach a read returns only a version that stays, and a second reader never sees less.

A read is *firm* unless an exception in docs/design.md may apply: it overlapped a spell in which more than three
servers were harmed, or there are liars and it took the 3 s after which a reader trusts four holders.
"""

import bisect
import itertools
import math
from collections import defaultdict

from tests.audit.contents import FIRST

SETTLES_S = 3


def firm(reads, operations, skew_s):
    spells = [each for each in operations if each.action == "narrow"]
    limit_s = SETTLES_S if any(each.action == "lie" for each in operations) else math.inf
    return [
        read
        for read in reads
        if read.end - read.start < limit_s
        and not any(spell.start - skew_s < read.end and read.start < spell.end + skew_s for spell in spells)
    ]


class Highest:
    """The highest value among those that were certain by a given time."""

    def __init__(self, pairs, skew_s):
        pairs = sorted(pairs)
        self.times = [time + skew_s for time, _ in pairs]
        self.values = list(itertools.accumulate((value for _, value in pairs), max, initial=-math.inf))

    def before(self, time):
        return self.values[bisect.bisect_left(self.times, time)]


def shrinking(firm_reads, reads, measure, skew_s):
    """The reads that measure less than a firm one which had ended."""
    shown = Highest([(read.end, measure(read)) for read in firm_reads], skew_s)
    for read in reads:
        if measure(read) < shown.before(read.start):
            yield read.name, f"{read.file} gave {measure(read)} after {shown.before(read.start)}"


def vanishing(firm_reads, reads, skew_s):
    """The listings that lack a name which a firm one had shown."""
    since = {}
    for read in sorted(firm_reads, key=lambda read: -read.end):
        since |= dict.fromkeys(read.names, read.end + skew_s)
    for read in reads:
        if missing := [name for name in since.keys() - set(read.names) if since[name] < read.start]:
            yield read.name, f"{read.file} no longer had {missing}"


def alternating(firm_reads, writes, skew_s):
    """Each value is in its cell for one spell. So of two values, each cannot be seen after the other has been."""
    sightings = defaultdict(lambda: defaultdict(list))
    for write in writes.values():
        sightings[write.cell or 0][write.name].append((write.start, write.end if write.outcome == "done" else math.inf))
    for read in firm_reads:
        for cell, name in enumerate(read.names, read.cell or 0):
            sightings[cell][name].append((read.start, read.end))
    for values in sightings.values():
        values[FIRST].append((0, 0))
        spells = sorted(
            (min(end for _, end in seen) + skew_s, max(start for start, _ in seen), name)
            for name, seen in values.items()
        )
        latest = list(itertools.accumulate(((until, name) for _, until, name in spells), max, initial=(0, "")))
        for place, (since, until, name) in enumerate(spells):
            other_until, other = latest[min(place, bisect.bisect_left(spells, (until,)))]
            if other_until > since:
                yield name, f"it and {other} were each seen after the other"
