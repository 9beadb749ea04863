"""A removal overtakes someone who has read a grant or the list of people, and has yet to use the cap in it."""

import asyncio

import pytest

from tenfold.client.sharing.receiving import Receiving
from tenfold.client.sharing.records import Record
from tests.sharing.test_removing import office
from tests.simulation.world import simulated


async def overtaken(world, call, removal, reader=Receiving):
    read, has_read, may_go_on = reader.read, [], []

    async def read_and_pause(self, *arguments):
        has_read.append(found := await read(self, *arguments))
        while not may_go_on:
            await asyncio.sleep(0.1)
        return found

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(reader, "read", read_and_pause)
        calling = asyncio.ensure_future(call())
        await world.until(lambda: has_read)
    await removal()
    may_go_on.append(True)
    return await calling


@simulated()
async def test_her_share_is_listed(world):
    olga, ann, bob = await office(world)
    assert await overtaken(world, ann.aliases, lambda: olga.remove("home:team", bob)) == {"team": "write"}


@simulated()
async def test_she_reads_by_its_alias(world):
    olga, ann, bob = await office(world)
    text = await overtaken(world, lambda: ann.read("team:ledger"), lambda: olga.remove("home:team", bob))
    assert text == "team/ledger\n"


@simulated()
async def test_a_share_that_has_just_arrived_gets_its_alias_later(world):
    olga, ann, bob = await office(world, "team/ledger", "shed/list")
    for other in ann, bob:
        await olga.share("home:shed", other)
    await overtaken(world, ann.aliases, lambda: olga.remove("home:shed", bob))
    assert await ann.aliases() == {"team": "write", "shed": "read"}


@simulated()
async def test_a_share_that_she_lost_as_it_arrived_can_be_given_again(world):
    olga, ann, bob = await office(world, "team/ledger", "shed/list")
    for other in ann, bob:
        await olga.share("home:shed", other)
    assert await overtaken(world, ann.aliases, lambda: olga.remove("home:shed", ann)) == {"team": "write"}
    await olga.share("home:shed", ann)
    assert await ann.aliases() == {"team": "write", "shed": "read"}


@simulated()
async def test_the_owners_other_device_lists_the_share(world):
    olga, _, bob = await office(world)
    listed = await overtaken(world, olga.another_device().people, lambda: olga.remove("home:team", bob), Record)
    assert listed["home:team"]["ann"] == "write"


@simulated()
async def test_one_whom_the_owners_other_device_forgets_keeps_no_key(world):
    olga, ann, bob = await office(world)

    async def remove_bob():
        await olga.remove("home:team", bob)
        await ann.keep_keys()
        assert await ann.opened_by_kept_keys()

    await overtaken(world, lambda: olga.another_device()(lambda grid: grid.shares.forget("ann")), remove_bob, Record)
    assert not await ann.opened_by_kept_keys()
