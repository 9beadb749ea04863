"""Replacing a file so that its name and its caps change at one moment, as an editor's save by renaming needs.

The replaced file becomes a *pointer*: it gives up its content, and leads each of its caps to its *heir*. Within one
directory that takes three steps:

1. One edit marks the rows of both files as `renaming`. Each name still shows its own file.
2. One save makes the replaced file a pointer. This is the rename. Whoever meets a marked row asks that file.
3. The name's older pointers, which still lead through the replaced file, are turned to the heir. Then one edit
   rewrites both rows. Any writer of the directory may do this.

Before step 2, any writer may call the rename off, by a save of the same file that step 2 cannot follow. Each attempt
has a higher *turn* than those before it, so a session that wakes up late can neither decide nor turn anything.

A move from another directory is decided by its own verdict (see `moves/moving.py`), since the writers of that directory
must be able to call it off without the replaced file's key. That file only *announces* its heir, and its caps then ask
the verdict too.

A file with another name lives on, and a lost one cannot be saved. The name's first pointer then decides in its place.
The file that lives on is *fenced*, so that no first `once` count is left behind in it: see `write/first_edit.py`.

A file that hands on neither caps nor earlier versions goes to the trash: one that a symlink, a link or a new file
replaces, or a rename without `keep_cap`.

The first file to be replaced is listed in the heir's entry, and later ones are deleted. So a name costs one pointer
however often it is saved. Pointers are deleted when the name is removed. `model/renames.py` checks these rules.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, Protocol

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import HasCountsError, NotKeptError, ReplacedError, preparing
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.links.link_copies import Ending, LinkCopies
from tenfold.client.directory.register import Register, doubt_name, has_other_names
from tenfold.client.directory.renames import renaming
from tenfold.client.directory.renames.renaming import Succession
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.directory.trash.trashed import How
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.client.write.first_edit import FENCE_BYTES
from tenfold.errors import (
    BygoneError,
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnvouchedError,
)
from tenfold.format import pointer
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Ticket

GONE = NotFoundError, BygoneError
"""A file that is deleted or lost decides nothing, and its name can still be given to another."""
_PAUSES_S = 0, 0, 0, 0.01, 0.02, 0.04, 0.08, 0.16
"""Between the looks that a rival gives an undecided rename. Calling it off sooner only makes its session repeat."""
_CHANGED = "the file that was to be replaced has changed"

InUse = Callable[[Entry], bool]


class Rows(Protocol):
    """What a rename needs of an edit of its directory. `stored/rows.py` provides it, and calls this module in turn."""

    session: Session

    async def row(self, key: str) -> Entry | None: ...

    async def set(self, name: str, entry: Entry | None) -> None: ...

    async def discard(self, entry: Entry, *, hold: bool = False) -> Entry | None: ...

    async def trash(self, entry: Entry, *, how: How = How.REMOVED) -> None: ...


def unused(entry: Entry) -> bool:
    return False


class Kept(NamedTuple):
    """What the trash has of a name that is about to be taken. See `moves/replacing.py`."""

    entry: Entry | None = None
    sequence: int = 0
    """Of the version that was copied."""


class Terms(NamedTuple):
    """What may be moved, and what becomes of a file that has the new name."""

    replace: bool
    keep_cap: bool
    in_use: InUse
    if_version: str = ""
    kept: Kept | None = None
    """If given, only this may be replaced."""
    pin: str = ""
    """If given, only the entry with this mark may be moved."""
    leaves_share: bool | None = None
    """If so, it counts as given out. If nobody has said, others may have kept its keys all the same."""
    leaves_trash: bool = False

    def movable(self, entry: Entry) -> Entry:
        if self.pin and entry.mark != self.pin:
            raise ReplacedError(entry.name)
        return entry.but(given=True, own_use=False, by_name=False) if self.leaves_share and entry.counted else entry


class SameFile(Exception):
    """The two names are hard links of one file. As in POSIX, both stay."""


class CalledOffError(ConflictError):
    def __init__(self, name: str) -> None:
        super().__init__(f"someone else changed {name!r} while it was being replaced")


class Moved(NamedTuple):
    entry: Entry
    displaced: Entry | None


class Plan(NamedTuple):
    """The save that is to decide a rename."""

    old: Entry
    decider: int
    """Which of the old entry's caps gets that save."""
    turn: int
    section: bytes
    check: Callable[[Header, Stat], None]
    """Raises if this version must not be replaced."""
    is_bare: bool = False
    """The file has yet to get the history that is to keep its content."""

    @property
    def cap(self) -> WriteCap:
        return self.old.caps[self.decider].write_cap()


class _Needless(Exception):
    """Ends an edit without a save. It reaches the caller only from a version that is known to be saved."""

    def __init__(self, section: bytes = b"") -> None:
        self.section = section


# ---- Before the decision ----


async def plan(rows: Rows, old: Entry, heir: Entry, terms: Terms) -> Plan | None:
    """Raises if the heir may not replace the old entry. Returns None if no cap is to change with the name."""

    def check(header: Header, stat: Stat) -> None:
        if inherits and header.section(Tag.ONCE):
            raise HasCountsError(old.name)
        if header.index == old.write_cap.index:
            if terms.if_version and terms.if_version != stat.last_change:
                raise ConflictError(_CHANGED)
            if terms.kept and not stat.unchanged_since(terms.kept.sequence):
                raise NotKeptError(old.name)

    session = rows.session
    if terms.in_use is not unused:
        session.chores.in_use = terms.in_use
    if old.names_same(heir) and _is_file(old) and heir.counted and not legacy_marks.is_stamped(old):
        raise SameFile
    if old.names_same(heir) or heir.is_link_to(old):
        return None
    if terms.kept and not is_name_of(terms.kept.entry, old):
        raise NotKeptError(old.name)
    if not (_is_file(old) and (terms.keep_cap or terms.kept)):
        return None
    inherits = terms.keep_cap and _is_file(heir)
    if not heir.counted:
        with suppress(*GONE):
            if terms.if_version and terms.if_version != (await session.file(old.write_cap).stat()).last_change:
                raise ConflictError(_CHANGED)
        return None
    leads_on = inherits and not old.next_cap  # Caps that are being taken back lead to no heir.
    lives_on = await has_other_names(session, old)
    for entry in old, heir:
        await make_if_new(session, entry)
    for number, cap in enumerate(old.caps):
        with suppress(*GONE):
            header = await session.file(cap).own_header()
            if inherits and header.section(Tag.ONCE):
                raise HasCountsError(old.name)
            if (number or not lives_on) and not pointer.is_closed(header):
                turn = renaming.next_turn(old, heir, header) + bool(number)  # `_gather` needs one too.
                section = pointer.leading(cap.write_cap(), heir.write_cap, turn) if leads_on else pointer.ENDED
                if leads_on and (heir.may_be_known or heir.register):
                    await _note_own_caps(session, heir)
                return Plan(old, number, turn, section, check, session.file(cap).lacks_history(header))
    if inherits and lives_on:
        await _rule_out_counts(session, old)
    return None


async def _note_own_caps(session: Session, heir: Entry) -> None:
    """A restore by the name's cap has no entry to ask whether others can read the file. See `Past.check_restorable`."""

    async def note(draft: Draft) -> None:
        if draft.sections.get(Tag.OWN_CAPS):
            raise _Needless
        draft.stand_for_base()
        draft.sections[Tag.OWN_CAPS] = b"\1"

    with preparing(), suppress(_Needless, *GONE):
        await session.file(heir.write_cap).edit(note, itself=True)


async def fence(session: Session, entry: Entry, check: Callable[[bytes], None]) -> None:
    """Saves the entry's file with a new fence, unless `check` raises at its `once` counts."""

    async def renew(draft: Draft) -> None:
        check(draft.sections.get(Tag.ONCE, b""))
        draft.stand_for_base()
        draft.sections[Tag.FENCE] = session.peers.host.random.randbytes(FENCE_BYTES)

    await make_if_new(session, entry)
    with preparing():
        await session.file(entry.write_cap).edit(renew, itself=True)


async def _rule_out_counts(session: Session, old: Entry) -> None:
    def check(counts: bytes) -> None:
        if counts:
            raise HasCountsError(old.name)

    with suppress(*GONE):
        await fence(session, old, check)


def is_name_of(found: Entry | None, entry: Entry) -> bool:
    return bool(found and found.names_same(entry) and found.counted == entry.counted)


def _is_file(entry: Entry) -> bool:
    return entry.kind is Kind.FILE and entry.counted


async def make_if_new(session: Session, entry: Entry) -> None:
    """Only a file that has been made can become a pointer, or be reached through one."""
    if entry.state is State.NEW and _is_file(entry):
        file = session.file(entry.write_cap)
        try:
            await file.own_header()
        except (DeletedError, UnvouchedError, BygoneError):
            pass
        except NotFoundError:
            with suppress(DeletedError, RefusedError):
                await making(
                    lambda sections: file.create(b"", None, new_key=False, shared=True, sections=sections, history=True)
                )


# ---- The decision ----


async def decide(session: Session, plan: Plan) -> None:
    """Step 2. The rename has happened unless this raises, and has not unless that is `OutcomeUnknownError`."""

    async def section(draft: Draft) -> bytes:
        await _check_open(session, plan, copies, draft)
        _note_predecessor(draft, plan.old, plan.cap)
        return plan.section

    if plan.decider:  # The file lives on, and this name must not make its other one spare.
        await doubt_name(session, plan.old)
    copies = await _prepare(session, plan)
    try:
        await session.file(plan.cap).point(section)
    except GONE:
        raise CalledOffError(plan.old.name) from None


async def announce(session: Session, plan: Plan, ticket: Ticket) -> None:
    """Has the caps follow the verdict of a move. If the mover dies, whoever next edits the file calls it off."""

    async def add(draft: Draft) -> None:
        await _check_open(session, plan, copies, draft)
        assert draft.snapshot
        header = draft.snapshot.header
        if not pointer.announced(header, ticket.number) and await session.file(plan.cap).announced(header) != b"":
            raise CalledOffError(plan.old.name)
        draft.stand_for_base()
        draft.sections[Tag.HEIR] = pointer.announcing(plan.cap, plan.section, ticket)

    copies = await _prepare(session, plan)
    try:
        with preparing():
            await session.file(plan.cap).edit(add, itself=True)
    except GONE:
        raise CalledOffError(plan.old.name) from None


def _note_predecessor(draft: Draft, old: Entry, cap: Cap) -> None:
    """For the save that makes a file a pointer. See `history/erasing.py`."""
    if cap == old.cap:
        draft.sections[Tag.PREDECESSOR] = old.predecessor


async def _check_open(session: Session, plan: Plan, copies: LinkCopies, draft: Draft) -> None:
    assert draft.snapshot
    if not renaming.is_open(draft.snapshot.header, plan.turn):
        raise CalledOffError(plan.old.name)
    if not plan.decider and await has_other_names(session, plan.old):  # See `Register.count_again`.
        raise CalledOffError(plan.old.name)
    plan.check(draft.snapshot.header, draft.base)
    if not plan.decider:
        await copies.make(draft.snapshot)
    elif plan.section != pointer.ENDED:
        await _rule_out_counts(session, plan.old)


async def _prepare(session: Session, plan: Plan) -> LinkCopies:
    """A file that is to end is copied for its removed names. If a pointer decides, the others are led through it."""
    copies = LinkCopies(session, plan.old, Ending.REPLACED)
    if not plan.decider:
        with suppress(*GONE):
            if plan.section != pointer.ENDED and plan.is_bare:
                await session.file(plan.cap).keep_content()
        await copies.make()
    for cap in plan.old.caps[plan.decider + 1 :] if plan.decider else ():
        with preparing(), suppress(*GONE):
            await _turn(session, cap, plan.cap, plan.turn - 1)
    return copies


async def _close(session: Session, cap: Cap, turn: int) -> bytes:
    """Calls a rename off, unless it has happened. Returns the pointer that the deciding file is then, if any."""

    async def call_off(draft: Draft) -> None:
        assert draft.snapshot
        if not renaming.is_open(header := draft.snapshot.header, turn):
            raise _Needless(header.section(Tag.SUCCESSOR))
        draft.stand_for_base()
        draft.sections[Tag.CALLED_OFF] = turn.to_bytes(8)

    try:
        with preparing(), suppress(*GONE):
            await session.file(cap).edit(call_off, itself=True)
    except _Needless as found:
        return found.section
    return b""


async def _wait_for(session: Session, cap: Cap, turn: int) -> None:
    with suppress(*GONE):
        for pause_s in _PAUSES_S:
            await asyncio.sleep(pause_s)
            if not renaming.is_open(await session.file(cap).own_header(), turn):
                return


# ---- After the decision ----


async def settle(rows: Rows, entry: Entry) -> None:
    """Rewrites the two rows of a rename, after calling it off if it is undecided."""
    assert entry.renaming
    session, turn = rows.session, entry.renaming.turn
    if not (pair := renaming.pair(entry, await rows.row(entry.renaming.other))):
        return await rows.set(entry.name, entry.but(renaming=None))
    if own := session.chores.pointing.get((pair.decider, turn)):
        succession = await asyncio.shield(own)
    else:
        succession = None
        await _wait_for(session, pair.decider, turn)
    if not succession and pair.is_done(section := await _close(session, pair.decider, turn)):
        succession = await turn_pointers(session, pair.old, pair.heir, pair.decider, section)
    for row in pair.old, pair.heir:
        await rows.set(row.name, None if succession and row.name != pair.name else row)
    if succession:
        await rows.set(pair.name, await _inherit(rows, pair.old, pair.heir, succession))


async def succeed(rows: Rows, old: Entry, heir: Entry, ticket: Ticket | None = None) -> Entry:
    """Discards an entry that has lost its name. Returns the one that has the name now, for the caller to write.

    `ticket` is that of the move which has brought the heir from another directory.
    """
    if heir.is_link_to(old):
        return old  # A link must not take the place of the file that it leads to.
    if not heir.counted:
        await displace(rows, old)
        return heir
    succession = None
    if old.names_same(heir):
        succession = Succession(leads_on=True, ended=False, turn=max(old.turn, heir.turn))
    elif ticket and _is_file(old):
        for cap in old.caps:
            if renaming.has_passed(section := await _fulfil(rows.session, old, cap, ticket), heir):
                succession = await turn_pointers(rows.session, old, heir, cap, section)
                break
    if succession:
        return await _inherit(rows, old, heir.but(name=old.name), succession)
    if old.pointers or not await has_other_names(rows.session, old):
        await displace(rows, old)
        return heir
    return await _inherit(rows, old, heir, None)


async def displace(rows: Rows, old: Entry) -> None:
    """For an entry whose name goes to something that takes nothing over from it."""
    if _is_file(old):
        await make_if_new(rows.session, old)
        await trash(rows, old, await rows.session.trash.fingerprint(old))


async def trash(rows: Rows, entry: Entry, fingerprint: int, how: How = How.REMOVED) -> None:
    """For an entry that has lost its name, and whose caps are to go on working."""
    if entry.register:
        await Register(rows.session, entry).mark_ending()
    await rows.trash(entry.noting(fingerprint=fingerprint), how=how)


async def _fulfil(session: Session, old: Entry, cap: Cap, ticket: Ticket) -> bytes:
    """Makes a file the pointer that it has announced for this move. Returns the pointer that it is then, if any."""
    announced = b""

    async def section(draft: Draft) -> bytes:
        nonlocal announced
        assert draft.snapshot
        if not (announced := pointer.announced(header := draft.snapshot.header, ticket.number)):
            raise _Needless(header.section(Tag.SUCCESSOR))
        _note_predecessor(draft, old, cap)
        return announced

    try:
        with preparing(), suppress(*GONE):
            await session.file(cap).point(section)
    except _Needless as found:
        return found.section
    return announced


async def turn_pointers(session: Session, old: Entry, heir: Entry, decider: Cap, section: bytes) -> Succession:
    """The first half of step 3. If something still depends on the replaced file then, that stays as a pointer."""

    async def release(cap: Cap) -> TenfoldError | None:
        try:
            with preparing(), suppress(DeletedError):
                if cap != decider:
                    await _turn(session, cap, heir.write_cap, turn)
                elif not renaming.stays(old, succession):
                    await _pass_on_conflicts(session, cap, heir)
        except TenfoldError as error:
            return error
        return None

    turn = pointer.turn_in(section)
    succession = Succession(leads_on=section != pointer.ENDED, ended=decider == old.cap, turn=turn)
    if not succession.leads_on:
        return succession
    caps = old.caps if succession.ended else [cap for cap in old.pointers if cap != decider]
    for error in filter(None, await each(caps, release)):
        succession = succession._replace(is_needed=True)
        if not (renaming.stays(old, succession) or isinstance(error, (*GONE, RefusedError))):
            raise error
    return succession


async def _turn(session: Session, cap: Cap, to: WriteCap, turn: int) -> None:
    async def section(draft: Draft) -> bytes:
        assert draft.snapshot
        if not renaming.may_turn(draft.snapshot.header, turn):
            raise _Needless
        return pointer.leading(cap.write_cap(), to, turn)

    with suppress(_Needless):
        await session.file(cap).point(section)


async def _pass_on_conflicts(session: Session, cap: Cap, heir: Entry) -> None:
    """They would be deleted with the replaced file."""

    async def take(draft: Draft) -> None:
        await Conflicts(heir.write_cap, session.file).take_over(cap, header, (), draft)
        draft.modified_us = max(0, heir.modified_ns(draft.base) // 1000)

    if (header := await session.file(cap).own_header()).section(Tag.CONFLICTS):
        await session.file(heir.write_cap).edit(take)


async def _inherit(rows: Rows, old: Entry, heir: Entry, succession: Succession | None) -> Entry:
    """The heir with the pointers that pass to it. All else of the old entry is discarded."""
    new = renaming.inherited(old, heir, succession) if succession else heir
    spare = [cap for cap in heir.pointers if cap not in new.pointers]
    if old.cap not in new.pointers:
        if not old.names_same(heir):
            await doubt_name(rows.session, old)
        rest = old.but(pointers=tuple(cap for cap in old.pointers if cap not in new.pointers))
        await rows.discard(rest, hold=rows.session.chores.in_use(rest))
    elif old.register:
        with preparing():
            await LinkCopies(rows.session, old, Ending.REPLACED).record()
        spare.append(Register(rows.session, old).file.cap)
    for cap in spare:
        await rows.discard(Entry.for_cap(old.name, cap, owned=True))
    return new


async def lasting_cap(session: Session, entry: Entry) -> Cap | None:
    """The name's pointer, if it has one that leads to its file."""
    for cap in entry.pointers[:1]:
        with suppress(TenfoldError):
            header = await session.file(cap).own_header()
            if pointer.turn_of(header) >= entry.turn and pointer.successor(header, cap):
                return cap
    return None
