"""An invitation counts as used even if too few servers were up to confirm that."""

from tests.live_grid import tenfold


def test_a_second_join_is_refused(make_grid, tmp_path):
    grid = make_grid()
    code = tenfold("coop", "invite", "robin", "--dir", grid.folder / "cooperative").text
    grid.pause(*range(4))
    tenfold("join", code, "--home", tmp_path / "desktop")
    grid.resume(*range(4))
    assert b"has been used" in tenfold("join", code, "--home", tmp_path / "laptop", code=4).stderr
