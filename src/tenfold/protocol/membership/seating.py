"""What a server knows of one group, and the rules for its own place in it. `server/membership/seat.py` stores it."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import eras, quorum, succession
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.refutation import Lineage
from tenfold.protocol.membership.rollback import Memory
from tenfold.protocol.membership.silence import Silence
from tenfold.protocol.membership.view import ERAS, MAX_FORMER, NO_SLOT, NO_VIEW, Council, Standing, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Seen, Takeover

Answers = Mapping[bytes, Seen]

RENEWAL_S = 90.0
"""Once seven slots have been renewed, the others' holders get this long. Their turns come within a third of it."""
SLOW_TURN_S = 30.0
"""The longest that others wait for a holder which has begun to renew its slot. It may be a liar that never ends."""
LATE_RENEWAL_S = 600.0
"""The longest that late servers put off what would cost a renewing group its spare votes. Revoked keys gain that."""
_NO_DEBT = {"debt": None, "owed": Lineage(), "had_kept": False}


class Stored(msgspec.Struct, array_like=True):
    view: View
    kept: int
    former: tuple[bytes, ...]
    memory: Memory = Memory.UNPROVEN
    since: int = ERAS - 1
    """It is never taken to be above the view's era."""
    homes: dict[bytes, int] = {}
    sealed: int = 0
    debt: Takeover | None = None
    succeeded: bool = False
    owed: Lineage = Lineage()
    had_kept: bool = False


class Invitation(NamedTuple):
    slot: int
    urgent: bool
    incumbent: Tenure


class Conditions(NamedTuple):
    """What the rest of the server knows, at one moment, that bears on a group."""

    silence: Silence
    is_stalled: bool = False
    """The disk has hung."""
    is_late: bool = False
    """Requests are queueing, here or at most of its fellows."""
    was_late: bool = False
    """That has been so within the last half minute."""
    grace_s: float = 0.0
    """How much longer than usual an answer may take because of that."""
    has_wide_outage: bool = False
    outage_wait_s: float = 0.0
    """For so much longer the group replaces no silent holder. See `outages.py`."""
    is_departing: bool = False
    finds_successors: bool = False
    """The server wants to give up its slots, and does not wait for the group's leader."""
    has_first_disk: bool = False
    """It runs on the disk with which it was set up."""
    has_doubts: bool = False
    has_lost_states: bool = False
    """Damage has destroyed the record of some file of the group."""
    awaits_disks: bool = False
    wants_era: bool = False
    """A person has just declared the group's disks lost."""
    roll: Sequence[bytes] = ()
    """Those that have just answered a roll call, the quickest first."""
    is_woken: bool = False
    """Something has happened that calls for another round."""
    slow: Collection[bytes] = ()
    """The holders whose last answers came late."""


def _renewed_to(view: View) -> int:
    """The generation that seven slots have reached."""
    return sorted(holder.generation for holder in view.holders)[-WRITE_QUORUM]


class Seating:
    def __init__(self, key: bytes, book: AddressBook, group: Group, stored: Stored, boot: int, now: float) -> None:
        self.key, self.book, self.group, self.view = key, book, group, stored.view
        self._boot = boot
        self.kept = stored.kept
        """The last slot for which this disk caught up."""
        self.former = stored.former
        """Servers that have lost a slot and may still have shares, latest first."""
        self.homes = stored.homes
        """The slot that each preferred server held last."""
        self.memory = stored.memory
        self.since = min(stored.since, stored.view.era)
        """As in `Standing`."""
        self.sealed = stored.sealed
        """As in `Reach`."""
        self.debt = stored.debt
        """How it took a slot for which the disk has not caught up yet (rule 7 of `quorum.py`). It has `kept` none."""
        self.owed = stored.owed
        """That takeover, and the others since the disk last caught up."""
        self.had_kept = stored.had_kept
        """It is in debt, and had `kept` a slot until then."""
        self.succeeded = stored.succeeded
        """A later holder of its last slot has caught up."""
        self.debt_due_at = now + succession.GRACE_S
        self.term: Term | None = None
        """The term under which this run has caught up, while its tenure lasts."""
        self.ready_for: Term | None = None
        """The term for which it has caught up last. To publish that it holds the slot may take several tries."""
        self.moved_at = -math.inf
        """When a slot last changed hands, or its holder began a new tenure."""
        self.era_began_at = -math.inf
        self._renewed_at = now
        self._turn_ends_at = [-math.inf] * TOTAL_SHARES
        self.rests = [succession.Rest()] * TOTAL_SHARES
        self.informed = False
        self.polled_in = -1
        """The generation that was current at the last poll."""
        self.polled_under = -1
        """The roster's serial at the last poll."""
        self.invitation: Invitation | None = None
        self.relieved: bytes | None = None
        """The holder whose slot this run has taken in a hurry, before copying its shares."""
        self.hurried_until = 0.0
        self.missed: list[bytes] = []
        """Those that did not answer the last poll. Hearing from one of them is a reason to look again."""
        self.awaited: Collection[bytes] = ()
        """The servers without which a poll, a join or a doubt could not be finished at the last try."""
        self.unpolled = False
        """Too few of the council answered the last poll."""
        self.staying: Collection[bytes] = ()
        """Those that answered the last poll that this server began while departing, and are not departing too."""
        self.standing = self.standing_with_view = Standing(NO_SLOT, False, 0)

    @property
    def slot(self) -> int:
        """The slot that the view says this server holds."""
        if self.kept != NO_SLOT and self.view.servers[self.kept] == self.key:
            return self.kept
        return self.view.slot_of(self.key)

    @property
    def reach(self) -> eras.Reach:
        return eras.Reach(self.kept, self.since, self.sealed)

    @property
    def share(self) -> int | None:
        """The share number that this server holds or is about to."""
        slot = self.invitation.slot if self.invitation and self.slot == NO_SLOT else self.slot
        return None if slot == NO_SLOT else slot

    @property
    def witness(self) -> bool:
        return self.standing.witness

    @property
    def boot(self) -> int:
        """Going into debt counts as a restart, so that nobody adopts from here on the strength of an earlier answer."""
        return self._boot | bool(self.debt)

    @property
    def successor(self) -> bytes | None:
        """The holder of this server's last slot, while that one may need this disk in order to be a source."""
        slot = self.debt.slot if self.debt else self.kept
        return None if slot == NO_SLOT or self.succeeded or self.slot != NO_SLOT else self.holders[slot]

    def debt_rest_s(self, now: float) -> float:
        """How much longer a stand-in of a large group adopts only the files that members ask for.

        The rest would be wasted if the slot's own holder is only restarting. Waiting is safe while the group can lose
        another source, and must not keep a revoked key in power.
        """
        if not self.debt or self.view.holders[self.debt.slot].generation < self.generation:
            return 0.0
        preferred = self.councillors[:TOTAL_SHARES]
        sources = sum(key in preferred and key in self.view.bidders for key in set(self.holders))
        may_return = self.debt.holders[self.debt.slot][1] in preferred and self.key not in preferred
        return self.debt_due_at - now if may_return and sources > READ_QUORUM else 0.0

    @property
    def is_up_to_date(self) -> bool:
        """Whether its last poll succeeded, and no roster has come since."""
        return self.informed and not self.unpolled and self.polled_under == self.book.roster.serial

    @property
    def is_bystander(self) -> bool:
        """Whether it only sits on the council, and has nothing to learn from another poll."""
        return self.share is None and self.is_up_to_date and not self.successor

    def note_successor(self, answers: Answers) -> None:
        view, slot = self.view, self.debt.slot if self.debt else self.kept
        seen = answers.get(self.successor or b"")
        if seen and seen.view and seen.kept == slot and seen.view.holders[slot].rank == view.bids[slot].tenure.rank:
            self._store(succeeded=True)

    def may_found(self, *, has_first_disk: bool) -> bool:
        """Whether this is a newly set up founder whose slot has had no bid, and so has acknowledged nothing.

        That holds only after a poll, because an invitation can be used twice. A recalled server's poll proves nothing:
        those that still think it revoked turn it away.
        """
        if self.key in self.book.roster.ends:
            return False
        unbid = self.slot != NO_SLOT and self.view.bids[self.slot] == Term(Tenure(0, self.key))
        return unbid and self.kept == NO_SLOT and has_first_disk

    @property
    def holders(self) -> tuple[bytes, ...]:
        return self.view.servers

    @property
    def generation(self) -> int:
        """The generation that every part of the view should reach. Before a split, a bid may have had a later one."""
        return max(self.book.roster.generation(self.group), *(bid.tenure.generation for bid in self.view.bids))

    def unrenewed(self, now: float) -> tuple[list[int], float]:
        """The slots over which departed keys still have power, though not over seven others, and their time left.

        When it is up they count as vacant. A holder that is too slow to renew its tenure, or will not, answers
        heartbeats like any other.
        """
        renewed = _renewed_to(self.view)
        slots = [slot for slot, holder in enumerate(self.view.holders) if holder.generation < renewed]
        return slots, self._renewed_at + RENEWAL_S - now if slots else math.inf

    def turns(self, now: float) -> list[int]:
        """The other slots that have lately had their first bid in a generation. None if this one can wait no longer."""
        others = (slot for slot, ends_at in enumerate(self._turn_ends_at) if now < ends_at and slot != self.slot)
        return [] if self.has_missed_turn(now) else list(others)

    def is_others_turn(self, now: float) -> bool:
        """Whether one of those still has no vote, as far as the view shows."""
        return any(self.view.bids[slot].tenure.rank != self.view.holders[slot].rank for slot in self.turns(now))

    def has_missed_turn(self, now: float) -> bool:
        """Unless this server renews its slot now, that goes to a stand-in which has none of its shares."""
        slots, left_s = self.unrenewed(now)
        return self.slot in slots and left_s < RENEWAL_S * 2 / 3

    @property
    def stand_ins(self) -> list[bytes]:
        return [key for key in self.councillors if key not in self.view.servers]

    def has_council(self) -> bool:
        """Whether the view names the roster's council, in the present generation, and no other."""
        wanted = set(Council.of(self.book.roster, self.group).members)
        councils = self.view.councils
        return [set(council.members) for council in councils] == [wanted] and councils[0].serial >= self.generation

    @property
    def needs_councillor(self) -> bool:
        """Whether a council would be at risk without this departing server. Revoking its key would not mend that."""
        return any(self.key in one.members and not quorum.is_robust(one, self.staying) for one in self.view.councils)

    @property
    def is_placed(self) -> bool:
        """Whether the view has the holders and the council that the roster prefers."""
        return set(self.councillors[:TOTAL_SHARES]) == set(self.holders) and self.has_council()

    @property
    def councillors(self) -> tuple[bytes, ...]:
        """The newest roster's, the preferred ten first."""
        return self.book.roster.placement.councillors(self.group)

    def has_loose_ends(self, *, has_doubts: bool, has_lost_states: bool) -> bool:
        """Whether a witness may yet learn something of its files or its era from the other holders."""
        return self.since > 0 or self.sealed < self.view.era or has_doubts or has_lost_states

    def is_remembered(self, answers: Answers) -> bool:
        return quorum.is_answered(self.view, answers, self.book.roster.barred, current=True)

    def vouched_since(self, answers: Answers) -> int:
        holders = quorum.holders_among(self.view, answers)
        return eras.vouched_since(self.view.era, (seen.since for seen in holders.values()))

    def may_adopt_from(self, answers: Answers) -> bool:
        return quorum.may_adopt_from(self.view, answers, self.book.roster.barred)

    def could_publish(self, answers: Answers) -> bool:
        return quorum.is_recorded(self.view, answers, self.book.roster.barred)

    def could_take_over(self, answers: Collection[bytes]) -> bool:
        return quorum.is_recorded(self.view, answers, self.book.roster.barred, takeover=True)

    def may_hand_over(self, answers: Answers) -> bool:
        """To the newest roster's council."""
        roster = self.book.roster
        pressing = self.view.councils[0].serial < self.generation
        return quorum.may_hand_over(
            self.view, Council.of(roster, self.group), answers, roster.barred, pressing=pressing
        )

    def has_lost_disks(self, answers: Answers) -> bool:
        return eras.has_lost_disks(self.view, answers, self.book.roster.barred)

    def advance(self, view: View, now: float) -> bool:
        """Take a higher view. Returns whether the time to renew has begun to run out for the last slots."""
        before = self.view
        replaced = [key for key in before.servers if key not in view.servers]
        former = tuple(key for key in dict.fromkeys((*replaced, *self.former)) if key not in view.servers)
        homes = succession.homes_after(before, self.councillors[:TOTAL_SHARES], self.homes)
        self._store(view=view, former=former[:MAX_FORMER], homes=homes)
        if self.key not in before.servers:
            is_urgent = self.slot != NO_SLOT and self.invitation and self.invitation.urgent
            self.relieved = before.servers[self.slot] if is_urgent else None
        if view.era > before.era:
            self.era_began_at = now
        if view.holders != before.holders:
            self.moved_at = now
        if is_renewed := _renewed_to(view) > _renewed_to(before):
            self._renewed_at = now
        for slot, key in enumerate(view.servers):
            if view.bids[slot].tenure.generation > before.bids[slot].tenure.generation:
                self._turn_ends_at[slot] = now + SLOW_TURN_S
            # A holder that outbids a rival starts a rest too, or the two could go on outbidding each other.
            if key != before.servers[slot] or before.bidders[slot] != key == view.bidders[slot]:
                self.rests[slot] = self.rests[slot].after_move(now)
        return is_renewed

    def note_former(self, key: bytes) -> None:
        """A server that lost its slot before this one knew the group, or many moves ago, says that it has shares."""
        if key not in (*self.holders, *self.former) and self.book.roster.has_sat(key, self.group):
            self._store(former=(key, *self.former)[:MAX_FORMER])

    def inform(self) -> None:
        """A poll has finished, so this server has every view that was published."""
        if self.memory < Memory.VIEW:
            self._store(memory=Memory.VIEW)
        if self.term and self.sealed < self.view.era:
            self._store(sealed=self.view.era)
        self.informed, self.polled_in, self.unpolled = True, self.generation, False
        self.polled_under = self.book.roster.serial

    def keep(self, reach: eras.Reach, memory: Memory = Memory.FILES) -> None:
        """The disk has caught up for a slot."""
        if (reach, memory, False) != (self.reach, self.memory, self.succeeded):
            paid = {} if reach.slot == NO_SLOT else _NO_DEBT
            self._store(kept=reach.slot, since=reach.since, sealed=reach.sealed, memory=memory, succeeded=False, **paid)

    def owe(self, debt: Takeover, now: float) -> None:
        """From now on the disk has all that the slot acknowledges."""
        memory = self.memory if self.slot == debt.slot else Memory.FILES
        if self.slot != debt.slot:
            self.debt_due_at = now + succession.GRACE_S
        owed, had_kept = self.owed.after(debt), self.had_kept or self.kept != NO_SLOT
        self._store(kept=NO_SLOT, debt=debt, memory=memory, succeeded=False, owed=owed, had_kept=had_kept)

    def limit_memory(self, most: Memory) -> None:
        if self.memory > most:
            self._store(memory=most)

    def distrust(self, *, forgotten: bool) -> None:
        """The disk cannot be shown to be current. If it has `forgotten` something, it counts as an empty one."""
        kept, memory = (NO_SLOT, Memory.NOTHING) if forgotten else (self.kept, min(self.memory, Memory.UNPROVEN))
        if (kept, memory) != (self.kept, self.memory):
            self._store(kept=kept, memory=memory, **(_NO_DEBT if forgotten else {}))
        self.informed, self.polled_in, self.ready_for = False, -1, None
        self.restate()

    def restate(self) -> None:
        """Work out the standing that goes with every reply."""
        view, book = self.view, self.book
        if self.term and (self.kept == NO_SLOT or view.holders[self.kept].rank != self.term.tenure.rank):
            self.term = None
        witness = self.term is not None and view.bids[self.kept].rank == self.term.rank
        self.standing = Standing(self.slot, witness, view.stamp, book.roster.serial, book.digest, None, self.since)
        self.standing_with_view = replace(self.standing, view=view)

    def seen(self, mark: int, room: int, *, leaving: bool) -> Seen:
        view = self.view
        return Seen(
            self.book.roster.serial,
            self.book.digest,
            self.group.bits,
            self.boot,
            view.mark,
            None if mark in (view.mark, NO_VIEW) else view,
            informed=self.informed,
            kept=self.kept,
            witness=self.term is not None,
            aim=self.invitation.slot if self.invitation else NO_SLOT,
            leaving=leaving,
            room=room,
            memory=self.memory,
            since=self.since,
            debt=(self.debt.slot, self.debt.holders[self.debt.slot][1]) if self.debt else None,
        )

    def stored(self, **changes: object) -> Stored:
        return replace(Stored(*(getattr(self, name) for name in Stored.__struct_fields__)), **changes)

    def _store(self, **changes: object) -> None:
        """Change what is `Stored`."""
        vars(self).update(changes)
