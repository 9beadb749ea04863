"""`tenfold sync --status` says "all synced" only when that is true."""

import asyncio
import json
import os
import shlex
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.reporting.health import LOST_S, SILENT_S, read_health
from tests.live_grid import TENFOLD, wait_for
from tests.live_grid import tenfold as run


def said(top):
    return run("sync", "--status", top, code=None).text


def wait_until_it_says(top, *words):
    with suppress(AssertionError):
        wait_for(lambda: all(word in said(top) for word in words), LOST_S, 0.3)
    assert all(word in (text := said(top)) for word in words), text


@contextmanager
def confined(device, preparation):
    """Runs it in namespaces of its own. Gives its folder as it sees that."""
    command = shlex.join(map(str, [*TENFOLD, "sync", device.cap, device.top, "--home", device.home]))
    with subprocess.Popen(["unshare", "-rm", "sh", "-ec", f"{preparation}; exec {command}"]) as process:
        try:
            yield Path(f"/proc/{process.pid}/root{device.top}")
        finally:
            process.kill()


def test_it_gives_the_last_contact_and_the_last_full_check(a):
    a.write({"x": b"x"})
    began = int(time.time())
    a.once()
    first = a.status()
    assert first["state"] == "synced" and began <= first["last_check_s"] <= first["last_contact_s"] <= time.time()
    a.start()
    wait_until_it_says(a.top, "all synced (running)", "last contact 2", "last full check 2")


def test_when_watches_run_out_it_says_so_and_edits_are_sent_all_the_same(a, on_grid):
    a.write(files := {f"{number}/x": b"old" for number in range(8)})
    with confined(a, "echo 3 > /proc/sys/user/max_inotify_watches") as top:
        wait_for(lambda: on_grid() == files)
        wait_until_it_says(top, "behind: ", "run out of watches")
        a.write(files := dict.fromkeys(files, b"new"))
        wait_for(lambda: on_grid() == files, 30)
        for number in range(2, 8):
            (a / f"{number}/x").unlink(), (a / str(number)).rmdir()
        wait_until_it_says(top, "2 files, all synced")


def test_with_no_watcher_at_all_it_says_so_and_scans(a, on_grid):
    with confined(a, "echo 0 > /proc/sys/user/max_inotify_instances") as top:
        wait_until_it_says(top, "behind: ", "max_user_instances")
        a.write({"x": b"x"})
        wait_for(lambda: on_grid() == {"x": b"x"}, 30)


def test_a_full_disk_is_reported_until_there_is_room(a, b):
    with confined(a, f"mount -t tmpfs -o size=2m none {a.top}") as top:
        b.write({".tenfoldignore": b"ballast"})
        b.once()
        wait_until_it_says(top, "1 file, all synced")
        with suppress(OSError), open(top / "ballast", "wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(4096))
        b.write({"x": b"x" * 100_000})
        b.once()
        wait_until_it_says(top, "behind: ", "No space left")
        (top / "ballast").unlink()
        wait_until_it_says(top, "2 files, all synced")


def test_a_process_that_has_stopped_reporting_is_not_believed(a):
    a.start()
    wait_until_it_says(a.top, "all synced (running)")
    os.kill(a.process.pid, signal.SIGSTOP)
    health = json.loads((file := a / ".tenfold-sync/health.json").read_text())
    file.write_text(json.dumps(health | {"time_s": health["time_s"] - int(SILENT_S) - 1}))
    assert "behind: the process that syncs it has stopped reporting" in said(a.top)


async def test_a_single_pass_stays_in_contact_during_a_long_upload(a, monkeypatch):
    async def slowly(steps, step):
        began = int(time.time())
        async with asyncio.timeout(LOST_S):
            while read_health(a.top, running=True).contact_s <= began + 1:
                await asyncio.sleep(0.2)
        await run_step(steps, step)

    run_step = Steps.run
    monkeypatch.setattr(Steps, "run", slowly)
    a.write({"film": b"film"})
    assert (await a.once_in_process()).state == "synced"


class TestOnAGridOfItsOwn:
    @pytest.fixture
    def live(self, make_grid):
        return make_grid()

    @pytest.mark.parametrize(("how", "servers"), [("kill", 10), ("pause", 10), ("kill", 7)])
    def test_an_idle_folder_says_within_a_minute_that_it_is_offline(self, a, b, live, how, servers):
        a.write({f"{number}": b"x" for number in range(30)})
        a.start(), b.once()
        wait_until_it_says(a.top, "30 files, all synced")
        getattr(live, how)(*range(servers))
        lost = time.time()
        b.once(code=3)
        assert b.status()["state"] == "offline"
        wait_for(lambda: a.status()["state"] == "offline", lost + LOST_S - time.time(), 0.3)
        assert (status := a.status())["last_contact_s"] <= lost + 10 and status["problems"][""] == status["cause"]
        live.start(*range(servers)) if how == "kill" else live.resume(*range(servers))
        wait_until_it_says(a.top, "30 files, all synced")

    def test_a_revoked_member_is_told_so(self, a, live):
        cooperative, a.home = live.folder / "cooperative", a.home.with_name("ed")
        code = run("coop", "invite", "ed", "--quota", "1 GB", "--dir", cooperative).text
        run("join", code, "--home", a.home)
        a.start()
        wait_until_it_says(a.top, "all synced (running)")
        run("coop", "revoke", "ed", "--dir", cooperative)
        live.cli("publish", cooperative / "roster")
        wait_until_it_says(a.top, "refused: ", "revoked")
        a.kill()
        a.once(code=4)
        assert "refused: " in said(a.top)
