"""A server's status in Prometheus's format. Imported only when the settings ask for it."""

import asyncio
import threading
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any

from prometheus_client import CollectorRegistry, MetricsHandler, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tenfold.admin.groups import LOST_DISKS_ADVICE, Losses
from tenfold.admin.web import WebServer
from tenfold.protocol.wire.status_messages import Status

SCRAPE_TIMEOUT_S = 5.0

GetStatus = Callable[[], Coroutine[Any, Any, Status]]


def families(status: Status) -> Iterator[Metric]:
    losses, unrecoverable = Losses.of([status]), sum(count for _, count in status.unrecoverable)
    for name, meaning, value in (
        ("ready", "1 once the server has caught up in every group that has its disks.", status.ready),
        ("leaving", "1 while the server hands its shares over.", status.leaving),
        ("unreachable", "1 while other servers cannot connect to its port.", status.unreachable),
        ("failing_disk", "1 once its disk has lost several shares that it had fetched again.", status.failing_disk),
        ("roster_serial", "The number of the newest roster that it has.", status.roster),
        ("used_bytes", "Disk in use.", status.used_bytes),
        ("disk_bytes", "Disk that it may use in all.", status.disk_bytes),
        ("disk_stalled_seconds", "How long the oldest unfinished write has waited.", status.disk_stalled_ms / 1000),
        ("groups", "Groups of files that it holds a share of, or that need it while it leaves.", status.groups),
        ("bereft_groups", f"Its groups that have lost too many disks. {LOST_DISKS_ADVICE}", losses.groups),
        ("blank_groups", "Its groups that lost all ten disks, whose older files nobody can count.", losses.blank),
        ("old_files", "Its files that are unavailable since their group lost too many disks.", losses.files),
        ("unrecoverable_files", "Its files of which repair finds under three shares.", unrecoverable),
        ("connections", "Devices and servers connected to it.", status.connections),
        ("repairs_waiting", "Files that it has yet to repair.", status.repairs_waiting),
    ):
        yield GaugeMetricFamily(f"tenfold_{name}", meaning, value)
    for name, meaning, value in (
        ("repairs", "Shares that it has rebuilt or brought up to date.", status.repairs_done),
        ("repair_bytes", "Bytes fetched for repair.", status.repair_bytes),
        ("scrubbed_bytes", "Bytes read back and checked.", status.scrubbed_bytes),
        ("damage_found", "Places where its disk was found damaged.", status.damage_found),
    ):
        yield CounterMetricFamily(f"tenfold_{name}", meaning, value)
    files = GaugeMetricFamily("tenfold_files", "Files by live shares. Sum it over all servers.", labels=["shares"])
    for shares, count in enumerate(status.files_by_shares):
        files.add_metric([str(shares)], count)
    yield files


class _StatusCollector(Collector):
    """Scrapes arrive on other threads, and the server's state may be read only on its event loop."""

    def __init__(self, status: GetStatus) -> None:
        self._status = status
        self._loop = asyncio.get_running_loop()

    def collect(self) -> Iterator[Metric]:
        return families(asyncio.run_coroutine_threadsafe(self._status(), self._loop).result(SCRAPE_TIMEOUT_S))


@contextmanager
def serve_metrics(address: str, status: GetStatus) -> Iterator[None]:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    ProcessCollector(registry=registry)
    http = WebServer(address, MetricsHandler.factory(registry))
    threading.Thread(target=http.serve_forever, daemon=True).start()
    try:
        yield
    finally:
        http.shutdown()
        http.server_close()
