"""A thief's patched client leaves what nobody can read, or has others pay for what is held."""

import pytest

from tenfold.client.api.grid import Grid
from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.client.history.revision import UnlistedError
from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.deed import make_deed
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag
from tenfold.format.statements import MAX_SEQUENCE, Notice, Version
from tenfold.protocol.file import holding
from tenfold.protocol.wire.messages import Announce
from tests.versions.helpers import later, on_device, settled
from tests.versions.holding import QUOTA, today
from tests.versions.test_keeping import publish
from tests.versions.test_removed_files import two_days_old
from tests.versions.test_restoring_held import NAMES, midnight, texts
from tests.versions.thieves import Thief


async def call_saved_what_nobody_has(world, grid, cap):
    notice = Notice.sign(cap.signer, Version(MAX_SEQUENCE, bytes(range(32))))
    for server in grid.peers.groups.holders(cap.index).servers:
        await grid.peers.ask(server, Announce(notice.raw, b""), 20)


async def add_an_unknown_section(world, grid, cap):
    async def spoil(draft):
        draft.sections[Tag.HISTORY + 50] = b"no program knows this"

    await grid.file(WriteCap(cap.body)).edit(spoil)


async def write_junk(world, grid, cap):
    await grid.file(WriteCap(cap.body)).replace(b"no directory")


async def on_another_device(world, script):
    """It has cached nothing."""
    device = world.device()
    await device.run(script(Grid(device.grid.peers, None, b"secret").path("home:")))


@pytest.mark.parametrize("name", ["", "d"], ids=["the top", "a directory in it"])
@pytest.mark.parametrize("spoil", [call_saved_what_nobody_has, add_an_unknown_section, write_junk])
@on_device(converges=False)
async def test_the_error_for_a_spoilt_tree_names_a_step_that_brings_it_back(world, grid, spoil, name):
    async def restore(root):
        with pytest.raises(TenfoldError, match="'tenfold alias remove home'"):
            await root.restore_to(midnight(grid))
        await root.grid.aliases.remove("home")
        await root.restore_to(midnight(grid))
        assert await texts(root) == good

    root, good, _ = await two_days_old(world, grid, NAMES, 5000)
    await spoil(world, grid, (await (root / name if name else root).entry()).cap)
    await on_another_device(world, restore)


@on_device(converges=False)
async def test_the_error_for_a_removed_alias_of_an_unreadable_directory_names_midnight(world, grid):
    async def restore(root):
        with pytest.raises(UnlistedError) as caught:
            await root.restore_to(before)
        assert caught.value.nearest[0] == midnight(grid)

    root, _, before = await two_days_old(world, grid, NAMES, 5000)
    await call_saved_what_nobody_has(world, grid, await root.grid.aliases.remove("home"))
    await on_another_device(world, restore)


@pytest.mark.parametrize("cuts", [1, 2], ids=["at the first cut", "at the second"])
@on_device(converges=False)
async def test_a_colleague_cannot_move_holds_onto_a_member_beyond_that_members_ceiling(world, grid, cuts):
    """Each file's holds are charged by the deed of the newest held version, and a colleague can copy the member's."""

    async def attack(other):
        thief, day = Thief(world, other), {Tag.DAY: holding.day_section(today(other))}
        for cap, deed in deeds.items():
            for size, sections, deed_is_copied in (600_000, {}, False), (100, day, cuts == 1), (0, {}, True):
                header, coded = thief._sign(cap, size, sections=sections, **{"deed": deed} if deed_is_copied else {})
                if getattr((await thief._write(header, coded))[0], "reason", None) != Reason.HISTORY_FULL:
                    await thief._announce(cap, header)
            await thief.overwrite(cap, None, size=0, sections=day, deleted=True)
            await settled()

    colleague, identity = world.device("colleague"), grid.peers.identity
    await publish(world, grid, quotas={grid.peers.key: QUOTA, colleague.grid.peers.key: QUOTA})
    caps = [(await grid.create(b"x")).cap for _ in range(8)]
    deeds = {cap: make_deed(identity.signer, identity.admission, cap.index) for cap in caps}
    await later(world, 1, reviewed=False)
    await colleague.run(attack(colleague.grid))
    assert 0 < (await grid.usage()).held_bytes < holding.ceiling_bytes(QUOTA)


@pytest.mark.xfail(
    strict=True, raises=MalformedDirectoryError, reason="a restore in place has to read the present tree"
)
@on_device(converges=False)
async def test_one_restore_brings_back_a_tree_with_an_unreadable_directory(world, grid):
    root, good, before = await two_days_old(world, grid, NAMES, 5000)
    await write_junk(world, grid, (await (root / "d").entry()).cap)
    await root.restore_to(before)
    assert await texts(root) == good
