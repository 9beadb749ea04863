"""What single events cost for one group: `python -m bench.scale.events TEMPLATE`, with a template from `fill`.

Three stores in one process stand for a holder, for one that has been away, and for a stand-in with hardly any files.
"""

import asyncio
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Awaitable
from contextlib import AsyncExitStack
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from bench.scale.plan import Plan
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Claim
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership import adoption
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.message import Message
from tenfold.server.compare import table
from tenfold.server.compare.comparison import Comparison, Difference
from tenfold.server.compare.sources import Sources
from tenfold.server.limits.ledger import Ledger
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Store

MISSED = 30


class Fellows(Sources):
    """Nine sources that are stores of this process."""

    def __init__(self, stores: list[Store]) -> None:
        link = SimpleNamespace(round_trip_s=0.0)
        contacts: Any = SimpleNamespace(link=lambda _: link, host=SimpleNamespace(now=time.monotonic))
        self.stores, self.requests = {bytes([at]): store for at, store in enumerate(stores)}, 0
        super().__init__(contacts, dict.fromkeys(self.stores), lambda _: True)

    async def ask(self, key: bytes, request: Message, kind: Any, reply_bytes: int = 0) -> Any:
        self.requests += 1
        return await table.answer(self.stores[key], 0, request)  # type: ignore[arg-type]


async def timed(name: str, work: Awaitable[object]) -> None:
    began = time.process_time()
    result = await work
    print(f"{name}: {(time.process_time() - began) * 1e3:.1f} ms", result or "")


async def compare(own: Store, stores: list[Store], group: Group, index: bytes = b"") -> str:
    found: list[Difference] = []

    async def take(differences: list[Difference]) -> None:
        found.extend(differences)

    comparison = Comparison(own, fellows := Fellows(stores), take, only_theirs=True, may_ignore_shares=True)
    await (comparison.run_for(index) if index else comparison.run(group, asyncio.Semaphore(4), 4))
    return f"{fellows.requests} requests, {len(found)} differences"


async def recount(store: Store, roster: Roster, group: Group) -> None:
    membership: Any = SimpleNamespace(roster=roster, seat_of=lambda _: SimpleNamespace(slot=NO_SLOT))
    await Ledger(store, membership, lambda: [(group, 0)]).settle()


async def claim_files(stores: list[Store], group: Group) -> bytes:
    caps = (cap for cap in iter(lambda: WriteCap(os.urandom(32)), None) if group.holds(cap.index))
    for _, cap in zip(range(MISSED), caps, strict=False):
        for store in stores:
            await store.load(cap.index)
            store.save(cap.index, FileState(claim=Claim.sign(cap.signer, 1, bytes(8))))
    return cap.index


async def adopt(stand_in: Store, holder: Store, group: Group) -> None:
    async for index, _ in table.scan(holder, group):
        state = adoption.adopt(await stand_in.load(index), index, [await holder.peek(index)], all_verified=True)
        stand_in.save(index, state)
    await stand_in.sync()


async def main(template: Path) -> None:
    plan = Plan.load(template)
    roster = Roster.verify(plan.roster, plan.members[0].cooperative)
    async with AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "stand-in").mkdir()
        for name in "holder", "returner":
            shutil.copytree(template / "data" / "0", folder / name)
        holder, returner, stand_in = stores = [
            Store.open(FolderDisk(folder / name)) for name in ("holder", "returner", "stand-in")
        ]
        for store in stores:
            stack.push_async_callback(store.close)
        group = Group.of(holder.heads(b"", b"\xff", 1)[0][0], roster.placement.bits)
        print(f"{holder.totals(group.lo, group.hi).files} files in the group; the times are of all ten servers")
        await timed("The first comparison after a start", compare(returner, [holder] * 9, group))
        await timed("Another, with no difference", compare(returner, [holder] * 9, group))
        index = await claim_files([holder, stand_in], group)
        await timed(f"With {MISSED} files missed", compare(returner, [holder] * 9, group))
        await timed("The same, with three stand-ins", compare(returner, [holder] * 6 + [stand_in] * 3, group))
        await adopt(stand_in, holder, group)
        await compare(returner, [stand_in], group)
        await timed("With three that have adopted all", compare(returner, [holder] * 6 + [stand_in] * 3, group))
        await timed("Comparing one file", compare(returner, [holder] * 6, group, index))
        await timed("The ledger, after losing the slot", recount(holder, roster, group))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
