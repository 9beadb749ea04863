"""Pausing, limits, progress, and transfers that cannot fit."""

import os
import shutil
from types import SimpleNamespace

import pytest

from tenfold import Kind
from tenfold.client.read.snapshot import Snapshot
from tenfold.config.device import load_device
from tenfold.errors import RefusedError
from tenfold.format.refusal import Reason
from tenfold.frontends.sync.acting import room, workers
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.reporting.progress import Meter
from tenfold.frontends.sync.trees import Local
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for


def adding(path, size):
    return Step(Do.ADD_REMOTE, path, Local(Kind.FILE, size=size))


def test_a_pause_outlasts_a_restart_and_nothing_is_missed(a, root, on_grid):
    a.write({"x": b"x"}), a.start(), a.wait_until_synced(1)
    run("sync", "--pause", a.top), wait_for(lambda: a.status()["state"] == "paused")
    a.write({"mine": b"mine"}), (root / "theirs").put(b"theirs"), a.kill()
    assert "--resume" in a.once(code=1)
    a.start(), wait_for(lambda: a.said.count("--resume") == 2)
    assert "mine" not in on_grid() and "theirs" not in a.files()
    run("sync", "--resume", a.top), a.wait_until_synced(3)
    assert a.files() == on_grid()


def test_a_limited_upload_shows_its_bytes_and_time_left_and_the_limit_can_be_lifted(a, on_grid):
    a.write(files := {"film": os.urandom(12_000_000)}), a.start("--limit", "200 kB/s")
    wait_for(lambda: a.status().get("progress", {}).get("send_bytes"))
    assert b"MB to send" in run("sync", "--status", a.top).stdout and not on_grid()
    run("sync", a.cap, a.top, "--limit", "none", "--home", a.home), a.wait_until_synced(1)
    assert on_grid() == files and not a.status()["progress"]["files"]


def test_the_time_left_follows_from_the_pace_and_the_sizes_so_far():
    meter, sending = Meter(), adding("film", 100_000_000)
    meter.expect([sending, *(Step(Do.FETCH, name) for name in "abc")], [])
    assert str(meter.read(0, 0)) == "4 files, 100 MB to send"
    meter.note_sent(sending, 1, 10), meter.note_fetched("a", 0, 10_000_000), meter.note_ended("a", has_failed=False)
    meter.expect([sending, *(Step(Do.FETCH, name) for name in "bc")], [sending])
    assert str(meter.read(10, 1200)) == "3 files, 90 MB to send, about 20 MB to fetch, 55 s left, 1,200 to check"


async def test_a_file_that_the_disk_cannot_hold_is_not_downloaded(a, root, monkeypatch):
    (root / "film").put(bytes(600_000)), (root / "note").put(b"note")
    streamed, stream = [], Snapshot.stream
    monkeypatch.setattr(Snapshot, "stream", lambda self, *span: streamed.append(self.size) or stream(self, *span))
    monkeypatch.setattr(shutil, "disk_usage", lambda place: SimpleNamespace(total=10**9, free=1_000_000))
    assert "it takes 600 kB" in (await a.once_in_process()).problems["film"]
    assert a.files() == {"note": b"note"} and 600_000 not in streamed


@pytest.mark.parametrize("then", ["more is free", "half an hour"])
async def test_what_the_quota_has_refused_is_not_sent_again_until_there_may_be_room(monkeypatch, then):
    async def free_bytes():
        return state.free

    async def attempt(step):
        async with quota.spending(step):
            sent.append(step.path)
            if step.local:
                (refusal := RefusedError("over quota")).short_bytes, refusal.owner = 1, b"sam"
                raise refusal

    state, sent = SimpleNamespace(now=0, free=1000), []
    monkeypatch.setattr(room, "system", SimpleNamespace(now=lambda: state.now))
    peers = SimpleNamespace(identity=SimpleNamespace(admission=SimpleNamespace(key=b"sam")))
    quota = room.Quota(SimpleNamespace(peers=peers, free_bytes=free_bytes))
    for state.now in range(0, 1200, 120):
        for step in adding("small", 10**6), adding("large", 10**7):
            with pytest.raises(RefusedError, match="over quota"):
                await attempt(step)
    assert sent == ["small"]
    state.now += 1800 if then == "half an hour" else 120
    state.free += then == "more is free"
    with pytest.raises(RefusedError):
        await attempt(adding("large", 10**7))
    assert sent[-1] == "large"


@pytest.mark.parametrize("reason", [Reason.OVER_QUOTA, Reason.HISTORY_FULL])
@pytest.mark.parametrize("room_at_s", range(1000, 1120, 7))
async def test_a_refused_step_is_done_within_a_minute_of_there_being_room(monkeypatch, reason, room_at_s):
    async def free_bytes():
        return 10**7 * (state.now >= room_at_s)

    async def run(step):
        async with quota.spending(step):
            if state.now < room_at_s:
                (refusal := RefusedError("no room")).reason, refusal.owner = reason, b"sam"
                refusal.short_bytes = reason == Reason.OVER_QUOTA
                raise refusal
        done.append(step)

    state, done, steps = SimpleNamespace(now=0), [], [adding("early", 10**6), adding("late", 10**6)]
    for module in room, workers:
        monkeypatch.setattr(module, "system", SimpleNamespace(now=lambda: state.now))
    peers = SimpleNamespace(identity=SimpleNamespace(admission=SimpleNamespace(key=b"sam")))
    quota, crew = room.Quota(SimpleNamespace(peers=peers, free_bytes=free_bytes)), workers.Workers(run, id, set())
    for state.now in range(room_at_s + 60):
        crew.give([step for step in steps[: 1 + (state.now > 10)] if step not in done])
        await crew._drain(crew._queues["new"])
    assert {*done} == {*steps}


def test_a_file_managers_litter_does_not_keep_a_deleted_directory(a, root):
    a.write({"old/x": b"x", "old/deep/.DS_Store": b"", "old/Thumbs.db": b"", "other": b""}), a.once()
    (root / "old").remove(recursive=True), a.once()
    assert not (a / "old").exists()


def test_a_conflict_copy_names_the_member(a, root):
    a.write({"plan": b"mine"}), (root / "plan").put(b"theirs"), a.once()
    member = load_device(a.home).identity.name
    assert member and f"from {member} on" in a.status()["conflicts"][0]
