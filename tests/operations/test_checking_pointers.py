"""`check` and `repair` of a cap whose file was saved by renaming."""

from tests.live_grid import wait_for


def test_the_contents_shares_are_counted_although_the_pointer_has_more(make_grid):
    grid = make_grid()
    top = grid.cli("mkdir").text
    for name in "ledger", "draft":
        grid.cli("put", "-", f"{top}/{name}", stdin=name.encode())
    cap = grid.cli("cap", "verify", f"{top}/ledger").text
    grid.cli("mv", "-f", f"{top}/draft", f"{top}/ledger")
    grid.cli("repair", cap)
    wait_for(lambda: len(grid.holders(cap)) == 10)
    grid.kill(7, 8, 9)
    grid.cli("append", f"{top}/ledger", "-", stdin=b"!")
    grid.kill(*range(5))
    grid.start(7, 8, 9)
    assert grid.cli("check", cap, code=3).text.startswith("2 of 10 shares")
    grid.cli("repair", cap, code=3)
