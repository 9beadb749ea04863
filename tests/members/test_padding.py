"""A file's padding is not sent."""

import os

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.statements import Header
from tests.live_grid import wait_for


def test_a_short_file_sends_less_than_its_records(grid, sending):
    def sends_less():
        with sending() as sent:
            grid.create(bytes(100))
        return 0 < sent.bytes < 10 * RECORD_BYTES

    wait_for(sends_less)  # Not before the servers have said which protocol they speak.


def test_a_short_file_is_recognised_and_can_grow_and_shrink(grid, cli, second_device):
    file = grid.create(data := os.urandom(100))
    root = Header.parse(file.stat().header).root
    cli("put", "-", file.cap, "--home", second_device, stdin=data)
    assert Header.parse(file.stat().header).root == root
    for size in 3000, 9000, 50:
        file.truncate(size), file.append(b"end")
        data = data[:size].ljust(size, b"\0") + b"end"
        assert cli("get", file.cap, "--home", second_device).stdout == data
