"""Filling servers with many empty files, straight into their stores, since saving each would take hours.

Run as a module, it carries out the pickled job on its standard input under the installation that is being measured.
"""

import asyncio
import os
import pickle
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tenfold
from tenfold.format.caps import WriteCap
from tenfold.format.deed import make_deed
from tenfold.format.statements import Header, Notice
from tenfold.format.tree import EMPTY
from tenfold.protocol.wire.status_messages import GetStatus
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Delta, Store

_PROCESSES = 6


def call(made, host, job, *arguments):
    process = made.start_module(host, "bench.field.crowd", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return pickle.loads(process.communicate(pickle.dumps((job, *arguments)))[0])


def in_households(made, job, arguments):
    """`arguments` gives a job's further arguments from its number and the number of jobs."""
    hosts = made.households[:_PROCESSES]
    with ThreadPoolExecutor(len(hosts)) as pool:
        jobs = [
            pool.submit(call, made, n, job, str(made.home(n)), *arguments(at, len(hosts))) for at, n in enumerate(hosts)
        ]
        return [item for job in jobs for item in job.result()]


def holders_of(made, *caps):
    """For each file, the numbers of the servers that the roster prefers."""
    return call(made, made.households[0], "holders", str(made.home(made.households[0])), caps)


def statuses_of(made):
    return call(made, made.households[0], "statuses", str(made.home(made.households[0])))


def add(made, count, beside=None):
    """Adds that many files, in the group of the cap `beside` if one is given. Returns their caps."""
    files = in_households(made, "sign", lambda _, jobs: (count // jobs, beside))
    by_server = defaultdict(list)
    for _, header, notice, holders in files:
        for share, n in enumerate(holders):
            by_server[n].append((header, notice, share))
    for n in by_server:
        made.running[n].terminate()
    for n in by_server:
        made.running[n].wait()
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda n: call(made, n, "put", made.disk(n) / "data", by_server[n]), by_server))
    for n in by_server:
        made.start_server(n)
    for n in by_server:
        assert made.wait_for_server(n)
    return [cap for cap, *_ in files]


def _holders(grid, index):
    groups = grid.peers.groups
    return [int(groups.roster.by_key[key].name.removeprefix("s")) for key in groups.holders(index).servers]


async def holders(home, caps):
    async with tenfold.connect(home) as grid:
        return [_holders(grid, (await grid.path(cap).cap()).index) for cap in caps]


async def statuses(home):
    async with tenfold.connect(home) as grid:
        return await asyncio.gather(
            *(grid.peers.ask(one.key, GetStatus(), 5) for one in grid.peers.groups.roster.servers)
        )


async def sign(home, count, beside):
    files = []
    async with tenfold.connect(home) as grid:
        member, shift = grid.peers.identity, 16 - grid.peers.groups.roster.placement.bits
        wanted = beside and int.from_bytes((await grid.open(beside)).cap.index[:2]) >> shift
        while len(files) < count:
            cap = WriteCap(os.urandom(32))
            if beside is None or int.from_bytes(cap.index[:2]) >> shift == wanted:
                deed = make_deed(member.signer, member.admission, cap.index)
                header = Header.sign(cap.signer, sequence=1, size=0, root=EMPTY, deed=deed, session=os.urandom(8))
                files.append(
                    (str(cap), header.raw, Notice.sign(cap.signer, header.version).raw, _holders(grid, cap.index))
                )
    return files


async def put(folder: Path, files):
    store = Store.open(FolderDisk(folder))
    for number, (raw, notice, share) in enumerate(files):
        header = Header.parse(raw)
        state_type = type(await store.load(header.index))
        copy = sys.modules[state_type.__module__].Copy(header, share, 0)  # The module has moved between releases.
        state = state_type((copy,), notice=Notice.parse(notice), high=header.version)
        store.save(header.index, state, Delta(header.id, share, 0, None))
        if not number % 500:
            await store.sync()
    await store.sync()
    await store.close()


async def edit(home, caps):
    async def work():
        for cap in left:
            await (await grid.open(cap)).append(os.urandom(1000))

    left = iter(caps)
    async with tenfold.connect(home, timeout_s=60) as grid:
        await asyncio.gather(*(work() for _ in range(8)))
    return []


if __name__ == "__main__":
    job, *arguments = pickle.load(sys.stdin.buffer)
    work = {"holders": holders, "statuses": statuses, "sign": sign, "put": put, "edit": edit}[job]
    pickle.dump(asyncio.run(work(*arguments)), sys.stdout.buffer)
