"""A folder that is moved into a shared one must not bring the keys of what has left it."""


def test_a_folder_that_a_file_has_left_does_not_enter_a_share_with_its_history(a, root):
    a.write({"project/wages": b"private", "project/plan": b"plan", "team/f": b"f"})
    a.once()
    (root / "team").cap()
    (a / "project/wages").rename(a / "wages")
    a.once()
    (a / "project").rename(a / "team/project")
    assert "--forget-moved" in a.once(code=4)
    assert not (root / "team/project").find()
    (root / "project").forget_history(moved=True)
    a.once()
    assert (root / "team/project/plan").open().read() == b"plan"
