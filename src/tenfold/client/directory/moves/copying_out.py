"""Moving a file or a tree out of a share. Its sharers have its keys, so a copy under fresh keys takes the new name.

1. The copy is made in a hidden directory of the destination, which is freed like any upload if the mover dies.
2. Each original is *closed*: its header gets a ticket (`write/removed.py`). Whoever edits it then calls the move off.
3. What has changed since step 1 is copied again.
4. The source's row gets the same ticket, and the copy is moved to its name as `moving.py` moves anything.

So one verdict gives the copy its name, takes the original to the trash and closes it for good. Every edit that was
confirmed before is in the copy, and every later one is refused. Until the verdict nothing has changed, wherever the
mover dies. No fresh key is ever written where a cap of the share could read it.

A file that has a hard link outside the tree lives on under that name, so it is closed only until the verdict.
`model/copying_out.py` checks these rules.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.adding.successors import take_place_of
from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, Move, Role, State
from tenfold.client.directory.errors import BeingUnsharedError, IntoItselfError, InTrashError, finishing, preparing
from tenfold.client.directory.links.linking import further_name
from tenfold.client.directory.moves import moving, tickets
from tenfold.client.directory.moves.copies import Copied, Copies, relinked
from tenfold.client.directory.names import clean_name
from tenfold.client.directory.register import Register, doubt_name, has_other_names
from tenfold.client.directory.renames import origin
from tenfold.client.directory.renames.pointers import CalledOffError, Moved, SameFile, Terms, make_if_new
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored import rules
from tenfold.client.directory.stored.rows import Rows, check_replaceable
from tenfold.client.directory.trash.fingerprints import Seen, fingerprint_of, stamps_at_removal
from tenfold.client.directory.unshare import sealing
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write import removed
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import DeletedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash
from tenfold.format.sections import Tag
from tenfold.format.verdict import NUMBER_BYTES, Ticket

log = logging.getLogger(__name__)

_FILES_AT_ONCE = 8


async def move(
    source: Upkeep,
    name: str,
    target: Upkeep,
    new_name: str,
    terms: Terms,
    trail: moving.Trail | None,
    freeing: list[Chore],
    *,
    on_copied: Callable[[Copies], None],
) -> Moved:
    """As `moving.move`. A link or a symlink has no keys of its own, and is moved as it is."""

    async def close(change: moving.Change) -> Ticket:
        ticket = Ticket(_fresh_cap(session, Kind.FILE), session.peers.host.random.randbytes(NUMBER_BYTES))
        await tickets.issue(session, ticket)
        change.use(source, name, ticket)
        top = await original()
        await copy.finish(top, ticket.cap.write_cap())
        await source.edit(partial(leave, change, top, ticket, await copy.fingerprint(top)))
        await copy.check_hard_links()
        return ticket

    async def original() -> Entry:
        return terms.movable(await source.get(name) or await source.edit(partial(Rows.found, name=name)))

    async def leave(change: moving.Change, top: Entry, ticket: Ticket, fingerprint: int, rows: Rows) -> None:
        now = await rows.found(name)
        if now.next_cap:
            raise BeingUnsharedError(name)
        if not now.names_same(top) or (now.mode, now.mtime_ns, now.register) != (top.mode, top.mtime_ns, top.register):
            raise CalledOffError(name)
        now = tickets.next_attempt(now)
        marked = now.but(copied_serial=now.serial, private_serial=now.private_serial + 1).noting(
            fingerprint=fingerprint
        )
        await change.mark(source, rows, marked, Move(ticket, Role.LEAVING))
        await origin.departing(rows, now)

    session, top = source.session, await original()
    if not top.counted:
        return await moving.move(source, name, target, new_name, terms, trail, freeing)
    old = await target.get(clean_name(new_name))
    if check_replaceable(old, top, replace=terms.replace) and old and old.counted and old.names_same(top):
        raise SameFile
    if top.kind is Kind.DIRECTORY:
        await moving.check_outside(target, top)
    await sealing.check_open(session, name, source.cap, target.cap)
    stage = Entry.for_cap(_stage_name(target, top), _fresh_cap(session, Kind.DIRECTORY), owned=True)
    await _free_earlier_copies(target, stage.name)
    copy = _Copy(Upkeep(session, stage.write_cap), name, [target.cap, *(one.cap for one in await _of(trail))])
    with preparing():
        await copy.survey(top, None)
    async with target.expecting(stage) as arrival:
        with preparing():
            await arrival.file.create(b"", None, new_key=True)
            await copy.fill()
        unpinned = terms._replace(pin="")
        moved = await moving.move(copy.stage, name, target, new_name, unpinned, trail, freeing, first=close)
        freeing.append(target.give_up(arrival.row))
    if copy.was_shared:
        log.warning("%r has new keys, so the caps that were handed out for it or for its contents do not follow", name)
    on_copied(copy.copies)
    if session.secret:
        with finishing(f"{name!r} is moved, but an alias or a share may still lead to its original in the trash"):
            await session.lead_on(copy.successors)
    return moved


def _stage_name(target: Upkeep, top: Entry) -> str:
    """Each attempt to move this entry there has the same. It tells the directory's readers nothing."""
    return tagged_hash("copy-stage", target.cap.write_cap().body + top.write_cap.index + top.token.to_bytes(8))[
        :8
    ].hex()


async def _free_earlier_copies(target: Upkeep, stage_name: str) -> None:
    """A killed attempt's copy would otherwise take the room that this one needs."""
    for row in (await target.table.listing()).hidden:
        if row.name.startswith(stage_name + HIDDEN):
            await asyncio.shield(target.give_up(row))


async def _of(trail: moving.Trail | None) -> list[Entry]:
    return await trail() if trail else []


def _fresh_cap(session: Session, kind: Kind) -> WriteCap:
    return WriteCap(session.peers.host.random.randbytes(KEY_BYTES), directory=kind is Kind.DIRECTORY)


class _Node(msgspec.Struct):
    """A file or directory, under the first of its names."""

    original: Entry
    cap: WriteCap
    """The copy's."""
    stat: Stat | None = None
    """The original's version, as last read."""
    copied: str = ""
    """The last change of the original that the copy has."""
    version: str = ""
    """The copy's."""
    children: dict[str, "_Node"] = msgspec.field(default_factory=dict)
    others: list[Entry] = msgspec.field(default_factory=list)
    """Symlinks, links and further names."""

    def under(self) -> Iterator[tuple["_Node", "_Node"]]:
        """Each with its parent, from the top down."""
        for parent in (level := [self]):
            level += parent.children.values()
            yield from ((parent, child) for child in parent.children.values())


class _Copy:
    """A copy of one entry, in the directory `stage`. It can be brought up to date any number of times."""

    def __init__(self, stage: Upkeep, name: str, outside: list[Cap | None]) -> None:
        """The directories that are `outside` must not turn out to lie in the original."""
        self.stage, self._session, self._name, self._outside = stage, stage.session, name, outside
        self._root = _Node(Entry.for_cap("", stage.cap), stage.cap.write_cap())
        self._seen: Seen = {}
        self._names: defaultdict[Cap, list[Entry]] = defaultdict(list)
        """The counted names in the tree, by their files."""
        self._closed_links: list[Entry] = []
        self._turns = asyncio.Semaphore(_FILES_AT_ONCE)

    @property
    def copies(self) -> Copies:
        nodes = {node.original.write_cap: node for _, node in self._root.under()}
        names = [(name, node) for cap, node in nodes.items() for name in self._names[cap]]
        copied = [(name, Copied(node.cap, node.copied, node.version, name.is_shared)) for name, node in names]
        return {cap.index: copy for name, copy in copied for cap in name.caps}

    @property
    def successors(self) -> Copies:
        """Without the copies of files that live on under another name."""
        ended = {entry.cap for entry in self._closed_links}
        names = [name for cap, names in self._names.items() if not (cap.directory or cap in ended) for name in names]
        living = {cap.index for name in names if name.register for cap in name.caps}
        return {index: copy for index, copy in self.copies.items() if index not in living}

    @property
    def was_shared(self) -> bool:
        return any(name.is_shared for names in self._names.values() for name in names)

    async def survey(self, top: Entry, verdict: WriteCap | None) -> None:
        """With a verdict, each original is closed before it is read."""
        self._seen, self._names = {}, defaultdict(list)
        await self._survey(self._root, [top], verdict)
        if top.counted and not self._root.children:
            raise DeletedError(f"{self._name!r} has been deleted")

    async def fill(self) -> None:
        await self._fill(self._root)

    async def finish(self, top: Entry, verdict: WriteCap) -> None:
        """Closes the original, and brings the copy up to date."""
        await self.survey(top, verdict)
        await self._close_hard_links(verdict)
        await self.fill()
        await self._add_others()

    async def fingerprint(self, top: Entry) -> int:
        """Of the very versions that were copied."""
        return fingerprint_of(await stamps_at_removal(self._session, top, self._seen)) if top.counted else 0

    async def check_hard_links(self) -> None:
        """Whoever makes another from now on saves a closed directory or the marked row, and so calls the move off."""
        if not all(await each(self._closed_links, self._has_all_names)):
            raise CalledOffError(self._name)

    # ---- Reading the original ----

    async def _survey(self, parent: _Node, entries: list[Entry], verdict: WriteCap | None) -> None:
        before, parent.children, parent.others = parent.children, {}, []
        for entry in entries:
            if entry.next_cap:
                raise BeingUnsharedError(entry.name)
            if entry.counted and entry.cap in self._outside:
                raise IntoItselfError(self._name)
            if entry.counted:
                self._names[entry.write_cap].append(entry)
            if not entry.counted or len(self._names[entry.write_cap]) > 1:
                parent.others.append(entry)
                continue
            if not ((node := before.get(entry.name)) and node.original.cap == entry.cap):
                node = _Node(entry, _fresh_cap(self._session, entry.kind))
            node.original, parent.children[entry.name] = entry, node
        await each(list(parent.children.values()), partial(self._read, parent, verdict), _FILES_AT_ONCE)

    async def _read(self, parent: _Node, verdict: WriteCap | None, node: _Node) -> None:
        entry, file = node.original, self._session.file(node.original.write_cap)
        if entry.register and (entry.kind is Kind.FILE or await has_other_names(self._session, entry)):
            verdict = None
        try:
            async with self._turns:
                await make_if_new(self._session, entry)
                if verdict:
                    await self._close(entry, verdict)
                node.stat = self._seen[entry.cap] = await file.stat()
        except DeletedError:  # Someone has deleted it by its cap, or has replaced it and so changed its directory.
            self._seen[entry.cap] = None
            del parent.children[entry.name]
            return
        if entry.kind is Kind.DIRECTORY:
            entries = self._seen[entry.cap] = await self._settled_entries(Upkeep(self._session, entry.write_cap))
            await self._survey(node, entries, verdict)

    async def _settled_entries(self, directory: Upkeep) -> list[Entry]:
        """A name that is in doubt could change without a save of its directory. Settling it is such a save."""
        for entry in (await directory.table.without_moves()).entries:
            if rules.is_in_doubt(entry) and entry.state is not State.NEW:
                await directory.edit(partial(Rows.get, name=entry.name))
        return await directory.entries()

    async def _close(self, entry: Entry, verdict: WriteCap, *, lives_on: bool = False) -> None:
        async def close(draft: Draft) -> None:
            if draft.sections.get(Tag.MOVED_OUT) != section and await removed.is_moved_out(cap, draft, opener, host):
                raise InTrashError
            draft.stand_for_base()
            draft.sections[Tag.MOVED_OUT] = section

        cap, opener, host = entry.write_cap, self._session.file, self._session.peers.host
        section = removed.moved_out_section(cap, verdict, lives_on=lives_on)
        await opener(cap).edit(close, itself=True)

    async def _close_hard_links(self, verdict: WriteCap) -> None:
        async def close(node: _Node) -> None:
            entry = node.original
            await doubt_name(self._session, entry, for_good=False)
            lives_on = not await self._has_all_names(entry)
            await self._close(entry, verdict, lives_on=lives_on)
            node.stat = self._seen[entry.cap] = await self._session.file(entry.write_cap).stat()
            if not lives_on:
                self._closed_links.append(entry)

        self._closed_links = []
        linked = [node for _, node in self._root.under() if node.original.register and not node.cap.directory]
        await each(linked, close, _FILES_AT_ONCE)

    async def _has_all_names(self, entry: Entry) -> bool:
        return {*await Register(self._session, entry).tokens()} <= {one.token for one in self._names[entry.write_cap]}

    # ---- Writing the copy ----

    async def _fill(self, parent: _Node) -> None:
        """Each key is in its directory before its file takes any space."""

        async def set_names(rows: Rows) -> None:
            for row in there:
                if not ((node := parent.children.get(row.name)) and node.cap == row.cap):
                    await rows.remove(await rows.found(row.name))
            for name, node in parent.children.items():
                if not await rows.get(name):
                    await rows.set(name, Entry.for_cap(name, node.cap, owned=True))

        async def set_attributes(rows: Rows) -> None:
            for (name, node), stat in zip(parent.children.items(), stats, strict=True):
                assert node.stat
                row = (await rows.found(name)).but(mode=node.original.mode, ctime_ns=node.original.ctime_ns)
                await rows.set(name, row.timed(node.original.modified_ns(node.stat), stat))

        directory = Upkeep(self._session, parent.cap)
        there = (await directory.table.without_moves()).entries
        await directory.edit(set_names)
        stats = await each(parent.children.values(), self._copy, _FILES_AT_ONCE)
        await directory.edit(set_attributes)

    async def _copy(self, node: _Node) -> Stat:
        """Returns the copy's version."""

        async def copy_version(version: Snapshot) -> str:
            async def fill(draft: Draft) -> None:
                await copy_content(version, draft)
                take_place_of(version, original.content_cap, node.cap, draft)
                await Conflicts(node.cap, self._session.file).take_over(original.cap, version.header, (), draft)

            with original.pinned(version):
                await copy.commit(fill, keep_base=False)
            return version.stat.last_change

        assert node.stat
        original, copy = self._session.file(node.original.write_cap), self._session.file(node.cap)
        async with self._turns:
            if not node.copied:
                await copy.create(b"", None, new_key=True)
            if node.cap.directory:
                node.copied = node.stat.last_change
            elif node.copied != node.stat.last_change:
                node.copied = await original.look(copy_version)
        if node.cap.directory and (node.children or (await copy.stat()).size):
            await self._fill(node)
        node.version = (stat := await copy.stat()).last_change
        return stat

    async def _add_others(self) -> None:
        """A link to something in the tree leads to its copy, and hard links stay hard links."""

        async def add(entries: list[Entry], rows: Rows) -> None:
            for entry in entries:
                await rows.set(entry.name, entry)

        copies = self.copies
        firsts = {node.original.cap: (parent, node) for parent, node in self._root.under()}
        for node in self._root, *(node for _, node in firsts.values()):
            directory, links = Upkeep(self._session, node.cap), []
            for entry in node.others:
                if not entry.counted or entry.kind is Kind.DIRECTORY:
                    links.append(relinked(entry.without_caps().but(owned=False, register=0), copies))
                elif first := firsts.get(entry.cap):
                    holder = Upkeep(self._session, first[0].cap)
                    await further_name(directory, entry.name, holder, first[1].original.name)
            if links:
                await directory.edit(partial(add, links))
