"""Moves through links and aliases, and out of shared trees, with each front end on a running grid."""

import os
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

from tenfold.client.directory.moves import moving
from tests.members.old_moves import add_second_name
from tests.mount.test_webdav import dav, start_dav  # noqa: F401


@pytest.fixture
def garden(grid, root):
    """`shortcut` is a link to `projects/garden`. Returns a check that nothing has changed."""
    (root / "projects/garden/beds").mkdir(parents=True)
    (root / "projects/garden/beds/beans").create(b"sow in May")
    (root / "shortcut").link(grid.path((root / "projects/garden").cap()))
    (root / "beans").link(grid.path((root / "projects/garden/beds/beans").cap()))
    before = [path.twin.names for path, _ in root.walk()]
    return lambda: [path.twin.names for path, _ in root.walk()] == before and (root / "beans").open().read()


def test_mv_refuses_a_link_into_the_source(fails, root, garden):
    assert "into itself" in fails(2, "mv", f"{root.cap()}/projects", f"{root.cap()}/shortcut/")
    assert garden()


@pytest.mark.parametrize("target", ["shortcut/new", "shortcut/beds"])
def test_fsspec_refuses_a_link_into_the_source(shared_grid, root, garden, target):
    (root / "shortcut/beds/projects").mkdir()
    system = fsspec.filesystem("tenfold", home=shared_grid.home)
    with pytest.raises(OSError, match="into itself"):
        system.mv(f"{root.cap()}/projects", f"{root.cap()}/{target}", recursive=True)
    (root / "shortcut/beds/projects").remove()
    assert garden()


def test_webdav_refuses_ends_that_overlap_through_a_link(dav, garden):  # noqa: F811
    for method in ("MOVE", "COPY"):
        for source, target in [
            ("shortcut/beds", "projects"),
            ("shortcut", "projects"),
            ("beans", "projects"),
            ("projects", "shortcut/new"),
            ("projects", "shortcut/beds"),
        ]:
            assert dav(method, source, Destination=dav.url + target).status == 403, (method, source, target)
            assert garden()


def test_two_moves_into_each_other_through_aliases(cli, grid, root):
    for number in range(3):
        here, (a, b) = root / str(number), (os.urandom(4).hex() for _ in "ab")
        for name in (a, b):
            grid.aliases.add(name, (here / name).mkdir(parents=True))
            (here / name / "file").create(name.encode())
        moves = [("mv", f"{root.cap()}/{number}/{one}", f"{other}:") for one, other in ((a, b), (b, a))]
        with ThreadPoolExecutor() as pool:
            codes = [result.returncode for result in pool.map(lambda move: cli(*move, code=None), moves)]
        assert codes.count(0) <= 1
        assert {path.open().read().decode() for path, _ in here.walk() if path.name == "file"} == {a, b}
        grid.aliases.remove(a), grid.aliases.remove(b)


@pytest.mark.usefixtures("plain_moves")
def test_tidy_opens_a_ring(cli, grid, root, monkeypatch):
    async def allow(*_):
        pass

    a, b = (grid.path((root / name).mkdir()) for name in "ab")
    top, inner = root.cap(), a.cap()
    with monkeypatch.context() as patch:
        patch.setattr(moving, "_rule_out_a_ring", allow)
        (root / "a").rename(b / "a")
    grid.thread.run(lambda: add_second_name(grid.twin, top, "b", inner, "b"))
    assert (root / "b/a/b").find()
    cli("tidy", root.cap())
    assert [path.twin.names for path, _ in root.walk()] == [(), ("b",), ("b", "a")]


def test_a_move_out_of_a_shared_directory_gives_new_keys_and_no_other_move_does(cli, grid, root):
    top = root.cap()
    for path in ("team/drafts", "team/other", "private", "mine/notes"):
        (root / path).mkdir(parents=True)
    kept = (grid.path(cli("cap", "write", f"{top}/team").text.strip()) / "drafts").entry().cap
    assert not cli("mv", f"{top}/mine/notes", f"{top}/private/").stderr
    assert not cli("mv", f"{top}/team/drafts", f"{top}/team/other/").stderr
    assert (root / "team/other/drafts").entry().cap == kept
    assert not cli("mv", f"{top}/team/other/drafts", f"{top}/private/").stderr
    (root / "private/drafts/secret").create(b"secret")
    assert grid.path(kept).entries() == []


def test_a_member_is_told_that_the_caps_of_what_they_move_out_do_not_follow(root, caplog):
    (root / "team/drafts").mkdir(parents=True)
    (root / "team").cap(), (root / "team/drafts").cap()
    (root / "team/drafts").rename(root / "drafts")
    assert caplog.messages[-1].startswith("'drafts' has new keys")


@pytest.mark.parametrize("front_end", ["fsspec", "webdav"])
def test_a_front_end_copies_what_it_moves_out_of_a_share(shared_grid, root, dav, front_end):  # noqa: F811
    (root / "team").mkdir(), (root / "team").cap()
    kept = (root / "team/wages").create(b"blank")
    if front_end == "fsspec":
        fsspec.filesystem("tenfold", home=shared_grid.home).mv(f"{root.cap()}/team/wages", f"{root.cap()}/wages")
    else:
        assert dav("MOVE", "team/wages", Destination=dav.url + "wages").status == 201
    (root / "wages").put(b"secret")
    assert (kept.read(), [one.path for one in root.trash()]) == (b"blank", ["team/wages"])
