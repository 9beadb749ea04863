"""The servers of `holding.py`: one group's seven honest holders, its three liars, and its former holders.

A file's state changes by the product's own rules. So a copy can lack chunks, twins stand side by side, and a final
deletion can have a lower number than the content that it ends. `midnights.py` has ten honest holders instead.
"""

from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import MAX_SEQUENCE, NO_ID, Version
from tenfold.protocol.file import accept, deletion, holding, vouching
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, NOT_YET, SLACK_S, Nights
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.file.testimony import Testimony

SKEW_S = 20 * 60
QUOTA_CHUNKS = 120


class Hold(NamedTuple):
    nights: Nights
    missing: ChunkSet

    def joined(self, other):
        return Hold(self.nights.joined(other.nights), self.missing & other.missing) if other else self


class Holder:
    """An honest server. What it has not synced is lost in a crash."""

    def __init__(self, world, slot):
        self.world, self.slot, self.without = world, slot, world.without
        self.skew_s = world.random.choice((-SKEW_S, -400, 0, 400, SKEW_S))
        self.states, self.shelf, self.undated = {}, {}, set()
        self.is_full = False
        self.sync()

    @property
    def now_s(self):
        return self.world.now_s + self.skew_s

    def sync(self):
        self.disk = dict(self.states), dict(self.shelf), set(self.undated)

    def crash(self):
        self.states, self.shelf, self.undated = (part.copy() for part in self.disk)
        if self.without == "marked":
            self.undated.clear()
        if self.without == "logged":
            for file, state in self.states.items():
                copies = tuple(replace(copy, day=self.now_s // DAY_S) for copy in state.copies)
                self.states[file] = replace(state, copies=copies)

    def state(self, file):
        return self.states.get(file) or FileState()

    def clock_for(self, header):
        if self.without == "signed-day":
            return self.now_s // DAY_S * DAY_S + DAY_S // 2
        return holding.signed_day(header) * DAY_S + DAY_S // 2 if self.without == "slack" else self.now_s

    def dated(self, old, new, now_s):
        if self.without == "outbid":
            return replace(holding.dated(old, replace(new, claim=None), now_s), claim=new.claim)
        if self.without == "acknowledged" and new.claim:  # Any later claim takes an unsaved copy's day away.
            copies = (replace(c, day=NOT_YET) if c.header.sequence < new.claimed else c for c in new.copies)
            new = replace(new, copies=tuple(copies))
        return holding.dated(old, new, now_s)

    def change(self, header, rule):
        """The only way in which a copy comes or goes."""
        old = self.state(file := header.index)
        with suppress(Refusal):
            self.states[file] = self.dated(old, deletion.upheld(old, rule(old)), self.clock_for(header))
        new = self.state(file)
        for copy in (copy for copy in new.copies if holding.is_late(copy, self.clock_for(header))):
            before = old.copy(copy.header.id, copy.share)
            if not before or (before.day == NOT_YET != copy.day and self.without != "dated-late"):
                self.undated.add(file)
        for copy in (copy for copy in old.copies if not new.copy(copy.header.id, copy.share)):
            nights = holding.nights_of(copy, new, holding.leaving_day(new, self.clock_for(header)))
            is_spared = self.without == "unconfirmed" and copy.header.version != old.floor()
            if nights.last and not (is_spared or (self.without == "deletions" and new.final_deletion())):
                self.hold(copy.header, nights, copy.missing)

    def hold(self, header, nights, missing):
        held = self.shelf.get(header.index, {})
        self.shelf[header.index] = held | {header: Hold(nights, missing).joined(held.get(header))}

    def expire(self):
        now_s = self.now_s + (self.without == "eight-days") * DAY_S
        for file, held in self.shelf.items():
            self.shelf[file] = {header: hold for header, hold in held.items() if hold.nights.ends_s > now_s}

    def versions(self, file):
        held, copies = self.shelf.get(file, {}), self.state(file).copies
        return held | {c.header: Hold(vouching.since(c.day), c.missing).joined(held.get(c.header)) for c in copies}

    def chunks(self, files):
        found = set()
        for header, (_, missing) in (one for file in files for one in self.versions(file).items()):
            content = self.world.contents[header.id]
            found.update((one for at, one in enumerate(content) if not missing.touches(at, 1)) if missing else content)
        return found

    def files(self):
        return {*self.states, *self.shelf}

    def digest(self, file):
        """A file that has only its saved version adds nothing, so that comparing needs no scan of the disk."""
        held, state = self.shelf.get(file, {}), self.state(file)
        if self.without == "compare-unsettled" or [c.header.version for c in state.copies] == [state.floor()]:
            return held, []
        return held, [copy.header for copy in state.copies if copy.day < (self.now_s + SLACK_S) // DAY_S]

    def write(self, header, base=None, changed=()):
        """From a device. With a saved `base`, it takes only the chunks that have `changed`. Whether it acknowledges."""
        used = self.chunks(self.files())
        added = set(self.world.contents[header.id]) - used
        if added and (self.is_full or len(used | added) > holding.ceiling_bytes(QUOTA_CHUNKS)):
            return False

        def taken(state):
            if base:
                state = accept.with_empty_copy(accept.with_notice(state, header), base, self.slot)
                if not (copy := state.copy(base.id, self.slot)):
                    return state
                return accept.with_copy(state, accept.changed_copy(copy, header, self.slot, changed, ()))
            return accept.with_copy(state, Copy(header, self.slot, header.chunks))

        self.change(header, taken)
        self.sync()
        return accept.acknowledges(self.state(header.index), header, self.slot)

    def grant(self, header, claim):
        self.change(header, lambda state: accept.with_claim(state, claim))
        self.sync()

    def announce(self, header, notice):
        if header.deleted:
            self.change(header, lambda state: deletion.with_final(state, header, notice))
        self.change(header, lambda state: accept.with_notice(state, notice))


class Group:
    """The liars keep nothing. They list whatever does most harm."""

    def __init__(self, world):
        self.world, self.random, self.without = world, world.random, world.without
        self.liars = world.liars_in_group
        self.holders = [Holder(world, slot) for slot in range(TOTAL_SHARES - self.liars)]
        self.givers = []
        self.away = []
        """Those of the givers that are off. Each comes back to its slot with the disk that it had."""

    @property
    def servers(self):
        return [*self.holders, *self.givers]

    def files(self):
        return sorted(set().union(*(server.files() for server in self.servers)))

    def lists(self, asker, file, silent, lie):
        """By version, the midnights that each server lists. The liars list every version for `lie`."""
        liars = self.liars + (self.without == "four")
        found = {}
        for server in (server for server in self.servers if server is not asker and server not in silent):
            for header, hold in server.versions(file).items():
                found.setdefault(header, [lie] * liars).append(hold.nights)
        return found

    def testimony(self, asker, file, silent, header, whole=None):
        """About that version. The liars list all the later ones as having always been there, and no other."""
        others = (server for server in self.servers if server is not asker and server not in silent)
        honest = [{one.version: hold.nights for one, hold in server.versions(file).items()} for server in others]
        lies = {version: vouching.since(0) for listed in honest for version in listed if version > header.version}
        forged = {Version(MAX_SEQUENCE, NO_ID): vouching.since(0)}
        return Testimony([*honest, *[lies | forged] * self.liars], whole)

    def until_outlived(self, asker, silent, header, nights, whole=None):
        """Rule 5."""
        if self.without == "votes-against":
            return nights
        testimony = self.testimony(asker, header.index, silent, header, whole)
        return testimony.until_outlived(header.version, nights)

    def cut_lists(self, asker, file, silent, lie):
        """As `lists`, without the midnights at which each version was outlived."""
        found = self.lists(asker, file, silent, lie)
        for header, listed in found.items():
            cut = {one: self.until_outlived(asker, silent, header, one) for one in set(listed)}
            found[header] = [cut[one] for one in listed]
        return found

    def release(self, holder, file, silent):
        if self.without == "release":
            return
        whole = {one.version for one, hold in holder.versions(file).items() if not hold.missing}
        by, held = None if self.without == "whole-first" else whole, holder.shelf.get(file, {})
        left = {one: self.until_outlived(holder, silent, one, held[one].nights, by) for one in held}
        holder.shelf[file] = {one: held[one]._replace(nights=nights) for one, nights in left.items() if nights.last}

    def lost_chunks(self, header, silent=()):
        """Those of which fewer than three different shares are in reach, under any version."""
        having = [(one.slot, self.served(one, header)) for one in self.servers if one not in silent]
        shares = [{slot for slot, chunks in having if chunk in chunks} for chunk in self.world.contents[header.id]]
        return ChunkSet.of((at, 1) for at, slots in enumerate(shares) if len(slots) < NEEDED_SHARES)

    def served(self, server, header):
        chunks = server.chunks([header.index])
        if self.without == "pooled" and server in self.givers:
            own = server.versions(header.index).get(header)
            content = enumerate(self.world.contents[header.id])
            return {chunk for at, chunk in content if own and not own.missing.touches(at, 1)}
        return chunks

    # ---- Repair ----

    def catch_up(self, holder, file, silent):
        """It takes only the newest version that can be had, and so none that lies beneath an unconfirmed one."""
        silent = {*silent, *self.away}
        states = [server.state(file) for server in self.servers if server not in silent]
        proofs = {state.floor(): state.floor_proof() for state in states if state.floor().sequence}
        for saved in sorted(proofs.keys() - {holder.state(file).floor()}):
            holder.announce(self.world.headers[saved.id], proofs[saved])
        for claim in (state.claim for state in states if state.claim):
            holder.grant(self.world.rivals[claim.id], claim)
        state = holder.state(file)
        wanted = [copy.header for copy in accept.to_fill(state, holder.slot)]
        newer = {c.header for other in states for c in other.copies if c.header.version > state.high}
        newer = (one for one in newer if one.version >= state.floor() and not accept.has_lost(state, one))
        newer = (one for one in newer if self.liars or one not in self.world.refused)  # Seven say that it came late.
        wanted = [header for header in wanted if not self.lost_chunks(header, silent)]
        newest = max(
            (one for one in newer if not self.lost_chunks(one, silent)), key=attrgetter("version"), default=None
        )
        return all(self.fetch(holder, header) for header in filter(None, (*wanted, newest)))

    def fetch(self, holder, header):
        def whole(state):
            copy = Copy(header, holder.slot, 0, day=holding.signed_day(header) * (self.without == "undated-copies"))
            return accept.with_records(accept.with_copy(state, copy), header.id, holder.slot, [(0, header.chunks)])

        if holder.is_full and self.without == "never-give-way":
            holder.shelf, holder.is_full = {}, False
        if not holder.is_full:
            holder.change(header, whole)
        return not holder.is_full

    def date(self, holder, header, listed, silent):
        """Rule 2 of `vouching.py`. Whether it need not ask again."""
        if self.without == "dating":
            return True
        if (nights := vouching.vouched(listed)).last:
            holder.change(header, partial(holding.with_day, version_id=header.id, day=nights.first - 1))
        most = vouching.vouched(listed, len(silent) * (self.without != "ask-again"))
        return not vouching.falls_short(holder.versions(header.index)[header].nights, most, holder.now_s)

    def adopt(self, holder, header, listed, silent):
        """Rule 1, for a version that ordinary repair will not bring or fill. False if there is no room."""
        state, own = holder.state(header.index), holder.versions(header.index).get(header)
        if copy := state.copy(header.id, holder.slot):
            is_coming = not copy.missing or header.version >= state.floor()
        else:
            is_coming = header.version >= max(state.floor(), state.high) and not state.final_deletion()
        is_barred = {
            "no-current": all(one.missing or one.header.version < state.floor() for one in state.copies),
            "any-number": any(header.sequence >= one.header.sequence for one in state.copies),
        }.get(self.without)
        nights = vouching.to_adopt(vouching.vouched(listed), holder.now_s, is_saved=header.version == state.floor())
        if header.deleted or is_coming or is_barred or not nights.last:
            return True
        if (missing := own.missing if own else first_chunks(header.chunks)) and not holder.is_full:
            missing &= self.lost_chunks(header, silent)
        if own or not missing:
            holder.hold(header, nights, missing)
        return not (missing and holder.is_full)

    def rebuild(self, holder, file, silent):
        is_done = True
        self.release(holder, file, silent)
        for header, listed in self.cut_lists(holder, file, silent, self.world.lie()).items():
            if holder.state(file).copy(header.id, holder.slot):
                is_done &= self.date(holder, header, listed, silent)
            is_done &= self.adopt(holder, header, listed, silent)
        if is_done:
            holder.undated.discard(file)
        return is_done

    def mend(self, holder, silent=(), files=()):
        """The current versions, and then the files that a comparison shows to differ. Whether it has caught up."""
        is_done, silent = True, {*silent, *self.away}
        for file in self.files():
            is_done &= self.catch_up(holder, file, silent)
            own = holder.digest(file)
            differs = any(other.digest(file) != own for other in self.holders if other not in silent)
            if differs or file in holder.undated or file in files:
                is_done &= self.rebuild(holder, file, silent)
            if self.random.random() < 0.1:
                holder.sync()
        return is_done

    def refill(self, holder):
        """With some holders out of reach, and perhaps a crash between the copies and their days."""
        silent = self.some_silent(holder)
        if self.random.random() < 0.5:
            for file in self.files():
                self.catch_up(holder, file, silent)
            holder.sync()
            holder.crash()
        self.mend(holder, silent)

    def some_silent(self, asker):
        """It still hears seven holders, with the liars and itself."""
        holders = [one for one in self.holders if one is not asker]
        givers = [one for one in self.givers if one is not asker]
        return self.random.choice(((), (*self.random.sample(holders, LIARS), *givers)))

    def is_quiet(self):
        """Repair runs with all in reach. A keeper replaces a disk only when no server is catching up."""
        for holder in self.holders:
            for file in self.files():
                self.catch_up(holder, file, ())
        caught_up = [self.mend(holder) for holder in self.holders]
        for holder in self.holders:
            holder.sync()
        return all(caught_up) and not self.givers

    def lose_disk(self, slot):
        if self.is_quiet():
            self.holders[slot] = Holder(self.world, slot)
            self.refill(self.holders[slot])

    # ---- Hand-overs ----

    def go_away(self, slots):
        """Stand-ins take the slots."""
        for slot in slots:
            self.away.append(self.holders[slot])
            self.move(slot, is_full=False, heir=Holder(self.world, slot))

    def come_back(self):
        """They all catch up before any asks for lists, so each has ended its old copies by its own clock."""
        back, self.away = self.away, []
        for holder in back:
            self.move(holder.slot, is_full=False, heir=holder)
        return back

    def move(self, slot, is_full, heir=None):
        """To a new server, or back to one that has yet to hand it over."""
        former = [one for one in self.givers if one.slot == slot and one not in self.away]
        heir = heir or self.random.choice([*former, Holder(self.world, slot)])
        self.givers = [one for one in (*self.givers, self.holders[slot]) if one is not heir]
        self.holders[slot], heir.is_full = heir, False
        for file in self.files():
            self.catch_up(heir, file, ())
        heir.is_full = is_full
        heir.sync()

    def hand_over(self, giver, silent, silent_for_heir):
        """Rules 3 and 4 of `vouching.py`. The giver frees each file of which it owes nothing, and then leaves for good.

        A server waits with a version that nobody can rebuild until its hold ends. Here it goes once all have answered.
        """
        if giver in self.away:
            return
        heir, silent = self.holders[giver.slot], {*silent, *self.away}
        self.mend(heir, [one for one in silent_for_heir if one is not heir], giver.files())
        if self.without != "synced":
            heir.sync()
        for file in sorted(giver.files()):
            lists = self.cut_lists(giver, file, silent, NO_NIGHTS)
            whole = {header: hold.nights for header, hold in heir.versions(file).items() if not hold.missing}
            is_owing = self.lacks_todays(heir, giver, file)
            for header, own in giver.versions(file).items():
                nights = self.until_outlived(giver, silent, header, own.nights)
                owed = vouching.owed(nights, lists.get(header, ()), len(silent) * (self.without != "silence"))
                taken = whole.get(header, NO_NIGHTS)
                is_excused = {"passed-day": heir.state(file).copy(header.id, heir.slot), "room": heir.is_full}
                if vouching.falls_short(taken, owed, giver.now_s) and not is_excused.get(self.without):
                    is_owing |= not (header.deleted or (self.lost_chunks(header) and not silent))
                if vouching.falls_short(taken, own.nights, giver.now_s) and self.without != "older-copies":
                    is_owing |= self.may_lend(giver, header, lists, len(silent), whole)
            if not is_owing:
                giver.states.pop(file, None)
                giver.shelf.pop(file, None)
        giver.sync()
        if not giver.files():
            self.givers.remove(giver)

    def may_lend(self, giver, older, lists, silent, whole):
        """Rule 4. `whole` has the midnights of the versions that the heir has all of."""
        own = {header: [hold.nights] for header, hold in giver.versions(older.index).items()}
        for header, listed in lists.items():
            nights = vouching.vouched([*own.get(header, ()), *listed], silent)
            is_lacking = vouching.falls_short(whole.get(header, NO_NIGHTS), nights, giver.now_s)
            if header.version > older.version and is_lacking and header.chunks and not self.lost_chunks(header):
                return True
        return False

    def lacks_todays(self, heir, giver, file):
        """The rule for current versions: the heir has each on disk, or a later one that is saved."""
        state = heir.disk[0].get(file, FileState())
        whole = [copy.header.version for copy in state.copies if not copy.missing]
        today = (giver.now_s - SLACK_S) // DAY_S
        young = (c.header.version for c in giver.state(file).copies if NOT_YET > c.day >= today)
        return not all(one in whole or (one < state.floor() and state.floor() in whole) for one in young)
