"""The `tenfold` command, with servers that note each second what they spend the processor on and are asked for.

Each server writes a file in the folder that `TENFOLD_PROFILE` names. `collect` adds those to a tally.
"""

import asyncio
import json
import os
import signal
import time
from collections import Counter
from functools import cache
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

from bench.scale.tally import Tally
from tenfold.cli.main import main
from tenfold.format.deed import Role
from tenfold.protocol.membership.actions import Failed
from tenfold.protocol.membership.duty import Duty
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.server.server import Server
from tenfold.server.serving.connection import Connection

PROFILE_FOLDER = os.environ.get("TENFOLD_PROFILE", "")
"""Shows which work a storm causes. It is off because sampling takes a few percent of the servers' processor time.

Set it before choosing what to speed up in a storm: see journal/work-for-each-file.md.
"""
_SAMPLE_S = 0.01
_PARTS = {
    "server/membership/adopting": "adoption",
    "server/compare/feed": "feed",
    "server/compare/": "comparing",
    "server/limits/ledger": "ledger",
    "server/repair/": "repair",
    "server/history/": "history",
    "server/audit/": "audits",
    "server/membership/": "views",
    "peers/polls": "views",
    "server/serving/writes": "saves",
    "server/serving/reads": "reads",
}
_SHARED = {"store/": "store", "net/": "net", "server/serving/": "net"}
"""These count only where no part above has called them."""
_counts: Counter[str] = Counter()


def collect(tally: Tally, start: float) -> None:
    """`start` is on this machine's monotonic clock, which its servers share."""
    for path in Path(PROFILE_FOLDER).iterdir() if PROFILE_FOLDER else ():
        for at, counts in map(json.loads, path.read_text().split("\n")[:-1]):
            for name, count in counts.items() if at >= start else ():
                tally.add(name, at - start, count)


@cache
def _described(code: CodeType) -> tuple[str, str, str]:
    """Its part, its shared part, and its name. Each may be empty."""
    path = code.co_filename.partition("/src/tenfold/")[2]
    found = (next((part for start, part in parts.items() if path.startswith(start)), "") for parts in (_PARTS, _SHARED))
    return next(found), next(found), path and f"{path.removesuffix('.py')}:{code.co_name}"


def _sample(number: int, frame: FrameType | None) -> None:
    """The innermost frame that belongs to a part decides."""
    other = "loop", "?"
    _counts[f"at {Path(frame.f_code.co_filename).stem}:{frame.f_code.co_name}" if frame else "at ?"] += _SAMPLE_S
    while frame:
        part, shared, name = _described(frame.f_code)
        if part:
            break
        if shared and other[0] == "loop":
            other = shared, name
        frame = frame.f_back
    else:
        part, name = other
    _counts[f"cpu {part}"] += _SAMPLE_S
    _counts[f"in {name}"] += _SAMPLE_S


def _awaited(task: asyncio.Task[None]) -> str:
    """The innermost functions of membership in which a duty waits."""
    names, coroutine = [], task.get_coro()
    while code := getattr(coroutine, "cr_code", None):
        names += [code.co_name] * _described(code)[2].startswith("server/membership/")
        coroutine = getattr(coroutine, "cr_await", None)
    return ">".join(names[3:] or names[-1:])


def _states(server: Server) -> Counter[str]:
    budget = server.membership.budget
    states = Counter({"state servers": 1, "state late": int(budget.is_late or budget.are_answers_late())})
    for duty in server.membership._duties.values():
        if (seat := duty.seat).slot != NO_SLOT:
            states.update(["state slots", *["state witnesses"] * seat.witness, *["state in_debt"] * bool(seat.early)])
            if not (seat.witness or seat.early):
                kind = "renewing" if seat.term else "caught_up_before" if seat.kept == seat.slot else "new"
                states[f"voteless {kind}:{_awaited(duty.task)}"] += 1
    return states


async def _write_counts(server: Server) -> None:
    with Path(PROFILE_FOLDER, str(os.getpid())).open("a", buffering=1) as file:
        while True:
            print(json.dumps([time.monotonic(), {**_counts, **_states(server)}]), file=file)
            _counts.clear()
            await asyncio.sleep(1)


def _install() -> None:
    serve, start, step = Connection._serve, Server.start, Duty.step

    def counted_step(duty: Duty, event: Any, *rest: Any) -> Any:
        if isinstance(event, Failed):
            _counts[f"setbacks {event.reason}"] += 1
        return step(duty, event, *rest)

    def counted_serve(connection: Connection, number: int, request: Any, *rest: Any) -> Any:
        asker = "servers" if connection.admission.role == Role.SERVER else "members"
        _counts[f"{asker} {type(request).__name__}"] += 1
        return serve(connection, number, request, *rest)

    async def profiled_start(server: Server, *arguments: Any) -> None:
        signal.signal(signal.SIGPROF, _sample)
        signal.setitimer(signal.ITIMER_PROF, _SAMPLE_S, _SAMPLE_S)
        await start(server, *arguments)
        _writers.add(asyncio.create_task(_write_counts(server)))

    Connection._serve, Server.start, Duty.step = counted_serve, profiled_start, counted_step  # type: ignore[method-assign, assignment]


_writers: set[asyncio.Task[None]] = set()

if __name__ == "__main__":
    Path(PROFILE_FOLDER).mkdir(parents=True, exist_ok=True)
    _install()
    raise SystemExit(main())
