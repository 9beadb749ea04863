"""Synced folders go on through a removal, on real processes."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenfold
from tenfold.frontends.sync.acting.open_notes import document_of
from tests.live_grid import wait_for
from tests.sharing.conftest import link_two_shares, remove_someone_else, share
from tests.sync.conftest import Device, files_under


@pytest.fixture
def folder(tmp_path):
    """A running synced folder, on a further device of that member."""
    with contextlib.ExitStack() as stack:

        def folder(member, place):
            device = Device(tmp_path / member.name, member("recovery-code").stdout, place, stack)
            device.start()
            return device

        yield folder


def keep_editing(device, name, stop):
    """Adds lines to the colleague's own file, and now and then a file. Returns what it has written."""
    written = {f"books/{name}": b"first\n"}
    for count in itertools.count():
        with (device / f"books/{name}").open("ab") as file:
            file.write(line := f"{count}\n".encode())
        written[f"books/{name}"] += line
        if count % 8 == 7:
            device.write(new := {f"books/{name}-{count}": line})
            written |= new
        if stop.wait(1.5):
            return written


def test_five_colleagues_keep_editing_while_a_sixth_is_removed(member, folder):
    names = "ann", "bob", "cy", "dee", "eve", "fay"
    with ThreadPoolExecutor(7) as pool:
        olga, *colleagues = pool.map(member, ("olga", *names))
        with tenfold.connect_blocking(olga.home) as grid:
            grid.path("home:team/books").mkdir(parents=True)
            for name in names:
                grid.path(f"home:team/books/{name}").create(b"first\n")
        list(pool.map(lambda one: share(olga, "home:team", one, "--write"), colleagues))
        *staying, leaving = devices = list(pool.map(lambda one: folder(one, "team:"), colleagues))
        first = {f"books/{name}": b"first\n" for name in names}
        for device in devices:
            device.wait_until_it_has(first)
        with tenfold.connect_blocking(leaving.home) as grid:
            kept = [entry.cap for _, entry in grid.path("team:").walk()]

        stop = threading.Event()
        editing = [pool.submit(keep_editing, device, name, stop) for device, name in zip(staying, names, strict=False)]
        try:
            wait_for(lambda: all(leaving.files().get(f"books/{name}") != b"first\n" for name in names[:5]))
            olga("share", "remove", "home:team", colleagues[-1].name)
            olga("put", "-", "home:team/secret", stdin=b"after")
            leaving.write({"books/fay": b"too late"})
            for device in staying:
                wait_for((device / "secret").exists, 120)
        finally:
            stop.set()
        expected = first | {"secret": b"after"} | {path: text for one in editing for path, text in one.result().items()}

    for device in staying:
        device.wait_until_it_has(expected)
    with tenfold.connect_blocking(olga.home) as grid:
        assert {path.partition("/")[2]: text for path, text in files_under(grid.path("home:team")).items()} == expected
        assert {one.author for one in grid.path("home:team/books/ann").history()} == {olga.name, colleagues[0].name}
    assert leaving.process.wait(60) == 3
    assert "no longer shared with you" in leaving.said
    assert "secret" not in leaving.files()
    with tenfold.connect_blocking(leaving.home) as grid:
        for cap in kept:
            with pytest.raises(tenfold.NotFoundError):
                grid.open(cap).stat()


@pytest.mark.parametrize(("place", "at"), [("team:", ""), ("home:", "team/")])
def test_a_running_folder_follows_a_change_between_reading_and_writing(member, folder, place, at):
    olga, ann = member("olga"), member("ann")
    olga("mkdir", "home:team")
    olga("put", "-", "home:team/ledger", stdin=b"olga")
    share(olga, "home:team", ann)
    ann("ln", "team:", "home:team")
    (device := folder(ann, place)).wait_until_it_has({f"{at}ledger": b"olga"})
    olga("share", "add", "home:team", ann.name, "--write")
    device.write({f"{at}notes": b"ann"})
    wait_for(lambda: olga("get", "home:team/notes", code=None).text == "ann", 120, poll_s=1)
    olga("share", "add", "home:team", ann.name)
    olga("put", "-", "home:team/ledger", stdin=b"later")
    device.write({f"{at}unsent": b"ann"})
    device.wait_until_it_has({f"{at}ledger": b"later", f"{at}notes": b"ann", f"{at}unsent": b"ann"})
    olga("get", "home:team/unsent", code=2)


@pytest.mark.parametrize(
    ("lock", "document"),
    [
        (".~lock.Bücher 2027.ods#", "Bücher 2027.ods"),
        ("~$budget.xlsx", "budget.xlsx"),
        ("~$nutes of May.docx", "Minutes of May.docx"),
        ("~$inutes.docx", "minutes.docx"),
        ("~$gone.xlsx", ""),
        (".~lock.gone.ods#", ""),
        ("budget.xlsx~", ""),
    ],
)
def test_a_lock_file_names_its_document(lock, document):
    names = ["Bücher 2027.ods", "budget.xlsx", "a budget.xlsx", "Minutes of May.docx", "minutes.docx", lock]
    assert document_of(lock, names) == document


def test_a_folder_says_who_else_has_a_document_open(member, folder):
    olga, ann = member("olga"), member("ann")
    olga("mkdir", "-p", "home:team/books")
    olga("put", "-", "home:team/books/ledger.ods", stdin=b"first")
    share(olga, "home:team", ann, "--write")
    hers, anns = folder(olga, "home:team"), folder(ann, "team:")
    for device in hers, anns:
        device.wait_until_it_has({"books/ledger.ods": b"first"})
    anns.write({"books/.~lock.ledger.ods#": b"Ann"})
    wait_for(lambda: hers.status().get("open_by") == {"books/ledger.ods": [ann.name]})
    assert f"books/ledger.ods: {ann.name} has it open" in olga("sync", "--status", hers.top).text
    assert not anns.status()["open_by"]
    anns.write({"books/ledger.ods": b"saved"})
    hers.wait_until_it_has({"books/ledger.ods": b"saved"})
    assert hers.status()["open_by"]
    (anns / "books/.~lock.ledger.ods#").unlink()
    wait_for(lambda: not hers.status()["open_by"])


@pytest.mark.parametrize("is_running", [False, True], ids=["once", "running"])
def test_a_folder_that_was_stopped_during_a_removal_follows_its_linked_shares(member, tmp_path, is_running):
    olga, ann = member("olga"), member("ann")
    with tenfold.connect_blocking(olga.home) as grid, contextlib.ExitStack() as stack:
        link_two_shares(grid, ann)
        device = Device(tmp_path, ann("recovery-code").stdout, "home:", stack)
        for text in b"first", b"second":
            remove_someone_else(grid)
            for path in "home:team/ledger", "home:minutes":
                grid.path(path).put(text)
            expected = {"work/team/ledger": text, "work/minutes": text}
            if is_running:
                device.start()
                device.wait_until_it_has(expected)
                device.wait_until_synced(2)
                device.kill()
            else:
                device.once()
                assert device.files() == expected
            assert not device.status()["kept_out"]
