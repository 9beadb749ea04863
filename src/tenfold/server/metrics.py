"""A server's status in Prometheus's format. Imported only when the settings ask for it."""

import asyncio
import threading
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any

from prometheus_client import CollectorRegistry, MetricsHandler, ProcessCollector
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from tenfold.admin.metrics import families
from tenfold.admin.web import WebServer
from tenfold.protocol.wire.status_messages import Status

SCRAPE_TIMEOUT_S = 5.0

GetStatus = Callable[[], Coroutine[Any, Any, Status]]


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
