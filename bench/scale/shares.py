"""How many shares the files have, as a device of its own sees it."""

import asyncio
import time
from collections import Counter, defaultdict

from bench.scale.tally import Tally
from tenfold import Grid
from tenfold.base.waiting import together
from tenfold.format.caps import Cap
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.peers.survey import Survey
from tenfold.protocol.membership.placement import Group

EVERY_S = 5
_ANSWER_S = 1.5


async def shares_of(grid: Grid, cap: Cap) -> int:
    """Distinct complete shares on the holders that answer, of the newest version that is not still being saved."""
    while True:
        survey = Survey(grid.peers, cap.index)
        survey.look()
        await survey.signal.until(lambda: not _awaits(survey), _ANSWER_S)  # noqa: B023
        if survey.shed:
            await asyncio.sleep(1)
        elif grid.peers.groups.holders(cap.index).servers == survey.holders.servers:
            break
    shares = defaultdict(set)
    for key, answer in survey.answers.items():
        for header, share in () if survey.replies[key].incomplete else answer.copies:
            shares[header.version].add(share)
    recoverable = [version for version in shares if len(shares[version]) >= NEEDED_SHARES]
    if not recoverable:
        return max(map(len, shares.values()), default=0)
    # A save under way has reached some holders and not yet others, which still have the version before it.
    headers = {header.version: header for answer in survey.answers.values() for header, _ in answer.copies}
    newest = headers[max(recoverable)]
    in_flight = time.time() - newest.modified_us / 1e6 < survey.elapsed_s() + 0.5
    return len(set().union(*shares.values()) if in_flight else shares[newest.version])


def _awaits(survey: Survey) -> bool:
    return any(survey.peers.link(key).silent_s() < _ANSWER_S for key in survey.pending)


async def is_renewed(grid: Grid, cap: Cap) -> bool:
    """Whether revoked keys have no more power over the file's group. A look at the file must have come first."""
    groups = grid.peers.groups
    generation = groups.roster.generation(Group.of(cap.index, groups.roster.placement.bits))

    def shows_it() -> bool:
        view = groups.view(cap.index)
        return view.councils[0].serial >= generation and all(one.generation >= generation for one in view.holders)

    # A look shows every new bid, but only a poll shows what came of it.
    if not shows_it() and all(bid.tenure.generation >= generation for bid in groups.view(cap.index).bids):
        await groups.refresh(cap.index, is_repeat=False)
    return shows_it()


async def watch_shares(grid: Grid, caps: list[Cap], start: float, length_s: float, tally: Tally) -> None:
    for second in range(0, int(length_s), EVERY_S):
        await asyncio.sleep(start + second + 0.5 - time.monotonic())
        counts = Counter(await together((shares_of(grid, cap) for cap in caps), 64))
        for shares in range(TOTAL_SHARES + 1):
            tally.add(f"sampled_with_{shares:02}_shares", second, counts[shares])
        renewed = await together((is_renewed(grid, cap) for cap in caps), 64)
        tally.add("sampled_not_renewed", second, renewed.count(False))
