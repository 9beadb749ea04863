"""A folder that is moved into a shared one must not bring the keys of what has left it."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a synced folder's moves are not checked")
def test_a_folder_that_a_file_has_left_does_not_enter_a_share_with_its_history(a, root):
    a.write({"project/wages": b"private", "project/plan": b"plan", "team/f": b"f"})
    a.once()
    (root / "team").cap()
    (a / "project/wages").rename(a / "wages")
    a.once()
    cap = (root / "project").entry().cap
    (a / "project").rename(a / "team/project")
    a.once()
    assert (root / "team/project").entry().cap != cap
