"""DELETE, MOVE and COPY, once WsgiDAV has checked their conditions."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from http import HTTPStatus

from tenfold.client.directory import databases
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import IntoItselfError
from tenfold.client.directory.trees.nesting import is_on, lies_in
from tenfold.format.caps import Cap
from tenfold.frontends.links import leads_through_a_link
from tenfold.frontends.webdav.copying import Terms, copy
from tenfold.frontends.webdav.errors import failure, translated
from tenfold.frontends.webdav.replacing import vacated
from tenfold.frontends.webdav.resource import Resource
from tenfold.frontends.webdav.uploads import key_of

CREATED = "tenfold.created"
"""The key that says whether a MOVE or COPY has made its destination."""
DESTINATION = "tenfold.destination"
MOVED = "tenfold.moved"
"""The key of the versions that a MOVE takes under a lock, without those that the holder has yet to read."""


class Arrangeable(Resource):
    @translated()
    def handle_delete(self) -> bool:
        tokens, user = self.environ["wsgidav.ifLockTokenList"], self.environ["wsgidav.user_name"]
        locks = self.provider.lock_manager
        locks.check_write_permission(url=self.get_ref_url(), depth="infinity", token_list=tokens, principal=user)
        if self.provider.writable:  # Again: after a pause, this request may have overtaken its upload.
            self.provider.uploads.check_deletable(self.environ)
        with self._deleting():
            self.run(lambda: self.place.twin.remove(recursive=True))
        return True

    @translated()
    def handle_move(self, destination: str) -> bool:
        self.check_writable()
        old = self._destination(destination, moving=True)
        seen = old._expected_versions() if old else None
        if self.provider.locked.concerns(key_of(destination), self.environ):
            self.environ[MOVED] = self.provider.locked.seen_of(self.versions(), self.environ)
        in_the_way = old if old and Kind.DIRECTORY in (old.entry.kind, self.entry.kind) else None
        replace = self.environ["HTTP_OVERWRITE"] == "T" and not in_the_way and self.entry.kind is not Kind.DIRECTORY
        if_version = "" if in_the_way or self.entry.kind is Kind.DIRECTORY else next(iter(seen or ()), "")

        async def move() -> None:
            # Whole paths show whether it leaves a share, or goes into itself.
            source, goal = (self.provider.root.twin / path for path in (self.path, destination))
            guard = (
                databases.replacing(goal.grid, await goal.holder(), old.entry, destination) if old else nullcontext()
            )
            async with guard, vacated(goal, in_the_way.entry) if in_the_way else nullcontext():
                await source.rename(goal, replace=replace, if_version=if_version)

        try:
            with in_the_way._deleting() if in_the_way else nullcontext():
                self.run(move)
        except IntoItselfError as error:
            raise failure(HTTPStatus.FORBIDDEN, str(error)) from None
        if old and not self.provider.history.was_made_here(old.cap):
            self.provider.history.forget(self.cap)
        else:
            self.provider.history.note_moved(self.cap, self.path)
        if old and old.entry.sole_name:
            old.keep_custom({})
        self._unlock()
        return True

    @translated()
    def handle_copy(self, destination: str, *, depth_infinity: bool) -> bool:
        def on_copied(source: Cap, made: Cap) -> None:
            self.provider.custom.set(made, self.provider.custom.get(source))

        old = self._destination(destination, moving=False)
        replace = self.environ["HTTP_OVERWRITE"] == "T"
        terms = Terms(replace, old._expected_versions() if old else None, on_copied, self.provider.history.note_made)
        root = self.provider.grid.thread.run(self.provider.lookup.lasting_root)
        self.provider.grid.thread.run(
            lambda: copy(self.trail, root / self.path, root / destination, terms, deep=depth_infinity)
        )
        return True

    def _destination(self, destination: str, *, moving: bool) -> "Arrangeable | None":
        """What is there now. Links can make two different paths overlap."""
        old: Arrangeable | None = self.provider.get_resource_inst(destination, self.environ)
        holder = self.provider.get_resource_inst(destination.rstrip("/").rpartition("/")[0], self.environ)
        # A rename finds this out by itself, but only after `old` has been deleted.
        if (old or not moving) and self._lies_in(holder.trail, self.entry):
            raise failure(HTTPStatus.FORBIDDEN, "the destination lies inside the source")
        if old and self._goes_with(old.entry):
            raise failure(HTTPStatus.FORBIDDEN, "the destination is the source, or contains it")
        self.environ[CREATED], self.environ[DESTINATION] = not old, destination
        if moving and self.entry.kind is Kind.FILE:  # An editor moves the old file aside, and then deletes it.
            self.check_seen()
        return old

    def _expected_versions(self) -> set[str] | None:
        """Those that the request may replace here, if it holds a lock or names an ETag."""
        seen = self.check_seen()
        if seen is None and self.entry.kind is Kind.FILE and "[" in self.environ.get("HTTP_IF", ""):
            seen = self.versions()
        return None if seen is None else set(seen.values())

    def _goes_with(self, other: Entry) -> bool:
        """Whether deleting another entry would take this name, or what it is a link to."""
        if is_on(self.trail, other) or self._lies_in(self.trail[:-1] or self.trail, other):
            return True
        return not self.entry.counted and self._lies_in(self.trail, other)

    def _lies_in(self, trail: list[Entry], top: Entry) -> bool:
        grid = self.provider.grid
        return grid.thread.run(lambda: lies_in(grid.twin, trail, top))

    @contextmanager
    def _deleting(self) -> Iterator[None]:
        """Goes around the removal of this name."""
        if len(self.trail) == 1:
            raise failure(HTTPStatus.FORBIDDEN, "the shared directory itself cannot be removed")
        grid = self.provider.grid
        if grid.thread.run(lambda: leads_through_a_link(grid.twin, self.trail[:-1])) and not self._is_spare():
            raise failure(HTTPStatus.FORBIDDEN, "this is in a linked directory, and has its name elsewhere too")
        yield
        if self.entry.sole_name:
            self.keep_custom({})
        self._unlock()

    def _is_spare(self) -> bool:
        """Whether a client made this, or has moved it aside for a new file, which from now on stands in for it."""
        history = self.provider.history
        if history.was_made_here(self.cap):
            return True
        new = self.provider.get_resource_inst(history.left_by(self.cap), self.environ)
        if not (new and new.entry.kind is self.entry.kind is Kind.FILE and history.was_made_here(new.cap)):
            return False
        history.forget(new.cap)
        return True

    def _unlock(self) -> None:
        self.provider.lock_manager.remove_all_locks_from_url(self.get_ref_url(), recursive=True)
