"""Giving servers as many shares as the real cooperative's, straight into their stores, since saving each takes hours.

A filler is an empty file with a signed header, a notice and an owner who pays for it. One in four has an earlier
version, and a quarter of those are held. So all work that goes by the number of files is there, but no bulk.
"""

import asyncio
import os
import pickle
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

from bench.localgrid import LocalGrid
from bench.scale.plan import Plan
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.deed import make_deed
from tenfold.format.history import WHOLE
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID, NO_VERSION, Header, Notice
from tenfold.format.tree import EMPTY
from tenfold.net.host import Host
from tenfold.protocol.file import holding, keeping
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Identity, Roster
from tenfold.protocol.membership.view import View
from tenfold.server.history.lists import KeptList
from tenfold.server.history.undo import Undo
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Delta, Store

WITH_HISTORY, HELD = 1 / 4, 1 / 16
_BATCH_FILES = 5000
_FILES_A_SYNC = 1000


class Filler(NamedTuple):
    header: bytes
    notice: bytes
    earlier: bytes
    is_held: bool


def fill(grid: LocalGrid, shares: int) -> None:
    """Adds about so many shares to each server of a grid that is down, and has its first holders."""
    files, now_s = shares * len(grid.servers) // TOTAL_SHARES, int(time.time())
    counts = [min(_BATCH_FILES, files - first) for first in range(0, files, _BATCH_FILES)]
    with (
        tempfile.TemporaryDirectory(dir=grid.folder) as signed,
        ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("fork")) as pool,
    ):
        list(pool.map(partial(_sign_batch, grid.folder, Path(signed), now_s), range(len(counts)), counts))
        list(pool.map(partial(_fill_server, Path(signed), now_s), grid.servers))


def _sign_batch(folder: Path, signed: Path, now_s: int, number: int, count: int) -> None:
    """Leaves a list for each server. A few members own most files."""
    plan = Plan.load(folder)
    roster, members = Roster.verify(plan.roster, plan.members[0].cooperative), [one.identity() for one in plan.members]
    holders = {group: View.first(roster, group).servers for group in Group(0, 0).at(roster.placement.bits)}
    by_server: dict[bytes, list[tuple[int, Filler]]] = {key: [] for key in roster.by_key}
    for owner in random.choices(members, [1 / rank for rank in range(1, len(members) + 1)], k=count):
        cap = WriteCap(os.urandom(32))
        filler = _sign(cap, owner, now_s)
        for share, key in enumerate(holders[Group.of(cap.index, roster.placement.bits)]):
            by_server[key].append((share, filler))
    for key, fillers in by_server.items():
        (signed / f"{key.hex()}-{number}").write_bytes(pickle.dumps(fillers))


def _sign(cap: WriteCap, owner: Identity, now_s: int) -> Filler:
    deed, draw = make_deed(owner.signer, owner.admission, cap.index), random.random()

    def version(base: Header | None, time_s: int) -> Header:
        history = keeping.next_history(base, time_s * 10**6, WHOLE, 0, other_author=False, replaces=True)
        return Header.sign(
            cap.signer,
            sequence=base.sequence + 1 if base else 1,
            size=0,
            root=EMPTY,
            deed=deed,
            session=os.urandom(8),
            parent=base.id if base else NO_ID,
            saved=base.version if base else NO_VERSION,
            sections={Tag.HISTORY: history.pack(), Tag.DAY: holding.day_section(time_s // holding.DAY_S)},
        )

    earlier = version(None, now_s - holding.DAY_S * (2 if draw < HELD else 1)) if draw < WITH_HISTORY else None
    header = version(earlier, now_s - holding.DAY_S)
    return Filler(header.raw, Notice.sign(cap.signer, header.version).raw, earlier.raw if earlier else b"", draw < HELD)


def _fill_server(signed: Path, now_s: int, server: dict[str, Any]) -> None:
    async def put_all() -> None:
        store = Store.open(FolderDisk(Path(server["dir"])))
        shares = SimpleNamespace(store=store, peers=SimpleNamespace(host=Host()))
        for path in signed.glob(f"{server['id']}-*"):
            for number, (share, filler) in enumerate(pickle.loads(path.read_bytes())):
                await _put(shares, share, filler, now_s - holding.DAY_S)
                if not number % _FILES_A_SYNC:
                    await store.sync()
        await store.archive.sync()
        await store.sync()
        await store.close()

    asyncio.run(put_all())


async def _put(shares: Any, share: int, filler: Filler, saved_s: int) -> None:
    header, day = Header.parse(filler.header), saved_s // holding.DAY_S
    state = FileState((Copy(header, share, 0, day=day),), notice=Notice.parse(filler.notice), high=header.version)
    await shares.store.load(header.index)
    shares.store.save(header.index, state, Delta(header.id, share, 0, None))
    if filler.earlier:
        ending = keeping.Ending(saved_s, nights=holding.Nights(day, day) if filler.is_held else holding.NO_NIGHTS)
        async with KeptList.changing(shares, header.index) as kept:
            kept.newest, kept.stored.share, kept.stored.current_us = header, share, saved_s * 10**6
            await kept.add(Header.parse(filler.earlier), ending, b"", Undo())
