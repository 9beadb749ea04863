"""What 0.2.0 was the first to store: counted names, a device's database, and a member's new key."""

from contextlib import closing

import pytest

import tenfold
from tenfold.client.cache.device import DeviceCache
from tenfold.format.caps import parse_cap
from tests.frozen.archive import LATER
from tests.live_grid import LiveGrid

pytestmark = pytest.mark.parametrize("frozen", LATER, indirect=True, ids=[archive.name for archive in LATER])


def test_a_hard_link_keeps_its_file_until_the_last_name_goes(frozen):
    first, second = frozen.linked
    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        cap = grid.path(first).cap()
        servers.cli("rm", "--final", first)
        assert grid.open(second).read() == b"two names"
        servers.cli("rm", "--final", second)
        with pytest.raises(tenfold.NotFoundError, match="deleted"):
            grid.open(cap).read()


def test_a_name_keeps_its_spelling(frozen):
    with LiveGrid(frozen.folder) as servers:
        assert servers.cli("ls", "names:").text.splitlines() == [
            frozen.decomposed.removeprefix("names:"),
            "first",
            "inner",
        ]
        assert servers.cli("get", "names:caf\u00e9").text == "moved"


def test_a_replaced_key_stays_shut_out(frozen, tmp_path):
    thief, roster = ("--home", tmp_path / "thief"), ("--roster", frozen.folder / "cooperative" / "roster")
    with LiveGrid(frozen.folder) as servers:
        servers.cli("join", frozen.stolen_code, *thief, *roster)
        assert b"tenfold rekey" in servers.cli("get", "home:ledger", *thief, code=4).stderr
        assert servers.cli("get", "home:ledger").text == "seeds 12\ntwine 3"


def test_the_device_remembers_its_last_save_and_the_chunk(frozen):
    ledger = frozen.files["home:ledger"]
    cap = parse_cap(ledger["caps"][1])
    with closing(DeviceCache(frozen.folder / "home")) as cache:
        assert cache.floors.get(cap.index).id.hex() == ledger["version"]
        assert cache.contents(cap.index, cap.read_key).ask_for((0, 1))[1].hex() == ledger["version"]
