"""Adding, stopping and quitting lose nothing, and Status says in few words what holds a folder up."""

import os
import shutil

import pytest
from playwright.sync_api import expect

from tenfold.errors import RefusedError
from tenfold.format.refusal import Reason
from tenfold.frontends.app.needs import needs_of
from tenfold.frontends.app.rendering import marked
from tenfold.frontends.sync.reporting.health import Health, State
from tenfold.frontends.sync.reporting.status import Hindrance, Status, with_health
from tests.app.member import PATIENCE_S, invite
from tests.app.test_true_words import add_share, choose, put
from tests.live_grid import wait_for


def names(member, place="home:"):
    return set(member.cli("ls", "-r", place).text.splitlines())


@pytest.mark.parametrize("by", ["the app", "a command"])
def test_a_folder_that_is_synced_again_after_a_stop_is_merged(ann, by):
    put(ann, {"Photos/a": b"a", "Tax/2026": b"tax", "notes": b"notes"})
    ann.sees("3 files"), ann.sees("All is saved", "h1"), ann.click("Stop syncing", "Stop syncing")
    ann.cli("rm", "-r", "--final", "home:Photos"), shutil.rmtree(ann.top / "Tax")
    if by == "the app":
        choose(ann, ann.top), ann.sees("Nothing is deleted"), ann.click("Sync it")
    else:
        ann.cli("sync", "home:", ann.top, "--once")
    ann.has("Tax/2026", b"tax"), wait_for(lambda: "Photos/a" in names(ann), PATIENCE_S), ann.has("Photos/a", b"a")


def test_a_folder_that_was_synced_with_one_alias_can_be_chosen_for_another(ann):
    put(ann, {"notes": b"notes"}), ann.has("notes", b"notes"), ann.click("Stop syncing", "Stop syncing")
    ann.cli("alias", "create", "work"), ann.click("Files", "work", "Sync to this computer")
    ann.page.get_by_role("textbox").fill(str(ann.top))
    ann.click("Start syncing", "Sync it"), ann.sees("All is saved", "h1")
    assert names(ann, "work:") == names(ann) == {"notes"}


def test_a_folder_around_a_synced_one_and_a_loop_of_links_are_refused(shared_grid, computer):
    ann = computer("ann", invite(shared_grid))
    (work := ann.user / "Documents/Work").mkdir(parents=True), (ann.user / "loop").symlink_to("loop")
    choose(ann, work), ann.sees("All is saved", "h1")
    choose(ann, work.parent), ann.sees("which is synced already", "[role=alert]")
    choose(ann, "loop"), ann.sees("leads back to itself", "[role=alert]")


def test_the_bin_is_shown_notified_opened_and_emptied(ann):
    put(ann, {"letter": b"letter", "notes": b"notes"}), ann.has("letter", b"letter"), ann.sees("All is saved", "h1")
    ann.cli("rm", "--final", "home:letter"), ann.sees("for 8 days", ".bin"), ann.sees("/letter", ".bin")
    ann.is_notified("may be the last copies"), ann.sees("All is saved", "h1"), ann.click("Open the bin")
    wait_for(lambda: [str(ann.top / ".tenfold-sync/bin")] in ann.calls("xdg-open"), PATIENCE_S)
    ann.click("Empty the bin"), ann.sees("cannot give these files back"), ann.click("Empty the bin")
    ann.sees("All is saved", "h1"), expect(ann.page.locator(".bin")).to_have_count(0)
    assert not list(ann.top.rglob("letter"))


def test_a_copy_of_the_devices_keys_is_held_back(ann):
    (ann.top / "backup").mkdir(), shutil.copy(ann.home / "keys.json", ann.top / "backup/copy.txt")
    ann.sees("“backup/copy.txt” has a computer's keys in it")
    assert "backup/copy.txt" not in names(ann)
    ann.click("Sync it all the same", "Sync it"), wait_for(lambda: "backup/copy.txt" in names(ann), PATIENCE_S)


def test_a_directory_that_is_taken_off_before_it_was_ever_synced_is_saved_first(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid)), {"films/old": b"old", "films/both": b"both", "note": b"note"})
    (ann.top / "films/2027").mkdir(parents=True)
    (ann.top / "films/2027/new").write_bytes(b"new"), (ann.top / "films/both").write_bytes(b"both")
    ann.click("Choose a folder"), ann.page.get_by_label("Let me choose first").check()
    ann.click("Start syncing", "Sync it", "Take off: films", "Take it off", "Done, sync now")
    ann.has("films", None), ann.sees("All is saved", "h1")
    assert names(ann) >= {"films/old", "films/both", "films/2027/new"}


def test_taking_a_directory_off_a_missing_disk_says_to_plug_it_in(ann):
    put(ann, {"films/old": b"old"}), ann.has("films/old", b"old")
    ann.click("Choose what this computer keeps", "Take off: films"), ann.top.rename(ann.user / "unplugged")
    ann.click("Take it off"), ann.sees("Plug its disk in", "[role=alert]")


@pytest.mark.parametrize("is_asked_first", [False, True])
def test_quitting_warns_of_a_write_that_the_folder_has_not_heard_of(ann, is_asked_first):
    """A write through a name outside the folder gives no notice."""
    (outside := ann.user / "outside").write_bytes(b"old"), (ann.top / "note").hardlink_to(outside)
    ann.sees("1 file"), ann.sees("All is saved", "h1")
    if is_asked_first:
        ann.click("Quit Tenfold"), expect(ann.page.locator("main")).not_to_contain_text("Not all")
    outside.write_bytes(b"unsaved"), ann.click("Quit" if is_asked_first else "Quit Tenfold")
    assert "Not all that is in" in ann.page.locator("main").inner_text()
    ann.click("Quit")
    assert ann.process.wait() == 0


def test_servers_that_are_down_and_a_full_quota_each_take_one_card(make_grid, computer):
    ann = computer("ann", invite(grid := make_grid(), quota="1 MB"))
    ann.begin_syncing(), grid.kill(*range(4))
    for name in "abc":
        (ann.top / name).write_bytes(b"small")
    ann.sees("“a” and 2 more are not synced yet"), ann.sees("Some of the servers are down")
    expect(ann.page.locator("#needs .bad")).to_have_count(1)
    grid.start(*range(4)), ann.sees("All is saved", "h1")
    for name in "xyz":
        (ann.top / name).write_bytes(os.urandom(2_000_000))
    ann.sees("“x” and 2 more are not synced yet"), ann.sees("There is no room")
    expect(ann.page.locator("#needs .bad")).to_have_count(1)


def test_a_full_history_takes_one_card_that_advises_no_command(tmp_path):
    """Only files from before today fill it, so a grid that has just begun cannot."""
    (
        refusal := RefusedError(cause := "the owner's history is full; see 'tenfold restore'")
    ).reason = Reason.HISTORY_FULL
    status = Status(problems=dict.fromkeys("ab", cause), hindrances=dict.fromkeys("ab", Hindrance.of(refusal)))
    (need,) = needs_of(tmp_path, with_health(status, Health(State.REFUSED, cause)))
    assert "earlier versions" in need.title and "Go back in time" in need.advice and "'tenfold " not in "".join(need)


def test_one_edit_in_a_read_only_share_is_not_called_a_refusal_of_the_whole_folder(ann, shared_grid, computer):
    put(sam := computer("sam", invite(shared_grid, "Sam")), {"team/plan": b"plan"})
    add_share(ann, sam.cli("cap", "read", "home:team").text, "team"), ann.has("team/plan", b"plan")
    (ann.top / "team/plan").write_bytes(b"mine"), ann.click("Status"), ann.sees("“team/plan” is not synced yet")
    expect(ann.page.locator("#needs .bad")).to_have_count(1)
    expect(ann.page.locator("#needs")).not_to_contain_text("cap")


@pytest.mark.parametrize(
    ("name", "then"),
    [
        ("v1.2", "v1.2 (old)"),
        ("d.tar.gz", "d (old).tar.gz"),
        (".profile", ".profile (old)"),
        ("film.3gp", "film (old).3gp"),
        ("é" * 125 + ".odt", "é" * 122 + " (old).odt"),
    ],
)
def test_a_proposed_name_keeps_its_ending_and_fits(name, then):
    assert marked(name, "old") == then


def test_a_long_name_that_is_taken_can_be_put_back(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid)), {(name := "n" * 250): b"old"})
    ann.cli("rm", f"home:{name}"), put(ann, {name: b"new"})
    ann.click("Trash", f"Put back: {name}", "Keep both"), ann.sees("is back")
    assert len(names(ann)) == 2


def test_renaming_replaces_nothing_and_takes_no_blank_name(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid)), {"draft": b"draft", "taken": b"taken"})
    for name, words in ("taken", "exists"), (" ", "more than spaces"), ("final", "is now called “final”"):
        ann.click("Files", "Rename: draft"), ann.page.get_by_label("New name").fill(name)
        ann.click("Rename"), ann.sees(words)
    assert names(ann) == {"final", "taken"} and ann.cli("get", "home:taken").stdout == b"taken"


def test_a_share_that_has_ended_is_not_listed_as_shared(shared_grid, computer):
    put(sam := computer("sam", invite(shared_grid, "Sam")), {"team/plan": b"plan"})
    add_share(ann := computer("ann", invite(shared_grid)), sam.cli("cap", "read", "home:team").text, "team")
    ann.click("Files"), ann.sees("Shared with you", ".list"), sam.cli("rm", "-r", "home:team")
    ann.click("Files"), ann.sees("No longer shared with you", ".list")


def test_a_conflict_says_which_version_this_computer_has_made(ann):
    put(ann, {"plan": b"old"}), ann.has("plan", b"old"), ann.sees("All is saved", "h1"), ann.stop()
    (ann.top / "plan").write_bytes(b"mine"), put(ann, {"plan": b"theirs"}), ann.start()
    ann.has("plan", b"theirs"), wait_for(lambda: len(names(ann)) == 2, PATIENCE_S)
    ann.click("Choose"), ann.sees("made on this computer", "#second")
