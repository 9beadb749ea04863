"""Real servers are all killed just after a deletion or a removal."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

import tenfold
from tenfold.client.write.announcer import Announcer
from tenfold.format.deed import make_deed
from tenfold.format.statements import Header, Notice
from tenfold.protocol.wire.messages import Announce, Look, Refused
from tests.cluster.raw import raw_member
from tests.history.convergence import eventually


async def test_an_unshared_cap_stays_dead_and_what_was_removed_is_freed(make_grid):
    grid = make_grid()
    async with tenfold.connect(grid.home) as owner:
        root = owner.path((await owner.create(directory=True)).cap)
        shared = (await (root / "shared").create(b"ledger")).cap
        spliced, deleted = await owner.create(b"keep SECRET this"), await owner.create(bytes(50_000))
        with mock.patch.object(Announcer, "saved"), mock.patch.object(Announcer, "make_final"):
            await spliced.splice(5, 7, b"")
            await deleted.delete()
        await (root / "shared").unshare()
        grid.kill(*range(10))
    await asyncio.to_thread(grid.start, *range(10))
    with raw_member(grid) as raw:
        built = raw.build([0])
        fields = {"sequence": 1 << 52, "size": built.header.size, "root": built.header.root, "session": bytes(8)}
        deed = make_deed(raw.identity.signer, raw.identity.admission, shared.index)
        forged = replace(built, cap=shared, header=Header.sign(shared.signer, deed=deed, **fields))
        replies = [await raw.ask(shared, share, forged.write(share)) for share in range(10)]
        assert sum(isinstance(reply, Refused) and reply.reason == "stale" for reply in replies) >= 7
        for share in range(10):
            await raw.ask(shared, share, Announce(Notice.sign(shared.signer, forged.header.version).raw))
        async with tenfold.connect(grid.home) as reader:
            with pytest.raises(tenfold.NotFoundError):
                await (await reader.open(shared)).read()

        def look(cap, share):
            return raw.ask(cap, share, Look(0, cap.index))

        async def kept():
            caps = spliced.cap, deleted.cap
            return [share for cap in caps for share in range(10) if len((await look(cap, share)).copies) != 1]

        assert not await eventually(kept, 120)
    grid.forget()
    assert grid.cli("get", spliced.cap.read_cap()).stdout == b"keep this"
