"""Files of earlier releases take insertions at once. Their salts hide no checksums."""

import tenfold
from tenfold.format.sections import Tag
from tests.live_grid import LiveGrid


def test_insertions_and_removals(frozen):
    with LiveGrid(frozen.folder) as servers:
        with tenfold.connect_blocking(servers.home) as grid:
            file = grid.open("home:sparse")
            content = file.read()
            file.splice(100, 7, b"an insertion")
            content = content[:100] + b"an insertion" + content[107:]
            assert file.read() == content and file.twin.latest.header.section(Tag.EXTENTS)
            file.replace(content := content[:200] + content[250:])
            grid.open("home:ledger").splice(0, 0, b"top\n")
        assert servers.cli("get", "home:sparse").stdout == content
        assert servers.cli("get", "home:ledger").text.startswith("top\nseeds 12")
