"""Edits that one open file was given without waiting take effect in the order of the calls. Far devices make those."""

import bisect
import itertools
from collections import defaultdict

from tests.audit.record import FAR_WAYS

_FAR_S = 0.008


def _by(key, writes):
    groups = defaultdict(list)
    for write in sorted((write for write in writes if write.way in FAR_WAYS), key=lambda write: write.turn):
        groups[key(write)].append(write)
    return groups


def overlapping(operations):
    """Counts versions that were confirmed less than a far round trip after the one before."""
    saves = _by(lambda save: (save.process, save.file), [e for e in operations if e.action == "write" and e.version])
    pairs = itertools.chain.from_iterable(map(itertools.pairwise, saves.values()))
    return sum(one.version != two.version and two.end - one.end < _FAR_S for one, two in pairs)


def in_ledger(reads, writes):
    """Whatever a read shows of one process is in order, and skips none that was confirmed in the end."""
    saves = _by(lambda save: save.process, [write for write in writes.values() if write.outcome == "done"])
    places = {
        write.name: (write.process, write.turn, bisect.bisect_left(saves[write.process], write.turn, key=_turn))
        for write in writes.values()
        if write.way in FAR_WAYS
    }
    for read in reads if places else ():
        last, confirmed = defaultdict(int), defaultdict(int)
        for name in filter(places.__contains__, read.names):
            process, turn, due = places[name]
            if turn < last[process] or confirmed[process] < due:
                yield read.name, f"{read.file} showed {name} out of turn"
                break
            last[process] = turn
            confirmed[process] += writes[name].outcome == "done"


def in_cells(reads, writes, skew_s):
    """A read that shows a process's edit, or follows its confirmation, shows nothing that it had overwritten."""
    saves = _by(lambda save: (save.process, save.cell), [write for write in writes.values() if write.outcome == "done"])
    for read in reads:
        shown = _by(lambda write: write.process, [writes[name] for name in read.names if name in writes])
        for process, own in shown.items():
            for write in own:
                rivals = saves[process, write.cell]
                for later in rivals[bisect.bisect(rivals, write.turn, key=_turn) :][:1]:
                    if later.turn < own[-1].turn or later.end + skew_s < read.start:
                        yield read.name, f"{read.file} showed {write.name}, which {later.name} overwrote"


def _turn(write):
    return write.turn
