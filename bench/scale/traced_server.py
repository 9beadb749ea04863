"""The `tenfold` command, with servers that note where one request in ten spends its time.

Each server writes a file in the folder that `TENFOLD_TRACE` names. `collect` adds those to a tally.
"""

import functools
import itertools
import os
import time
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

from bench.scale.tally import Tally
from tenfold.cli.main import main
from tenfold.protocol.wire.messages import Announce, Propose, Write
from tenfold.server.serving.connection import Connection
from tenfold.store.store import Store

TRACE_FOLDER = os.environ.get("TENFOLD_TRACE", "")
"""Shows what saves wait for. It is off because tracing takes processor time from the run that it measures.

Set it before choosing what to speed up, and after each large change: see journal/where-the-time-goes.md.
"""
_KINDS = {Write: "write", Announce: "notice", Propose: "claim"}
_ONE_IN = 10


@dataclass(slots=True)
class _Request:
    kind: str
    queued_s: float
    began_at: float
    syncs_from: float = 0.0


_current: ContextVar[_Request | None] = ContextVar("request", default=None)
_open: dict[tuple[int, int], _Request] = {}


def collect(tally: Tally, start: float) -> None:
    """`start` is on this machine's monotonic clock, which its servers share."""
    for path in Path(TRACE_FOLDER).iterdir() if TRACE_FOLDER else ():
        for line in path.read_text().split("\n")[:-1]:
            kind, began_at, *parts = line.split()
            if (at_s := float(began_at) - start) >= 0:
                for name, part_s in zip(("queue", "work", "disk"), map(float, parts), strict=True):
                    tally.wait(f"server_{kind}_{name}", at_s, part_s)
                    tally.add(f"server_{kind}_ms_{name}", at_s, 1e3 * part_s)
                tally.add(f"server_{kind}_sampled_s", at_s)


@functools.cache
def _own_file(pid: int) -> TextIO:
    return Path(TRACE_FOLDER, str(pid)).open("a", buffering=1)


def _install() -> None:
    serve, reply, numbers = Connection._serve, Connection._reply, itertools.count()

    async def traced_serve(connection: Connection, number: int, request: Any, *rest: Any) -> None:
        if (kind := _KINDS.get(type(request))) and number and not next(numbers) % _ONE_IN:
            now, arrived_at = time.monotonic(), rest[-1]
            traced = _open[id(connection), number] = _Request(kind, now - (arrived_at or now), now)
            _current.set(traced)
        await serve(connection, number, request, *rest)

    def traced_reply(connection: Connection, number: int, message: Any) -> None:
        if traced := _open.pop((id(connection), number), None):
            syncs_from = traced.syncs_from or time.monotonic()
            parts = traced.queued_s, syncs_from - traced.began_at, time.monotonic() - syncs_from
            print(traced.kind, traced.began_at, *parts, file=_own_file(os.getpid()))
        reply(connection, number, message)

    def noting_sync(plain: Any) -> Any:
        def wait(*arguments: Any) -> Any:
            if traced := _current.get():
                traced.syncs_from = traced.syncs_from or time.monotonic()
            return plain(*arguments)

        return wait

    Connection._serve, Connection._reply = traced_serve, traced_reply  # type: ignore[method-assign, assignment]
    Store.durable, Store.when_durable = noting_sync(Store.durable), noting_sync(Store.when_durable)  # type: ignore[method-assign]


if __name__ == "__main__":
    Path(TRACE_FOLDER).mkdir(parents=True, exist_ok=True)
    _install()
    raise SystemExit(main())
