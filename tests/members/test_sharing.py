"""What a cap shows after its file is replaced, and after it is taken back."""

import asyncio
import pty
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from unittest import mock

import pytest

import tenfold
from tenfold.client.directory.errors import InTrashError
from tenfold.client.write.announcer import Announcer
from tenfold.format import pointer, sections
from tenfold.format.caps import ReadCap, WriteCap
from tenfold.protocol.wire.messages import Look
from tests.cluster.raw import raw_member
from tests.history.recorder import state_in
from tests.live_grid import TENFOLD, wait_for
from tests.spec.validator import hash_of


def save(root, name, text):
    (root / "draft").create(text)
    (root / "draft").rename(root / name)


def is_gone(grid, cap):
    with pytest.raises(tenfold.NotFoundError):
        grid.open(cap).stat()
    return True


def test_each_kind_of_cap_goes_on_with_its_own_strength(grid, root, cli, fails):
    cap = (root / "note").create(b"one").cap
    for text in (b"two", b"three", b"four"):
        save(root, "note", text)
        assert cli("get", cap.read_cap()).stdout == text
        assert (root / "note").cap() == (root / "note").open().cap == cap
    cli("append", cap, "-", stdin=b"+")
    fails(4, "append", cap.read_cap(), "-", stdin=b"!")
    fails(4, "get", cap.verify_cap())
    assert grid.open(cap.verify_cap()).stat().size == (root / "note").info().size == 5
    assert (root / "note").info().version in cli("check", "--json", cap.verify_cap()).stdout.decode()
    grid.open(cap).replace(data := random.Random(0).randbytes(700_000))
    assert grid.open((root / "note").entry().cap).read() == data
    (root / "note").remove(final=True)
    assert is_gone(grid, cap)


def test_a_directorys_readers_get_a_lasting_cap_but_no_key_to_what_was_replaced(grid, root):
    private = (root / "note").create(b"secret").cap
    save(root, "note", b"public")
    (root / "shared").mkdir()
    (root / "note").rename(root / "shared/note")
    folder = (root / "shared").cap().read_cap()
    assert private.read_cap().read_key not in grid.open(folder).read()
    cap = (grid.path(folder) / "note").cap()
    save(root, "shared/note", b"later")
    assert isinstance(cap, ReadCap) and grid.open(cap).read() == grid.open(private).read() == b"later"


def test_both_caps_last_when_one_shared_file_replaces_another(grid, root):
    for name in "ab":
        (root / name).create(name.encode())
    caps = [(root / name).cap() for name in "ab"]
    (root / "a").rename(root / "b")
    for text in (b"c", b"d"):
        save(root, "b", text)
        assert [grid.open(cap).read() for cap in caps] == [text, text]


def test_a_file_that_was_moved_aside_hands_its_cap_on_only_within_one_program(root, cli):
    shared = (root / "note").create(b"old")
    (root / "note").rename(root / "aside")
    (root / "note").create(b"new")
    (root / "aside").remove()
    assert shared.read() == b"new"
    cli("mv", f"{root.cap()}/note", f"{root.cap()}/aside")
    (root / "note").create(b"private")
    cli("rm", f"{root.cap()}/aside")
    assert shared.read() == b"new"
    root.empty_trash()
    with pytest.raises(tenfold.NotFoundError):
        shared.read()


def test_a_rename_can_leave_the_cap_with_the_replaced_file(grid, root):
    cap = (root / "note").create(b"old").cap
    (root / "draft").create(b"new")
    (root / "draft").rename(root / "note", keep_cap=False)
    assert grid.open(cap).read() == b"old"
    root.empty_trash()
    assert is_gone(grid, cap)


def test_a_watch_goes_on_through_saves_and_ends_with_the_name(shared_grid, root):
    cap = (root / "note").create(b"1").cap.read_cap()
    with tenfold.connect_blocking(shared_grid.home) as other, closing(other.open(cap).watch()) as versions:
        assert next(versions).size == 1
        for size in (2, 4, 6):
            save(root, "note", bytes(size))
            assert next(versions).size == size
            (root / "note").open().append(b"+")
            assert next(versions).size == size + 1
        (root / "note").remove(final=True)
        with pytest.raises(tenfold.NotFoundError):
            next(versions)


def test_an_appender_to_a_replaced_file_goes_on_in_its_successor(shared_grid, root):
    cap = (root / "log").create().cap
    with tenfold.connect_blocking(shared_grid.home) as other, ThreadPoolExecutor(1) as pool:
        log = other.open(cap)
        appending = pool.submit(lambda: [log.append(b"%d " % number) for number in range(80)])
        for _ in range(3):
            save(root, "log", b"")
        appending.result()
        log.append(b"80")
    numbers = list(map(int, (root / "log").open().read().split()))
    assert numbers == list(range(numbers[0], 81))


def test_unsharing_a_tree_ends_every_cap_and_keeps_every_name(grid, root, cli):
    tree, others = root / "tree", grid.create(b"theirs")
    (tree / "sub").mkdir(parents=True)
    (tree / "note").create(b"first")
    save(tree, "note", b"second")
    (tree / "big").create(random.Random(0).randbytes(2_500_000), mode=0o600, mtime_ns=77)
    (tree / "holes").create().truncate(30_000_000)
    (tree / "sub/twin").link(tree / "big")
    (tree / "sub/link").link(grid.path((tree / "note").cap().read_cap()))
    (tree / "theirs").link(grid.path(others.cap))
    (tree / "symlink").symlink("note")

    def described():
        return {
            str(place): (entry.mode, place.info().mtime_ns, entry.mode & 0o100 or place.open().read())
            for place, entry in tree.walk()
            if place.name not in ("tree", "sub")
        }

    before, caps = described(), [cap for _, entry in tree.walk() if entry.counted for cap in entry.caps]
    cli("unshare", "--links", "keep", f"{root.cap()}/tree")
    assert len(caps) == 7 and all(is_gone(grid, cap) for cap in caps)
    assert described() == before and others.read() == b"theirs"
    (tree / "big").remove()
    twin = (tree / "sub/twin").open()
    assert twin.stat().size == 2_500_000
    with pytest.raises(tenfold.RefusedError, match="hard link in the trash: 'tree/big'"):
        (tree / "sub/twin").remove(final=True)
    tree.empty_trash()
    (tree / "sub/twin").remove(final=True)
    assert is_gone(grid, twin.cap)


def test_nothing_is_saved_through_a_link_that_a_former_writer_left_in_the_trash(grid, root, cli):
    tree, theirs = root / "tree", grid.create(b"theirs")
    tree.mkdir()
    cli("ln", str(theirs.cap), f"{root.cap()}/tree/note")
    (tree / "note").remove()
    tree.unshare()
    (tree / "note").restore()
    with pytest.raises(tenfold.RefusedError):
        (tree / "note").put(b"secret")
    assert theirs.read() == b"theirs"


def test_a_file_that_was_deleted_by_its_cap_does_not_stop_the_rest_from_being_unshared(grid, root):
    (root / "tree").mkdir()
    (root / "tree/a").create(b"a").delete()
    cap = (root / "tree/b").create(b"b").cap
    (root / "tree").unshare()
    assert is_gone(grid, cap) and (root / "tree/b").open().read() == b"b"


def test_a_deletion_whose_notice_was_held_back_is_made_final(grid, root, shared_grid):
    """Otherwise the deleter could bring the file back afterwards, still under its name."""

    async def reports():
        with raw_member(shared_grid) as raw:
            return [await raw.ask(file.cap, share, Look(0, file.cap.index)) for share in range(10)]

    (root / "tree").mkdir()
    file = (root / "tree/a").create(b"a")
    with mock.patch.object(Announcer, "saved"), mock.patch.object(Announcer, "make_final"):
        file.delete()
    (root / "tree").unshare()
    assert sum(bool(state_in(report).final_deletion()) for report in asyncio.run(reports())) >= 7


def test_a_writer_cannot_choose_the_key_that_a_tree_is_unshared_to(grid, root):
    shared = (root / "shared").mkdir()
    (root / "shared/note").create(b"text")
    (root / "shared/link").link(grid.path((root / "shared/note").cap()))
    directory, chosen = grid.twin.directory(shared), WriteCap(random.randbytes(32))
    grid.thread.run(lambda: directory.edit(lambda rows: rows.swap("note", lambda old: old.but(next_cap=chosen))))
    (root / "shared").unshare()
    (root / "shared/note").put(b"private")
    assert is_gone(grid, chosen) and (root / "shared/link").open().read() == b"private"


def test_a_file_that_only_pretends_to_be_deleted_is_not_passed_over(grid, root):
    """Whoever has its write cap could bring it back afterwards, still under its name."""

    async def closed(draft):
        return pointer.closed(cap)

    cap = (root / "note").create(b"text").cap
    grid.thread.run(partial(grid.twin.file(cap).point, closed))
    with pytest.raises(tenfold.ConflictError, match="note"):
        (root / "note").unshare()


def test_a_header_that_is_full_of_sections_does_not_keep_a_cap_alive(grid, root):
    async def fill(draft):
        draft.sections[200] = bytes(sections.MAX_BYTES - 3)

    cap = (root / "note").create(b"text").cap
    grid.thread.run(partial(grid.twin.file(cap).edit, fill))
    (root / "note").unshare()
    assert is_gone(grid, cap) and (root / "note").open().read() == b"text"


def test_a_pointer_is_written_as_specified(grid, root):
    old = (root / "note").create(b"old")
    save(root, "note", b"new")
    section = grid.thread.run(old.twin.own_header).section(3)
    new, key = (root / "note").entry().cap, hash_of("pointer", old.cap.read_cap().read_key)

    def masked(secret, tag, data):
        return bytes(a ^ b for a, b in zip(secret, hash_of(tag, data + new.index), strict=True))

    keys = masked(new.read_cap().read_key, "pointer-read", key) + masked(new.body, "pointer-write", old.cap.body)
    assert section == new.index + (1).to_bytes(8) + hash_of("pointer-check", key)[:8] + keys


def test_pointers_that_lead_in_a_circle_give_an_error(grid):
    first, second = grid.create(), grid.create()
    for old, new in ((first, second), (second, first)):
        section = pointer.leading(old.cap, new.cap, 1)
        grid.thread.run(partial(old.twin.point, lambda _, section=section: asyncio.sleep(0, section)))
    for use in (first.read, partial(first.append, b"x")):
        with pytest.raises(tenfold.TenfoldError, match="circle"):
            use()


def test_unsharing_loses_no_append_that_was_confirmed(shared_grid, root):
    cap = (root / "log").create().cap
    confirmed = []

    def append(log):
        with pytest.raises(tenfold.NotFoundError):
            while True:
                log.append(b"%d " % len(confirmed))
                confirmed.append(len(confirmed))

    with tenfold.connect_blocking(shared_grid.home) as other, ThreadPoolExecutor(1) as pool:
        appending = pool.submit(append, other.open(cap))
        try:
            (root / "log").unshare()
        except BaseException:
            (root / "log").remove(final=True)
            raise
        appending.result()
    assert list(map(int, (root / "log").open().read().split())) == confirmed


def test_an_alias_of_ones_own_directory_can_be_unshared(grid, cli, fails):
    old = grid.aliases.create("unshared")
    grid.aliases.add("unshared-to-read", old.read_cap())
    grid.aliases.add("unshared-below", grid.path("unshared:below").mkdir())
    grid.path("unshared:below/file").create(b"text")
    assert "lives under unshared:" in fails(2, "unshare", "unshared-below:")
    cli("unshare", "unshared:")
    assert is_gone(grid, old)
    for place in ("unshared:below/file", "unshared-to-read:below/file", "unshared-below:file"):
        assert grid.open(place).read() == b"text"
    for name in ("unshared", "unshared-to-read", "unshared-below"):
        grid.aliases.remove(name)


def test_what_would_lose_a_name_is_not_unshared(grid, root, fails):
    file = (root / "file").create(b"text")
    (root / "twin").link(root / "file")
    (root / "link").link(grid.path(file.cap))
    assert "other names" in fails(2, "unshare", f"{root.cap()}/file")
    assert "where it lives" in fails(2, "unshare", f"{root.cap()}/link")
    assert "where it lives" in fails(2, "unshare", file.cap)
    fails(4, "unshare", f"{root.cap().read_cap()}/file")
    assert file.read() == b"text"


def borrowing(grid, root):
    """As 0.2.0 left `copy`: its first chunks are sealed under the key of `book`, which its entry has."""
    key, data = (root / "book").create(b"private").cap.read_cap().read_key, random.Random(0).randbytes(40_000)
    file = (root / "copy").create()

    def write(draft):
        draft.twin.spool.key = key
        draft.write(0, bytes(range(256)) * 8192)

    async def lend():
        holder = await (root / "copy").twin.holder()
        entry = (await holder.get("copy")).timed(77, await file.twin.stat())
        await holder.edit(lambda rows: rows.set("copy", entry.but(borrowed_key=key, digest=b"unkeyed hash....")))

    file.commit(write)
    file.append(data)
    grid.thread.run(lend)
    return key, bytes(range(256)) * 8192 + data


@pytest.mark.parametrize("command", ["tidy {}", "cap read {}/copy", "mv {0}/copy {0}/d", "unshare {}/copy"])
def test_an_entry_that_carries_another_files_key_is_mended(shared_grid, grid, root, cli, command):
    (root / "d").mkdir()
    key, data = borrowing(grid, root)
    assert cli("get", f"{root.cap().read_cap()}/copy").stdout == data
    cli(*command.format(root.cap()).split())
    rows = grid.open(root.cap()).read() + grid.open((root / "d").cap()).read()
    assert rows.count(key) == 1 and b"unkeyed" not in rows
    place = root / ("d/copy" if command.startswith("mv") else "copy")
    assert cli("get", place.entry().cap.read_cap()).stdout == data and place.info().mtime_ns == 77


@pytest.mark.parametrize(("typed", "options", "code"), [("no", [], 4), ("\nyes", [], 0), ("no", ["--yes"], 0)])
def test_unshare_asks_at_a_terminal_before_it_erases_history(shared_grid, root, typed, options, code):
    (root / "f").create(b"first").replace(b"second")
    keyboard, terminal = pty.openpty()
    with open(keyboard, "wb", 0) as keys, open(terminal) as stdin:
        keys.write(f"{typed}\n".encode())
        command = [*TENFOLD, "unshare", f"{root.cap()}/f", "--home", shared_grid.home, *options]
        result = subprocess.run(command, stdin=stdin, capture_output=True)
    assert (result.returncode, b"erases the earlier versions" in result.stderr) == (code, not options)
    assert len((root / "f").history()) == (2 if code else 1)


def test_a_tree_that_is_moved_out_of_a_share_keeps_its_times_and_its_once_counts(grid, root):
    (root / "team/d").mkdir(parents=True), (root / "team").cap()
    (root / "team/d/large").create(large := random.Random(0).randbytes(3_000_000), mtime_ns=123_456_789)
    (root / "team/d/ledger").create().append(b"paid", once="till:1")
    times = {name: (root / "team" / name).info().mtime_ns for name in ("d", "d/large", "d/ledger")}
    (root / "team/d").rename(root / "d")
    assert {name: (root / name).info().mtime_ns for name in times} == times
    assert (root / "d/large").open().read() == large and len((root / "d/large").history()) == 1
    assert grid.path((root / "d/ledger").cap()).open().append(b"paid", once="till:1").repeated


def test_a_move_out_of_a_share_loses_no_append_that_was_confirmed(shared_grid, root):
    def append_until_refused(cap):
        with tenfold.connect_blocking(shared_grid.home) as colleague, pytest.raises(InTrashError):
            file = colleague.path(cap).open()
            while True:
                file.append(b"+")
                confirmed.append(b"+")
                time.sleep(0.3)

    (root / "team").mkdir(), (root / "team").cap()
    confirmed, log = [], (root / "team/log").create(b"log")
    with ThreadPoolExecutor() as pool:
        appending = pool.submit(append_until_refused, log.cap)
        try:
            wait_for(lambda: confirmed)
            (root / "team/log").rename(root / "log")
        except BaseException:
            log.delete()
            raise
        appending.result()
    assert (root / "log").open().read() == b"log" + b"".join(confirmed)


def test_a_colleague_saves_nothing_into_a_share_that_its_owner_has_removed(root, cli, fails):
    (root / "team/d").mkdir(parents=True), (root / "team/d/f").create(b"old")
    share = (root / "team").cap()
    (root / "team").remove(recursive=True)
    for path in "new", "d/new", "d/f":
        assert "in a trash" in fails(4, "put", "-", f"{share}/{path}", stdin=b"lost")
    (root / "team").restore()
    cli("put", "-", f"{share}/d/f", stdin=b"saved")
