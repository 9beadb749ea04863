"""Seeing that a group's slots are held, and by the servers that the roster prefers."""

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.peers.polls import Answers
from tenfold.protocol.membership import succession
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.group_messages import Invite
from tenfold.server.membership import joining
from tenfold.server.membership.heartbeat import BEAT_TICKS, TICK_S, Heartbeat
from tenfold.server.membership.seat import Seat

REPLACER_S = 60.0
HOLDER_S = 300.0
"""The gaps between polls of a group in which nothing happens."""
MOVING_S = 5.0
DEPUTY_S = 6.0
"""How long the other witnesses leave a vacancy to the first, which may be a liar or may not see it."""
PLANNED_S = 1.0
"""How long a move that can wait leaves the group alone after the last one. Each costs about 45 polls."""


class Replacer:
    def __init__(self, seat: Seat, heartbeat: Heartbeat) -> None:
        self._seat = seat
        self._local = seat.local
        self._heartbeat = heartbeat
        self._vacant_since: float | None = None
        self._given_up: list[bytes] = []
        """Silent holders whose slots are to be filled. They get no new grace when fewer are left to replace."""

    def is_calm(self) -> bool:
        """Whether, as far as can be told without a poll, there is nothing to do."""
        seat = self._seat
        council = self._local.book.roster.placement.councillors(seat.group)
        return (
            set(council[:TOTAL_SHARES]) == set(seat.holders)
            and seat.has_council()
            and all(holder.generation >= seat.generation for holder in seat.view.holders)
            and not any(map(self._heartbeat.is_absent, seat.holders))
            and not self._local.leaving
        )

    def worth_waiting_for(self) -> list[bytes]:
        """In a poll. A holder that has left several heartbeats unanswered has had its time."""
        seat = self._seat
        keys = *seat.view.everyone, *self._local.book.roster.placement.councillors(seat.group)
        return [key for key in keys if self._heartbeat.quiet_s(key) < (BEAT_TICKS + 2) * TICK_S]

    async def supervise(self, answers: Answers) -> tuple[float, bool]:
        """Act on a poll. Returns the longest rest before the next, and whether something may happen sooner."""
        seat, local, now = self._seat, self._local, self._local.host.now()
        view, council = seat.view, local.book.roster.placement.council(seat.group)
        hurried = now < seat.hurried_until
        vacant, rest_s = self._vacancies(answers, hurried)
        joinable = seat.may_adopt_from(answers) or (seat.loss.is_wanted and seat.has_lost_disks(answers))
        changes = succession.plan(view, council, answers, vacant, seat.homes) if joinable else []
        urgent = any(change.urgent for change in changes)
        self._vacant_since = (self._vacant_since or now) if urgent else None
        if not (urgent or seat.wake.is_set()):  # A request that came during the poll gets a poll of its own.
            seat.hurried_until = 0.0
        overdue = self._vacant_since is not None and now - self._vacant_since >= DEPUTY_S
        if not (
            hurried
            or overdue
            or local.leaving
            or succession.first_replacer(view, seat.group.prefix, answers) == local.key
        ):
            return DEPUTY_S if urgent else HOLDER_S if self.is_calm() else REPLACER_S, False
        if not urgent:
            await joining.hand_over(seat)
            if changes and (early_s := seat.moved_at + PLANNED_S - now) > 0:
                return early_s, False
        for slot, key, is_urgent in changes:
            if now >= seat.rests[slot].until:
                local.send(key, Invite(seat.group, slot, is_urgent, answers[key].room), lambda _: None)
        if changes or any(seen.aim != NO_SLOT for seen in answers.values()):
            return MOVING_S, True
        # Someone who did not answer in time may be the one who should take a slot.
        return rest_s, any(server.key not in (*answers, *view.servers) for server in council[:TOTAL_SHARES])

    def _vacancies(self, answers: Answers, hurried: bool) -> tuple[list[int], float]:
        """The slots to fill now, and how soon to look again."""
        servers, heartbeat = self._seat.holders, self._heartbeat
        silent = [slot for slot, key in enumerate(servers) if key not in answers]
        grace_s = succession.grace_s(len(silent))
        vacant, rest_s = [], REPLACER_S
        for slot, key in enumerate(servers):
            if slot not in silent:
                if servers.count(key) > 1 and answers[key].witness and answers[key].kept != slot:
                    vacant.append(slot)
            elif hurried or key in self._local.book.roster.barred or key in self._given_up:
                vacant.append(slot)
            elif heartbeat.is_absent(key):
                if (left_s := grace_s - heartbeat.quiet_s(key)) > 0:
                    rest_s = min(rest_s, left_s)
                else:
                    vacant.append(slot)
        # Those lost together are noticed a few ticks apart. Replacing only the first would give the rest a long grace.
        if vacant and not grace_s:
            vacant = sorted({*vacant, *silent})
        self._given_up = [servers[slot] for slot in vacant if heartbeat.is_absent(servers[slot])]
        return vacant, rest_s
