"""Telling the keeper of danger through a command of their own, such as one that sends mail.

It also reports once a week when nothing is wrong, so that silence shows that the watch itself has stopped.
"""

import asyncio
import math
import os
import sys

from tenfold.admin.overview import Overview
from tenfold.admin.status_page.render import verdict, warnings
from tenfold.base import system

SETTLE_S = 120.0
"""Servers that restart are back by then."""
REMINDER_S = 24 * 3600.0
ALL_WELL_S = 7 * REMINDER_S
RETRY_S = 600.0
COMMAND_S = 60.0

_RANKS = {"weak": 1, "bad": 2}
_LEVELS = ("ok", "warning", "danger")


class Schedule:
    """When a report is due. A rank is an index into the levels."""

    def __init__(self) -> None:
        self._told, self._told_at = 0, -math.inf
        self._retry_at = -math.inf
        self._spells: dict[int, tuple[float, float]] = {}
        """For each rank of trouble, its first and last sighting. A short break does not end a spell."""

    def is_due(self, rank: int, now: float) -> bool:
        self._spells = {one: spell for one, spell in self._spells.items() if now < spell[1] + SETTLE_S}
        for one in range(1, rank + 1):
            self._spells[one] = self._spells.get(one, (now, now))[0], now
        is_worse = rank > self._told and now >= self._spells[rank][0] + SETTLE_S
        is_better = rank < self._told and self._told not in self._spells
        is_time = now >= self._told_at + (REMINDER_S if self._told else ALL_WELL_S)
        return now >= self._retry_at and (is_worse or is_better or is_time)

    def note_sent(self, rank: int, now: float) -> None:
        self._told, self._told_at = rank, now

    def note_failed(self, now: float) -> None:
        self._retry_at = now + RETRY_S


class Notifier:
    def __init__(self, command: str) -> None:
        self._command, self._schedule = command, Schedule()

    async def consider(self, grid: Overview) -> None:
        tone, headline = verdict(grid)
        await self._tell(_RANKS.get(tone, 0), headline, _report(grid, headline))

    async def consider_failure(self, why: str, *, is_last: bool = False) -> None:
        """`is_last` says that the watch ends with this, so that there is no waiting for it to pass."""
        headline = "The servers cannot be asked"
        await self._tell(_RANKS["bad"], headline, f"{headline}: {why}.\n", is_last=is_last)

    async def _tell(self, rank: int, headline: str, report: str, *, is_last: bool = False) -> None:
        if not (self._schedule.is_due(rank, now := asyncio.get_running_loop().time()) or is_last):
            return
        if failure := await self._run(_LEVELS[rank], headline, report):
            print(f"tenfold: the --notify command {failure}; it is tried again in ten minutes", file=sys.stderr)
            self._schedule.note_failed(now)
        else:
            self._schedule.note_sent(rank, now)

    async def _run(self, level: str, headline: str, report: str) -> str:
        """Returns what went wrong. Volunteers choose their servers' names, so no text becomes part of the command."""
        environment = os.environ | {"TENFOLD_LEVEL": level, "TENFOLD_HEADLINE": headline}
        try:
            child = await asyncio.create_subprocess_shell(
                self._command, asyncio.subprocess.PIPE, env=environment, start_new_session=True
            )
        except OSError as error:
            return f"could not start: {error.strerror}"
        has_ended = False
        try:
            await asyncio.wait_for(child.communicate(report.encode()), COMMAND_S)
            has_ended = True
        except TimeoutError:
            return f"did not end within {COMMAND_S:g} s"
        finally:
            if not has_ended:  # A mailer that woke later would send an outdated report.
                system.kill_with_children(child.pid)
                await child.wait()
        return f"ended with exit code {child.returncode}" if child.returncode else ""


def _report(grid: Overview, headline: str) -> str:
    """Each line begins with fixed words, since some mailers run a line that begins with `~!`."""
    lines = [f"{sentence}." for sentence in dict.fromkeys([headline, *warnings(grid)])]
    lines += filter(None, [grid.losses.advice, f"{grid.servers_up:,} of {len(grid.servers):,} servers answer."])
    lines += grid.backlog.sentences()
    for server in grid.servers:
        if server.state != "up" or server.charges:
            lines.append(
                f"Server {server.name} is {server.standing}{server.contact and f' (contact: {server.contact})'}."
            )
    return "".join(f"{' '.join(line.split())}\n" for line in lines)
