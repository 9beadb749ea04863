"""Carrying out the plan of a restore.

1. What was added since goes to the trash. If it has a match in it, that waits.
2. Files that shrink get their old content, which makes room. So do those that are to move, so that the readers of
   their old directory see nothing that was saved elsewhere. Those that are to leave a share wait until they have.
3. From the top down, each match moves back to its old name. So caps keep working, and no move makes a ring.
4. What has no match is made again under a fresh key. That needs room, so only directories are made before all that was
   added is in the trash, and they may use the overdraft.
5. The other files get their old content. Then the logs of databases go through these steps.

These saves may use the owner's second quota, so nothing has to be deleted for them.
"""

from collections.abc import Iterable
from contextlib import AsyncExitStack

from tenfold.client.directory import databases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import NoSuchEntryError, finishing, preparing
from tenfold.client.directory.links.by_path import link_from
from tenfold.client.directory.names import fold
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.restoring import Restoring
from tenfold.client.directory.trees.items import Item
from tenfold.client.history.planning import AT_ONCE, Old, Plan, spot_of
from tenfold.client.history.reverting import downloaded
from tenfold.client.history.revision import Revision
from tenfold.errors import ConflictError
from tenfold.format.caps import Cap, ReadCap, WriteCap


class Applying:
    def __init__(self, plan: Plan, *, is_pinned: bool) -> None:
        self._plan, self._session, self._is_pinned = plan, plan.top.path.grid, is_pinned
        self._to_trash: dict[tuple[Cap, str], Item] = {}
        self._reverted: set[Cap] = set()
        self._begun = False

    async def run(self) -> None:
        top = self._plan.top
        with finishing(f"only some of {top.path} may be restored, so repeat the command", lambda: self._begun):
            async with AsyncExitStack() as stack:
                guards = [databases.unused(self._session, item.entry, item.path) for item in self._touched()]
                await each(guards, stack.enter_async_context, AT_ONCE)
                await self._apply()

    def _touched(self) -> list[Item]:
        """One name of each file that is to change, or whose logs are."""
        olds = [old for _, old in self._plan.top.under() if old.revision or old.logs_change or not old.is_placed]
        items = [one for _, item in self._plan.added() for one in self._plan.walk.under(item) or [item]]
        items += [old.match for old in olds if old.match]
        return list({item.entry.cap: item for item in items if item.entry.counted and not item.removed_us}.values())

    async def _apply(self) -> None:
        self._to_trash = {spot_of(item): item for _, item in self._plan.added()}
        await each([*filter(self._is_unneeded, self._to_trash.values())], self._trash, AT_ONCE)
        await self._bring_back([step for step in self._plan.top.under() if not step[1].is_log])
        await self._bring_back([step for step in self._plan.top.under() if step[1].is_log])

    async def _bring_back(self, steps: list[tuple[Old, Old]]) -> None:
        moving = set[Old]()
        for parent, old in steps:
            if (
                old.match
                and not old.match.entry.trash.copy_key
                and (parent in moving or old.match.place.directory != parent.cap)
            ):
                moving.add(old)
        # A save in a removed tree would pass for work there, and bring all of it back in the end.
        early = [old for _, old in steps if old.match and (old.match.label or not old.match.removed_us)]
        early = [old for old in early if not old.leaves_share]
        await self._revert_each(old for old in early if old.shrinks)
        await self._revert_each(old for old in early if old in moving)
        for parent, old in steps:
            if old.match or (old.entry.kind is Kind.DIRECTORY and old.entry.counted):
                await self._settle((parent, old))
        await each([*self._to_trash.values()], self._trash, AT_ONCE)
        new = {old.entry.cap or old: (parent, old) for parent, old in steps if not (old.is_placed or old.leads_to)}
        await each(new.values(), self._settle, AT_ONCE)
        for further_name in [(parent, old) for parent, old in steps if not old.is_placed]:
            await self._settle(further_name)
        await self._revert_each(old for _, old in steps)

    async def _revert_each(self, olds: Iterable[Old]) -> None:
        files = {old.cap: old for old in olds if old.revision and old.match and old.cap not in self._reverted}
        await each(files.values(), self._revert, AT_ONCE)

    def _is_unneeded(self, added: Item) -> bool:
        items = None if added.removed_us else self._plan.walk.under(added)
        return bool(items and self._plan.matched.keys().isdisjoint(map(spot_of, items)))

    async def _settle(self, step: tuple[Old, Old]) -> None:
        """Gives an entry its old name and mode, in its parent."""
        parent, old = step
        if parent.cap and (old.match or not old.problem):
            holder = Directory(self._session, parent.cap)
            if not old.is_placed:
                if item := self._to_trash.get((parent.cap, fold(old.entry.name))):
                    await self._trash(item)
                await self._place(parent, old, holder)
            if old.match and old.match.entry.mode != old.entry.mode:
                await holder.set_attributes(old.entry.name, mode=old.entry.mode)
                self._begun = True

    def _needed_in(self, added: Item) -> list[Old]:
        """Those whose matches have yet to leave it."""
        items = [added]
        for item in items:
            if item.inside and item.entry.sole_name and spot_of(item) not in self._plan.taken:
                items += [one for one in self._plan.walk.places.get(item.inside.trash, ()) if not one.label]
        return [old for item in items if (old := self._plan.matched.get(spot_of(item)))]

    async def _clear(self, directory: Item, holder: Directory) -> None:
        """Before a directory enters a share, all that is not in its place there leaves it."""
        inner = {item.entry.cap for item in self._plan.walk.under(directory) or () if item.entry.counted}
        await each([item for item in self._to_trash.values() if item.holder in inner], self._trash, AT_ONCE)
        for old in list(self._plan.matched.values()):
            if old.match and old.match.holder in inner and not (old.is_placed or old.match.removed_us):
                await self._set_aside(old, holder)

    async def _set_aside(self, old: Old, holder: Directory) -> None:
        item, aside = old.match, f".restoring-{self._session.peers.host.random.randbytes(6).hex()}"
        assert item
        del self._plan.matched[spot_of(item)]
        await Directory(self._session, item.holder).rename(item.name, holder, aside, replace=False)
        self._begun = True
        self._plan.take(old, item._replace(holder=holder.cap.write_cap(), entry=item.entry.but(name=aside), name=aside))

    async def _place(self, parent: Old, old: Old, holder: Directory) -> None:
        name, entry = old.entry.name, old.entry
        if other := self._plan.matched.get((holder.cap, fold(name))):
            await self._set_aside(other, holder)
        if item := old.match:
            if item.removed_us:
                await Restoring(self._session, item).put_back(holder, name, leaves_share=old.leaves_share)
            else:
                source = Directory(self._session, item.holder)
                if old.enters_share:
                    await self._clear(item, source)
                trail = parent.path.trail if item.entry.counted else None  # A link may have lain in its own target.
                await source.rename(item.name, holder, name, replace=False, leaves_share=old.leaves_share, trail=trail)
            del self._plan.matched[spot_of(item)]
        elif entry.kind is Kind.SYMLINK:
            await holder.symlink(name, entry.target, mtime_ns=entry.mtime_ns)
        elif not entry.counted:
            cap = entry.cap
            if cap and old.leads_to and (copy := old.leads_to.cap):
                cap = copy if isinstance(cap, WriteCap) else copy.read_cap() if isinstance(cap, ReadCap) else cap
            await holder.add(entry.without_caps().but(cap=cap))
        elif twin := self._other_name(old):
            if (await link_from(old.path, twin.path)).mode != entry.mode:
                await holder.set_attributes(name, mode=entry.mode)
        else:
            new = holder.new_entry(name, entry.kind, entry.mode).but(was=entry.lineage)
            await (
                _copy(old.revision, holder, new) if old.revision else holder.make(new, overdraw=new.write_cap.directory)
            )
        self._begun = old.is_placed = True
        if not (now := await holder.get(name)):
            raise NoSuchEntryError(f"{old.path} was removed as it was restored")
        old.cap = now.cap

    def _other_name(self, link: Old) -> Old | None:
        olds = (old for _, old in self._plan.top.under()) if link.entry.register else ()
        return next((old for old in olds if old.is_placed and old.entry.cap == link.entry.cap), None)

    async def _trash(self, item: Item) -> None:
        del self._to_trash[spot_of(item)]
        for needed in self._needed_in(item):  # If that left it in the trash, the tree would seem to be worked in.
            await self._set_aside(needed, Directory(self._session, item.holder))
        if self._is_pinned and not await self._plan.saved_in(item) <= self._plan.seen_in[spot_of(item)]:
            raise ConflictError(f"{self._plan.top.path / item.path} has changed since you looked")
        self._session.chores.births.forget(item.entry)
        await Directory(self._session, item.holder).remove(item.name, recursive=True, seen=item.entry, wait=True)
        self._begun = True

    async def _revert(self, old: Old) -> None:
        assert old.cap and old.revision
        version = self._plan.versions.get(old.cap) if self._is_pinned else None
        file = self._session.file(old.cap).opened_by(None)
        file.saves_in_trash = bool(old.match and old.match.removed_us and not old.is_placed)
        await file.restore(old.revision, if_version=version)
        self._reverted.add(old.cap)
        self._begun = True


async def _copy(old: Revision, holder: Directory, new: Entry) -> None:
    """It gets its name once it is whole."""

    async def name_it(rows: Rows) -> None:
        await rows.put(await rows.receive(arrival), replace=False)

    async with downloaded(old, holder.session.folder) as content, holder.expecting(new, replace=False) as arrival:
        with preparing():
            await arrival.file.create(content, None, new_key=True)
        await holder.edit(name_it)
