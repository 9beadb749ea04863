"""Data folders from before their owners were noted are not taken by whoever opens them first."""

import pytest

from tests.frozen.archive import LATER
from tests.live_grid import LiveGrid


@pytest.mark.parametrize("frozen", LATER[2:3], indirect=True, ids=["0.4.0"])
def test_servers_start_on_their_own_disks_after_starts_on_each_others(frozen):
    one, other, aside = (frozen.folder / "data" / name for name in ("1", "2", "aside"))

    def swap():
        one.rename(aside)
        other.rename(one)
        aside.rename(other)

    swap()
    with LiveGrid(frozen.folder) as servers:
        servers.command("down")
        servers.command("up")
        servers.command("down")
        swap()
        servers.command("up")
        assert servers.cli("get", frozen.revived).text == "revived"
