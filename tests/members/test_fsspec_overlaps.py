"""fsspec checks a whole call before it changes anything, and deletes nothing for good by a pattern."""

import os

import fsspec
import pytest

import tenfold
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs  # noqa: F401


@pytest.fixture
def tree(fs, top):  # noqa: F811
    """`tree(*names)` makes files that each hold their own name. `tree()` says what is there."""

    def tree(*names):
        fs.pipe({f"{top}/{name}": name.encode() for name in names})
        return {path.removeprefix(f"{top}/"): fs.cat_file(path).decode() for path in fs.find(top)}

    return tree


@pytest.mark.parametrize(
    ("sources", "targets"),
    [
        ("{top}/p/p/*", "{top}/p/"),
        ("{top}/p/p", "{top}/"),
        (["{top}/d", "{top}/f"], ["{top}/out", "{top}/out/x"]),
        (["{top}/d", "{top}/f"], ["{top}/new", "{top}/new/x"]),
        (["{top}/d/x", "{top}/f"], ["{top}/out/y", "{out}/y"]),
        (["{top}/d/x", "{top}/f"], ["{top}/out/new/y", "{out}/new/y"]),
        (["{top}/out/kept", "{top}/f"], ["{top}/g", "{out}/kept"]),
    ],
)
def test_a_move_whose_parts_would_meet_changes_nothing(fs, top, tree, sources, targets):  # noqa: F811
    before = tree("p/p/utils", "p/p/p/utils", "d/x", "f", "out/kept")
    places = {"top": top, "out": fs.grid.path(f"{top}/out").cap()}

    def spelled(paths):
        return paths.format(**places) if isinstance(paths, str) else list(map(spelled, paths))

    with pytest.raises(tenfold.BadInputError):
        fs.mv(spelled(sources), spelled(targets), recursive=True)
    assert tree() == before


def test_two_directories_are_merged_into_one_if_their_names_differ(fs, top, tree):  # noqa: F811
    tree("a/sub/1", "b/sub/2", "out/sub/3")
    fs.mv([f"{top}/a/sub", f"{top}/out/sub/3"], [f"{top}/b/sub", f"{top}/b/sub/3"], recursive=True)
    assert tree() == {"b/sub/1": "a/sub/1", "b/sub/2": "b/sub/2", "b/sub/3": "out/sub/3"}


def test_a_copy_sees_that_a_link_leads_to_a_file_that_was_saved_by_renaming(fs, top, tree):  # noqa: F811
    tree("may", "draft", "one", "two")
    root = fs.grid.path(top)
    (root / "news").link(fs.grid.path((root / "may").cap()))
    (root / "draft").rename(root / "may")
    with pytest.raises(tenfold.BadInputError, match="is a link"):
        fs.copy([f"{top}/one", f"{top}/two"], [f"{top}/may", f"{top}/news"])
    assert fs.cat(f"{top}/may") == b"draft"


@pytest.mark.parametrize("ending", ["/**", ""])
def test_a_directory_that_is_given_by_its_cap_is_emptied_into_its_trash(fs, top, cli, ending):  # noqa: F811
    cli("put", "-", f"{top}/file", stdin=b"kept")
    with pytest.raises(tenfold.BadInputError, match="name is missing"):
        fs.rm(f"{top}/", recursive=True)
    fs.rm(top + ending, recursive=True)
    assert fs.ls(top) == []
    fs.grid.path(f"{top}/file").restore()
    assert fs.cat(f"{top}/file") == b"kept"


@pytest.fixture(params=[None, "simplecache", "filecache", "blockcache"])
def getter(request, fs):  # noqa: F811
    return fsspec.filesystem(request.param, fs=fs, skip_instance_cache=True) if request.param else fs


@pytest.mark.parametrize(("pattern", "recursive"), [("", True), ("*", False)])
def test_get_copies_symlinks(fs, getter, top, tree, tmp_path, pattern, recursive):  # noqa: F811
    tree("a", "z")
    for destination in ("nowhere", "a"):
        fs.grid.path(f"{top}/link").symlink(destination, replace=True)
        getter.get(f"{top}/{pattern}", f"{tmp_path}/", recursive=recursive)
        assert (tmp_path / "link").readlink().name == destination
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"a": "a", "link": "a", "z": "z"}


@pytest.mark.parametrize(("name", "destination"), [("link", "outside/file"), ("link/file", "outside")])
def test_get_writes_through_no_symlink_that_it_comes_across(getter, top, tree, tmp_path, name, destination):  # noqa: F811
    tree(name)
    for folder in ("outside", "copy"):
        (tmp_path / folder).mkdir()
    (tmp_path / "outside/file").write_text("private")
    (tmp_path / "copy/link").symlink_to(tmp_path / destination)
    with pytest.raises(OSError, match="is a symlink"):
        getter.get(f"{top}/", f"{tmp_path}/copy", recursive=True)
    assert (tmp_path / "outside/file").read_text() == "private"


def test_a_symlink_is_not_fetched_to_a_place_that_the_caller_will_read(fs, top, tmp_path):  # noqa: F811
    fs.grid.path(f"{top}/link").symlink("private")
    for source, target in [(f"{top}/link", f"{tmp_path}/cached"), ([f"{top}/link"], [f"{tmp_path}/cached"])]:
        with pytest.raises(OSError, match="is a symlink"):
            fs.get(source, target)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("call", ["copy", "get"])
def test_a_copy_is_never_named_after_its_sources_cap(fs, top, tree, tmp_path, call):  # noqa: F811
    tree("private/a", "shared/b")
    cap, copy = str(fs.grid.path(f"{top}/private").cap()), getattr(fs, call)
    target = f"{top}/shared" if call == "copy" else str(tmp_path)
    with pytest.raises(tenfold.BadInputError, match="no name"):
        copy([cap], target, recursive=True)
    copy(cap, target, recursive=True)
    made = [name.removeprefix("shared/") for name in tree()] if call == "copy" else os.listdir(tmp_path)
    assert "a" in made and not any(cap in name for name in made)
