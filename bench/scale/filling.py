"""Giving servers as many shares as the real cooperative's, straight into their stores, since saving each takes hours.

A filler is an empty file with a signed header, a notice and an owner who pays for it. One in four has an earlier
version, and a quarter of those are held. So all work that goes by the number of files is there, but no bulk.
"""

import asyncio
import os
import pickle
import random
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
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

Place = tuple[int, bytes]
"""A share's number, and its server."""


class Filler(NamedTuple):
    header: bytes
    notice: bytes
    earlier: bytes
    is_held: bool


def fill(grid: LocalGrid, plan_folder: Path, shares: int) -> None:
    """Adds about so many shares to each server of a grid that is down, and has its first holders.

    The fillers follow from the plan alone. So where machines have a part of the servers each, they sign the same ones.
    """
    started, plan = time.monotonic(), Plan.load(plan_folder)
    files = shares * len(_roster(plan).servers) // TOTAL_SHARES
    counts = [min(_BATCH_FILES, files - first) for first in range(0, files, _BATCH_FILES)]
    keys = frozenset(bytes.fromhex(server["id"]) for server in grid.servers)
    with (
        tempfile.TemporaryDirectory(dir=grid.folder) as signed,
        ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("fork")) as pool,
    ):
        list(pool.map(partial(_sign_batch, plan_folder, keys, Path(signed)), range(len(counts)), counts))
        list(pool.map(partial(_fill_server, Path(signed), plan.made_s), grid.servers))
    print(f"added {shares:,} shares to each server in {time.monotonic() - started:.0f} s", file=sys.stderr)


def _roster(plan: Plan) -> Roster:
    return Roster.verify(plan.roster, plan.members[0].cooperative)


@cache
def _read_plan(folder: Path, keys: frozenset[bytes]) -> tuple[Plan, int, list[Identity], dict[Group, list[Place]]]:
    """Also the bits of a group, the members, and the shares that these servers have in each group."""
    roster = _roster(plan := Plan.load(folder))
    places = {
        group: [(share, key) for share, key in enumerate(View.first(roster, group).servers) if key in keys]
        for group in Group(0, 0).at(roster.placement.bits)
    }
    return plan, roster.placement.bits, [member.identity() for member in plan.members], places


def _sign_batch(plan_folder: Path, keys: frozenset[bytes], signed: Path, number: int, count: int) -> None:
    """Leaves a list for each server. A few members own most files."""
    plan, bits, members, places = _read_plan(plan_folder, keys)
    rng = random.Random(b"%b fillers %d" % (plan.seed, number))
    by_server: dict[bytes, list[tuple[int, Filler]]] = {key: [] for key in keys}
    for owner in rng.choices(members, [1 / rank for rank in range(1, len(members) + 1)], k=count):
        cap, draw = WriteCap(rng.randbytes(32)), rng.random()
        if here := places[Group.of(cap.index, bits)]:
            filler = _sign(cap, owner, plan.made_s, draw)
            for share, key in here:
                by_server[key].append((share, filler))
    for key, fillers in by_server.items():
        with (signed / key.hex()).open("ab", buffering=0) as file:
            file.write(pickle.dumps(fillers))


def _sign(cap: WriteCap, owner: Identity, now_s: int, draw: float) -> Filler:
    deed = make_deed(owner.signer, owner.admission, cap.index)

    def version(base: Header | None, time_s: int) -> Header:
        history = keeping.next_history(base, time_s * 10**6, WHOLE, 0, other_author=False, replaces=True)
        return Header.sign(
            cap.signer,
            sequence=base.sequence + 1 if base else 1,
            size=0,
            root=EMPTY,
            deed=deed,
            session=cap.index[:8],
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
        for number, (share, filler) in enumerate(_take_fillers(signed / server["id"])):
            await _put(shares, share, filler, now_s - holding.DAY_S)
            if not number % _FILES_A_SYNC:
                await store.sync()
        await store.archive.sync()
        await store.sync()
        await store.close()

    asyncio.run(put_all())


def _take_fillers(path: Path) -> Iterator[tuple[int, Filler]]:
    with path.open("rb") as file:
        path.unlink()
        while file.peek():
            yield from pickle.load(file)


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
