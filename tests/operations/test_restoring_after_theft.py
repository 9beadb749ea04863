"""A thief with a member's device erases files that are two days old. All come back, on real servers."""

import json
import shutil
import time
from datetime import UTC, datetime

import pytest

from tenfold import connect_blocking
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import MAX_SEQUENCE, Notice, Version
from tenfold.protocol.wire.messages import Announce
from tests.live_grid import tenfold
from tests.operations.test_cooperative import Member, coop, publish
from tests.operations.test_stolen_devices import thief_of

TWO_DAYS_AGO = """
import time
time.time_ns = lambda now_ns=time.time_ns: now_ns() - 2 * 86400 * 10**9
time.time = lambda: time.time_ns() / 10**9
"""
PAPERS = {f"papers/p{number}": f"paper {number}" * 500 for number in range(12)}
ACCOUNTS = {f"accounts/a{number}": f"account {number}" for number in range(12)}


def written(folder, files):
    for path, text in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(text)
    return f"{folder}/."


def copied(member, folder):
    folder.mkdir()
    member("cp", "-r", "home:", folder)
    files = (path for path in folder.rglob("*") if path.is_file())
    return {"/".join(path.parts[-2:]): path.read_text() for path in files}


@pytest.fixture
def household(make_grid, tmp_path, monkeypatch):
    """A member with a laptop, and a colleague who has shared a directory with them."""
    with monkeypatch.context() as patch:
        written(clock := tmp_path / "clock", {"sitecustomize.py": TWO_DAYS_AGO})
        patch.setenv("PYTHONPATH", str(clock))
        grid = make_grid()
        zoe, bo = Member(grid, "zoe", "1 MB"), Member(grid, "bo")
        zoe("cp", "-r", written(tmp_path / "zoes", PAPERS), "home:")
        bo("cp", "-r", written(tmp_path / "bos", ACCOUNTS), "home:")
        zoe("alias", "add", "accounts", bo("cap", "write", "home:accounts").text)
    grid.stop()
    grid.start(*range(10))
    return grid, zoe, bo, shutil.copytree(zoe.home, tmp_path / "laptop")


def overwrite(thief, laptop, tmp_path):
    thief("cp", "-r", written(tmp_path / "junk", dict.fromkeys(PAPERS, "junk")), "home:")
    thief("cp", "-r", written(tmp_path / "more", {path.partition("/")[2]: "junk" for path in ACCOUNTS}), "accounts:")
    forget(thief)


def remove(thief, laptop, tmp_path):
    assert b"The last copy goes on" in thief("rm", "-r", "--final", "home:papers").stderr
    thief("rm", "--final", *(path.replace("/", ":") for path in ACCOUNTS))
    forget(thief)


def forget(thief):
    for top in "home:", "accounts:":
        for command in ("trash", "empty", top), ("history", top, "--forget"):
            assert b"The last copy goes on" in thief(*command).stderr


def delete_home_and_the_aliases(thief, laptop, tmp_path):
    remove(thief, laptop, tmp_path)
    with connect_blocking(laptop) as grid:
        for cap in grid.aliases.get("home"), grid.twin.aliases.directory.cap:
            grid.thread.run(grid.twin.file(cap).delete)


def spoil_the_aliases_and_fill_the_quota(thief, laptop, tmp_path):
    overwrite(thief, laptop, tmp_path)
    while not thief("put", "-", stdin=b"x" * 100_000, code=None).returncode:
        pass
    with connect_blocking(laptop) as grid:
        file = grid.twin.file(WriteCap(grid.twin.aliases.directory.cap.body))
        grid.thread.run(lambda: file.replace(b"no directory"))


@pytest.mark.parametrize(
    "theft", [overwrite, remove, delete_home_and_the_aliases, spoil_the_aliases_and_fill_the_quota]
)
def test_every_file_of_the_member_and_of_a_colleague_comes_back(household, tmp_path, theft):
    grid, zoe, bo, laptop = household
    assert json.loads(zoe("usage", "--json").text)["held_bytes"] == 0
    before = datetime.now(UTC).isoformat()
    time.sleep(2)  # Holders date the end of a version to the second.
    theft(lambda *arguments, **options: tenfold(*arguments, "--home", laptop, **options), laptop, tmp_path)
    accomplice = thief_of(grid, laptop)

    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    assert b"accounts: is another member's" in zoe("rekey", code, "--unshare", code=4).stderr
    assert json.loads(zoe("usage", "--json").text)["held_bytes"] > 0
    for member, files in (zoe, PAPERS), (bo, ACCOUNTS):
        member("restore", "home:", "--at", before)
        assert copied(member, tmp_path / f"back-{member.home.name}") == files
    assert accomplice("ls", "home:", code=None).returncode


async def call_saved_what_nobody_has(grid, file):
    notice = Notice.sign(file.cap.signer, Version(MAX_SEQUENCE, bytes(range(32))))
    for server in grid.peers.groups.holders(file.cap.index).servers:
        await grid.peers.ask(server, Announce(notice.raw, b""), 20)


async def add_an_unknown_section(grid, file):
    async def spoil(draft):
        draft.sections[Tag.HISTORY + 50] = b"no program knows this"

    await file.edit(spoil)


@pytest.mark.parametrize("spoil", [call_saved_what_nobody_has, add_an_unknown_section])
def test_a_list_of_aliases_that_can_be_neither_read_nor_deleted_locks_nobody_out(household, tmp_path, spoil):
    grid, zoe, _, laptop = household
    remove(lambda *arguments: tenfold(*arguments, "--home", laptop), laptop, tmp_path)
    with connect_blocking(laptop) as thief:
        thief.thread.run(lambda: spoil(thief.twin, thief.twin.file(WriteCap(thief.twin.aliases.directory.cap.body))))

    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    assert b"accounts: is another member's" in zoe("rekey", code, "--unshare", code=4).stderr
    zoe("restore", "home:", "--at", f"{datetime.now(UTC).date()}T00:00Z")
    assert copied(zoe, tmp_path / "back") == PAPERS


async def spoil_the_top(thief):
    await call_saved_what_nobody_has(thief, thief.file(WriteCap((await thief.aliases.get("home")).body)))


async def spoil_a_file(thief):
    await add_an_unknown_section(thief, thief.file((await thief.path("home:papers/p0").entry()).cap))


async def link_to_a_colleagues_directory(thief):
    await thief.path("home:out").link(thief.path("accounts:"))


async def swap_a_directory_for_a_link(thief):
    await thief.path("home:papers").rename(moved := thief.path((await thief.create(directory=True)).cap) / "papers")
    await thief.path("home:papers").link(thief.path((await moved.entry()).cap))


async def swap_a_file_for_a_link(thief):
    await thief.path("home:papers/p0").rename(moved := thief.path((await thief.create(directory=True)).cap) / "p0")
    await thief.path("home:papers/p0").link(thief.path((await moved.entry()).cap))


async def disown_the_alias(thief):
    await thief.aliases.add("home", await thief.aliases.remove("home"))


LINKS = {
    link_to_a_colleagues_directory: "out",
    swap_a_directory_for_a_link: "papers",
    swap_a_file_for_a_link: "papers/p0",
}
"""The rest of the tree gets fresh keys all the same."""


@pytest.mark.parametrize("spoil", [spoil_the_top, spoil_a_file, disown_the_alias, *LINKS])
def test_a_restore_uses_fresh_keys_if_the_thief_has_kept_the_caps_from_being_taken_back(household, tmp_path, spoil):
    grid, zoe, _, laptop = household
    overwrite(lambda *arguments: tenfold(*arguments, "--home", laptop), laptop, tmp_path)
    with connect_blocking(laptop) as thief:
        known = {thief.aliases.get("home"), *(thief.path(f"home:{path}").entry().cap for path in ("papers", *PAPERS))}
        thief.thread.run(lambda: spoil(thief.twin))

    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    left = f"home:{LINKS[spoil]}" if spoil in LINKS else "home"
    assert f"'{left}':" in zoe("rekey", code, "--unshare", code=4).stderr.decode()
    midnight = f"{datetime.now(UTC).date()}T00:00Z"
    if spoil not in (spoil_the_top, link_to_a_colleagues_directory):
        advice = b"remove the link" if spoil in LINKS else b"restore all of home:"
        assert advice in zoe("restore", "home:papers/p0", "--at", midnight, code=4).stderr
    zoe("restore", "home:", "--at", midnight)
    assert copied(zoe, tmp_path / "back") == PAPERS
    with connect_blocking(zoe.home) as own:
        assert known.isdisjoint(entry.cap for _, entry in own.path("home:").walk())
    zoe("restore", "home:papers/p0", "--at", midnight)


def test_a_restore_of_one_directory_puts_nothing_under_a_link_that_the_thief_has_made(household, tmp_path):
    grid, zoe, _, laptop = household
    zoe("ln", zoe("cap", "write", "home:papers").text, "home:shortcut")
    zoe("ln", "accounts:", "home:team")
    midnight = f"{datetime.now(UTC).date()}T00:00Z"
    overwrite(lambda *arguments: tenfold(*arguments, "--home", laptop), laptop, tmp_path)
    with connect_blocking(laptop) as thief:
        thief.thread.run(lambda: swap_a_directory_for_a_link(thief.twin))
        known = str(thief.path("home:papers").entry().cap)

    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    assert b"'home:papers':" in zoe("rekey", code, "--unshare", code=4).stderr
    for path in "home:papers", "home:shortcut", "home:shortcut/p0":
        assert b"remove the link" in zoe("restore", path, "--at", midnight, code=4).stderr
    zoe("restore", "home:team", "--at", midnight)
    assert zoe("get", "accounts:a0").text == ACCOUNTS["accounts/a0"]
    zoe("rm", "-r", "home:papers")
    zoe("restore", "home:papers", "--at", midnight)
    assert zoe("get", "home:papers/p0").text == PAPERS["papers/p0"]
    assert grid.cli("get", f"{known}/p0").text == "junk"
