"""A volunteer's monthly limit on traffic: it is planned for, it is kept, and reaching it loses nothing."""

import asyncio
import bisect
import json
import os
import random
import re
import time
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from tenfold.config.settings import SMALLEST_TRAFFIC_BYTES, parse_settings
from tenfold.errors import BadInputError
from tenfold.net.meter import Meter, meter
from tenfold.server.limits.allowance import IDLE_BYTES_S, Month, Used, next_midnight_s, plan
from tenfold.server.limits.traffic import TRAFFIC_FILE, TrafficAccount
from tests.live_grid import tenfold, wait_for

GB = 10**9


def at(*date):
    return datetime(*date, tzinfo=UTC).timestamp()


def settings(lines):
    return parse_settings(f"data = d\nlisten = 127.0.0.1:1\n{lines}", Path("server.conf"))


@pytest.mark.parametrize("text", ["500 GB", "0.5 TB/month", "500 GB a month"])
def test_a_limit_is_read_as_people_write_it(text):
    assert settings(f"traffic = {text}").traffic_bytes == 500 * GB


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("traffic = 99 GB", "needs 100 GB a month"),
        ("traffic = 500", "needs 100 GB a month"),
        ("traffic = 10 Mbit/s", "not a size"),
        ("renewal = 31", "from 1 to 28"),
        ("renewal = first", "from 1 to 28"),
    ],
)
def test_a_limit_that_no_server_could_keep_is_refused(line, complaint):
    with pytest.raises(BadInputError, match=complaint):
        settings(line)


def in_vain_bytes_s(small_bytes_s):
    """What a resting server is sent. The planner has the same estimate: see `journal/monthly-traffic.md`."""
    return 2000 + small_bytes_s / 4


def live_a_month(limit_bytes, small_bytes_s, bulk_bytes_s=lambda day: 0):
    """Returns what was used, the minutes for which the server was slowed, and those for which it rested, by day."""
    month, slowed, rested = Month.around(at(2027, 1, 9), 1), 0, Counter()
    account = TrafficAccount(Path("nowhere"), settings(f"traffic = {int(limit_bytes)}"), lambda: now_s)
    with mock.patch.object(Meter, "take", lambda _: moved.pop() if moved else (0, 0)):
        moved = []
        for now_s in range(month.start_s, month.end_s, 60):
            day, planned = (now_s - month.start_s) / 86400, account.plan()
            if planned.is_spent:
                rested[int(day)] += 1
                moved.append((in_vain_bytes_s(small_bytes_s(day)) * 60, 0))
                continue
            bulk = min(wanted := bulk_bytes_s(day), 2 * (planned.bulk_bytes_s or wanted))
            slowed += bulk < wanted
            account._used.running_s += 60
            moved.append((small_bytes_s(day) * 60, bulk * 60))
        return account.figures().used_bytes, slowed, rested


@pytest.mark.parametrize(
    ("limit_bytes", "small_bytes_s"),
    [
        (1000 * GB, lambda day: 100_000),
        (1000 * GB, lambda day: 100_000 if day < 30 else 180_000),
        (SMALLEST_TRAFFIC_BYTES, lambda day: IDLE_BYTES_S),
        (340 * GB, lambda day: 100_000),
    ],
    ids=["steady", "a busy last day", "the smallest limit", "little to spare"],
)
def test_endless_repair_is_slowed_so_that_the_server_lasts_the_month(limit_bytes, small_bytes_s):
    used_bytes, _, rested = live_a_month(limit_bytes, small_bytes_s, lambda day: 10**7)
    assert 0.98 * limit_bytes - small_bytes_s(0) * 86400 < used_bytes < limit_bytes and not rested


def test_bursts_that_fit_the_limit_are_not_slowed():
    assert live_a_month(1000 * GB, lambda day: 100_000, lambda day: 1_500_000 * (day % 7 < 1))[1:] == (0, {})


def test_a_busy_hour_on_the_first_day_puts_no_server_to_rest():
    assert not live_a_month(100 * GB, lambda day: 3_500_000 if day < 1 / 24 else IDLE_BYTES_S)[2]


@pytest.mark.parametrize("excess", [1.1, 1.5, 2])
def test_servers_whose_limit_is_too_low_run_for_hours_every_day(excess):
    used_bytes, _, rested = live_a_month(500 * GB, lambda day: excess * 500 * GB / (31 * 86400))
    assert used_bytes <= 500 * GB and 0 < max(rested.values()) <= 22 * 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot both keep its limit and answer everybody")
def test_a_server_whose_limit_is_too_low_takes_saves_all_day():
    assert not live_a_month(500 * GB, lambda day: 1.5 * 500 * GB / (31 * 86400))[2]


@pytest.mark.parametrize("seed", range(8))
def test_a_server_keeps_its_limit_unless_calls_in_vain_would_take_most_of_it(seed):
    draw = random.Random(seed)
    limit_bytes, days = 100 * GB * 30 ** draw.random(), [10 ** draw.uniform(2, 7) for _ in range(31)]
    small_bytes_s = (seed + 1) / 4 * limit_bytes / (31 * 86400)
    assert live_a_month(limit_bytes, lambda day: small_bytes_s, lambda day: days[int(day)])[0] <= limit_bytes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="calls to a resting server pass its limit")
@pytest.mark.parametrize(("limit_gb", "excess"), [(100, 3), (3000, 4), (500, 10), (100, 90), (3000, 90)])
def test_no_demand_takes_a_server_over_its_limit(limit_gb, excess):
    """Until none does, it may add about a quarter of its limit to what it would be sent if it never ran."""
    limit_bytes, month_s = limit_gb * GB, 31 * 86400
    used_bytes, *_ = live_a_month(limit_bytes, lambda day: excess * limit_bytes / month_s, lambda day: 10**7)
    assert used_bytes < in_vain_bytes_s(excess * limit_bytes / month_s) * month_s + 0.27 * limit_bytes
    if used_bytes > limit_bytes:
        pytest.fail(f"used {used_bytes / limit_bytes:.2f} times the limit")


async def test_the_count_outlasts_restarts_and_wrong_clocks_and_ends_on_the_day_of_renewal(tmp_path):
    def account():
        return TrafficAccount(tmp_path, settings("traffic = 100 GB\nrenewal = 15"), lambda: now_s)

    now_s, first = at(2026, 12, 20), account()
    meter.stream_bytes += 100 * GB
    await first.keep()
    now_s, second = at(1970, 1, 1), account()
    assert second.figures().used_bytes > 100 * GB
    now_s = at(2027, 1, 14, 23, 59)
    assert second.plan().is_spent and second.figures().renews_s == at(2027, 1, 15)
    now_s = at(2027, 1, 15)
    await second.keep()  # The month may end while the server shuts down.
    await asyncio.wait_for(second.until_renewed(), 60)
    assert not second.plan().is_spent and account().figures().used_bytes < GB


def own_status(grid, index, *options, **more):
    return tenfold("server", "status", "--dir", grid.settings_folder(index), *options, **more)


def traffic_of(grid, index):
    return json.loads(own_status(grid, index, "--json").stdout)["traffic"]


def limit(grid, index, text, spare_bytes=None):
    """Of a stopped server."""
    folder = grid.settings_folder(index)
    others = re.sub("(?m)^(traffic|renewal) =.*", "", (folder / "server.conf").read_text())
    day = (datetime.now(UTC).day + 13) % 28 + 1
    (folder / "server.conf").write_text(f"{others}\ntraffic = {text}\nrenewal = {day}\n")
    if spare_bytes:
        month = Month.around(now_s := time.time(), day)
        spent_bytes = bisect.bisect(
            range(100 * GB), False, key=lambda size: plan(100 * GB, Used(stream_bytes=size), month, now_s).is_spent
        )
        used = Used(now_s, stream_bytes=spent_bytes - spare_bytes)
        (folder / TRAFFIC_FILE).write_bytes(msgspec.json.encode(used))


@pytest.fixture
def within_one_day():
    wait_for(lambda: next_midnight_s(time.time()) - time.time() > 300, 400)


def test_a_server_counts_what_it_moves_and_slows_down_when_it_is_ahead(make_grid):
    grid = make_grid()
    before = traffic_of(grid, 0)["used_bytes"]
    grid.cli("put", "-", stdin=os.urandom(30_000_000))
    wait_for(lambda: traffic_of(grid, 0)["used_bytes"] - before > 10_000_000)
    grid.kill(0)
    limit(grid, 0, "100 GB", GB)
    grid.start(0)
    text = own_status(grid, 0).text
    assert re.search(r"Traffic +[78]\d.* GB of 100 GB used in the month until .*needs at least", text)
    assert "slowed to 10 kB/s" in text
    began_at, before = time.monotonic(), traffic_of(grid, 0)["used_bytes"]
    grid.cli("put", "-", stdin=os.urandom(30_000_000))
    assert traffic_of(grid, 0)["used_bytes"] - before < 3_000_000 + 30_000 * (time.monotonic() - began_at)


def test_servers_that_reach_their_limit_under_load_rest_and_lose_nothing(within_one_day, make_grid):
    def append_until_saves_stop():
        code = grid.cli("append", cap, "-", stdin=(line := os.urandom(30_000)), code=None).returncode
        assert code in (0, 3, 5)
        confirmed.extend([line] * (code == 0))
        return sum("resting" in grid.log(index) for index in range(7)) > 3

    grid, confirmed = make_grid(), []
    cap = grid.cli("put", "-", stdin=(first := os.urandom(2_000_000))).text
    grid.stop()
    for index in range(7):
        limit(grid, index, "100 GB", 400_000)
    grid.start(*range(10))
    wait_for(append_until_saves_stop, 600)
    resting = [index for index in range(7) if "resting" in grid.log(index)]
    assert grid.cli("append", cap, "-", stdin=b"never", code=None).returncode in (3, 5)
    wait_for(lambda: re.search(f"server-{resting[0]} +down, out of traffic", grid.cli("status", code=3).text))
    assert "today's traffic is used up on server-" in grid.cli("doctor", code=1).text
    assert re.search("State +resting", own_status(grid, resting[0], code=3).text)
    assert b"raise 'traffic'" in tenfold("server", "leave", "--dir", grid.settings_folder(resting[0]), code=3).stderr

    grid.kill(*range(7))
    for index in range(7):
        limit(grid, index, "1 TB")
    grid.start(*range(7))
    assert json.loads(own_status(grid, 0, "--json", "--wait").stdout)["traffic"]["used_bytes"] > 75 * GB
    grid.forget()
    assert (content := grid.cli("get", cap).stdout).startswith(first)
    assert [content.count(line) for line in confirmed] == [1] * len(confirmed)
    wait_for(lambda: len(grid.holders(cap)) == 10)


def test_joining_with_less_bandwidth_than_a_grid_needs_is_refused(tmp_path):
    result = tenfold("server", "join", "-", "--data", "d", "--dir", "s", "--bandwidth", "50 kB/s", code=2, cwd=tmp_path)
    assert b"needs at least 1 Mbit/s" in result.stderr and not any(tmp_path.iterdir())


def test_limits_that_are_too_low_show_to_the_volunteer_and_the_keeper(make_grid):
    grid = make_grid()
    grid.kill(0)
    limit(grid, 0, "1 TB\nbandwidth = 2 Mbit/s")
    used = Used(time.time(), 86400, datagram_bytes=450_000 * 86400)
    (grid.settings_folder(0) / TRAFFIC_FILE).write_bytes(msgspec.json.encode(used))
    grid.start(0)
    assert re.search(r"needs at least [34]\d\d\S* kB/s.*raise 'bandwidth'", own_status(grid, 0, "--wait").text)
    assert "Traffic will run out on server-0" in grid.cli("status").text


@pytest.mark.parametrize("wrong_days", [-400, 40])
async def test_a_long_run_with_a_wrong_date_does_not_erase_the_count(tmp_path, monkeypatch, wrong_days):
    async def used_after_a_run(now_s):
        await (account := TrafficAccount(tmp_path, settings("traffic = 100 GB"), lambda: now_s)).keep()
        return account.figures().used_bytes // GB

    monkeypatch.setattr("tenfold.server.limits.traffic._KEEP_S", -1)
    meter.take()
    meter.stream_bytes += 50 * GB
    await used_after_a_run(at(2026, 12, 20))
    await used_after_a_run(at(2026, 12, 20) + wrong_days * 86400)
    assert await used_after_a_run(at(2026, 12, 21)) >= 50
    assert await used_after_a_run(at(2027, 1, 1)) == 0
    await used_after_a_run(at(2026, 12, 21) + wrong_days * 86400)
    assert await used_after_a_run(at(2027, 1, 2)) == 0
