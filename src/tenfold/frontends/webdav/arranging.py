"""DELETE, MOVE and COPY, once WsgiDAV has checked their conditions."""

from http import HTTPStatus

from tenfold.client.api.blocking import GridPath
from tenfold.client.directory.entry import Kind
from tenfold.errors import RefusedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.frontends.links import leads_through_a_link
from tenfold.frontends.webdav.copying import copy
from tenfold.frontends.webdav.errors import failure, translated
from tenfold.frontends.webdav.gate import reveal
from tenfold.frontends.webdav.resource import Resource

CREATED = "tenfold.created"
"""The key that says whether a MOVE or COPY has made its destination."""


class Arrangeable(Resource):
    @translated()
    def handle_delete(self) -> bool:
        tokens, user = self.environ["wsgidav.ifLockTokenList"], self.environ["wsgidav.user_name"]
        locks = self.provider.lock_manager
        locks.check_write_permission(url=self.get_ref_url(), depth="infinity", token_list=tokens, principal=user)
        self._delete()
        return True

    @translated()
    def handle_move(self, destination: str) -> bool:
        self.check_writable()
        old, target = self._destination(destination)
        if old and Kind.DIRECTORY in (old.entry.kind, self.entry.kind):
            old._delete()
        replace = self.environ["HTTP_OVERWRITE"] == "T"
        if self.entry.kind is Kind.DIRECTORY:  # Only whole paths show whether it would end up inside itself.
            (self.provider.root / self.path).rename(self.provider.root / reveal(destination), replace=replace)
        else:
            self.place.rename(target, replace=replace, keep_cap=True)
        if old and old.entry.owned and old.entry.kind is self.entry.kind is Kind.FILE:
            old.keep_custom(self.custom)
        self.provider.history.note_moved(self.cap, self.path)
        self._unlock()
        return True

    @translated()
    def handle_copy(self, destination: str, *, depth_infinity: bool) -> bool:
        def on_copied(source: Cap, made: Cap) -> None:
            self.provider.custom.set(made, self.provider.custom.get(source))
            if not old:
                self.provider.history.note_made(made)

        old, target = self._destination(destination)
        replace = self.environ["HTTP_OVERWRITE"] == "T"
        self.provider.grid.thread.run(
            lambda: copy(self.trail, target.twin, deep=depth_infinity, replace=replace, on_copied=on_copied)
        )
        return True

    @property
    def _owns_file(self) -> bool:
        return self.entry.sole_name and self.entry.kind is Kind.FILE

    def _destination(self, destination: str) -> tuple["Arrangeable | None", GridPath]:
        """What is there now, and the place. Links can make two different paths overlap, so caps are compared."""
        path = reveal(destination).rstrip("/")
        old = self.provider.get_resource_inst(destination, self.environ)
        holder = self.provider.get_resource_inst(destination.rstrip("/").rpartition("/")[0], self.environ)
        if self.cap in [above.cap for above in holder.trail]:
            raise failure(HTTPStatus.FORBIDDEN, "the destination lies inside the source")
        if old and old.entry.cap in [above.cap for above in self.trail]:
            raise failure(HTTPStatus.FORBIDDEN, "the destination is the source, or contains it")
        self.environ[CREATED] = not old
        self.provider.locked.forget(path)
        return old, self.provider.grid.path(holder.cap) / path.rpartition("/")[2]

    def _delete(self) -> None:
        if len(self.trail) == 1:
            raise failure(HTTPStatus.FORBIDDEN, "the shared directory itself cannot be removed")
        if not self._end_save():
            grid = self.provider.grid
            linked = grid.thread.run(lambda: leads_through_a_link(grid.twin, self.trail[:-1]))
            if linked and not self.provider.history.was_made_here(self.cap):
                raise failure(HTTPStatus.FORBIDDEN, "this is in a linked directory, and has its name elsewhere too")
            self.place.remove(recursive=True)
            self.keep_custom({})
        self._unlock()

    def _end_save(self) -> bool:
        """Office saves by moving the old file aside, giving its name to a new one, and deleting the old.

        If this is such an old file, it takes the new content and its name back, so that its cap goes on working.
        """
        history, cap = self.provider.history, self.cap
        moved = history.last_step(cap)
        if not (moved and moved.left and self._owns_file and isinstance(cap, WriteCap)):
            return False
        new = self.provider.get_resource_inst(moved.left, self.environ)
        if not (new and new._owns_file and new.cap != cap and history.has_just_arrived(new.cap, moved)):
            return False

        async def take_content() -> None:
            async with new.place.twin.downloaded() as data:
                await self.provider.grid.twin.file(cap).replace(data)

        mtime_ns = new.info.mtime_ns
        try:
            self.provider.grid.thread.run(take_content)
        except RefusedError:  # There is no room for it, and the DELETE makes some.
            return False
        self.set_time(mtime_ns)
        self.place.rename(new.place)
        self.keep_custom(new.custom)
        return True

    def _unlock(self) -> None:
        self.provider.locked.forget(self.path)
        self.provider.lock_manager.remove_all_locks_from_url(self.get_ref_url(), recursive=True)
