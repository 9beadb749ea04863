"""What 0.5.0 left when it was killed, after any save of a command, opens whole and is finished rightly."""

import json
import subprocess
import sys
import traceback
from pathlib import Path
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.client.directory.stored import rules
from tenfold.client.directory.stored.asking import outcome_of
from tenfold.client.directory.table import Table
from tenfold.format.caps import parse_cap
from tests.frozen.archive import unpack
from tests.frozen.make_half_done import LATE, STORIES, files_under, perform
from tests.live_grid import LiveGrid, wait_for

ARCHIVE = Path(__file__).parent / "half_done" / "0.5.0.tar.xz"
WITH_LASTING_TRASH = """
import runpy, tenfold.client.directory.trash.expiring as expiring
expiring.KEPT_S = 1 << 40
runpy.run_module("tenfold", run_name="__main__")
"""
LISTS_BYTES = 20_000
"""What the member's lists of aliases and of trashes may take."""


def ended(story, files):
    """Whether the command has had its effect. A late edit is in the file, or else in one conflict copy beside it."""
    named = {path: text.replace(LATE, "") for path, text in files.items() if "(conflict " not in path}
    return named == story.after


async def check_caps_and_edits(grid, tree):
    files, story = await files_under(grid.path(tree.root)), tree.story
    assert sum(text.count(LATE) for text in files.values()) == tree.has_late_edit
    assert all("(conflict " not in path or LATE in text for path, text in files.items())
    if story.killed.startswith("mv"):
        (name,) = {story.watched} & {*files} or story.after
        assert (await grid.file(tree.cap).read()).decode() == files[name]
    if "count f" in story.before:
        for file in grid.file(tree.cap), await (grid.path(tree.root) / "f").open():
            assert (await file.append(b"+1", once="till:1")).repeated


async def check_nothing_is_left(grid, directory):
    _, entries, hidden = await Table(grid, directory).listing()
    assert not hidden
    for entry in entries:
        assert not (entry.turning or entry.replaced_at)
        for intent in rules.intents(entry):  # Only a member can order such a change again.
            assert (await outcome_of(grid, intent)).name == "OPEN"
        if entry.cap.directory:
            await check_nothing_is_left(grid, entry.cap)


async def carry_on(grid, tree):
    """Repeats the command if it has not ended, and undoes a removal. A move that left two names can lose one too."""
    root, story = grid.path(tree.root), tree.story
    verb, name, *_ = story.killed.split()
    if verb in ("rm", "rmdir"):
        if await (root / name).find():
            await perform(root, story.killed)
        assert not await root.entries()
        await (root / story.watched).restore()
        assert await files_under(root) == {story.watched: story.watched}
        assert (await grid.file(tree.cap).read()).decode() == story.watched
    elif "count f" in story.before and not ended(story, tree.files):
        with pytest.raises(tenfold.RefusedError):
            await perform(root, story.killed)
    else:
        if verb == "unshare" or not ended(story, await files_under(root)):
            tree.has_late_edit &= tree.files.get(story.watched) != story.watched + LATE  # That is replaced now.
            has_both_names = verb == "mv" and len({*tree.files.values()}) < len(tree.files)
            await perform(root, f"rm {name}" if has_both_names and tree.is_tidied else story.killed)
        assert ended(story, await files_under(root))
    if verb == "unshare":
        with pytest.raises(tenfold.NotFoundError):
            await grid.file(tree.cap).read()
    elif verb == "ln" and ended(story, tree.files):  # The name that 0.5.0 added keeps its file or directory alive.
        await (root / name).remove(recursive=True, final=True)
        assert [*(await files_under(root)).values()] == [story.watched]


async def remove_all(grid, tree):
    await grid.path(tree.root).remove(recursive=True, final=True)
    await grid.chores.finished()
    with pytest.raises(tenfold.NotFoundError):
        await grid.file(tree.cap).read()


@pytest.mark.parametrize("tidies", [True, False], ids=["after tidy", "without tidy"])
async def test_every_kill(tmp_path, monkeypatch, restart_timeout, tidies):
    async def for_each_tree(check):
        restart_timeout()
        failures = []
        async with tenfold.connect(servers.home) as grid:
            for tree in trees:
                try:
                    await check(grid, tree)
                except (Exception, pytest.fail.Exception) as error:
                    line = traceback.extract_tb(error.__traceback__)[1].line
                    failures.append(f"{tree.name}: {line}: {error!r}")
        assert not failures, "\n".join(failures)

    def tidy():
        words = ["tidy", *(str(tree.root) for tree in trees), "--home", str(servers.home)]
        subprocess.run([sys.executable, "-c", WITH_LASTING_TRASH, *words], check=True)

    async def shows_the_same(grid, tree):
        assert await files_under(grid.path(tree.root.read_cap())) == tree.files

    async def is_finished(grid, tree):
        files = await files_under(grid.path(tree.root))
        assert files == tree.files or ended(tree.story, files) or files.items() > tree.files.items()
        await check_caps_and_edits(grid, tree)
        await check_nothing_is_left(grid, tree.root)

    monkeypatch.setattr("tenfold.client.directory.trash.expiring.KEPT_S", 1 << 40)  # However old the archive is by now.
    trees = [
        SimpleNamespace(
            name=f"{name}, {saves}",
            story=STORIES[name],
            root=parse_cap(tree["root"]),
            cap=parse_cap(tree["cap"]),
            files=tree["files"],
            is_tidied=tidies,
            has_late_edit=STORIES[name].is_edited_late,
        )
        for name, kills in unpack(ARCHIVE, tmp_path / "grid").items()
        for saves, tree in enumerate(kills, 1)
    ]
    with LiveGrid(tmp_path / "grid") as servers:
        await for_each_tree(shows_the_same)
        if tidies:
            tidy()
            await for_each_tree(is_finished)
        await for_each_tree(carry_on)
        tidy()
        await for_each_tree(check_caps_and_edits)
        await for_each_tree(remove_all)
        wait_for(lambda: json.loads(servers.cli("usage", "--json").stdout)["used_bytes"] <= LISTS_BYTES, 20, 1)
