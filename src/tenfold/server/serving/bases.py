"""What a server does when a write builds on a version that it lacks.

A saved base needs no more than its header: the server starts an empty copy of it, and the write goes ahead. But for a
moment that server then cannot serve the rest of the file. On a busy file, where writes from different devices overtake
each other, that could be most servers at once. So there it waits, as it does for an unsaved base, which repair fetches.

A write that needs no base waits for the version that it replaces in the same way, by rule 7 of `accept.py`. But it must
be able to replace one that is rotten or does not fit, so it goes ahead once repair has given that one up.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from tenfold.format import tree
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire.messages import Commit, Write
from tenfold.server.serving.shares import Need, Shares, Step
from tenfold.store.store import Delta

Admit = Callable[[FileState, Header, int, int], None]
"""Raises a refusal if a version may not be stored, such as for quota. The numbers are the chunks that it brings, and
those that its sender already has in unfinished uploads for the same owner."""

CATCH_UP_S = 5.0
"""How long a write waits for this server to fetch what it has missed."""
MAX_CATCHING_UP = 2048
_IN_FLIGHT_S = 2.0
"""For this long after a write, the base of the next may still be on its way from another device."""


def _empty(header: Header, share: int) -> Delta:
    root: dict[Node, bytes] = {(tree.height(header.chunks), 0): header.root} if header.chunks else {}
    return Delta(header.id, share, header.chunks, None, kept=root)


class Bases:
    def __init__(self, shares: Shares, admit: Admit) -> None:
        self._shares = shares
        self._admit = admit
        self._now = shares.peers.host.now
        self._waiting = 0
        self._replacing: dict[bytes, list[Header]] = {}
        """By file, the writes without a base that wait for repair."""
        self._busy_until: OrderedDict[bytes, float] = OrderedDict()

    def note_written(self, index: bytes) -> None:
        now, busy_until = self._now(), self._busy_until
        busy_until[index] = now + _IN_FLIGHT_S
        busy_until.move_to_end(index)
        while next(iter(busy_until.values())) < now:
            busy_until.popitem(last=False)

    async def get(self, request: Write | Commit, header: Header) -> FileState:
        """Wait until this server has a copy of the base or of the version itself, or the time is up.

        Raises a refusal if the base does not fit. Its writer would otherwise wait for this server to catch up.
        """
        shares, index = self._shares, header.index
        deadline, has_room = self._now() + CATCH_UP_S, True
        while True:
            now = self._now()
            busy_until = self._busy_until.get(index, now)
            if busy_until <= now or not has_room:
                await shares.learn(index, partial(self._with_empty_base, request, header))
            state = await shares.store.load(index)
            if header.version <= state.high or state.find(request.base or b"", request.share) or now >= deadline:
                return state
            if not has_room:
                raise Refusal(Reason.DISK_FULL, "this server has no room for the base")
            shares.needs.put_nowait(Need(index, awaited=True))
            if self._waiting >= MAX_CATCHING_UP:
                return state
            has_room = await self._changed(index, min(busy_until, deadline) if busy_until > now else deadline)

    async def get_replaced(self, request: Write | Commit, header: Header, *, is_witness: bool) -> FileState:
        """Before a version that has no base is taken. Raises a refusal while repair may yet bring its parent."""
        shares, index, deadline = self._shares, header.index, self._now() + CATCH_UP_S
        (waiting := self._replacing.setdefault(index, [])).append(header)
        try:
            while True:
                with suppress(Refusal):
                    await shares.learn(index, partial(self.with_empty_saved, (), header, request.share))
                    await shares.learn(index, partial(self._with_empty_base, request, header))
                state = await shares.store.load(index)
                is_given_up = self._replacing.get(index) is not waiting
                if is_given_up or header.version <= state.floor():
                    return state
                is_needless = is_witness and not (state.doubts or accept.confirms_kept_parent(header))
                if is_needless or not accept.would_bar_parent(state, header, request.share):
                    return state
                shares.needs.put_nowait(Need(index, awaited=True))
                if self._now() >= deadline or self._waiting >= MAX_CATCHING_UP:
                    raise Refusal(Reason.UNKNOWN_BASE, "this server has yet to get the version that is replaced")
                if not await self._changed(index, deadline):
                    self.give_up(index)
        finally:
            waiting.remove(header)
            if not waiting and self._replacing.get(index) is waiting:
                del self._replacing[index]

    def awaited_parents(self, index: bytes) -> set[bytes]:
        return {header.parent for header in self._replacing.get(index, ())}

    def give_up(self, index: bytes) -> None:
        """Repair can get no more of this file."""
        if self._replacing.pop(index, None):
            self._shares.wake(index)

    async def _changed(self, index: bytes, until: float) -> bool:
        self._waiting += 1
        try:
            return await self._shares.changed(index, until - self._now() + 0.01)
        finally:
            self._waiting -= 1

    def _with_empty_base(self, request: Write | Commit, header: Header, state: FileState) -> Step:
        known = state.headers()
        if request.base_header:
            known.append(Header.expect(self._shares.peers.verified(request.base_header, header.index)))
        base = next((base for base in known if base.id == (request.base or header.parent)), None)
        if not base or accept.is_stale(state, header):
            return state
        noticed = accept.with_notice(state, header)
        begun = accept.with_empty_copy(noticed, base, request.share)
        if begun is noticed:
            return state
        self._shares.check_header(state, base)
        if base not in state.doubts:
            try:
                self._admit(state, base, 0, 0)
            except Refusal:
                return state  # An owner could call any version saved. Repair asks the other holders.
        # Only an older copy is worth the hurry: until that is merged, its unchanged chunks cannot be served.
        self._shares.needs.put_nowait(Need(header.index, awaited=bool(request.base and state.copies)))
        return begun, _empty(base, request.share)

    def with_empty_saved(self, known: Iterable[Header], header: Header, share: int, state: FileState) -> Step:
        """Keep a place for the saved version, if it is a doubt here or among the `known`, before a later one comes."""
        noticed = accept.with_notice(state, header)
        floor = noticed.floor()
        saved = next((one for one in (*noticed.doubts, *known) if one.version == floor < header.version), None)
        if not (saved and saved.chunks) or (begun := accept.with_empty_copy(noticed, saved, share)) is noticed:
            return state
        self._shares.check_header(state, saved)
        return begun, _empty(saved, share)
