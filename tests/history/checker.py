"""Checks a history against the promises. It imports nothing from Tenfold, so it cannot share a mistake with it."""

from collections import Counter, defaultdict

import msgspec
from msgspec.structs import replace

from tests.history.chunks import breadth, check_chunks
from tests.history.lineage import check_lineage
from tests.history.record import EDITS, NO_VERSION, Outcome, Violation, short

SAVED_ON = 7
NO_ID = "00" * 32
READABLE_ON = 3
TWIN_SPAN = 8


def check(history):
    """Every violation found, or an empty list."""
    calls, holdings = defaultdict(list), defaultdict(list)
    may_displace = history.liars and history.lost_notices
    for call in _without_kept(history.calls, history.conflicts) if may_displace else history.calls:
        calls[call.file].append(call)
    for holding in sorted(history.holdings, key=lambda holding: holding.at_s):
        holdings[holding.file].append(holding)
    found = []
    for file, made in calls.items():
        found += _outcomes(made)
        found += check_lineage(made, history.sizes.get(file), _twins(holdings[file]) if may_displace else ())
        found += _watches(made)
        if history.complete:
            found += _quorums(made, holdings[file], SAVED_ON - history.liars, history.false_notices)
    for held in holdings.values():
        found += _servers_only_advance(held, history.siblings)
        if history.complete:
            states = [holding for holding in held if holding.whole]
            found += _deletions_are_final(states)
            states = list(_with_acknowledged_floors(states, SAVED_ON - history.liars))
            found += _nothing_dropped_early(states)
            found += check_chunks(states, history.changes, SAVED_ON - history.liars)
        if not history.siblings:
            found += _one_version_per_number(held)
    return found


def needless_failures(history, unwell):
    """While only the three `unwell` servers are harmed, every call must succeed.

    Except a snapshot of an interrupted write that fewer than three of the others ever had: it cannot change version.
    """
    for call in history.calls:
        if call.outcome in (Outcome.FAILED, Outcome.UNKNOWN) and call.error and "Cancelled" not in call.error:
            held = (holding for holding in history.holdings if holding.file == call.file and holding.at_s < call.end_s)
            able = {holding.server for holding in held if call.version in dict(holding.shares)} - unwell
            if not (call.version and call.error.startswith("FetchError")) or len(able) >= READABLE_ON:
                yield Violation("failed although seven servers were well", str(call))


def _twins(holdings):
    versions = {version for holding in holdings for version, _ in holding.shares}
    numbers = Counter(number for number, _ in versions)
    return {version for version in versions if numbers[version[0]] > 1}


def _without_kept(calls, conflicts):
    """A liar can displace a twin without a notice. Its edit then counts as unconfirmed, if a conflict has its bytes."""
    for call in calls:
        kept_version, content = conflicts.get(call.version, (None, b""))
        is_kept = kept_version and call.data in content and (kept_version != call.version or call.size == len(content))
        if not is_kept:
            yield call
        elif call.kind in EDITS:
            yield msgspec.structs.replace(call, outcome=Outcome.UNKNOWN, version=None)


def _outcomes(calls):
    edits = [call for call in calls if call.kind in EDITS]
    confirmed = {edit.version for edit in edits if edit.outcome is Outcome.DONE}
    for call in calls:
        if call.outcome is Outcome.BROKE or (call.outcome is Outcome.UNKNOWN and call.kind not in EDITS):
            yield Violation("unexpected error", str(call))
        if call.outcome is Outcome.CONFLICT and (not call.if_version or call.if_version in confirmed):
            rivals = (edit for edit in edits if edit is not call and edit.start_s < call.end_s)
            if not call.if_version or all(edit.version and edit.version <= call.if_version for edit in rivals):
                yield Violation("false conflict", str(call))


def _watches(calls):
    last = {}
    for call in calls:
        if call.kind == "watch" and call.version:
            if call.version <= last.get((call.session, call.start_s), NO_VERSION):
                yield Violation("watch went back", str(call))
            last[call.session, call.start_s] = call.version


def _quorums(calls, holdings, needed, false_notices):
    """A save is confirmed, and a server is told so, only after seven servers have held seven different shares."""
    first_held = defaultdict(dict)
    for holding in holdings:
        for version, share in holding.shares:
            first_held[version].setdefault((holding.server, share), holding.at_s)

    def spread(version, at_s):
        if version[1] == NO_ID:  # A floor that names only a number.
            return max((spread(other, at_s) for other in list(first_held) if other[0] == version[0]), default=0)
        held = [place for place, since_s in first_held[version].items() if since_s <= at_s]
        return min(len({server for server, _ in held}), len({share for _, share in held}))

    for call in calls:
        if call.kind in EDITS and call.version and (count := spread(call.version, call.end_s)) < needed:
            yield Violation("confirmed by too few", f"{count} servers had held {call}")
    checked = {NO_VERSION, *false_notices}
    for holding in holdings:
        if holding.floor not in checked and (count := spread(holding.floor, holding.at_s)) < needed:
            yield Violation("called saved too early", f"{count} servers had held {short(holding.floor)}")
        checked.add(holding.floor)


def _servers_only_advance(holdings, siblings):
    """On one disk a server never goes back: while it runs, from what it held; after a restart, from what it told.

    Where devices have been copied, it may add a twin beneath one that it goes on knowing.
    """
    in_run, on_disk, before = {}, {}, {}
    for holding in holdings:
        disk, run = (holding.server, holding.disk), (holding.server, holding.disk, holding.run)
        held = {version for version, _ in holding.shares}
        if holding.told:
            on_disk[disk] = max([on_disk.get(disk, NO_VERSION), *held])
        if not holding.whole:
            continue
        where = f"{holding.server} at {holding.at_s:.4f}"
        if holding.ended:
            on_disk.pop(disk, None)
            in_run[run] = NO_VERSION
        for check, high in (("sequence lowered", in_run.get(run)), ("acknowledged but lost", on_disk.get(disk))):
            if high and max(holding.known, holding.floor) < high:
                yield Violation(check, f"{where} knows only {short(holding.known)}, after {short(high)}")
                return
        added = held - before.get(run, held)
        if siblings and added and in_run[run] in (*held, *holding.lost):
            added = {version for version in added if version[0] <= in_run[run][0] - TWIN_SPAN}
        if added and max(added) < in_run[run]:
            yield Violation("sequence lowered", f"{where} took {short(max(added))} after {short(in_run[run])}")
            return
        before[run] = held
        in_run[run] = max([in_run.get(run, NO_VERSION), *held])


def _deletions_are_final(holdings):
    """A running server that knows a deletion to be saved never again says anything else."""
    ended = set()
    for holding in holdings:
        run = holding.server, holding.disk, holding.run
        if holding.ended:
            ended.add(run)
        elif run in ended:
            yield Violation("deletion undone", f"{holding.server} at {holding.at_s:.4f} has {short(holding.known)}")
            return


def _with_acknowledged_floors(holdings, needed):
    """A version is saved once enough servers have had it as their newest under no higher claim, told or not.

    A server that also knows a twin of it may have acknowledged that one instead.
    """
    acknowledging, saved = defaultdict(set), NO_VERSION
    for holding in holdings:
        has_twin = any(v != holding.known and v[0] == holding.known[0] for v in (*dict(holding.shares), *holding.lost))
        if holding.claimed <= holding.known[0] and holding.known > saved and not has_twin:
            places = acknowledging[holding.known]
            places.update((holding.server, share) for version, share in holding.shares if version == holding.known)
            if breadth(places) >= needed:
                saved = max(saved, holding.known)
        yield replace(holding, floor=max(holding.floor, saved))


def _nothing_dropped_early(holdings):
    """A server forgets a version that it holds only once a newer one is saved."""
    before = {}
    for holding in holdings:
        run = holding.server, holding.disk, holding.run
        held = {version for version, _ in holding.shares}
        for version in before.get(run, set()) - held:
            if version >= holding.floor and version not in holding.lost and not holding.ended:
                yield Violation("pruned early", f"{holding.server} dropped {short(version)} at {holding.at_s:.4f}")
                return
        before[run] = held


def _one_version_per_number(holdings):
    ids = {}
    for holding in holdings:
        for version, _ in holding.shares:
            if ids.setdefault(version[0], version) != version:
                yield Violation("two versions under one number", f"{short(version)} and {short(ids[version[0]])}")
                return
