"""Which servers a member's code names."""

from tenfold.config.invitations import Invitation
from tenfold.format.deed import Role
from tests.live_grid import LiveGrid, tenfold


def test_a_code_names_the_only_servers_that_answer(tmp_path):
    with LiveGrid(tmp_path / "grid") as grid:
        grid.kill(*range(2, 10))
        (table := tmp_path / "members.csv").write_text("name\n" + "".join(f"Member {n}\n" for n in range(40)))
        rows = tenfold("coop", "invite", "--table", table, "--dir", grid.folder / "cooperative").text.splitlines()
        answering = {server.address for server in grid.servers[:2]}
    assert len(rows) == 41
    for row in rows[1:]:
        assert answering <= {address for _, address in Invitation.parse(row.split(",")[-1], Role.MEMBER).contacts}
