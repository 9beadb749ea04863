"""`cp` loses nothing when its sources and targets overlap, or change while it runs."""

import os
import struct

import pytest

from tenfold.cli.copying import Copy
from tenfold.cli.ends import GridEnd, LocalEnd
from tenfold.client.directory.adding.copier import Copier
from tenfold.errors import BadInputError, UnavailableError
from tests.operations.test_cooperative import Member


def contents(root):
    return {"/".join(path.twin.names): path.open().read() for path, entry in root.walk() if not entry.cap.directory}


@pytest.fixture
def copy(grid, monkeypatch):
    """Runs `cp -r` in this process, and awaits `meanwhile` just before the first call of a method."""

    def copy(source, target, owner, method, meanwhile):
        async def late(*arguments):
            monkeypatch.setattr(owner, method, plain)
            await meanwhile()
            return await plain(*arguments)

        async def end(place):
            return LocalEnd(str(place), named=True) if isinstance(place, os.PathLike) else await GridEnd.at(place.twin)

        async def run():
            await Copy(lambda *_: None, recursive=True).run([await end(source)], await end(target), inside=False)

        plain = getattr(owner, method)
        monkeypatch.setattr(owner, method, late)
        grid.thread.run(run)

    return copy


def test_a_source_that_is_also_a_target_is_copied_before_it_is_replaced(cli, root):
    (root / "site/site/site").mkdir(parents=True)
    texts = {"site/index": b"outer", "site/site/index": bytes(250_000), "site/site/site/index": b"x" * 250_000}
    for name, text in texts.items():
        (root / name).create(text)
    cli("cp", "-r", f"{root.cap()}/site/.", root.cap())
    assert [contents(root)[name.removeprefix("site/")] for name in texts] == list(texts.values())


def test_sources_that_would_replace_each_other_are_left_alone(fails, grid, root):
    for folder in ("from", "to"):
        (root / folder).mkdir()
    for name, other in ("ab", "ba"):
        (root / "from" / name).link(grid.path((root / "to" / other).create(other.encode()).cap))
    before = contents(root)
    assert "has not been copied" in fails(2, "cp", "-r", f"{root.cap()}/from/.", f"{root.cap()}/to")
    assert contents(root) == before


def test_a_source_in_the_trash_does_not_give_way_to_its_own_copy(shared_grid):
    member, data = Member(shared_grid, "copying", quota="2 MB"), os.urandom(1_500_000)
    member("alias", "create", "home")
    member("put", "-", "home:old", stdin=data)
    cap = member("cap", "write", "home:old").text
    member("rm", "home:old")
    member("cp", cap, "home:new", code=4)
    assert member("get", cap).stdout == data


def test_a_link_to_a_file_that_was_saved_by_renaming_gets_its_own_content(cli, grid, root, tmp_path):
    (root / "news").link(grid.path((root / "may").create(b"old").cap))
    (root / "draft").create(b"newer")
    (root / "draft").rename(root / "may")
    for name in ("may", "news"):
        (tmp_path / name).write_text(name)
    cli("cp", "-r", f"{tmp_path}/.", root.cap())
    assert contents(root) == {"may": b"may", "news": b"news"}


@pytest.mark.parametrize("moved", ["work/report", "work"])
def test_what_is_moved_out_of_the_target_meanwhile_keeps_its_content(copy, root, tmp_path, moved):
    (root / "work").mkdir()
    archived = (root / "work/report").create(b"last year's")
    (tmp_path / "report").write_bytes(b"this year's")
    arguments = tmp_path, root / "work", Copy, "_copy", lambda: (root / moved).twin.rename(root.twin / "archived")
    if moved == "work":
        with pytest.raises(BadInputError, match="has been moved"):
            copy(*arguments)
    else:
        copy(*arguments)
        assert contents(root)["work/report"] == b"this year's"
    assert archived.read() == b"last year's"


def test_a_file_that_changed_during_a_copy_and_was_put_back_is_copied_again(cli, copy, root, tmp_path):
    (accounts := tmp_path / "accounts").write_bytes(b"1000")
    backup = tmp_path.with_name(f"{tmp_path.name}.bak")

    async def mistake():
        accounts.rename(backup)
        accounts.write_bytes(b"xxxx")

    copy(tmp_path, root / "work", Copier, "create", mistake)
    backup.rename(accounts)
    cli("cp", "-r", f"{tmp_path}/.", f"{root.cap()}/work")
    assert contents(root) == {"work/accounts": b"1000"}


def test_a_copy_that_is_repeated_after_a_failure_gives_directories_their_modes(cli, copy, root, tmp_path):
    async def outage():
        raise UnavailableError("too few servers answered")

    (root / "sub").mkdir(mode=0o750)
    (root / "sub/file").create(b"x")
    with pytest.raises(UnavailableError):
        copy(root, tmp_path / "cut", Copy, "_copy", outage)
    for name in ("cut", "whole"):
        cli("cp", "-r", root.cap(), tmp_path / name)
    assert (tmp_path / "cut/sub").stat().st_mode == (tmp_path / "whole/sub").stat().st_mode


def test_a_file_that_is_fetched_over_another_keeps_its_acl(cli, grid, tmp_path):
    rules = [(0x01, 6, -1), (0x02, 6, 1234), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]  # The group has no rights.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *rule) for rule in rules)
    (local := tmp_path / "private").write_bytes(b"old")
    try:
        os.setxattr(local, "system.posix_acl_access", acl)
    except OSError:
        pytest.skip("this disk keeps no ACLs")
    cli("get", grid.create(b"new").cap, local)
    assert (local.read_bytes(), os.getxattr(local, "system.posix_acl_access")) == (b"new", acl)
