"""A page may stay open for days, while its names come to mean other things."""

from datetime import datetime, timedelta

import pytest

from tenfold.client.api.blocking import connect_blocking
from tenfold.format.caps import WriteCap
from tenfold.frontends.sync.choices import read_choices
from tests.app.member import invite
from tests.live_grid import wait_for


@pytest.mark.parametrize(
    "clicks",
    [
        ["Files", "Delete: plans", "Move to the trash"],
        ["Files", "Share: plans", "Get the code"],
        ["Sharing", "Stop sharing: plans", "Stop sharing"],
    ],
    ids=["delete", "share", "unshare"],
)
def test_a_button_spares_another_folder_that_has_taken_the_name(ann, clicks):
    for name in ("plans", "private"):
        ann.cli("mkdir", f"home:{name}")
    ann.cli("cap", "read", "home:plans")
    for content in (b"first", b"second"):
        ann.cli("put", "-", "home:private/diary", stdin=content)
    versions = ann.cli("history", diary := ann.cli("cap", "write", "home:private/diary").text).text
    ann.click(*clicks[:-1])
    ann.cli("mv", "home:plans", "home:old plans")
    ann.cli("mv", "home:private", "home:plans")
    ann.click(clicks[-1])
    assert ann.cli("cap", "write", "home:plans/diary").text == diary and ann.cli("history", diary).text == versions
    assert not ann.page.locator("#code").count()
    ann.sees("since you looked", "[role=alert]")


def swap(ann):
    ann.cli("mv", "home:plans", "home:old plans")
    ann.cli("mv", "home:other", "home:plans")


def a_whole_second():
    then = datetime.now().replace(microsecond=0) + timedelta(seconds=1)
    wait_for(lambda: datetime.now() > then + timedelta(seconds=1))
    return then


@pytest.fixture
def plans(ann):
    for name in ("plans", "other"):
        ann.cli("mkdir", f"home:{name}")
    ann.click("Files", "plans")


def test_nothing_is_added_to_another_folder_that_has_taken_the_name(ann, plans):
    swap(ann)
    ann.upload({"secret": b"for the plans"})
    ann.sees("since you looked", "#uploads")
    ann.click("Files", "old plans", "New folder")
    ann.cli("mv", "home:old plans", "home:older plans")
    ann.cli("mv", "home:plans", "home:old plans")
    ann.page.get_by_label("Name").fill("new")
    ann.click("Make it")
    assert ann.cli("ls", "home:old plans").text == ""
    ann.sees("since you looked", "[role=alert]")


def test_another_folder_that_has_taken_the_name_is_not_put_back_in_time(ann, plans):
    then = a_whole_second()
    for name in ("plans", "other"):
        ann.cli("put", "-", f"home:{name}/new", stdin=b"new")
    preview_going_back(ann, then)
    swap(ann)
    ann.click("Put it back")
    assert ann.cli("ls", "home:plans").text == "new"
    ann.sees("since you looked", "[role=alert]")


def test_put_back_brings_nothing_but_what_was_listed(ann):
    ann.cli("put", "-", "home:note", stdin=b"listed")
    ann.cli("rm", "home:note")
    ann.click("Trash")
    ann.sees("note")
    ann.cli("put", "-", "home:note", stdin=b"never meant for this folder")
    ann.cli("rm", "home:note")
    ann.click("Put back: note")
    assert ann.cli("ls").text == ""
    ann.sees("since you looked", "[role=alert]")


@pytest.mark.parametrize("is_restarted", [False, True], ids=["before the click", "before the first pass"])
def test_a_local_folder_is_not_poured_into_another_that_has_taken_the_name(shared_grid, computer, is_restarted):
    ann = computer("ann", invite(shared_grid))
    for path in ("plans/inner", "other"):
        ann.cli("mkdir", "-p", f"home:{path}")
    (ann.user / "plans").mkdir()
    (ann.user / "plans/secret").write_bytes(b"for the plans")
    ann.click("Files", "plans", "Sync to this computer")
    ann.page.get_by_label("Let me choose first").set_checked(is_restarted)
    ann.click("Start syncing")
    if is_restarted:
        ann.click("Sync it")
        ann.stop()
    swap(ann)
    if is_restarted:
        ann.start()
    ann.click("Resume" if is_restarted else "Sync it")
    ann.sees("since you looked")
    assert ann.cli("ls", "home:plans").text == ""


def test_an_upload_replaces_only_the_file_that_it_asked_about(ann):
    def agree_late(dialog):
        swap(ann)
        dialog.accept()

    for name in ("plans", "other"):
        ann.cli("put", "-", f"home:{name}", stdin=name.encode())
    ann.click("Files")
    ann.page.once("dialog", agree_late)
    ann.upload({"plans": b"new"})
    ann.sees("since you looked", "#uploads")
    assert ann.cli("get", "home:plans").stdout == b"other"


def test_an_upload_says_whether_the_old_content_is_kept(ann):
    with connect_blocking(ann.home) as grid:
        grid.path("home:old").link(grid.path(grid.create(b"old", cap=WriteCap(bytes(32)), history=False).cap))
        grid.path("home:new").create(b"new")
        grid.path("home:bare").link(grid.path(grid.create(history=False).cap))
    ann.click("Files")
    asked = []
    ann.page.on("dialog", lambda dialog: (asked.append(dialog.message), dialog.dismiss()))
    with ann.page.expect_navigation():
        ann.upload({"bare": b"", "old": b"", "new": b""})
    assert ["lost for good" in question for question in asked] == [True, False, False]


def preview_going_back(ann, then):
    ann.click("Go back in time")
    ann.page.get_by_label("Time").fill(then.isoformat(timespec="seconds" if then.second else "minutes"))
    ann.click("Show what would change")


@pytest.mark.parametrize("name", ["spoilt", "added", "unlisted"])
def test_going_back_undoes_nothing_that_came_after_its_preview_unless_the_member_says_so(ann, plans, name):
    ann.cli("put", "-", "home:plans/spoilt", stdin=b"good")
    then = a_whole_second()
    for listed in ("spoilt", "added"):
        ann.cli("put", "-", f"home:plans/{listed}", stdin=b"bad")
    preview_going_back(ann, then)
    ann.cli("put", "-", f"home:plans/{name}", stdin=b"new work")
    ann.click("Put it back")
    assert ann.cli("get", f"home:plans/{name}").stdout == b"new work"
    ann.sees("since you looked")
    ann.cli("put", "-", f"home:plans/{name}", stdin=b"a program keeps spoiling it")
    ann.click("Put it back, with any further changes")
    assert (ann.cli("ls", "home:plans").text, ann.cli("get", "home:plans/spoilt").stdout) == ("spoilt", b"good")


@pytest.mark.parametrize("is_off", [False, True], ids=["take off", "keep here"])
def test_another_folder_that_has_taken_the_name_is_not_taken_off_or_kept(ann, plans, is_off):
    ann.click("Status", "Pause", "Choose what this computer keeps", "Take off: plans", *["Take it off"] * is_off)
    swap(ann)
    ann.click("Keep here: plans" if is_off else "Take it off")
    assert bool(read_choices(ann.top).skipped) == is_off
    ann.sees("since you looked", "[role=alert]")


@pytest.mark.parametrize("name", ["notes", "note\u0301s"], ids=["plain", "decomposed"])
@pytest.mark.parametrize("change", ["replaced", "edited"])
def test_only_the_file_that_was_asked_about_is_let_in(ann, name, change):
    (ann.top / ".tenfoldignore").write_text("not*\n")
    (ann.top / name).write_bytes(b"harmless")
    ann.sees("Not synced, on purpose: 1 item")
    (ann.top / ".tenfoldignore").write_text("")
    ann.click("Sync it")
    if change == "replaced":
        (ann.top / name).rename(ann.user / name)
    (ann.top / name).write_bytes(b"secret")
    ann.click("Sync it")
    assert "since you looked" in ann.page.locator("main").inner_text()
    assert "not" not in ann.cli("ls").text
    ann.click("Status", "Sync it", "Sync it")
    wait_for(lambda: "not" in ann.cli("ls").text, 120)


def test_only_the_folder_that_was_asked_about_is_vouched_for(shared_grid, computer):
    ann = computer("ann", invite(shared_grid))
    ann.cli("mkdir", "home:notes")
    ann.cli("cap", "read", "home:notes")
    for place in (ann.top / "notes", ann.user / "private"):
        place.mkdir(parents=True)
        (place / "diary").write_bytes(b"mine")
    ann.click("Choose a folder", "Start syncing", "Sync it", "It is")
    (ann.top / "notes").rename(ann.user / "notes")
    (ann.user / "private").rename(ann.top / "notes")
    ann.click("Sync it")
    assert not read_choices(ann.top).vouched
    ann.sees("since you looked", "[role=alert]")
