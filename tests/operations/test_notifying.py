"""`tenfold status --serve --notify` tells the keeper of danger, and once a week that all is well."""

import asyncio

import pytest

from tenfold.admin import notifying
from tenfold.admin.notifying import Notifier, Schedule
from tenfold.admin.overview import Overview
from tenfold.base.tasks import stop
from tenfold.protocol.membership.roster import ServerEntry
from tests.live_grid import LiveGrid, is_alive, wait_for
from tests.operations.page import status_page

OK, WARNING, DANGER = range(3)
MINUTE, DAY = 60, 86400


def reports(*spells):
    """Each spell is a rank and its seconds. Returns the rank and the minute of each report."""
    schedule, now, sent = Schedule(), 0, []
    for rank, length_s in spells:
        for _ in range(length_s // 10):
            if schedule.is_due(rank, now):
                schedule.note_sent(rank, now)
                sent.append((rank, round(now / MINUTE)))
            now += 10
    return sent


@pytest.mark.parametrize(
    ("spells", "expected"),
    [
        ([(OK, 15 * DAY)], [(OK, 0), (OK, 7 * 1440), (OK, 14 * 1440)]),
        ([(OK, 600), (DANGER, 60), (OK, 600)], [(OK, 0)]),
        ([(OK, 600), (DANGER, 600), (OK, 600)], [(OK, 0), (DANGER, 12), (OK, 22)]),
        ([(OK, 600), *[(DANGER, 30), (OK, 30)] * 60], [(OK, 0), (DANGER, 12)]),
        ([(WARNING, 600), (DANGER, 600), (WARNING, 600)], [(WARNING, 0), (DANGER, 12), (WARNING, 22)]),
        ([(DANGER, 3 * DAY)], [(DANGER, 0), (DANGER, 1440), (DANGER, 2880)]),
    ],
    ids=["weekly", "a restart", "an outage", "flapping", "worse and better", "daily"],
)
def test_when_reports_are_due(spells, expected):
    assert reports(*spells) == expected


def test_a_command_that_fails_is_tried_again_later(tmp_path, monkeypatch, capsys):
    async def consider():
        notifier = Notifier(f"echo >> {tmp_path}/runs; exit 5")
        for retry_s in 0, 600, 600:
            monkeypatch.setattr(notifying, "RETRY_S", retry_s)
            await notifier.consider_failure("no network")

    asyncio.run(consider())
    assert (tmp_path / "runs").read_text() == "\n\n"
    assert "ended with exit code 5" in capsys.readouterr().err


def test_a_command_that_is_given_up_leaves_no_process_behind(tmp_path):
    async def give_up():
        notifier = Notifier(f"cat | sh -c 'echo $$ > {pid}.new; mv {pid}.new {pid}; exec sleep 600'")
        telling = asyncio.create_task(notifier.consider_failure("no network"))
        await asyncio.to_thread(wait_for, pid.exists)
        await stop([telling])

    pid = tmp_path / "pid"
    asyncio.run(give_up())
    wait_for(lambda: not is_alive(int(pid.read_text())))


def test_the_end_of_the_watch_is_reported_at_once(tmp_path):
    async def watch():
        notifier = Notifier(f"cat >> {tmp_path}/told")
        await notifier.consider_failure("no network")
        await notifier.consider_failure("this key is revoked", is_last=True)

    asyncio.run(watch())
    assert (tmp_path / "told").read_text().endswith("this key is revoked.\n")


def test_no_line_of_a_report_begins_with_what_a_volunteer_chose(tmp_path):
    server = ServerEntry(bytes(32), "host:1", 1, "", "~!echo hi", contact="me\n~!echo there")
    asyncio.run(Notifier(f"cat > {tmp_path}/told").consider(Overview.of(1, [(server, None)])))
    report = (tmp_path / "told").read_text()
    assert "~!echo hi is down" in report and "\n~" not in f"\n{report}"


def test_the_command_gets_the_report_of_a_real_grid(tmp_path):
    def report():
        told.unlink(missing_ok=True)
        with status_page(grid, "--notify", f'(echo "$TENFOLD_LEVEL $TENFOLD_HEADLINE"; cat) > {told}'):
            return told.read_text()

    told = tmp_path / "told"
    with LiveGrid(tmp_path / "grid") as grid:
        wait_for(lambda: "All is well" in grid.cli("status").text)
        assert report() == "ok All is well\nAll is well.\n10 of 10 servers answer.\n"
        grid.kill(0, 1, 2, 3)
        lines = report().splitlines()
        assert lines[0].startswith("danger Saves need 7 servers") and lines[2] == "6 of 10 servers answer."
        assert sorted(line.partition(" is down")[0] for line in lines[3:]) == [f"Server server-{n}" for n in range(4)]
        assert "needs a command, and --serve" in grid.cli("status", "--notify", "true", code=2).stderr.decode()
