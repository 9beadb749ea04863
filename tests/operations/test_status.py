"""What `tenfold status` and the alert rules tell the keeper."""

import http.client
import json
import re
import shutil
import subprocess
import time
from collections import Counter
from contextlib import closing
from datetime import UTC, datetime, timedelta
from importlib.metadata import version
from pathlib import Path

import pytest
from msgspec.structs import replace
from prometheus_client import generate_latest

from tenfold.admin.metrics import GridCollector
from tenfold.admin.overview import Overview
from tenfold.grid import ports
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Complaint, Conduct, Status, Traffic
from tests.live_grid import tenfold, wait_for
from tests.operations.page import HOSTILE_NAME, status_page

RULES = Path(__file__).parents[2] / "docs" / "alerts.yml"


def status(grid):
    return json.loads(grid.cli("status", "--json").stdout)


def test_status_gives_release_contact_and_a_time_of_loss_that_outlasts_restarts(make_grid):
    grid = make_grid()
    cooperative = grid.folder / "cooperative"
    tenfold("coop", "change", "server-3", "--contact", "Zoë <zoe@example.org>", "--dir", cooperative)
    grid.cli("publish", cooperative / "roster")
    assert {(one["release"], one["down_since"]) for one in status(grid)["servers"]} == {(version("tenfold"), None)}
    grid.kill(3)
    killed_at = datetime.now(UTC)
    wait_for(lambda: status(grid)["servers"][3]["down_since"])
    grid.stop()
    grid.start(*(n for n in range(10) if n != 3))
    since = datetime.fromisoformat(status(grid)["servers"][3]["down_since"])
    assert abs(since - killed_at) < timedelta(seconds=6)
    assert re.search(r"server-3 +down since 20.* Zoë <zoe@example.org>\n", grid.cli("status").text)
    own = json.loads(tenfold("server", "status", "--json", "--dir", grid.settings_folder(0)).stdout)
    assert (own["name"], own["release"]) == ("server-0", version("tenfold"))
    grid.start(3)
    assert status(grid)["servers"][3]["down_since"] is None


def test_status_counts_as_check_does_from_the_moment_that_servers_die(make_grid, tmp_path):
    def counts():
        by_status = Counter(dict(enumerate(status(grid)["files_by_shares"])))
        files = json.loads(grid.cli("check", "-r", top, "--json").stdout)["files"]
        return +by_status, Counter(file["shares"] for file in files)

    grid = make_grid(14)
    (tree := tmp_path / "tree").mkdir()
    for number in range(60):
        (tree / str(number)).write_text("text")
    top = grid.cli("mkdir").text
    grid.cli("cp", "-r", tree, f"{top}/tree")
    wait_for(lambda: counts() == ({10: 62}, {10: 62}))
    grid.kill(0, 1, 2)
    by_status, by_check = counts()
    assert by_status == by_check != {10: 62}


def test_check_tells_of_earlier_versions(make_grid):
    def earlier():
        return json.loads(grid.cli("check", verify_cap, "--json").stdout).get("earlier")

    grid = make_grid()
    cap = grid.cli("put", "-", stdin=b"first").text
    verify_cap = grid.cli("cap", "verify", cap).text
    assert earlier() is None
    for text in b"second", b"third":
        wait_for(lambda: json.loads(grid.cli("check", cap, "--json").stdout)["shares"] == 10)
        grid.cli("put", "-", cap, stdin=text)
    wait_for(lambda: earlier() == {"versions": 2, "shares": 10})
    grid.kill(0, 1)
    assert grid.cli("check", cap).text == "8 of 10 shares; servers list 2 earlier versions, with at least 8 shares"


def series_of(metrics):
    """As if the figures stayed the same, and were taken afresh every minute."""
    series = dict(line.rsplit(" ", 1) for line in metrics.decode().splitlines() if not line.startswith("#"))
    series = {name: f"{float(value):f}" for name, value in series.items()}
    return series | {"tenfold_grid_asked_timestamp_seconds": "0+60"}


def made_up_grid(*changes):
    """Of twelve servers, the first ones differ in these ways from a healthy one. None is one that is down."""
    well = Status(True, False, 1, 99, 0, 10**9, 0, 1, 9, [0] * 11, 0, 0, 0, 0, 0, traffic=Traffic(5, 0, 10))
    told = [change and replace(well, **change) for change in changes] + [well] * (12 - len(changes))
    statuses = {ServerEntry(bytes([n]) * 32, "a:1", 10**9, "", f"s{n}"): one for n, one in enumerate(told)}
    return series_of(generate_latest(GridCollector(Overview.of(1, list(statuses.items())), statuses, 0)))


def scrape(url):
    with closing(http.client.HTTPConnection(url.netloc)) as connection:
        connection.request("GET", f"{url.path}metrics")
        return connection.getresponse().read()


def test_servers_that_are_seldom_awake_are_named_by_status_doctor_and_an_alert(make_grid, tmp_path):
    def says(command, pattern, code):
        result = grid.cli(command, code=None)
        if found := re.search(pattern, result.text):
            assert result.returncode == code
        return found

    def named_everywhere():
        """A name lapses once the server has been prompt for long enough, so the pauses go on until all agree."""
        grid.pause(0, 1, 2, 3)
        time.sleep(6)
        grid.resume(0, 1, 2, 3)
        time.sleep(0.3)
        series = series_of(scrape(url))
        missed = {name: series[name] for name in series if re.search('missed_ratio.*"server-[0-3]"', name)}
        return (
            sum(float(value) > 0 for value in missed.values()) == 4
            and says(
                "status", r"(?s)\n\d+ servers often away or late\..*server-3 was away or late \d+% of the time, say", 0
            )
            and says("doctor", "PROBLEM +fellow holders often find .*server-3 .* away or late", 1)
            and missed
        )

    grid = make_grid(12)
    with status_page(grid) as url:
        assert_firing(tmp_path, wait_for(named_everywhere, 600), {"ServerUnreliable": 4})


def test_one_address_has_the_metrics_of_the_whole_grid(make_grid, tmp_path):
    grid = make_grid()
    grid.cli("put", "-", stdin=b"text")
    cooperative = grid.folder / "cooperative"
    with status_page(grid) as url:
        wait_for(lambda: b'tenfold_files{shares="10"} 1.0' in scrape(url))
        address = f"127.0.0.1:{ports.reserve_new(grid.folder, 1)[0]}"
        tenfold("coop", "admit", HOSTILE_NAME, "--address", address, "--disk", "1 TB", "--dir", cooperative)
        grid.cli("publish", cooperative / "roster")
        wait_for(lambda: Counter(re.findall(rb"^tenfold_server_up.* (.)\.0", scrape(url), re.M)) == {b"0": 1, b"1": 10})
        metrics = scrape(url)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
    series = series_of(metrics)
    assert sum(name.startswith("tenfold_used_bytes{") for name in series) == 10
    assert_firing(tmp_path, {name: series[name] for name in series if "_server_" in name}, {"ServerDown": 1})


def test_alert_rules_name_only_metrics_that_exist():
    names = {name.partition("{")[0] for name in made_up_grid()}
    assert set() < set(re.findall(r"tenfold_\w+", RULES.read_text())) <= names


def complaining(fault):
    return {"complaints": (Complaint(bytes([11]) * 32, fault, Conduct(100, 60, 0, 5, 9, 1)),)}


@pytest.mark.parametrize(
    ("changes", "alerts"),
    [
        ([], {}),
        ([complaining("proofs")] * 3, {}),
        ([complaining("proofs")] * 4, {"FailedAudits": 1}),
        ([complaining("answers")] * 4, {"ServerUnreliable": 1}),
        ([{"traffic": Traffic(5, 9, 10)}, {"traffic": Traffic(5, 11, 10)}], {"TrafficWillRunOut": 1}),
        ([{"roster": 10**9}] * 3, {}),
        ([{"lacks_quotas": True}], {"QuotasNotSpreading": 1}),
        ([None] * 2, {"ServerDown": 2}),
        ([None] * 6, {"ServerDown": 6, "GridUnavailable": 1}),
        ([None] * 12, {"GridUnavailable": 1}),
        ([{"files_by_shares": [0] * 5 + [1] + [0] * 5}], {"FilesInDanger": 1}),
        ([{"unrecoverable": ((0, 1),)}] * 4, {"FilesUnreadable": 1, "GridUnavailable": 1}),
        ([{"failing_disk": True}, {"unreachable": True}], {"DiskFailing": 1, "PortClosed": 1}),
        ([{"used_bytes": 76 * 10**7}, {"roster": 0}], {"DiskNearlyFull": 1, "RosterNotSpreading": 1}),
        ([{"repairs_waiting": 1}, {"ready": False}], {"RepairStuck": 1, "ServerNotCatchingUp": 1}),
    ],
)
def test_the_grids_metrics_raise_these_alerts_and_no_others(tmp_path, changes, alerts):
    assert_firing(tmp_path, made_up_grid(*changes), alerts)


def test_a_server_that_four_find_unreliable_is_the_least_kind_of_trouble():
    grids = [made_up_grid(*[complaining("answers")] * count) for count in (3, 4)]
    assert [float(series["tenfold_grid_trouble"]) for series in grids] == [0, 1]


@pytest.mark.parametrize(
    ("alert", "series", "bad"),
    [
        ("FilesUnreadable", 'tenfold_files{shares="2"}', "1"),
        ("FilesInDanger", 'tenfold_files{shares="6"}', "1"),
        ("DisksLost", "tenfold_bereft_groups", "1"),
        ("DisksLost", "tenfold_old_files", "1"),
        ("RosterNotSpreading", 'tenfold_roster_serial{instance="b"}', "1"),
        ("ServerDown", 'up{job="tenfold"}', "0"),
        ("GridNotWatched", 'up{job="tenfold-grid"}', "0"),
        ("GridNotWatched", "tenfold_grid_asked_timestamp_seconds", "60"),
        ("ServerNotCatchingUp", "tenfold_ready", "0"),
        ("DiskNearlyFull", "tenfold_used_bytes", "76"),
        ("DiskStalled", "tenfold_disk_stalled_seconds", "11"),
        ("DiskDamaged", "tenfold_damage_found_total", "0+1"),
        ("RepairStuck", "tenfold_repairs_waiting", "1"),
    ],
)
def test_each_fault_raises_its_alert_and_no_other(tmp_path, alert, series, bad):
    healthy = {"tenfold_ready": 1, "tenfold_disk_bytes": 100, "tenfold_used_bytes": 70, "tenfold_roster_serial": 2}
    healthy |= {'tenfold_files{shares="10"}': 5, "tenfold_repair_bytes_total": 9, 'up{job="tenfold"}': 1}
    assert_firing(tmp_path, healthy | {series: bad}, {alert: 1})


@pytest.mark.parametrize(("servers", "needed"), [(10, 7), (11, 8), (12, 9), (13, 10), (19, 10), (40, 21)])
def test_an_alert_is_raised_when_too_few_servers_are_up_for_a_save(tmp_path, servers, needed):
    for up in needed, needed - 1:
        alerts = {"ServerDown": servers - up, "TooFewServersForSaves": needed - up}
        assert_firing(tmp_path, {f'up{{job="tenfold",instance="{n}"}}': int(n < up) for n in range(servers)}, alerts)


def assert_firing(folder, series, alerts):
    assert shutil.which("promtool"), "this test needs Prometheus's promtool; 'make test' installs it"
    inputs = [{"series": name, "values": f"{value}x500"} for name, value in series.items()]
    firing = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "7h"}
    firing["exp_samples"] = [{"labels": f'{{alertname="{alert}"}}', "value": n} for alert, n in alerts.items() if n]
    case = {"interval": "1m", "input_series": inputs, "promql_expr_test": [firing]}
    (path := folder / "case.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
