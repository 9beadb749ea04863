"""Figures in Prometheus's format: one server's, or the whole grid's.

A figure has one name in both, so the same alert rules serve a volunteer and the keeper.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tenfold.admin.groups import LOST_DISKS_ADVICE, Losses
from tenfold.admin.overview import Overview, ServerLine
from tenfold.admin.status_page.render import verdict
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Status

_TONES = "good", "short", "weak", "bad"


def families(status: Status) -> Iterator[Metric]:
    """What a server says of itself."""
    yield from _own(status)
    yield _files(status.files_by_shares)


class GridCollector(Collector):
    def __init__(self, overview: Overview, statuses: Mapping[ServerEntry, Status | None], taken_s: float) -> None:
        self._overview, self._taken_s = overview, taken_s
        self._statuses = {server.key.hex(): status for server, status in statuses.items()}

    def collect(self) -> Iterator[Metric]:
        grid = self._overview
        yield from _gauges(
            (
                "grid_trouble",
                "The verdict of 'tenfold status': 0 is well, 3 the worst.",
                _TONES.index(verdict(grid)[0]),
            ),
            ("grid_unreadable_groups", "Groups in which a read would fail.", grid.unreadable_groups),
            ("grid_unsavable_groups", "Groups in which a save would fail.", grid.unsavable_groups),
            ("grid_full_groups", "Groups in which no new file fits.", grid.full_groups),
            ("grid_asked_timestamp_seconds", "When the servers were last asked.", self._taken_s),
        )
        yield _files(grid.files_by_shares)
        merged: dict[str, Metric] = {}
        for line in grid.servers:
            status, labels = self._statuses[line.id], {"server": line.name, "id": line.id[:16]}
            if status and status.roster > grid.roster:  # A made-up number would raise the alert for everyone else.
                status = replace(status, roster=grid.roster)
            for one in *_seen_by_others(line), *(_own(status) if status else ()):
                family = merged.get(one.name) or merged.setdefault(
                    one.name, Metric(one.name, one.documentation, one.type)
                )
                family.samples += [sample._replace(labels=labels) for sample in one.samples]
        yield from merged.values()


def _gauges(*figures: tuple[str, str, float]) -> Iterator[Metric]:
    return (GaugeMetricFamily(f"tenfold_{name}", meaning, value) for name, meaning, value in figures)


def _seen_by_others(line: ServerLine) -> Iterator[Metric]:
    failed_for, missed = (line.charges.failed_for, line.charges.missed) if line.charges else (0, 0.0)
    return _gauges(
        ("server_up", "1 if the server answers.", line.state != "down"),
        ("server_resting", "1 while it is down for lack of traffic.", line.resting),
        ("server_failed_audits", "Fellows whose audits it has failed in 30 days, if four or more.", failed_for),
        ("server_missed_ratio", "How much of the time it is away or late, if four fellows complain.", missed),
    )


def _own(status: Status) -> Iterator[Metric]:
    losses, unrecoverable = Losses.of([status]), sum(count for _, count in status.unrecoverable)
    yield from _gauges(
        ("ready", "1 once the server has caught up in every group that has its disks.", status.ready),
        (
            "lacks_history",
            "1 until it has the shares and earlier versions that it missed or lost.",
            status.lacks_history,
        ),
        ("leaving", "1 while the server hands its shares over.", status.leaving),
        ("unreachable", "1 while other servers cannot connect to its port.", status.unreachable),
        ("failing_disk", "1 once its disk has lost several shares that it had fetched again.", status.failing_disk),
        ("roster_serial", "The number of the newest roster that it has.", status.roster),
        ("lacks_quotas", "1 while it lacks that roster's list of quotas.", status.lacks_quotas),
        ("used_bytes", "Disk in use.", status.used_bytes),
        ("kept_bytes", "The part of that which earlier versions take.", status.kept_bytes),
        ("disk_bytes", "Disk that it may use in all.", status.disk_bytes),
        ("disk_stalled_seconds", "How long the oldest unfinished write has waited.", status.disk_stalled_ms / 1000),
        ("groups", "Groups of files that it holds a share of, or that need it while it leaves.", status.groups),
        ("bereft_groups", f"Its groups that have lost too many disks. {LOST_DISKS_ADVICE}", losses.groups),
        ("old_files", "Its files that are unavailable since their group lost too many disks.", losses.files),
        ("unrecoverable_files", "Its files of which repair finds under three shares.", unrecoverable),
        ("connections", "Devices and servers connected to it.", status.connections),
        ("repairs_waiting", "Files that it has yet to repair.", status.repairs_waiting),
        ("repair_left_bytes", "About how much of its shares it has yet to fetch.", status.repair_bytes_left),
        ("repair_put_off_bytes", "The same of those that wait for a server's return.", status.put_off_bytes),
    )
    if traffic := status.traffic:
        yield from _gauges(
            ("traffic_used_bytes", "Traffic in this month, both ways.", traffic.used_bytes),
            ("traffic_limit_bytes", "Its volunteer's limit for a month, or 0.", traffic.limit_bytes),
            ("traffic_needed_bytes", "A month of the traffic that cannot be slowed.", traffic.needed_bytes),
        )
    for name, meaning, value in (
        ("repairs", "Shares that it has rebuilt or brought up to date.", status.repairs_done),
        ("repair_bytes", "Bytes fetched for repair.", status.repair_bytes),
        ("scrubbed_bytes", "Bytes read back and checked.", status.scrubbed_bytes),
        ("damage_found", "Places where its disk was found damaged.", status.damage_found),
    ):
        yield CounterMetricFamily(f"tenfold_{name}", meaning, value)


def _files(by_shares: list[int]) -> Metric:
    files = GaugeMetricFamily("tenfold_files", "Files by live shares. Only one holder counts each.", labels=["shares"])
    for shares, count in enumerate(by_shares):
        files.add_metric([str(shares)], count)
    return files
