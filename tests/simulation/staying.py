"""Checking that what a read has shown stays, and the plot that tests it hardest.

The history of calls does not say how many holders a read heard, and so which reads had that promise. So this
looks on as devices choose versions. The exceptions are those of docs/design.md.
"""

import asyncio
import contextlib
from typing import NamedTuple
from unittest import mock

from tenfold.client.write.author import Author
from tenfold.errors import TenfoldError
from tenfold.format.refusal import Reason
from tenfold.format.statements import Header
from tenfold.peers.survey import Survey
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Look, Refused, Report, Write
from tests.history.record import Violation, short
from tests.history.recorder import version_of
from tests.simulation.machines import SimDevice
from tests.simulation.taps import kind_of

QUORUM = 7


class Shown(NamedTuple):
    header: Header
    start_s: float
    end_s: float
    heard: int


class StayWatch:
    def __init__(self, world):
        self._world = world
        self._shown = []
        self._excused = set()
        """The ids of the versions to which an exception applied."""
        self._signed = {}
        """What devices have signed, by id. One that the next in line overtook is its parent, yet on no server."""
        decide, sign = Survey.decide, Author.sign

        def signed(*arguments, **options):
            header, *rest = sign(*arguments, **options)
            self._signed[header.id] = header
            return header, *rest

        async def watched(survey, *arguments, **options):
            start_s = world.clock()
            header = await decide(survey, *arguments, **options)
            if header and not survey.writing:
                self._note_shown(survey, Shown(header, start_s, world.clock(), len(survey.counted)))
            return header

        world.patches.enter_context(mock.patch.object(Survey, "decide", watched))
        world.patches.enter_context(mock.patch.object(Author, "sign", signed))

    def _note_shown(self, survey, shown):
        """Only a notice or seven acknowledgements outvote liars, and with twins only a save that has returned does."""
        self._shown.append(shown)
        history, version = self._world.history, shown.header.version
        unsure = version != survey.choice.floor and history.liars
        if unsure or (history.siblings and history.liars):
            self._excused.add(shown.header.id)

    def violations(self):
        world, history = self._world, self._world.history
        floors = {holding.floor for holding in history.holdings}
        saved = [header for header in world.headers.values() if version_of(header.version) in floors]
        lines = {header.id: set(self._ancestors(header)) for header in saved}
        ends = sorted((header for header in saved if header.deleted), key=lambda header: header.version)
        for shown in (shown for shown in self._shown if shown.header.id not in self._excused):
            header, what = shown.header, f"{short(version_of(shown.header.version))}, shown at {shown.end_s:.4f}"
            # Deletions above a final one only repeat it, and may pass each other by: see `deletion.py`.
            line = set(self._ancestors(header)) if header.deleted else ()
            final = next((end for end in ends if end.id in line), header)
            for later in saved:
                kept = final if later.deleted else header
                if later.index == header.index and later.version > kept.version and kept.id not in lines[later.id]:
                    yield Violation("shown and dropped", f"{short(version_of(later.version))} lacks {what}")
                    return
            for second in self._shown:
                follows = second.header.index == header.index and second.start_s > shown.end_s
                kept = final if second.header.deleted else header
                if follows and second.heard >= QUORUM and second.header.version < kept.version:
                    yield Violation("shown and dropped", f"a read at {second.start_s:.4f} went below {what}")
                    return

    def _ancestors(self, header):
        while header:
            yield header.parent
            header = self._signed.get(header.parent) or self._world.headers.get(header.parent)


class FalseOverload:
    """Servers that tell every reading device that they are overloaded."""

    def __init__(self, world, servers):
        self._servers, self._taps = servers, world.network.taps
        self._taps.append(self)

    def stop(self):
        if self in self._taps:
            self._taps.remove(self)

    def __call__(self, end, number, body):
        if end.remote in self._servers and isinstance(end.local, SimDevice) and kind_of(body) == Look.__name__:
            end.peer.inject(number, messages.encode(Refused(Reason.OVERLOADED)))
            return None
        return body


async def sleep_and_die(world, cap, holders, reached):
    """One device dies when its append has `reached` some holders. Another claims without hearing the first three of
    those, and falls asleep before its own write arrives. Then the first write reaches the rest.

    Returns a function that wakes the sleeper.
    """
    dying, sleeper = world.device(timeout_s=1), world.device()
    late = world.hold(Write, sources=[dying], targets=[server for server in holders if server not in reached])
    unheard, unsent = world.hold(Report, sources=reached[:3], targets=[sleeper]), world.hold(Write, sources=[sleeper])
    for device, rule in (dying, late), (sleeper, unsent):
        saving = (await device.open(cap)).append(world.random.randbytes(8))
        saving.add_done_callback(lambda done: done.cancelled() or done.exception())
        for _ in range(20):
            await asyncio.sleep(0.05)
            if rule.caught:
                break
        await asyncio.sleep(0.1)
        device.pause(suspend=True)
    late.release()
    await asyncio.sleep(0.1)
    dying.kill()

    def wake():
        unheard.release()
        unsent.release()
        sleeper.resume()

    return wake


async def read_afresh(world, cap):
    """What a new device with the read cap gets, or None."""
    device = world.device(timeout_s=4)
    try:
        with contextlib.suppress(TenfoldError):
            return await (await device.open(cap.read_cap())).read()
    finally:
        device.kill()
