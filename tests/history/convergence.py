"""What must come true, unaided, once the faults have stopped."""

import asyncio
import contextlib
import itertools
from collections import defaultdict

from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.statements import Header
from tenfold.protocol.file.twins import are_twins
from tests.history.chunks import chunks_in
from tests.history.record import Violation, short
from tests.history.recorder import version_of

CALM_S = 40.0
"""How long each step may take: the time that a repair is allowed."""


def places_of_newest(states, rotten=None, read=None, without=()):
    """The newest version of which every chunk is recoverable, and each (server, share number) that has all of it.

    `rotten` has the chunks that are no help, by (server, version, share number). Until its server knows of them, such
    a share still counts as held, because scrubbing takes days. The twins of the header that was `read` have lost.
    """
    places = defaultdict(dict)
    for server, state in states.items():
        for copy in state.copies:
            if not (copy.header.version in without or (read and are_twins(read, copy.header))):
                places[copy.header.version][server, copy.share] = chunks_in(copy.missing)

    def is_recoverable(version):
        lost = {
            (at, share): missing.union((rotten or {}).get((at, version, share), ()))
            for (at, share), missing in places[version].items()
        }
        return all(
            len({share for (_, share), chunks in lost.items() if chunk not in chunks}) >= NEEDED_SHARES
            for chunk in {0}.union(*lost.values())
        )

    version = max(filter(is_recoverable, places), default=None)
    return version, [place for place, missing in places.get(version, {}).items() if not missing]


def _left_out(states, held, read):
    """For each version that must have ten shares, those to leave out so that it is the newest.

    A read that passes over all twins does not show which has won. Then the winner is due, and so is what was read.
    """
    above = {header.version for header in held if read and header.version > read.version}
    lost = {version for version in above if all(version in state.twin_votes().lost for state in states.values())}
    return [lost, above] if lost and not any(are_twins(read, header) for header in held) else [()]


def _is_past(state, version):
    """It has the proof of a final deletion, and a deletion above this version. No save can follow to catch it up."""
    head = state.head
    return bool(version and head and head.deleted and head.version > version and state.final_deletion())


async def eventually(attempt, limit_s=CALM_S):
    """Repeat `attempt` until it has no complaint. Returns the last complaint if time runs out."""
    loop = asyncio.get_running_loop()
    start_s = loop.time()
    while (complaint := await attempt()) and loop.time() < start_s + limit_s:
        await asyncio.sleep(0.02 + (loop.time() - start_s) / 8)
    return complaint


async def converge(file, look, rotten=None, limit_s=CALM_S):
    """Violations of: reads work, ten shares return without a save, a save works, and ten servers then hold it.

    `await look(index)` gives the state of the file on each server that is up.
    """

    def works(method, *args):
        async def attempt():
            try:
                await method(*args)
            except NotFoundError:
                return None  # The history checker knows whether the file was deleted.
            except TenfoldError as error:
                return repr(error)

        return attempt

    def ten_shares(on_servers):
        async def attempt():
            states = await look(file.cap.index)
            read = None
            held = {copy.header for state in states.values() for copy in state.copies}
            if any(are_twins(*pair) for pair in itertools.combinations(held, 2)):
                with contextlib.suppress(TenfoldError):
                    read = Header.parse((await file.stat()).header)
            for without in _left_out(states, held, read):
                version, places = places_of_newest(states, rotten, read, without)
                servers = {at for at, _ in places} | {at for at, state in states.items() if _is_past(state, version)}
                if len({share for _, share in places}) < TOTAL_SHARES or len(servers) < on_servers:
                    break
            else:
                return None
            held = {
                at: [(short(version_of(copy.header.version)), copy.share, *copy.missing) for copy in state.copies]
                for at, state in states.items()
            }
            return f"{len(places)} shares of {version and short(version_of(version))} in {held}"

        return attempt

    steps = (
        ("reads do not return", works(file.read)),
        ("shares are not restored", ten_shares(1)),
        ("saves do not return", works(file.append, b"calm")),
        ("a save does not reach ten servers", ten_shares(TOTAL_SHARES)),
        ("reads do not return", works(file.read)),
    )
    for check, attempt in steps:
        if complaint := await eventually(attempt, limit_s):
            return [Violation(check, f"{file.cap.index.hex()[:6]}: {complaint}")]
    return []
