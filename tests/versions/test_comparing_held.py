"""What it costs a server to be asked which earlier versions it has, while many wait to be put away."""

import asyncio
from unittest import mock

from tenfold.protocol.membership.placement import Group
from tests.versions.helpers import on_device, settled


@on_device()
async def test_a_comparison_looks_only_at_the_files_whose_holds_have_changed(world, grid):
    def compare():
        with mock.patch.object(holds, "held", wraps=holds.held) as held:
            digests = holds.digests(Group(0, 0))
        return digests, [call.args[0] for call in held.call_args_list]

    files = [await grid.create(b"0") for _ in range(5)]
    for file in files:
        await file.replace(b"1")
    await asyncio.sleep(1)
    holds, changed = world.holders(files[0])[0].server.history.keeper.holds, files[0].cap.index
    before, _ = compare()
    assert len(before) == 5 and all(before.values())
    assert compare() == (before, [])

    await files[0].replace(b"2")
    await asyncio.sleep(1)
    after, _ = compare()
    assert [index for index in before if after[index] != before[index]] == [changed]

    version = holds.unshelved(changed)[-1][0].header.id
    with mock.patch.dict(holds.settled, {(changed, version): None}):
        assert compare() == (before, [changed])
    assert compare() == (after, [changed])

    await settled()
    assert compare() == ({}, []) and not holds._digests
