"""A version names the member who saved it, or nobody."""

import asyncio
import json

import msgspec

from tenfold.config.keys import KEYS_FILE, read_keys
from tenfold.config.records import write_record
from tenfold.format.authors import credit_in, credited, make_badge, make_credit
from tenfold.format.deed import Role
from tenfold.format.sections import MAX_BYTES, Tag
from tenfold.format.statements import Header
from tests.live_grid import tenfold
from tests.simulation.by_hand import Hand
from tests.simulation.world import COOPERATIVE, identity, simulated
from tests.versions.helpers import on_device, tree

KEY = DIGEST = bytes(32)


def author_of(header, read_key, keeper):
    credit, digest = credit_in(header)
    return credited(credit, read_key, digest, keeper)


def author(header, file):
    return author_of(header, file.cap.read_cap().read_key, COOPERATIVE.key)


@simulated()
async def test_each_save_names_its_member_to_readers_and_not_to_servers(world):
    file = await world.device("Ann Okafor").create(b"one")
    assert author(Header.parse((await file.stat()).header), file).name == "Ann Okafor"
    other = await world.device("Bo Lindqvist").open(file.cap)
    header = Header.parse((await other.append(b"two")).header)
    assert author(header, file) == (other.device.identity.signer.key, "Bo Lindqvist")
    assert b"Lindqvist" not in header.raw and other.device.identity.signer.key not in header.raw
    assert author_of(header, KEY, COOPERATIVE.key) is None


@simulated(converges=False)
async def test_a_credit_that_is_missing_or_copied_from_another_version_names_nobody(world):
    file = await world.device("ann").create(b"one")
    base = Header.parse((await file.stat()).header)
    for sections in {}, base.sections(), {Tag.AUTHOR: b"x"}:
        assert author(Hand(world, file).sign(base, b"forged", sections=sections).header, file) is None


@simulated()
async def test_a_header_with_no_room_for_its_author_is_saved_without(world):
    async def fill(draft):
        draft.sections[200] = bytes(MAX_BYTES - 100)

    file = await world.device().create(b"one")
    await file.device.run(file.device.grid.file(file.cap).edit(fill))
    assert author(Header.parse((await file.append(b"two")).header), file) is None


async def append_in_turn(world, grid, file, names):
    """Within one minute, so that only the first change of author keeps a version."""
    devices = {name: world.device(name) for name in names}
    await asyncio.sleep(61 - grid.peers.host.wall_us() / 10**6 % 60)
    for name in names:
        await devices[name].run(devices[name].grid.file(file.cap).append(b"x"))


@on_device()
async def test_a_version_names_all_whose_edits_it_is_the_first_to_show(world, grid):
    file = await grid.create(b"head")
    await append_in_turn(world, grid, file, ["ann", "bo", "cy", "di", "ann", "ann"])
    await file.replace(b"anew")
    await file.append(b"alone")
    authors = [revision.author for revision in await file.history()]
    assert authors == ["member", "member", "ann, and via ann: bo, cy, di", "ann", "member"]


@on_device()
async def test_a_save_that_changes_nothing_hides_no_author(world, grid):
    file = await grid.create(b"head")
    await append_in_turn(world, grid, file, ["ann", "bo"])
    await file.touch()
    await file.append(b"x")
    assert (await file.history())[0].author == "member, and via member: bo"


@on_device()
async def test_authors_whose_names_do_not_fit_are_called_others(world, grid):
    file = await grid.create(b"head")
    await append_in_turn(world, grid, file, names := [letter * 59 for letter in "abcdefgh"])
    assert (await file.history())[0].author.partition(": ")[2].split(", ") == [*names[1:5], "others"]


@on_device()
async def test_the_member_who_unshares_a_file_does_not_become_its_author(world, grid):
    root, bo = await tree(grid, "d/f"), world.device("bo")
    await bo.run(bo.grid.file(await (root / "d/f").cap()).replace(b"by bo"))
    await (root / "d").unshare()
    assert [revision.author for revision in await (root / "d/f").history()] == ["unknown"]


def test_nobody_can_sign_under_a_name_that_the_cooperative_has_not_given_them():
    ann, eve = identity("ann", Role.MEMBER), identity("eve", Role.MEMBER)
    for badge in ann.badge, make_badge(eve.signer, eve.signer.key, "ann"), eve.badge.replace(b"eve", b"ann"):
        assert credited(make_credit(eve.signer, badge, KEY, DIGEST), KEY, DIGEST, COOPERATIVE.key) is None


def test_history_shows_the_name_and_a_device_from_before_badges_can_get_one(shared_grid, tmp_path):
    def saved_by():
        tenfold("append", cap, "-", "--home", home, stdin=b"more")
        return json.loads(shared_grid.cli("history", cap, "--json").stdout)[0]["author"]

    home, cap = tmp_path / "jun", shared_grid.cli("put", "-", stdin=b"text").text
    code = tenfold("coop", "invite", "Jun Itō <jun@example.org>", "--dir", shared_grid.folder / "cooperative").text
    tenfold("join", code, "--home", home)
    assert saved_by() == "Jun Itō"
    keys = read_keys(home, Role.MEMBER)
    write_record(home / KEYS_FILE, msgspec.structs.replace(keys, badge=b""))
    assert saved_by().startswith("member ")
    tenfold("join", code, "--home", home)
    assert saved_by() == "Jun Itō" and read_keys(home, Role.MEMBER) == keys
