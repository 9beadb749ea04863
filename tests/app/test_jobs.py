"""Each of a member's jobs, in Chromium, on a real grid."""

import os
from datetime import datetime, timedelta

from playwright.sync_api import expect

from tests.app.member import invite
from tests.live_grid import wait_for

ODD_NAME = '<img src=x onerror=alert(1)> "&amp; 100% #1?+ü'


def test_a_new_member_joins_by_keyboard_and_the_recovery_code_sets_up_another_computer(shared_grid, computer):
    ann, invitation = computer("ann"), invite(shared_grid)
    assert wait_for(lambda: ann.calls("xdg-open")) == [[str(ann.home / "app.html")]]
    ann.join(invitation[:-9])
    ann.sees("code", "[role=alert]")
    ann.page.get_by_role("textbox").fill(f" {invitation}\n")
    for key in ("Tab", "Enter"):
        ann.page.keyboard.press(key)
    recovery = ann.download("Save as a file").decode()
    assert recovery.strip() == ann.cli("recovery-code").text
    for key in ("Tab", "Tab", "Space", "Tab", "Enter"):
        ann.page.keyboard.press(key)
    expect(ann.page.get_by_label("Folder on this computer")).to_be_focused()
    ann.page.keyboard.press("Enter")
    ann.sees("All is saved", "h1")
    (ann.top / "letter.txt").write_bytes(b"Dear all")
    ann.sees("1 file")
    ann.sees("left of 1 GB", "#room")

    laptop = computer("laptop")
    laptop.join(invitation)
    laptop.sees("Paste your recovery code instead")
    laptop.join(recovery)
    laptop.top = laptop.user / "Papers"
    laptop.top.mkdir()
    (laptop.top / "old.txt").write_bytes(b"old")
    laptop.click("Pick another folder", "Papers", "Use this folder", "Start syncing")
    laptop.sees("This folder is not empty")
    assert os.listdir(laptop.top) == ["old.txt"]
    laptop.click("Sync it")
    laptop.has("letter.txt", b"Dear all")
    ann.has("old.txt", b"old")


def test_several_folders_run_and_a_pause_outlasts_a_restart(ann):
    ann.cli("alias", "create", "work")
    ann.click("Files", "work", "Sync to this computer")
    for wrong, cause in ((ann.home / "inside", "has its keys"), (ann.top, "synced already")):
        ann.page.get_by_role("textbox").fill(str(wrong))
        ann.click("Start syncing")
        ann.sees(cause)
        ann.click("Go back")
    ann.page.get_by_role("textbox").fill("work")
    ann.click("Start syncing", "Pause")
    ann.sees("Paused", "h1")
    ann.click("Quit Tenfold", "Quit")
    assert ann.process.wait() == 0
    for alias in ("home", "work"):
        ann.cli("put", "-", f"{alias}:new", stdin=alias.encode())
    ann.start()
    ann.has("../work/new", b"work")
    ann.sees("Paused", "h1")
    assert not (ann.top / "new").exists()
    ann.click("Resume")
    ann.has("new", b"home")
    ann.sees("All is saved", "h1")

    ann.top.rename(ann.user / "unplugged")
    ann.sees("“Tenfold” is missing")
    (ann.user / "unplugged").rename(ann.top)
    ann.sees("All is saved", "h1")
    ann.top.rename(ann.user / "lost")
    ann.click("Fetch all of it again", "Fetch them")
    ann.has("new", b"home")
    ann.click("Stop syncing", "Stop syncing")
    expect(ann.page.locator(".folder h2")).to_have_text(["work"])
    assert "not running" in ann.cli("sync", "--status", ann.top).text and (ann.top / "new").exists()
    ann.stop()
    ann.sees("Tenfold is not running")


def test_a_full_quota_and_a_lost_network_are_shown_and_notified(make_grid, computer):
    ann = computer("ann", invite(grid := make_grid(), quota="1 MB"))
    ann.begin_syncing()
    (ann.top / "film").write_bytes(os.urandom(3_000_000))
    ann.sees("There is no room for some of your changes")
    assert "ask your cooperative" in ann.is_notified("no room")[0][-1]
    (ann.top / "film").unlink()
    ann.sees("All is saved", "h1")
    ann.click("Files")
    ann.upload({"film": os.urandom(3_000_000), "note": b"fits"})
    ann.sees("Saving “film” failed")
    ann.sees("note", ".list")

    ann.click("Status")
    grid.kill(*range(10))
    (ann.top / "letter").write_bytes(b"on the train")
    ann.sees("No connection", "h1")
    assert len(ann.is_notified("cannot be reached")) == 1
    grid.start(*range(10))
    ann.sees("All is saved", "h1")
    assert ann.cli("get", "home:letter").stdout == b"on the train"


def test_what_is_moving_is_shown_with_the_time_left(ann):
    ann.cli("sync", "home:", ann.top, "--limit", "2 Mbit/s")
    (ann.top / "film").write_bytes(os.urandom(30_000_000))
    ann.sees("MB to send", ".progress")
    ann.sees(" left", ".progress")
    ann.sees("Syncing", "h1")


def test_files_are_uploaded_downloaded_and_kept_or_not(ann):
    files = {"page.html": b"<script>alert(1)</script>", ODD_NAME: os.urandom(3_000_000), "empty": b"", " spaced ": b"s"}
    ann.click("Files", "New folder")
    ann.page.get_by_label("Name").fill(ODD_NAME)
    ann.click("Make it")
    ann.sees(ODD_NAME, "h1")
    ann.upload(files)
    ann.sees("3 MB", ".list")
    assert ann.page.locator("img").count() == 0
    for name, content in files.items():
        assert ann.download(name.strip()) == content
        ann.has(f"{ODD_NAME}/{name}", content)
    for answer, content in (("dismiss", files["page.html"]), ("accept", b"new")):
        ann.page.once("dialog", lambda dialog, answer=answer: getattr(dialog, answer)())
        with ann.page.expect_navigation():
            ann.upload({"page.html": b"new"})
        assert ann.download("page.html") == content
    ann.page.set_viewport_size({"width": 320, "height": 600})
    assert ann.page.evaluate("document.documentElement.scrollWidth") <= 320

    ann.click("Status", "Choose what this computer keeps", f"Take off: {ODD_NAME}", "Take it off")
    ann.has(ODD_NAME, None)
    assert ann.cli("get", f"home:{ODD_NAME}/page.html").stdout == b"new"
    ann.click(f"Keep here: {ODD_NAME}")
    ann.has(f"{ODD_NAME}/page.html", b"new")


def test_a_small_computer_chooses_before_anything_is_fetched(shared_grid, computer):
    ann = computer("ann", invite(shared_grid))
    for name in ("films", "notes"):
        ann.cli("mkdir", f"home:{name}")
        ann.cli("put", "-", f"home:{name}/one", stdin=b"1")
    ann.click("Choose a folder")
    ann.page.get_by_label("Let me choose first").check()
    ann.click("Start syncing", "Take off: films", "Take it off")
    assert os.listdir(ann.top) == [".tenfold-sync"]
    ann.click("Done, sync now")
    ann.has("notes/one", b"1")
    ann.sees("All is saved", "h1")
    assert not (ann.top / "films").exists()


def test_a_folder_with_the_name_of_a_shared_one_waits_for_the_members_word(shared_grid, computer):
    ann = computer("ann", invite(shared_grid))
    ann.cli("mkdir", "home:notes")
    ann.cli("cap", "read", "home:notes")
    (ann.top / "notes").mkdir(parents=True)
    (ann.top / "notes/diary").write_bytes(b"mine")
    ann.click("Choose a folder", "Start syncing", "Sync it", "It is")
    assert ann.cli("ls", "home:notes").text == ""
    ann.click("Sync it")
    ann.sees("All is saved", "h1")
    assert ann.cli("ls", "home:notes").text == "diary"


def test_a_share_that_was_stopped_says_so_and_gives_its_name_to_a_new_code(shared_grid, computer, ann):
    def add():
        ann.click("Sharing")
        ann.page.locator("[name=code]").fill(bo.cli("cap", "write", "home:garden").text)
        ann.page.locator("[name=name]").fill("garden")
        ann.page.locator("[name=name]").press("Enter")

    bo = computer("bo", invite(shared_grid, "Bo"))
    bo.cli("mkdir", "home:garden")
    bo.cli("put", "-", "home:garden/beans", stdin=b"old")
    add()
    ann.has("garden/beans", b"old")
    add()
    ann.sees("already exists")
    bo.cli("unshare", "home:garden")
    bo.cli("put", "-", "home:garden/beans", stdin=b"new")
    (ann.top / "garden/peas").write_bytes(b"unsent")
    ann.click("Status")
    ann.sees("no longer shared with you")
    add()
    ann.has("garden/beans", b"new")
    assert [path.read_bytes() for path in ann.top.glob("garden*/peas")] == [b"unsent"]


def test_a_long_directory_is_paged_and_searched(ann):
    for number in range(60):
        (ann.top / f"Name {number:02}").symlink_to("elsewhere")
    wait_for(lambda: ann.cli("ls").text.count("Name") == 60, 120)
    ann.click("Files", "Next")
    expect(ann.page.locator(".name")).to_have_text([f"Name {number}" for number in range(50, 60)])
    ann.cli("mkdir", "home:name 07b")
    ann.page.get_by_role("searchbox").fill("name 07")
    ann.click("Find")
    expect(ann.page.locator(".name")).to_have_text(["name 07b", "Name 07"])


def test_versions_a_time_and_the_trash_bring_things_back(ann):
    ann.cli("mkdir", "home:plans")
    for content in (b"first", b"second"):
        ann.cli("put", "-", "home:plans/beans", stdin=content)
    ann.click("Files", "plans", "Versions: beans")
    expect(ann.page.locator(".name")).to_contain_text(["by Ann", "by Ann"])
    with ann.page.expect_download() as download:
        ann.page.get_by_role("link", name="Download").last.click()
    assert download.value.path().read_bytes() == b"first"
    ann.click("Restore")
    assert ann.cli("get", "home:plans/beans").stdout == b"second"
    ann.click("Restore")
    ann.sees("is now the current one")
    assert ann.cli("get", "home:plans/beans").stdout == b"first"

    then = datetime.now().replace(microsecond=0) + timedelta(seconds=1)
    wait_for(lambda: datetime.now() > then)
    for name in ("beans", "ransom"):
        ann.cli("put", "-", f"home:plans/{name}", stdin=b"pay")
        ann.has(f"plans/{name}", b"pay")
    ann.click("Files", "plans", "Go back in time")
    ann.page.get_by_label("Time").fill(then.isoformat(timespec="seconds" if then.second else "minutes"))
    ann.click("Show what would change")
    expect(ann.page.locator("li")).to_have_text(["plans/ransom Goes to the trash", "plans/beans Gets its old content"])
    assert ann.cli("get", "home:plans/beans").stdout == b"pay"
    ann.click("Put it back")
    ann.has("plans/beans", b"first")
    ann.has("plans/ransom", None)

    ann.upload({"brief": b"only just made"})
    ann.click("Delete: brief", "Move to the trash", "Trash")
    ann.sees("plans/brief")
    ann.cli("rm", "home:plans/beans")
    assert "plans/brief" in ann.page.reload().text()
    ann.sees("plans/beans")
    ann.click("Put back: plans/brief")
    assert ann.download("brief") == b"only just made"


def test_a_conflict_is_settled_for_either_side_or_both(ann):
    names = ["a.txt", "b.txt", "c.txt"]
    ann.stop()
    for name in names:
        ann.cli("put", "-", f"home:{name}", stdin=b"theirs")
        (ann.top / name).write_bytes(b"mine")
    ann.start()
    ann.sees("Something needs you", "h1")
    ann.is_notified("two versions")
    wait_for(lambda: ann.cli("ls").text.count("conflict") == 3)

    def choose(name):
        expect(ann.page.locator("#needs .bad")).to_have_count(len(names) - names.index(name))  # So that none moves.
        ann.page.locator("#needs section", has_text=name).get_by_role("link").click()
        ann.sees("Saved by Ann", "#second")

    choose("a.txt")
    ann.click("Keep the second")
    ann.cli("put", "-", "home:a.txt", stdin=b"unseen")
    ann.click("Keep only this one")
    ann.sees("has changed since you looked")
    ann.click("Status")
    choose("a.txt")
    ann.click("Keep the first", "Keep only this one")
    choose("b.txt")
    ann.click("Keep the second", "Keep only this one")
    choose("c.txt")
    ann.click("Keep both")
    ann.sees("All is saved", "h1")
    settled = {"a.txt": b"unseen", "b.txt": b"mine", "c.txt": b"theirs", "c (other version).txt": b"mine"}
    for name, content in settled.items():
        ann.has(name, content)
    assert set(ann.cli("ls").text.splitlines()) == set(settled)
    ann.click("Trash")
    expect(ann.page.locator(".name")).to_contain_text(["b.txt", "a (conflict from Ann"])
    ann.click("Put back: b.txt")
    ann.click("Keep both")
    ann.has("b (from the trash).txt", b"theirs")
    ann.has("b.txt", b"mine")
    ann.click("Sharing")
    ann.sees("No folder is shared")


def test_a_conflict_is_settled_though_the_copys_name_was_cut(ann):
    name = "議" * 80 + ".txt"
    ann.stop()
    ann.cli("put", "-", f"home:{name}", stdin=b"theirs")
    (ann.top / name).write_bytes(b"mine")
    ann.start()
    wait_for(lambda: "conflict" in ann.cli("ls").text, 120)
    ann.click("Choose", "Keep the second", "Keep only this one")
    ann.sees("is settled")
    assert ann.cli("ls").text == name
    ann.has(name, b"mine")


def test_a_folder_is_shared_added_by_a_colleague_and_taken_back(shared_grid, computer, ann):
    bo = computer("bo", invite(shared_grid, "Bo"))
    bo.begin_syncing()
    for name, right in (("minutes", "Only read"), ("ledgers", "Change, add")):
        ann.cli("mkdir", f"home:{name}")
        ann.cli("put", "-", f"home:{name}/2027", stdin=b"by Ann")
        ann.click("Files", f"Share: {name}")
        ann.page.get_by_label(right).check()
        ann.click("Get the code")
        bo.click("Sharing")
        bo.page.get_by_label("The code").fill(ann.page.get_by_label("Code").input_value())
        bo.page.get_by_label("Your name for").fill(name)
        bo.click("Add to my files")
        bo.sees("but not change them" if name == "minutes" else "Upload files")
        bo.has(f"{name}/2027", b"by Ann")
        (bo.top / name / "2027").write_bytes(b"by Bo")
    ann.has("ledgers/2027", b"by Bo")
    bo.click("Status")
    bo.sees("are refused")
    bo.is_notified("are refused")
    assert ann.cli("get", "home:minutes/2027").stdout == b"by Ann"

    ann.cli("ln", bo.cli("put", "-", stdin=b"elsewhere").text, "home:ledgers/planted")
    ann.click("Sharing")
    expect(ann.page.locator(".name")).to_have_text(["My files / ledgers", "My files / minutes"])
    ann.click("Stop sharing: ledgers", "Stop sharing")
    ann.sees("planted")
    ann.click("Make private copies of them")
    expect(ann.page.locator(".name")).to_have_text(["My files / minutes"])
    ann.click("Files", "Delete: minutes", "Move to the trash", "Sharing")
    ann.sees("its codes may still work")
    bo.click("Files", "ledgers")
    bo.sees("they may have stopped")
    assert ann.cli("get", "home:ledgers/2027").stdout == b"by Bo"
