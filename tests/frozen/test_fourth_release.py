"""What 0.4.0 was the first to store: a trash, and the counts of edits that may be repeated."""

import pytest

import tenfold
from tests.frozen.archive import LATER
from tests.live_grid import LiveGrid

pytestmark = pytest.mark.parametrize("frozen", LATER[2:], indirect=True, ids=[archive.name for archive in LATER[2:]])


def test_an_edit_is_still_not_repeated(frozen):
    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        till = grid.open("bin:till")
        assert till.append(b"+1", once="till:1").repeated
        till.append(b"+2", once="till:2")
        assert till.read() == b"bin:till+1+2"


def test_what_was_removed_is_restored(frozen, monkeypatch):
    monkeypatch.setattr("tenfold.client.directory.trash.expiring.KEPT_S", 1 << 40)  # However old the archive is by now.
    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        grid.path(place := "bin:tree/inner/leaf").restore()
        assert grid.open(place).read() == place.encode()
