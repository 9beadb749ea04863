"""A joining server's comparison with its sources, while their files change. Run it with `python -m model.comparisons`.

The comparison and the kept digests are the real ones, over tables in memory. Some sources are holders, some stand-ins
that know every file but have no share, and some stand-ins that know only a few. Three lie at random. Each seed compares
several times, so that the digests which sources have kept from before are put to use.

What an honest source knew when a comparison began, the joiner must know when it ends. It must also hear of every vote
on a file that is news to it.
"""

import asyncio
import random
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from tenfold.protocol.file import summary
from tenfold.protocol.file.summary import DIGEST_BYTES, has_votes
from tenfold.protocol.membership.placement import Group
from tenfold.server.compare import table
from tenfold.server.compare.comparison import Comparison
from tenfold.server.compare.sources import Sources
from tenfold.store.digests import Digests

FILES, LIARS = 300, 3
KINDS = "holder", "adopted", "in debt"


def version_in(packed):
    return int.from_bytes(packed[:DIGEST_BYTES])


class Table:
    """As much of a store as a comparison uses. A file's state is a number, and every fifth number has votes."""

    def __init__(self, kind):
        self.kind, self.heads = kind, {}
        rows = SimpleNamespace(summarize=lambda: None, table=SimpleNamespace(count=lambda *_: 0))
        self._digests = Digests(rows, self._list), Digests(rows, self._list_without_shares)

    def learn(self, index, version):
        if version > version_in(self.heads.get(index, b"")):
            held = version * (self.kind == "holder")
            flags = summary._VOTED * (version % 5 == 0) | summary._WANTING * (not held)
            self.heads[index] = summary._PACKED.pack(version.to_bytes(DIGEST_BYTES), version, held, b"", flags)
            for digests in self._digests:
                digests.note(index)

    def digests(self, *, without_shares=False):
        return self._digests[without_shares]

    async def _list(self, lo, hi, limit):
        await asyncio.sleep(0)
        return sorted(head for head in self.heads.items() if lo <= head[0] < hi)

    async def _list_without_shares(self, *where):
        return [(index, summary.without_shares(packed)) for index, packed in await self._list(*where)]


class Fellows(Sources):
    def __init__(self, tables, rng, meanwhile):
        link = SimpleNamespace(round_trip_s=0.0)
        self._tables, self._rng, self._meanwhile = tables, rng, meanwhile
        super().__init__(SimpleNamespace(link=lambda _: link, host=SimpleNamespace(now=float)), tables, lambda _: True)

    async def ask(self, key, request, kind, reply_bytes=0):
        self._meanwhile()
        lies = key < LIARS and self._rng.random() < 0.5
        honest = self._tables[self._rng.choice(list(self._tables)) if lies else key]
        reply = await table.answer(honest, 0, request)
        return replace(reply, cells=[self._rng.choice([cell, b""]) for cell in reply.cells]) if lies else reply


async def _run(seed):
    rng = random.Random(seed)
    files, own = [rng.randbytes(32) for _ in range(FILES)], Table(rng.choice(KINDS))
    tables = {key: Table(rng.choice(KINDS)) for key in range(9)}
    newest, missed_votes = dict.fromkeys(files, 1), []
    for one in own, *tables.values():
        for index in files if one.kind != "in debt" else ():
            one.learn(index, 1)

    def save():
        newest[index := rng.choice(files)] += rng.choice([1, 2])
        for one in rng.sample([own, *tables.values()], rng.choice([1, 7])):
            one.learn(index, newest[index])

    async def take(differences):
        for index, _, theirs in differences:
            missed_votes.extend(one for one in theirs.values() if one and has_votes(one) != (version_in(one) % 5 == 0))
            own.learn(index, max(map(version_in, theirs.values())))

    for _ in range(4):
        for _ in range(rng.choice([1, 30])):
            save()
        owed = [head for key, one in tables.items() if key >= LIARS for head in one.heads.items()]
        comparison = Comparison(own, Fellows(tables, rng, save), take, only_theirs=True, may_ignore_shares=True)
        await comparison.run(Group(0, 0), asyncio.Semaphore(2), 2)
        if any(version_in(own.heads.get(index, b"")) < version_in(packed) for index, packed in owed):
            return "the joiner has missed a version"
        if missed_votes:
            return "the joiner has missed a vote"
    return ""


def _one_list_for_all():
    plain = Sources.collect

    async def collect(sources, announced, fetch):
        async def trusting(key, cells):
            return {cell: (packed, announced[cell][key]) for cell, (packed, _) in (await fetch(key, cells)).items()}

        return await plain(sources, announced, trusting)

    return mock.patch.object(Sources, "collect", collect)


RULES = {
    "a change marks its cell": lambda: mock.patch.object(Digests, "note", lambda *_: None),
    "a list must match its digest": _one_list_for_all,
    "votes stay without shares": lambda: mock.patch.object(summary, "_NO_SHARES", summary._NO_SHARES[:1] * 2),
}


def any_failure(without=None, seeds=range(20)):
    with RULES[without]() if without else nullcontext():
        return next(filter(None, (asyncio.run(_run(seed)) for seed in seeds)), "")


if __name__ == "__main__":
    print(f"failure: {any_failure(seeds=range(500))!r}")
    for rule in RULES:
        print(f"without '{rule}': {any_failure(rule)}")
