"""The app asks before a folder's past or its trash reaches anyone else."""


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
