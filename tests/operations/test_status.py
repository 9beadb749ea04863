"""What `tenfold status` and the alert rules tell the keeper."""

import json
import re
import shutil
import subprocess
from collections import Counter
from datetime import UTC, datetime, timedelta
from importlib.metadata import version
from pathlib import Path

import pytest

from tenfold.protocol.wire.status_messages import Status
from tenfold.server.metrics import families
from tests.live_grid import tenfold, wait_for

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
    grid.command("down")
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


def test_alert_rules_name_only_metrics_that_servers_have():
    any_status = Status(*[1] * 9, [0] * 11, *[1] * 5)
    names = {sample.name for family in families(any_status) for sample in family.samples}
    assert set() < set(re.findall(r"tenfold_\w+", RULES.read_text())) <= names


@pytest.mark.parametrize(
    ("alert", "series", "bad"),
    [
        ("FilesUnreadable", 'tenfold_files{shares="2"}', "1"),
        ("FilesInDanger", 'tenfold_files{shares="6"}', "1"),
        ("DisksLost", "tenfold_bereft_groups", "1"),
        ("DisksLost", "tenfold_old_files", "1"),
        ("RosterNotSpreading", 'tenfold_roster_serial{instance="b"}', "1"),
        ("ServerDown", 'up{job="tenfold"}', "0"),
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
