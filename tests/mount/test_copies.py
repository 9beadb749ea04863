"""A new file that resembles a sibling is copied by the servers, and is then as safe and as private as any other."""

import os
import random
import signal

import pytest

import tenfold
from tenfold.format.caps import ReadCap
from tests.mount.mounting import needs_fuse, sh, traffic

pytestmark = needs_fuse

SIZE = 6_000_001
OLD = random.Random(0).randbytes(SIZE)
NEW = OLD[:4_000_000] + b"fresh" + OLD[4_000_005:]


def write_synced(path, data):
    with open(path, "wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


@pytest.mark.parametrize("name", ["book.tmp", ".book.Xa81bQ", "tmpk2j3h4", "next"])
@pytest.mark.parametrize("new", [NEW, OLD + b"more", OLD[:-100_000], OLD], ids=["changed", "longer", "shorter", "same"])
def test_a_save_by_renaming_sends_little(here, there, root, name, new):
    shared = (root / "book").create(OLD)
    (root / "other").create(random.Random(1).randbytes(SIZE))
    with traffic(here.process.pid) as moved:
        write_synced(here / name, new)
        assert (there / name).read_bytes() == new and shared.read() == OLD
        os.rename(here / name, here / "book")
    assert moved.sent < 600_000
    assert shared.read() == (here / "book").read_bytes() == (there / "book").read_bytes() == new


@pytest.mark.parametrize(
    "script",
    [
        "sed -i s/MARK/mark/ book",
        "cp -p book .~book; sed s/MARK/mark/ .~book > book; rm .~book",
        "mv book book~; sed s/MARK/mark/ book~ > book",
    ],
)
def test_programs_send_little(here, root, script):
    shared = (root / "book").create(text := OLD.hex("\n", 40).encode() + b"MARK")
    with traffic(here.process.pid) as moved:
        sh(script, here.path)
    assert moved.sent < 1_000_000
    assert shared.read() == text[:-4] + b"mark"
    assert not script.startswith("mv") or (root / "book~").open().read() == text


def test_sed_sends_shifted_content_only_once(here, root):
    shared = (root / "book").create(text := OLD[: SIZE // 2].hex("\n", 40).encode())
    with traffic(here.process.pid) as moved:
        sh("sed -i '1s/^/ /' book", here.path)
    assert moved.sent < 4.5 * SIZE
    assert shared.read() == b" " + text


@pytest.mark.parametrize("name", ["book.new", "book.part", ".book.secret", "tmpk2j3h4", "sedAb12Cd", "linked.tmp"])
def test_a_siblings_key_does_not_unseal_what_only_the_new_file_has(here, grid, root, name):
    lender = grid.create(OLD) if name == "linked.tmp" else (root / "book").create(OLD)
    if name == "linked.tmp":
        (root / "linked").link(grid.path(lender.cap))
    write_synced(here / name, NEW)
    entry = (root / name).entry()
    assert entry.borrowed_key == lender.cap.read_cap().read_key
    with tenfold.connect_blocking(grid.twin.folder) as other:
        copy = other.open(ReadCap(entry.cap.index + entry.borrowed_key))
        assert copy.read(0, 10) == OLD[:10]
        with pytest.raises(tenfold.TenfoldError, match="does not unseal"):
            copy.read(4_000_000, 5)


def test_content_that_has_shifted_is_sent_only_once(here, root):
    shared = (root / "book").create(OLD)
    with traffic(here.process.pid) as moved:
        write_synced(here / "book.tmp", b" " + OLD)
        os.rename(here / "book.tmp", here / "book")
    assert moved.sent < 4.5 * SIZE
    assert shared.read() == b" " + OLD


def test_the_copy_outlives_the_mount_and_its_lender(here, shared_grid, root):
    lender = (root / "book").create(OLD)
    write_synced(here / "book.tmp", NEW)
    here.stop(signal.SIGKILL)
    lender.replace(b"something else")
    (root / "book").remove()
    assert shared_grid.cli("get", f"{root.cap().read_cap()}/book.tmp").stdout == NEW
    (root / "book.tmp").open().write(5000, b"edited")
    assert shared_grid.cli("get", f"{root.cap()}/book.tmp").stdout == NEW[:5000] + b"edited" + NEW[5006:]


@pytest.mark.parametrize("how", ["cap", "move", "link"])
def test_sharing_the_copy_does_not_give_the_lender_away(here, shared_grid, grid, root, how):
    (root / "book").create(OLD)
    write_synced(here / "copy", NEW)
    os.utime(here / "copy", (0, 77))
    assert (root / "copy").entry().borrowed_key
    public, place = grid.path(grid.create(directory=True).cap), root / "copy"
    if how != "cap":
        (root / "copy").rename(public / "copy") if how == "move" else (public / "copy").link(root / "copy")
        place = public / "copy"
        assert not place.entry().borrowed_key
    assert shared_grid.cli("get", place.cap().read_cap()).stdout == NEW
    assert not place.entry().borrowed_key and place.info().mtime_ns == 77 * 10**9


def test_a_program_that_has_the_copy_open_does_not_notice_it_being_resealed(here, root):
    (root / "book").create(OLD)
    with open(here / "copy", "w+b", buffering=0) as file:
        file.write(NEW)
        os.fsync(file.fileno())
        (root / "copy").cap()
        os.pwrite(file.fileno(), b"X", 0)
    assert (root / "copy").open().read() == b"X" + NEW[1:]


def test_a_cap_that_was_taken_too_early_says_so(here, shared_grid, root):
    (root / "book").create(OLD)
    write_synced(here / "copy", NEW)
    with tenfold.connect_blocking(shared_grid.home) as fresh, pytest.raises(tenfold.TenfoldError, match="just copied"):
        fresh.open((root / "copy").entry().cap).read()


def test_servers_that_lack_the_lender_are_sent_its_chunks(make_grid, start_mount):
    servers = make_grid()
    servers.cli("alias", "create", "home")
    servers.kill(0, 1, 2)
    servers.cli("put", "-", "home:book", stdin=OLD)
    mount = start_mount(servers.home, "home:")
    servers.start(0, 1, 2)
    servers.kill(7, 8)
    write_synced(mount / "book.tmp", NEW)
    os.rename(mount / "book.tmp", mount / "book")
    assert servers.cli("get", "home:book").stdout == NEW
