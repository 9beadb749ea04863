"""`tenfold find`, and the index of names that it keeps."""

import json
import unicodedata

import pytest

import tenfold
from tenfold.cli.find import matcher
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.frontends.name_index import FOLDER, NameIndex
from tests.versions.helpers import on_device, tree

FILES = "a/b/deep.csv", "a/notes", "c/d/Other.CSV", "top.csv"


@pytest.fixture
def reads(monkeypatch):
    """The indexes of the directories that are listed."""

    async def counted(self):
        found.append(self.cap.index)
        return await entries(self)

    found, entries = [], Upkeep.entries
    monkeypatch.setattr(Upkeep, "entries", counted)
    return found


async def indexed(grid, cap, most_age_s=3600):
    await (index := NameIndex(grid, cap)).update(most_age_s)
    return [path for path, _, _ in index.names()], index.age_s


async def walked(root):
    return ["/".join(path.names) async for path, _ in root.walk()][1:]


async def changed(world, cap, change):
    """By another device, which then tells the change logs."""
    await (other := world.device()).run(change(other.grid.path(cap)))
    await other.run(other.grid.hints.flush())


@on_device()
async def test_a_second_search_reads_only_the_top_and_what_has_changed(world, grid, reads, tmp_path):
    grid.folder, root = tmp_path, await tree(grid, *FILES)
    assert await indexed(grid, root.root) == (await walked(root), None)
    await changed(world, root.root, lambda top: (top / "a/b/deep.csv").rename(top / "a/b/renamed"))
    reads.clear()
    names, age_s = await indexed(grid, root.root)
    assert reads == [root.root.index, (await (root / "a/b").entry()).cap.index]
    assert "a/b/renamed" in names and names == await walked(root) and age_s is not None


@on_device()
async def test_what_a_colleague_changes_through_a_shared_directory_is_found(world, grid, tmp_path):
    grid.folder, root = tmp_path, await tree(grid, *FILES)
    shared = await (root / "a").cap()
    await indexed(grid, root.root)
    await changed(world, shared, lambda top: (top / "b/theirs").create(b"new"))
    assert "a/b/theirs" in (await indexed(grid, root.root))[0]


@on_device()
async def test_what_no_log_has_is_found_once_the_index_is_too_old(world, grid, tmp_path):
    grid.folder, root = tmp_path, await tree(grid, *FILES)
    await indexed(grid, root.root)
    await changed(world, (await (root / "c/d").entry()).cap, lambda top: (top / "unannounced").create(b"new"))
    names, age_s = await indexed(grid, root.root)
    assert "c/d/unannounced" not in names and age_s > 0
    assert await indexed(grid, root.root, age_s) == (await walked(root), None)


@on_device()
async def test_a_reader_of_a_tree_with_no_log_reads_all_of_it_each_time(world, grid, tmp_path):
    grid.folder, root = tmp_path, await tree(grid, *FILES)
    await indexed(grid, cap := root.root.read_cap())
    await (root / "a/b/new").create(b"new")
    assert await indexed(grid, cap) == (await walked(root), None)


@on_device()
async def test_the_index_shows_no_name_and_a_damaged_one_is_made_anew(world, grid, tmp_path):
    grid.folder, root = tmp_path, await tree(grid, *FILES)
    await indexed(grid, root.root)
    (file,) = (tmp_path / FOLDER).iterdir()
    assert b"deep.csv" not in file.read_bytes()
    for damaged in file.read_bytes()[:-1], b"":
        file.write_bytes(damaged)
        assert await indexed(grid, root.root) == (await walked(root), None)


def test_the_command_matches_names_as_they_are_typed_and_tells_the_age(shared_grid):
    cli = shared_grid.cli
    with tenfold.connect_blocking(shared_grid.home) as grid:
        root = grid.path(cap := grid.create(directory=True).cap)
        (root / "a.csv/b").mkdir(parents=True)
        (root / "a.csv/b" / (name := unicodedata.normalize("NFD", "Été.CSV"))).create(b"text")
    first = cli("find", str(cap), "--name", "*.csv")
    assert (first.text.splitlines(), first.stderr) == (["a.csv", f"a.csv/b/{name}"], b"")
    cli("mv", f"{cap}/a.csv/b/{name}", f"{cap}/a.csv/b/2 {name}")
    again = cli("find", str(cap), "--name", "2 été*", "--kind", "file")
    assert again.text == f"a.csv/b/2 {name}" and b"s old" in again.stderr
    found = json.loads(cli("find", str(cap), "--kind", "directory", "--max-age", "0", "--json").text)
    assert found == {"names": [{"name": one, "kind": "directory"} for one in ("a.csv", "a.csv/b")], "age_s": 0}
    for wrong in ("--max-age", "-1"), ("--max-age", "nan"), ("--kind", "pipe"):
        cli("find", str(cap), *wrong, code=2)
    cli("find", f"{cap}/a.csv/b/2 {name}", code=2)


@pytest.mark.parametrize(
    ("name", "patterns"),
    [
        ("\u0130nşaat.txt", ["inşaat*", "?nşaat*", "[\u0130i]nşaat*"]),
        ("Straße.txt", ["Stra?e*", "Stra[sß]e*", "STRASSE*"]),
    ],
)
def test_a_letter_that_folds_to_two_is_still_one_letter(name, patterns):
    for form in "NFC", "NFD":
        assert [pattern for pattern in patterns if matcher(pattern)(unicodedata.normalize(form, name))] == patterns
    assert not matcher(f"?{name}")(name)
