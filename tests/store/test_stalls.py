"""After a stall on the event loop, none of a server's folders is written there again for a while."""

import os
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from tenfold.store.disk import QUICK_SYNCS, FolderDisk, Stalls
from tenfold.store.store import Store


def stall_once(monkeypatch, name):
    """Returns whether each write from then on was made on the event loop."""
    on_loop, pwrite = [], os.pwrite

    def noting(*arguments):
        on_loop.append(threading.current_thread() is threading.main_thread())
        return pwrite(*arguments)

    def stalling(*arguments):
        monkeypatch.setattr(os, name, call)
        monkeypatch.setattr(os, "pwrite", noting)
        time.sleep(0.5)
        return call(*arguments)

    call = getattr(os, name)
    monkeypatch.setattr(os, name, stalling)
    return on_loop


def test_a_stall_of_one_folder_bars_the_other(tmp_path, monkeypatch):
    stalls = Stalls()
    with closing(FolderDisk(tmp_path / "a", stalls)) as one, closing(FolderDisk(tmp_path / "b", stalls)) as other:
        other.write("file", 0, b"x")
        for _ in range(QUICK_SYNCS):
            other.sync("file")
        stall_once(monkeypatch, "pwrite")
        one.write("file", 0, b"x")
        assert not other.is_quick() and not other.write_cached("file", 0, b"y")


@pytest.mark.parametrize(
    ("sync_s", "gap_s", "least", "most"),
    [(0.001, 0, 0.99, 1), (0.004, 0.03, 0.99, 1), (0.004, 0, 0.15, 0.25), (0.008, 0.03, 0, 0)],
)
def test_the_part_of_the_syncs_that_the_event_loop_makes(sync_s, gap_s, least, most, tmp_path, monkeypatch):
    clock, on_loop = [0.0], 0
    monkeypatch.setattr("tenfold.store.disk.time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(os, "fdatasync", lambda _: clock.append(clock.pop() + sync_s))
    with closing(FolderDisk(tmp_path)) as disk:
        disk.write("file", 0, b"x")
        for _ in range(1000):
            if disk.is_quick():
                on_loop += 1
                disk.sync("file")
            else:
                (thread := threading.Thread(target=disk.sync, args=["file"])).start()
                thread.join()
            clock[0] += gap_s
    assert least <= on_loop / 1000 <= most


async def test_the_trailer_of_a_frame_that_stalled_is_written_in_a_thread(tmp_path, monkeypatch):
    disk = FolderDisk(tmp_path / "data")
    store = Store.open(disk)
    try:
        on_loop = stall_once(monkeypatch, "fdatasync")
        monkeypatch.setattr(disk, "is_quick", lambda: os.fdatasync.__name__ == "stalling")
        for key in b"first", b"second":
            store.put_meta(key, b"value")
            await store.sync()
        assert on_loop and not any(on_loop)
    finally:
        await store.close()
