"""Repeating a command that may or may not have been applied, on real servers."""

import json
from functools import partial

import pytest

import tenfold
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.renames.asides import Aside
from tenfold.client.write import first_edit, once, placing
from tenfold.format import conflicts
from tenfold.format.extents import Extent, Layout
from tenfold.format.sections import Tag, pack, unpack
from tests.live_grid import LiveGrid


def test_a_payment_that_is_repeated_after_an_outage_is_there_once(tmp_path):
    with LiveGrid(tmp_path / "grid") as grid:
        cap = grid.cli("put", "-", stdin=b"ledger\n").text
        grid.cli("append", cap, "-", "--once", "till:1", stdin=b"pay 15\n")
        grid.pause(*range(7))
        assert grid.cli("append", cap, "-", "--once", "till:2", stdin=b"pay 40\n", code=None).returncode in (3, 5)
        grid.resume(*range(7))
        grid.forget()
        for _ in range(2):
            repeat = grid.cli("append", cap, "-", "--once", "till:2", "--json", stdin=b"pay 40\n")
            assert json.loads(repeat.text)["offset"] == 14
        assert json.loads(repeat.text)["repeated"] and b"already been applied" in repeat.stderr
        assert grid.cli("get", cap).stdout == b"ledger\npay 15\npay 40\n"


def test_each_editing_command_takes_once(cli, fails):
    cap = cli("put", "-", stdin=b"old").text
    commands = ("put", "-", cap), ("append", cap, "-"), ("write", cap, "-", "--offset", 1), ("truncate", cap, 5)
    for _ in range(2):
        for number, command in enumerate(commands, 1):
            assert cli(*command, "--once", f"job:{number}", stdin=b"abc").stdout == b""
        assert cli("get", cap).stdout == b"aabcb"
    assert "job:5" in fails(4, "append", cap, "-", "--once", "job:6")
    assert "till:17" in fails(2, "append", cap, "-", "--once", "job")
    assert "CAP" in fails(2, "put", "-", "--once", "job:1")


def test_so_does_the_blocking_api(grid):
    file = grid.create(b"")
    stats = [file.commit(lambda draft: draft.write(draft.size, b"x"), once="job:1") for _ in range(2)]
    assert ([stat.repeated for stat in stats], file.read()) == ([False, True], b"x")


def test_the_counts_outlast_unsharing_and_put_and_forbid_a_save_by_renaming(cli, fails, root):
    def save_by_renaming():
        cli("put", "-", f"{place}.new", stdin=b"other")
        assert "in place" in fails(4, "mv", "-f", f"{place}.new", place)
        assert not root.trash()

    def put():
        cli("put", "-", place, stdin=cli("get", place).stdout + b"-")

    cli("put", "-", place := f"{root.cap()}/ledger")
    for number, change in enumerate((save_by_renaming, lambda: cli("unshare", place), save_by_renaming, put), 1):
        pay = partial(cli, "append", place, "-", "--once", f"till:{number}", stdin=b"%d" % number)
        pay()
        change()
        assert b"already been applied" in pay().stderr
    assert cli("get", place).stdout == b"1234-"


def test_a_file_with_counts_keeps_them_when_it_replaces_another(root):
    old, new = (root / "ledger").create(b""), (root / "next").create(b"")
    new.append(b"x", once="till:1")
    (root / "next").rename(root / "ledger")
    assert [old.append(b"y", once=f"till:{number}").repeated for number in (1, 2)] == [True, False]


@pytest.mark.parametrize("source", ["new", "d/new"])
@pytest.mark.parametrize("ledger_is", ["plain", "a hard link", "being unshared"])
async def test_a_rename_over_a_file_with_counts_is_refused_and_changes_neither(shared_grid, ledger_is, source):
    async with tenfold.connect(shared_grid.home) as grid:
        root = grid.path((await grid.create(directory=True)).cap)
        await (root / "d").mkdir()
        ledger, new = [await (root / name).create(b"-") for name in ("ledger", source)]
        await ledger.append(b"a", once="till:1")
        if ledger_is == "a hard link":
            await (root / "twin").link(root / "ledger")
        if ledger_is == "being unshared":
            holder = grid.directory(root.root)
            fresh = holder.new_entry("", Kind.FILE).cap
            await holder.edit(lambda rows: rows.swap("ledger", lambda entry: entry.but(next_cap=fresh)))
        with pytest.raises(tenfold.RefusedError, match="once"):
            await (root / source).rename(root / "ledger")
        named = await (root / "ledger").open()
        assert [(await named.append(b"b", once=f"till:{number}")).repeated for number in (1, 2)] == [True, False]
        assert not (await new.append(b"c", once="till:1")).repeated
        assert (await named.read(), await (await (root / source).open()).read()) == (b"-ab", b"-c")


@pytest.mark.parametrize("meanwhile", [[], [b"a+"]], ids=["alone", "beside an appender"])
def test_a_save_by_setting_aside_keeps_the_counts_and_the_caps_with_the_name(root, cli, monkeypatch, meanwhile):
    monkeypatch.setattr(Aside, "is_within_a_save", lambda *_: True)
    (ledger := (root / "ledger").create(b"")).append(b"a", once="till:1")
    (root / "ledger").rename(root / "ledger~")
    (root / "ledger").create(b"A")
    if meanwhile:
        cli("append", ledger.cap, "-", stdin=b"+")
    (root / "ledger~").remove()
    assert (root / "ledger").open().append(b"a", once="till:1").repeated
    ledger.append(b"b", once="till:2")
    assert [(root / entry.name).open().read() for entry in root.entries()] == [b"Ab", *meanwhile]


def test_a_rename_that_ends_the_caps_may_replace_it(root):
    (root / "ledger").create(b"").append(b"x", once="till:1")
    (root / "next").create(b"new")
    (root / "next").rename(root / "ledger", keep_cap=False)
    with pytest.raises(tenfold.ConflictError, match="no record"):
        (root / "ledger").open().append(b"y", once="till:2")


def test_a_header_has_room_for_every_section_at_its_longest():
    longest = {
        Tag.EXTENTS: Layout(1, 1, 0, [Extent(0, 1)] * placing._ROOT_ENTRIES).sealed(bytes(32)),
        Tag.ONCE: bytes(once.SALT_BYTES + once.MAX_NAMES * once._ENTRY.size),
        Tag.CONFLICTS: bytes(conflicts.MAX_CONFLICTS * conflicts.NAME_BYTES),
        Tag.UNCHANGED: bytes(48),
        Tag.REVIVAL: bytes(8),
        Tag.OVERDRAFT: bytes(1),
        Tag.CALLED_OFF: bytes(8),
        Tag.FENCE: bytes(first_edit.FENCE_BYTES),
    }
    assert unpack(pack(longest)) == longest
