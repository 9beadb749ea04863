"""What files contained at midnight outlasts emptied disks and leavers, on real servers."""

import json
from datetime import UTC, datetime

from tests.live_grid import wait_for
from tests.versions.holding import days_ago


def is_refilled(grid, caps):
    states = [server["state"] for server in json.loads(grid.cli("status", "--json", code=None).stdout)["servers"]]
    return states == ["up"] * 10 and all(len(grid.holders(cap)) == 10 for cap in caps)


def test_erased_files_read_from_only_the_servers_that_got_them_by_repair_or_hand_over(make_grid, tmp_path):
    texts = b"erased before the repairs" * 999, b"erased after them" * 999
    with days_ago(2, tmp_path):
        grid = make_grid()
        caps = [grid.cli("put", "-", stdin=text).text for text in texts]
    grid.stop()
    grid.start(*range(10))
    before = datetime.fromtimestamp(datetime.now(UTC).timestamp() // 86400 * 86400 - 86400, UTC).isoformat()

    def erase(cap):
        grid.cli("put", "-", cap, stdin=b"noise")
        grid.cli("history", cap, "--forget")

    erase(caps[0])
    for indexes in (0, 1, 2), (3, 4):
        grid.kill(*indexes)
        grid.wipe(*indexes)
        grid.start(*indexes)
        wait_for(lambda: is_refilled(grid, caps), 180, 1)
    grid.add(2)
    for index in 5, 6:
        grid.cli("server", "leave", "--dir", grid.settings_folder(index))
    erase(caps[1])
    grid.kill(5, 6, 7, 8, 9)
    grid.forget()
    assert tuple(grid.cli("get", cap, "-", "--at", before).stdout for cap in caps) == texts
