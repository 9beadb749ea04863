"""The app asks before a folder's past or its trash reaches anyone else."""

from tests.app.member import invite
from tests.app.test_true_words import add_share, put


def test_each_deleted_folder_comes_back_whole_beside_the_one_that_has_its_name(ann):
    for name in "january", "february":
        ann.cli("mkdir", "home:Reports")
        ann.cli("put", "-", f"home:Reports/{name}", stdin=b"private")
        ann.cli("rm", "-r", "home:Reports")
    ann.cli("mkdir", "home:Reports")
    for name, file in ("Reports (from the trash)", "february"), ("Reports (from the trash 2)", "january"):
        ann.click("Trash")
        ann.page.wait_for_load_state("networkidle")
        ann.click("Put back: Reports", "Keep both")
        ann.sees(f"is back, as “{name}”")
        assert ann.cli("ls", f"home:{name}").text == file
    assert ann.cli("ls", "home:Reports").text == ""


def test_a_folder_that_a_file_has_left_is_shared_only_once_that_is_forgotten(ann):
    ann.cli("mkdir", "home:project")
    ann.cli("put", "-", "home:project/wages", stdin=b"private")
    ann.cli("mv", "home:project/wages", "home:")
    ann.click("Files", "Share: project")
    ann.page.get_by_label("Change, add").check()
    ann.click("Get the code")
    ann.sees("wages")
    ann.click("Forget it, and get the code")
    ann.sees("read, change and delete")
    ann.cli("cap", "write", "home:project")


def test_an_upload_into_a_share_that_its_owner_has_deleted_is_refused(shared_grid, computer):
    put(sam := computer("sam", invite(shared_grid, "Sam")), {"team/drafts/plan": b"plan"})
    add_share(ann := computer("ann", invite(shared_grid)), sam.cli("cap", "write", "home:team").text, "team")
    ann.click("Files", "team", "drafts"), ann.sees("plan", ".list"), sam.cli("rm", "-r", "home:team")
    ann.upload({"new": b"new"}), ann.sees("its owner can put it back from Trash")
    sam.cli("trash", "restore", "home:team")
    assert sam.cli("ls", "home:team/drafts").text == "plan"
