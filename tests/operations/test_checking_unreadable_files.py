"""`check` and `repair` report no success for a file that `get` cannot read."""

from tests.live_grid import wait_for


def test_shares_that_too_few_servers_vouch_for_do_not_pass(make_grid):
    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"text").text
    wait_for(lambda: grid.cli("check", cap).text.startswith("10 of 10"))
    grid.kill(*range(10))
    grid.command("start", *range(6))
    wait_for(lambda: grid.cli("check", cap, code=None).text.startswith("6 of 10"))
    grid.cli("get", cap, code=3)
    for verb in "check", "repair":
        assert "it cannot be read" in grid.cli(verb, cap, code=3).text
    grid.command("start", 6)
    wait_for(lambda: grid.cli("check", cap, code=None).returncode == 0)
    assert grid.cli("get", cap).text == "text"
