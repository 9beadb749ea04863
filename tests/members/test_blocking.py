"""The blocking API."""

import inspect
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenfold
from tenfold.client.api import blocking
from tests.operations.test_cooperative import Member


@pytest.mark.parametrize(
    ("name", "internal"),
    [
        ("Grid", {"free_bytes", "lead_on"}),
        (
            "File",
            {
                "announced",
                "number_shown",
                "forget_if_deleted",
                "touch",
                "keep_content",
                "create",
                "decide",
                "own_header",
                "point",
                "save_for_sibling",
                "verdict",
            },
        ),
        (
            "GridPath",
            {
                "file",
                "followed",
                "holder",
                "known_trail",
                "own_cap",
                "shared_above",
                "way_to_holder",
                "cap_for_people",
                "directory_after",
                "has_fresh_keys",
                "heir_of",
                "row",
                "anchor",
                "at_home",
                "measure",
                "using",
            },
        ),
    ],
)
def test_every_async_method_has_a_blocking_twin(name, internal):
    waiting = {
        method
        for method, code in inspect.getmembers(getattr(tenfold, name))
        if not method.startswith("_") and (inspect.iscoroutinefunction(code) or inspect.isasyncgenfunction(code))
    }
    assert waiting - set(vars(getattr(blocking, name))) == internal


def test_it_prepares_for_edits_and_revives_aliases(grid):
    file = grid.create(b"a")
    file.expect_edit()
    file.append(b"b")
    file.drain()
    assert file.read() == b"ab"
    grid.aliases.create("revived")
    assert grid.aliases.revive() is False


async def test_it_works_inside_a_running_loop(grid):
    file = grid.create(b"hello")
    with file.snapshot() as before:
        assert file.write(0, b"J").size == 5
        assert before.read() == b"hello"
    assert b"".join(grid.open(str(file.cap)).stream(0, 4)) == b"Jell"
    with pytest.raises(tenfold.RefusedError):
        grid.open(file.cap.read_cap()).append(b"x")


def test_callbacks_block_too(grid):
    file = grid.create(b"old")
    assert file.commit(lambda draft: file.replace_in(draft, draft.read() + b"er")) == file.stat()
    assert file.look(lambda snapshot: snapshot.read(1)) == b"lder"


def test_threads_share_a_connection(grid):
    file = grid.create(bytes(8))

    def count(draft):
        number = int.from_bytes(draft.read(0, 8)) + 1
        draft.write(0, number.to_bytes(8))
        return number

    with ThreadPoolExecutor(50) as threads:
        assert sorted(threads.map(lambda _: file.edit(count), range(200))) == list(range(1, 201))


def test_misuse_is_an_error_and_never_a_hang(grid):
    file = grid.create(b"x")
    with pytest.raises(tenfold.TenfoldError, match="callback"):
        file.update(lambda _: file.read())
    changes = file.watch()
    next(changes)
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(next, changes)
        grid.close()
        assert "closed" in str(waiting.exception())
    with pytest.raises(tenfold.TenfoldError, match="closed"):
        file.read()


def test_a_program_may_end_or_fork_without_closing(shared_grid):
    program = """if True:
        import os, sys, tenfold
        file = tenfold.connect_blocking(sys.argv[1]).create(b"one")
        parts = file.follow()
        print(next(parts), flush=True)
        if not os.fork():
            try:
                file.read()
            except tenfold.TenfoldError as error:
                sys.exit(print(error))
        os.wait()
    """
    done = subprocess.run([sys.executable, "-Wignore", "-c", program, shared_grid.home], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    assert done.stdout.startswith("b'one'\na connection does not survive a fork")


@pytest.mark.parametrize("how", ["edit", "commit", "look"])
def test_a_function_that_raises_stop_iteration_gives_an_error(grid, how):
    file = grid.create(b"a")
    with pytest.raises(RuntimeError, match="StopIteration"):
        getattr(file, how)(lambda _: next(iter(())))
    assert file.append(b"b").size == 2


def test_a_function_that_edits_its_own_file_is_refused(grid):
    file = grid.create(b"a")
    with pytest.raises(tenfold.BadInputError, match="change the draft"):
        file.edit(lambda _: file.append(b"b"))
    assert file.read() == b"a"


def test_after_upload_may_be_a_plain_function(grid):
    file, calls = grid.create(b""), []
    assert file.replace(b"x" * (2 << 20), after_upload=lambda: calls.append(1)).size == 2 << 20
    assert calls


def test_a_path_may_be_another_connections_and_its_alias_another_members(shared_grid, root):
    (root / "a").create(b"text")
    with tenfold.connect_blocking(Member(shared_grid, "neighbour").home) as other:
        (root / "a").rename(theirs := other.path("home:a"))
        (root / "b").link(theirs)
        assert theirs.open().read() == (root / "b").open().read() == b"text"
    assert [entry.name for entry in root.entries()] == ["b"]
