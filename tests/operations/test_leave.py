"""`tenfold server leave`, on real processes."""


def test_a_second_leaver_is_refused_when_only_nine_would_stay(make_grid):
    grid = make_grid(11)
    grid.cli("server", "leave", "--dir", grid.settings_folder(10))
    refused = grid.cli("server", "leave", "--dir", grid.settings_folder(9), code=4)
    assert b"only 9 servers would stay" in refused.stderr
