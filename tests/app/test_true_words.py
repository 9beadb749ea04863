"""What the pages say is so, and what they advise can be done from them."""

import os
import shutil
import signal
from datetime import datetime, timedelta

import pytest
from playwright.sync_api import expect

from tenfold.base.database_files import SQLITE_MAGIC
from tenfold.config.device import create_device, load_device
from tenfold.config.invitations import Invitation
from tenfold.format.deed import Role
from tests.app.member import PATIENCE_S, invite
from tests.live_grid import tenfold, wait_for


def put(member, files):
    for path, content in files.items():
        if directory := path.rpartition("/")[0]:
            member.cli("mkdir", "-p", f"home:{directory}")
        member.cli("put", "-", f"home:{path}", stdin=content)


def add_share(member, code, name):
    member.click("Sharing")
    member.page.get_by_label("The code").fill(code)
    member.page.get_by_label("Your name for").fill(name)
    member.click("Add to my files")
    member.sees("is now among your files")


def choose(member, top):
    member.page.goto(f"{member.address}add-folder")
    member.page.get_by_role("textbox").fill(str(top))
    member.click("Start syncing")


def pause(member):
    member.click("Status", "Pause")
    wait_for(lambda: "paused" in member.cli("sync", "--status", member.top).text, PATIENCE_S)


def a_moment():
    then = datetime.now().replace(microsecond=0) + timedelta(seconds=1)
    wait_for(lambda: datetime.now() > then + timedelta(seconds=1))
    return then.isoformat()


@pytest.fixture
def bo(shared_grid, computer):
    put(bo := computer("bo", invite(shared_grid, "Bo")), {"garden/beans": b"beans"})
    return bo


def test_a_deleted_share_is_named_and_its_copy_outlasts_the_link(ann, bo):
    add_share(ann, bo.cli("cap", "write", "home:garden").text, "garden"), ann.has("garden/beans", b"beans")
    bo.click("Files", "Delete: garden"), bo.sees("Stop sharing"), bo.click("Move to the trash")
    ann.click("Status"), ann.sees("“garden” has been deleted by its owner")
    bo.click("Trash", "Empty the trash", "Delete it for good"), bo.sees("The trash is empty")
    ann.click("Files", "Delete: garden"), ann.sees("as your own")
    ann.click("Move to the trash", "Status", "Sync it", "Sync it")
    wait_for(lambda: ann.cli("get", "home:garden/beans", code=None).stdout == b"beans", PATIENCE_S)


def test_a_write_code_takes_a_read_codes_place_and_its_trash_can_be_found(ann, bo):
    add_share(ann, bo.cli("cap", "read", "home:garden").text, "garden"), ann.has("garden/beans", b"beans")
    (ann.top / "garden/beans").write_bytes(b"mine")
    ann.click("Status"), ann.sees("are refused")
    add_share(ann, bo.cli("cap", "write", "home:garden").text, "garden")
    wait_for(lambda: bo.cli("get", "home:garden/beans").stdout == b"mine", PATIENCE_S)
    ann.click("Delete: beans", "Move to the trash", "Trash", "Trash: garden"), ann.sees("beans", ".list")


def test_sharing_lists_all_that_a_cap_still_reaches(shared_grid, computer, bo):
    ann = computer("ann", invite(shared_grid, quota="2 MB"))
    put(ann, {"team/inner/plan": b"plan", "note": b"old", "draft": b"new"}), ann.cli("alias", "create", "work")
    team, *_ = (ann.cli("cap", "write", at).text for at in ("home:team", "home:team/inner", "home:note", "work:"))
    ann.cli("mv", "-f", "home:draft", "home:note")
    ann.click("Sharing", "Stop sharing: inner"), ann.sees("“My files / team”, which is shared too")
    ann.click("Stop sharing"), ann.sees("still reaches it")
    bo.cli("put", "-", f"{team}/film", stdin=os.urandom(4_000_000))
    ann.click("Stop sharing: team", "Stop sharing"), ann.sees("Only some of the caps are taken back")
    ann.click("Sharing")
    expect(ann.page.locator(".name")).to_have_text(["My files / note", "My files / team", "work"])


@pytest.mark.parametrize("has_chmod", [False, True])
def test_going_back_undoes_what_a_paused_folder_has_not_sent(ann, has_chmod):
    put(ann, files := dict.fromkeys(["first", "second", "third"], b"good"))
    [ann.has(*file) for file in files.items()], ann.sees("All is saved", "h1")
    then = a_moment()
    pause(ann), (ann.top / "second").write_bytes(b"scrambled"), (ann.top / "third").unlink()
    ann.page.goto(f"{ann.address}rewind?at=home:&when={then}")
    ann.sees("have not been sent"), ann.click("Put it back"), ann.sees("have been put back")
    if has_chmod:
        (ann.top / "second").chmod(0o600)
    (ann.top / "first").write_bytes(b"later work"), ann.click("Status", "Resume")
    wait_for(lambda: ann.cli("get", "home:first").stdout == b"later work", PATIENCE_S)
    ann.has("second", b"good"), ann.has("third", b"good")
    assert [path.read_bytes() for path in ann.top.glob("second (conflict*")] == [b"scrambled"]


def test_going_back_leads_on_to_a_colleagues_share(ann, bo):
    add_share(ann, bo.cli("cap", "write", "home:garden").text, "garden")
    then = a_moment()
    put(ann, {"garden/beans": b"scrambled"})
    ann.page.goto(f"{ann.address}rewind?at=home:&when={then}")
    ann.click("Go back in time: garden", "Put it back"), ann.sees("have been put back")
    assert bo.cli("get", "home:garden/beans").stdout == b"beans"


def test_only_what_has_left_the_disk_is_only_in_tenfold_and_it_stays_off(ann):
    put(ann, {"films/one": b"1", "note": b"note"}), ann.has("films/one", b"1"), ann.has("note", b"note"), pause(ann)
    ann.click("Choose what this computer keeps", "Take off: films", "Take it off"), ann.sees("Still here", ".list")
    ann.click("Done, sync now"), ann.has("films", None)
    ann.click("Choose what this computer keeps"), ann.sees("Only in Tenfold", ".list")
    ann.top.rename(ann.user / "lost")
    ann.click("Status", "Fetch all of it again", "Fetch them"), ann.has("note", b"note"), ann.sees("All is saved", "h1")
    assert not (ann.top / "films").exists()


def test_a_folder_that_was_synced_by_itself_is_asked_about(shared_grid, computer):
    ann = computer("ann", invite(shared_grid))
    (work := ann.user / "Documents/Work").mkdir(parents=True)
    choose(ann, work), ann.sees("All is saved", "h1"), ann.click("Stop syncing", "Stop syncing")
    (work / "new").write_bytes(b"new")
    choose(ann, work.parent), ann.click("Sync it"), ann.sees("“Work” is not being saved")
    ann.click("Sync it", "Sync it")
    wait_for(lambda: ann.cli("get", "home:Work/new", code=None).stdout == b"new", PATIENCE_S)


def test_the_folder_that_is_synced_is_the_one_that_was_meant(ann):
    for top, words in {ann.user: "home folder", ann.top / "in": "synced already", "disk/photos": "plugged in"}.items():
        choose(ann, top), ann.sees(words)
    assert not (ann.user / "disk").exists()
    choose(ann, ann.user), ann.click("Go back")
    expect(ann.page.get_by_role("textbox")).to_have_value(str(ann.user))
    (ann.user / "spaced ").mkdir()
    for typed, name in {"spaced ": "spaced ", f'"{ann.user}/quoted"': "quoted"}.items():
        choose(ann, typed), ann.sees("among your folders")
        assert (ann.user / name / ".tenfold-sync").is_dir()


def test_a_folder_that_is_paused_or_cannot_be_made_is_not_called_saved(ann):
    (ann.user / "file").write_bytes(b""), choose(ann, ann.user / "file"), ann.sees("not a folder", "[role=alert]")
    expect(ann.page.locator("main")).not_to_contain_text("among your folders")
    ann.page.goto(ann.address), pause(ann), ann.click("Stop syncing", "Stop syncing")
    choose(ann, ann.top), ann.click("Sync it"), ann.sees("is still paused, so nothing in it is saved")


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_joining_that_was_cut_off_does_not_split_a_member(shared_grid, computer, is_overtaken):
    laptop, code = computer("laptop"), invite(shared_grid)
    laptop.stop()
    create_device(laptop.home, Invitation.parse(code, Role.MEMBER).keys, load_device(shared_grid.home).roster_raw)
    if is_overtaken:
        put(desk := computer("desk", code), {"note": b"note"})
        laptop.start(), laptop.sees("has been used on another computer", "h1")
        laptop.page.goto(f"{laptop.address}recovery"), laptop.click("Join with my recovery code")
        laptop.join(desk.cli("recovery-code").text), laptop.click("Start syncing"), laptop.has("note", b"note")
    else:
        laptop.start(), wait_for(lambda: "home" in laptop.cli("alias", "list").text, PATIENCE_S)
        tenfold("join", code, "--home", laptop.user / "desk", code=4)


def test_scrambled_notes_are_mended_in_one_step(ann):
    put(ann, {"note": b"good"}), ann.has("note", b"good"), ann.sees("All is saved", "h1")
    ann.process.send_signal(signal.SIGSTOP), os.waitpid(ann.process.pid, os.WUNTRACED)  # Or it might see only a part.
    for file in [path for path in ann.top.rglob("*") if path.is_file()]:
        file.write_bytes(b"scrambled" * 100)
    ann.process.send_signal(signal.SIGCONT)
    ann.click("Compare afresh", "Compare them"), ann.has("note", b"good")


def test_a_missing_folder_cannot_be_paused_and_lost_settings_stop_no_start(ann):
    ann.stop(), shutil.rmtree(ann.top), ann.start()
    ann.click("Pause"), ann.sees("Plug its disk in", "[role=alert]")
    ann.stop(), (ann.home / "app.json").write_bytes(b""), ann.start()
    ann.sees("Choose your folders again")


def test_all_of_the_recovery_code_is_shown_and_printed(ann):
    ann.page.set_viewport_size({"width": 400, "height": 600}), ann.click("Show my recovery code")
    assert ann.page.locator("#code").evaluate("box => box.scrollHeight <= box.clientHeight")
    ann.page.emulate_media(media="print")
    assert ann.cli("recovery-code").text in ann.page.locator("main").inner_text()


def test_quitting_says_what_is_unsaved(ann):
    pause(ann), ann.click("Quit Tenfold"), ann.sees("Not all that is in")


def test_so_it_does_during_an_upload(ann):
    ann.cli("sync", "home:", ann.top, "--limit", "1 Mbit/s"), (ann.top / "film").write_bytes(bytes(30_000_000))
    ann.sees("MB to send", ".progress"), ann.click("Quit Tenfold"), ann.sees("Not all that is in")


def test_so_it_does_if_a_file_is_kept_out(ann):
    (ann.top / ".tenfoldignore").write_bytes(b"key"), (ann.top / "key").write_bytes(b"secret")
    ann.sees("1 file"), shutil.copy(ann.top / "key", ann.top / "copy"), ann.sees("“copy” is still left out")
    wait_for(lambda: "synced except" in ann.cli("sync", "--status", ann.top).text, PATIENCE_S)
    ann.click("Quit Tenfold"), ann.sees("Not all that is in")


def test_a_name_is_not_taken_for_a_code(ann):
    ann.click("Files"), ann.upload({"export-utf16le-2027.csv": b"x"}), ann.has("export-utf16le-2027.csv", b"x")


def test_an_upload_replaces_no_database_whose_log_would_stay(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid)), {"db": SQLITE_MAGIC + b"old", "db-wal": b"commits"})
    ann.page.on("dialog", lambda dialog: dialog.accept())
    ann.click("Files"), ann.upload({"db": SQLITE_MAGIC + b"new"}), ann.sees("remove the log")
    assert ann.cli("get", "home:db").stdout.endswith(b"old")


def test_deleting_a_file_that_is_not_kept_here_makes_room_once_the_trash_is_emptied(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid, quota="4 MB")), {"archive/old": os.urandom(3_000_000)})
    ann.cli("sync", "home:", ann.top, "--once", "--skip", "archive")
    (ann.top / "new").write_bytes(os.urandom(2_000_000))
    choose(ann, ann.top), ann.click("Sync it"), ann.sees("There is no room")
    ann.click("Files", "archive", "Delete: old", "Move to the trash", "Status"), ann.sees("empty the trash")
    ann.click("Look through the trash", "Empty the trash", "Delete it for good", "Status")
    ann.sees("All is saved", "h1")


def test_what_is_moved_out_of_a_share_gets_new_keys(ann):
    put(ann, {"team/my own/pay": b"pay"}), ann.cli("cap", "read", "home:team"), put(ann, {"later": b""})
    ann.has("team/my own/pay", b"pay"), ann.has("later", b""), ann.sees("All is saved", "h1")
    kept = ann.cli("cap", "read", "home:team/my own/pay").text
    (ann.top / "team/my own").rename(ann.top / "my own"), (ann.top / "my own/pay").write_bytes(b"secret")
    wait_for(lambda: ann.cli("get", "home:my own/pay", code=None).stdout == b"secret")
    assert ann.cli("get", kept).stdout == b"pay"


def test_a_new_key_is_taken_up_with_no_restart(make_grid, computer):
    keeper = ("--dir", (grid := make_grid()).folder / "cooperative")
    ann = computer("ann", tenfold("coop", "invite", "Ann", "--quota", "1 GB", *keeper).text)
    ann.begin_syncing()
    code = tenfold("coop", "rekey", "Ann", *keeper).text
    grid.cli("publish", keeper[1] / "roster"), ann.cli("rekey", code, "--no-unshare")
    (ann.top / "letter").write_bytes(b"Dear all")
    wait_for(lambda: ann.cli("get", "home:letter", code=None).stdout == b"Dear all", PATIENCE_S)
    ann.click("Files"), ann.sees("letter", ".list")


def test_keeping_both_takes_only_a_name_that_settles_it(ann):
    put(ann, {"a (conflict from bo on x 2027-01-01 10.00.00).txt": b"second"})
    ann.click("Choose"), ann.page.get_by_label("A name for").fill("6.tmp"), ann.click("Keep both")
    ann.sees("is never synced"), ann.click("Status", "Choose", "Keep both"), ann.sees("first version had been deleted")


def test_a_deletion_that_waits_can_be_saved_before_its_folder_is_taken_off(ann):
    put(ann, files := dict.fromkeys(["films/one", "films/two", "note"], b"x")), [ann.has(*one) for one in files.items()]
    ann.sees("3 files"), ann.sees("All is saved", "h1"), pause(ann), (ann.top / "films/one").unlink()
    ann.click("Choose what this computer keeps", "Take off: films", "Save my deletions, and take it off")
    ann.click("Done, sync now"), ann.has("films", None)
    assert ann.cli("ls", "home:films").text == "two"


def test_going_back_says_that_stopping_a_share_has_erased_its_versions(ann):
    put(ann, {"team/plan": b"old"})
    then = a_moment()
    put(ann, {"team/plan": b"new"}), ann.cli("unshare", "home:team")
    assert "erased" in ann.page.goto(f"{ann.address}rewind?at=home:&when={then}").text()
