"""A directory that is moved into a shared one must not bring the keys of what has left it."""

import subprocess


def test_a_directory_that_a_file_has_left_is_copied_into_a_share(here, root):
    project, _ = [(root / name).mkdir() for name in ("project", "team")]
    for name in "wages", "plan":
        (root / "project" / name).create(name.encode())
    (root / "project/wages").rename(root / "wages")
    (root / "team").cap()
    subprocess.run(["mv", here / "project", here / "team"], check=True)
    assert (root / "team/project").entry().cap != project and (here / "team/project/plan").read_text() == "plan"
