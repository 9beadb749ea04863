"""Where a save's time goes, if `TENFOLD_TRACE` is set. This wraps the rounds in the devices' processes.

A save is cut into the time before its last version left, the round that stores that version, and the round that stores
its notice. Each round ends with its seventh answer. That answer's time is split into the quickest round trip that its
server has ever made, and the rest. `traced_server.py` says how much of the rest the servers spent.
"""

import math
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from bench.scale.tally import Tally
from tenfold.net.link import Link
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.wire.messages import Message

SLOW_S = 0.7
"""About the p99 on home lines. The saves above it are also counted apart, with their causes."""
_LATE_S = 0.04
_KINDS = {"Delivery": "write", "_Notification": "notice", "Proposal": "claim"}
_RANKS = 5, 7, 9, 10
_PRELUDES = ({"notice"}, "earlier_save"), ({"write", "claim"}, "lost_race"), ({"claim"}, "claim")
"""Why a version left late, by the rounds that its device began for that file meanwhile."""


@dataclass(slots=True)
class Asked:
    sent_at: float
    least_s: float
    host: str
    took_s: float = math.inf
    was_repeated: bool = False


@dataclass(slots=True)
class Exchange:
    """The requests of one round."""

    kind: str
    began_at: float
    version: str = ""
    asked: list[Asked] = field(default_factory=list)
    answers: int = 0

    def by_arrival(self) -> list[Asked]:
        return sorted(self.asked, key=lambda one: one.sent_at + one.took_s)


class _Split(NamedTuple):
    ended_at: float
    line_s: float
    """The seventh quickest of the holders' best round trips: no round can take less."""
    cause: str


class Timeline:
    def __init__(self, tally: Tally, start: float) -> None:
        self._tally, self._start = tally, start
        self._by_file: defaultdict[tuple[int, bytes], deque[Exchange]] = defaultdict(lambda: deque(maxlen=64))

    def install(self) -> None:
        plain = Link.send

        def send(link: Link, request: Any, on_reply: Any, **options: Any) -> Any:
            exchange = self._exchange_of(on_reply)
            if not exchange:
                return plain(link, request, on_reply, **options)

            def take(reply: Message | None) -> None:
                if reply:
                    asked.took_s, asked.least_s = time.monotonic() - asked.sent_at, link.least_s
                    asked.was_repeated = bool(sent.resends or sent.probes)
                    self._note_answer(exchange, asked)
                on_reply(reply)

            exchange.asked.append(asked := Asked(time.monotonic(), math.inf, link.server.address.rpartition(":")[0]))
            sent = plain(link, request, take, **options)
            return sent

        Link.send = send  # type: ignore[method-assign]

    def _note_answer(self, exchange: Exchange, asked: Asked) -> None:
        exchange.answers += 1
        if exchange.answers in _RANKS:
            name = f"{exchange.kind}_answer_{exchange.answers:02}"
            self._tally.wait(name, exchange.began_at - self._start, time.monotonic() - exchange.began_at)
        if exchange.kind == "write" and not asked.was_repeated:
            self._tally.count(f"answers_from {asked.host}")
            self._tally.count(f"late_answers_from {asked.host}", asked.took_s > asked.least_s + _LATE_S)

    def _exchange_of(self, on_reply: Any) -> Exchange | None:
        """A round gives each link one of its own methods."""
        round = getattr(getattr(on_reply, "func", None), "__self__", None)
        if not (kind := _KINDS.get(type(round).__name__)):
            return None
        if not (exchange := getattr(round, "exchange", None)):
            version = round.header.id.hex() if kind != "claim" else ""
            exchange = round.exchange = Exchange(kind, time.monotonic(), version)
            self._by_file[id(round.peers), round.index].append(exchange)
        return exchange

    def note(self, file: Any, due: float, called_at: float, version: str) -> None:
        """Call it when a save returns."""
        tally, at_s = self._tally, due - self._start
        now, exchanges = time.monotonic(), self._by_file[id(file._peers), file.cap.index]
        rounds = {one.kind: one for one in exchanges if one.version == version}
        write, notice = rounds.get("write"), rounds.get("notice")
        if not (write and notice and (stored := _split(write)) and (noticed := _split(notice))):
            tally.add("saves_not_traced_s", at_s)
            return
        before = {one.kind for one in exchanges if called_at <= one.began_at < write.began_at}
        prelude = next((name for kinds, name in _PRELUDES if kinds <= before), "fetch_and_seal")
        parts = {
            "late_start": called_at - due,
            f"before_{prelude}": write.began_at - called_at,
            "line": stored.line_s + noticed.line_s,
            f"write_{stored.cause}": stored.ended_at - write.began_at - stored.line_s,
            "between_rounds": notice.began_at - stored.ended_at,
            f"notice_{noticed.cause}": noticed.ended_at - notice.began_at - noticed.line_s,
            "poll_and_return": now - noticed.ended_at,
        }
        for group in ("all", "slow") if now - due > SLOW_S else ("all", "quick"):
            tally.add(f"{group}_saves_s", at_s)
            for name, part_s in parts.items():
                tally.add(f"{group}_ms_{name}", at_s, 1e3 * part_s)
        if now - due > SLOW_S:
            tally.add(f"slow_mostly_{max(parts, key=parts.__getitem__)}", at_s)
        tally.wait("limit_two_round_trips", at_s, stored.line_s + noticed.line_s)
        tally.wait("phase_before_write", at_s, write.began_at - due)
        tally.wait("phase_after_notice", at_s, now - noticed.ended_at)


def _split(exchange: Exchange) -> _Split | None:
    answered = [one for one in exchange.by_arrival() if one.took_s < math.inf]
    if len(answered) < WRITE_QUORUM:
        return None
    seventh, line_s = answered[WRITE_QUORUM - 1], sorted(one.least_s for one in exchange.asked)[WRITE_QUORUM - 1]
    near = [one for one in exchange.asked if one.least_s <= line_s]
    is_late = seventh.took_s > line_s + _LATE_S
    cause = "lost_packet" if is_late and any(one.was_repeated for one in near) else "queues_and_servers"
    return _Split(seventh.sent_at + seventh.took_s, line_s, cause)
