"""The promises about incomplete shares, checked chunk by chunk.

A chunk's content is named by the version that wrote it, so versions that have it in common have the same name for it.
"""

from collections import defaultdict

from tests.history.record import NO_VERSION, Violation, short


def chunks_in(spans):
    return {at for first, count in spans for at in range(first, first + count)}


class _Contents:
    def __init__(self, changes, saved):
        self._changes = changes
        self._saved = {version for version in saved if version[1] in changes}
        self._known = {None: frozenset()}

    def of(self, version_id):
        """A version's (chunk, writer's version id) pairs. Holes need no shares, and have none."""
        line = [version_id]
        while line[-1] not in self._known:
            line.append(self._changes[line[-1]].base)
        for name in reversed(line[:-1]):
            change = self._changes[name]
            written = chunks_in(change.written)
            kept = (
                (at, writer)
                for at, writer in self._known[change.base]
                if at < change.chunks and at not in written
                if not any(first <= at < first + count for first, count in change.holes)
            )
            self._known[name] = frozenset([*kept, *((at, name) for at in written)])
        return self._known[version_id]

    def held(self, holding, copy):
        missing = chunks_in(holding.missing.get(copy, ()))
        content = self.of(copy[0][1])
        return {pair for pair in content if pair[0] not in missing} if missing else content

    def owed(self, holding, freed, floor):
        """Those of the saved version `floor` that a server must not lose when it frees the version `freed`.

        A writer may repeat a failed attempt as a change to that attempt. A server that has yet to hear of the repeat
        rightly frees the attempt once a rival's version is saved, so it owes only what that one has too.
        """
        content = self.of(floor[1] if floor[1] in self._changes else None)
        passed = [version for version in self._saved if freed < version <= holding.known < floor]
        return content & self.of(max(passed)[1]) if passed else content


def check_chunks(holdings, changes, needed):
    """`holdings` are every state of one file, in order."""
    if any(version[1] not in changes for holding in holdings for version, _ in holding.shares):
        return
    contents = _Contents(changes, {holding.floor for holding in holdings})
    if any(holding.missing for holding in holdings):
        yield from _every_chunk_has_had_its_shares(holdings, contents, changes, needed)
    yield from _no_saved_chunk_is_given_up(holdings, contents, changes)
    yield from _freeing_never_thins_a_chunk(holdings, contents)


def _every_chunk_has_had_its_shares(holdings, contents, changes, needed):
    """By the time that a server is told of a save, each chunk of that version has been on enough servers."""
    places, counted, checked = defaultdict(set), {}, set()
    for holding in holdings:
        for copy in holding.shares:
            if counted.get((holding.server, copy)) != (missing := holding.missing.get(copy, [])):
                counted[holding.server, copy] = missing
                for pair in contents.held(holding, copy):
                    places[pair].add((holding.server, copy[1]))
        if holding.floor not in checked and holding.floor[1] in changes:
            checked.add(holding.floor)
            for pair in contents.of(holding.floor[1]):
                if (count := min(len({place[side] for place in places[pair]}) for side in (0, 1))) < needed:
                    yield Violation(
                        "a chunk saved on too few", f"{count} had chunk {pair[0]} of {short(holding.floor)}"
                    )
                    return


def _no_saved_chunk_is_given_up(holdings, contents, changes):
    """When a server frees a copy of its own share, it keeps each chunk that the saved version has in common with it."""
    before = {}
    for holding in holdings:
        run = holding.server, holding.disk, holding.run
        earlier, before[run] = before.get(run), holding
        if not earlier or holding.floor[1] not in changes:
            continue
        for copy in set(earlier.shares).difference(holding.shares):
            if copy[1] == holding.slot and (holding.missing or (holding.floor, holding.slot) not in holding.shares):
                left = (contents.held(holding, other) for other in holding.shares if other[1] == holding.slot)
                owed = contents.owed(holding, copy[0], holding.floor)
                if lost := (contents.held(earlier, copy) & owed).difference(*left):
                    where = f"{holding.server} at {holding.at_s:.4f}"
                    yield Violation("a saved chunk given up", f"{where}: chunk {min(lost)[0]} of {short(copy[0])}")
                    return


def breadth(places):
    """Of these (server, share number) pairs, the most that have neither a server nor a share number in common."""
    seated = {}

    def seat(server, tried):
        for share in (share for at, share in places if at == server and share not in tried):
            tried.add(share)
            if share not in seated or seat(seated[share], tried):
                seated[share] = server
                return True
        return False

    return sum(seat(server, set()) for server in {server for server, _ in places})


def _freeing_never_thins_a_chunk(holdings, contents):
    """No freeing lowers the number of different servers that hold different shares of a chunk that a read may need."""
    latest, floor = {}, NO_VERSION
    for holding in holdings:
        earlier, latest[holding.server] = latest.get(holding.server), holding
        floor = max(floor, holding.floor)
        if not earlier or (earlier.disk, earlier.run) != (holding.disk, holding.run) or holding.ended:
            continue
        for copy in sorted(set(earlier.shares).difference(holding.shares)):
            version, share = copy
            freed = contents.held(earlier, copy)
            if version < floor:
                freed = freed & contents.owed(holding, version, floor)
            freed = freed.difference(*(contents.held(holding, kept) for kept in holding.shares if kept[1] == share))
            if not freed:
                continue
            left = [((at.server, kept[1]), contents.held(at, kept)) for at in latest.values() for kept in at.shares]
            by_places = {frozenset(place for place, held in left if pair in held): pair for pair in sorted(freed)}
            for places, (chunk, _) in by_places.items():
                if (count := breadth(places)) < breadth(places | {(holding.server, share)}):
                    where = f"{holding.server} at {holding.at_s:.4f} freed share {share} of {short(version)}"
                    yield Violation("a move thinned a chunk", f"{where}, leaving {count} of chunk {chunk}")
                    return
