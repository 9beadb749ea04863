"""Files and directories as WsgiDAV wants them. One object serves one request."""

import io
import re
from collections.abc import Callable, Iterable
from functools import cached_property
from http import HTTPStatus
from typing import IO, Any
from wsgiref.types import StartResponse, WSGIEnvironment

from wsgidav.dav_provider import DAVCollection, DAVNonCollection, DAVProvider

from tenfold.client.api.blocking import Grid, GridPath
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, NotDirectoryError
from tenfold.client.directory.path import Info
from tenfold.errors import ConflictError, NotFoundError
from tenfold.format.caps import Cap
from tenfold.frontends.streams import Reader, Replacement
from tenfold.frontends.webdav.errors import failure, translated
from tenfold.frontends.webdav.gate import CLEANUP, reveal

_FOUND = "tenfold.found"
_RANGE = re.compile(r"bytes=([0-9]{1,12})-([0-9]{1,12})")
_SMALL_BYTES = 16 * 1024
_NOT_IN_XML = re.compile("[\0-\x1f\ufffe\uffff]")


class Provider(DAVProvider):  # type: ignore[misc]
    def __init__(self, grid: Grid, cap: Cap) -> None:
        super().__init__()
        self.grid = grid
        self.root = grid.path(cap)

    @translated()
    def get_resource_inst(self, path: str | None, environ: WSGIEnvironment) -> "Resource | None":
        """WsgiDAV asks for a path several times, and a download's headers and body must be of one version."""
        if path is None:  # The root's parent.
            return None
        found: dict[str, Resource | None] = environ.setdefault(_FOUND, {})
        if path not in found or environ["REQUEST_METHOD"] not in ("GET", "HEAD", "PROPFIND"):
            try:
                found[path] = resource(reveal(path), environ, (self.root / reveal(path)).trail())
            except (NoSuchEntryError, NotDirectoryError):
                found[path] = None
        return found[path]

    def custom_request_handler(
        self, environ: WSGIEnvironment, start_response: StartResponse, handler: Callable[..., Iterable[bytes]]
    ) -> Iterable[bytes]:
        with translated():
            yield from handler(environ, start_response)


def resource(path: str, environ: WSGIEnvironment, trail: list[Entry]) -> "Resource | None":
    """WebDAV has no symlinks, and a directory that is linked inside itself would be walked for ever."""
    entry = trail[-1]
    if not entry.cap or any(above.cap and above.cap.index == entry.cap.index for above in trail[:-1]):
        return None
    return (Folder if entry.kind is Kind.DIRECTORY else Document)(path, environ, trail)


class Resource:
    provider: Provider
    path: str
    name: str
    environ: WSGIEnvironment
    get_ref_url: Callable[[], str]

    def __init__(self, path: str, environ: WSGIEnvironment, trail: list[Entry]) -> None:
        super().__init__(path, environ)  # type: ignore[call-arg]
        self.trail = trail
        self.entry = trail[-1]

    @cached_property
    def place(self) -> GridPath:
        holder = self.trail[-2].cap if len(self.trail) > 1 else None
        return self.provider.grid.path(holder) / self.entry.name if holder else self.provider.root

    @cached_property
    def info(self) -> Info:
        return self.provider.grid.thread.run(self.describe)

    async def describe(self) -> Info:
        """A name whose file is gone must still be there to list and remove."""
        try:
            return await self.place.twin.info(self.entry)
        except NotFoundError:
            return Info(self.entry, 0, 0, "")

    def get_display_name(self) -> str:
        return _NOT_IN_XML.sub("\ufffd", self.name)

    @translated()
    def get_last_modified(self) -> float:
        return self.info.mtime_ns / 1e9

    def set_last_modified(self, path: str, seconds: int, *, dry_run: bool) -> None:
        self.place.set_attributes(mtime_ns=seconds * 10**9)

    def support_recursive_move(self, destination: str) -> bool:
        return True

    def handle_delete(self) -> bool:
        tokens, user = self.environ["wsgidav.ifLockTokenList"], self.environ["wsgidav.user_name"]
        locks = self.provider.lock_manager
        locks.check_write_permission(url=self.get_ref_url(), depth="infinity", token_list=tokens, principal=user)
        self.delete()
        return True

    @translated()
    def delete(self) -> None:
        if len(self.trail) == 1:
            raise failure(HTTPStatus.FORBIDDEN, "the shared directory itself cannot be removed")
        self.place.remove(recursive=True)
        self._forget()

    def handle_move(self, destination: str) -> bool:
        if replaces := self._replaces_a_file(destination):
            self.move_recursive(destination)
        return replaces

    def handle_copy(self, destination: str, *, depth_infinity: bool) -> bool:
        if replaces := self._replaces_a_file(destination):
            self.copy_move_single(destination, is_move=False)
        return replaces

    @translated()
    def move_recursive(self, destination: str) -> list[object]:
        target = self.provider.root / reveal(destination)
        self.place.rename(target, replace=self.environ["HTTP_OVERWRITE"] == "T")
        if moved := self.provider.get_resource_inst(destination, self.environ):
            urls = self.get_ref_url(), moved.get_ref_url()
            self.provider.prop_manager.move_properties(*urls, with_children=True, environ=self.environ)
        self._forget()
        return []

    @translated()
    def copy_move_single(self, destination: str, *, is_move: bool) -> None:
        if is_move:  # WsgiDAV falls back on copying and deleting when a condition fails for some part of a tree.
            raise failure(HTTPStatus.PRECONDITION_FAILED, "a condition failed inside the directory")
        target = self.provider.root / reveal(destination)

        async def copy() -> None:
            async with self.place.twin.downloaded() as data:
                await (target.twin.put if self.environ["HTTP_OVERWRITE"] == "T" else target.twin.create)(data)

        if self.entry.kind is Kind.DIRECTORY:
            target.mkdir(exist_ok=True)
        else:
            self.provider.grid.thread.run(copy)
            target.set_attributes(mode=self.entry.mode, mtime_ns=self.info.mtime_ns)
        if made := self.provider.get_resource_inst(destination, self.environ):
            self.provider.prop_manager.copy_properties(self.get_ref_url(), made.get_ref_url(), self.environ)

    def _replaces_a_file(self, destination: str) -> bool:
        """WsgiDAV deletes a destination first. That would lose it to a failure, and the source if it lies inside."""
        if reveal(destination).startswith(self.path.rstrip("/") + "/"):
            raise failure(HTTPStatus.FORBIDDEN, "the destination lies inside the source")
        target = self.provider.get_resource_inst(destination, self.environ)
        if target and target.entry.cap in [above.cap for above in self.trail]:
            raise failure(HTTPStatus.FORBIDDEN, "the destination is the source, or contains it")
        return isinstance(self, Document) and isinstance(target, Document)

    def _forget(self) -> None:
        self.provider.prop_manager.remove_properties(self.get_ref_url(), self.environ)
        self.provider.lock_manager.remove_all_locks_from_url(self.get_ref_url(), recursive=True)


class Folder(Resource, DAVCollection):  # type: ignore[misc]
    def get_member_names(self) -> list[str]:
        return [member.name for member in self.get_member_list()]

    @translated()
    def get_member_list(self) -> list[Resource]:
        found = (self._member(entry) for entry in self._inside.entries())
        members = [member for member in found if member]
        infos = self.provider.grid.thread.run(lambda: each(members, Resource.describe))
        for member, info in zip(members, infos, strict=True):
            member.info = info
        return members

    def create_collection(self, name: str) -> None:
        (self._inside / name).mkdir()

    def create_empty_resource(self, name: str) -> "Document":
        """An upload's file appears only once it is whole."""
        if "HTTP_IF_MATCH" in self.environ:
            raise failure(HTTPStatus.PRECONDITION_FAILED, "the file no longer exists")
        if self.environ["REQUEST_METHOD"] != "PUT":
            (self._inside / name).create()
        return Document(self._path_of(name), self.environ, [*self.trail, Entry(name, Kind.FILE, 0)])

    @property
    def _inside(self) -> GridPath:
        return self.provider.grid.path(self.entry.cap) if self.entry.cap else self.place

    def _member(self, entry: Entry) -> Resource | None:
        return resource(self._path_of(entry.name), self.environ, [*self.trail, entry])

    def _path_of(self, name: str) -> str:
        return f"{self.path.rstrip('/')}/{name}"


class Document(Resource, DAVNonCollection):  # type: ignore[misc]
    """One whose entry has no cap is yet to be uploaded."""

    @cached_property
    def info(self) -> Info:
        if self.environ["REQUEST_METHOD"] != "GET":
            return self.provider.grid.thread.run(self.describe)
        stat = self._reader.stat
        return Info(self.entry, stat.size, self.entry.modified_ns(stat), stat.version)

    @cached_property
    def _reader(self) -> Reader:
        wanted = _RANGE.match(self.environ.get("HTTP_RANGE", ""))
        first, last = map(int, wanted.groups()) if wanted else (0, _SMALL_BYTES - 1)
        file = self.provider.grid.open(self.entry.cap or self.place.cap())
        reader = Reader(file, (first, max(0, last + 1 - first)))
        self.environ[CLEANUP].callback(reader.close)
        return reader

    def get_content_length(self) -> int:
        return self.info.size

    def get_etag(self) -> str | None:
        return self.info.version or None

    def support_etag(self) -> bool:
        return True

    support_ranges = support_etag

    def get_content(self) -> io.RawIOBase:
        return self._reader

    def finalize_headers(self, environ: WSGIEnvironment, headers: list[tuple[str, str]]) -> None:
        """A page that someone else put in a shared directory must not act with this member's password."""
        headers.append(("Content-Security-Policy", "sandbox"))

    def begin_write(self, **_: Any) -> Replacement:
        if cap := self.entry.cap or self.trail[-2].cap:
            with translated():
                cap.write_cap()
        upload = Replacement(self._save, self.provider.grid.twin.folder)
        self.environ[CLEANUP].callback(upload.discard)
        return upload

    @translated()
    def _save(self, data: IO[bytes]) -> None:
        announced = self.environ.get("CONTENT_LENGTH")
        if announced and int(announced) != data.seek(0, io.SEEK_END):
            raise failure(HTTPStatus.BAD_REQUEST, "the upload was broken off")
        data.seek(0)
        if self.entry.cap:
            file = self.provider.grid.open(self.entry.cap)
            stat = file.replace(data, if_version=self.info.version if self._names_a_version() else None)
        else:
            try:
                file = self.place.create(data, replace="HTTP_IF_NONE_MATCH" not in self.environ)
            except EntryExistsError as error:
                raise ConflictError(str(error)) from None
            stat = file.twin.last_seen or file.stat()
        self.info = Info(self.entry, stat.size, stat.modified_ns, stat.version)

    def _names_a_version(self) -> bool:
        """WsgiDAV has checked the condition, but before the upload. It must still hold when the file is saved."""
        tagged = self.environ.get("HTTP_IF_MATCH", "*").strip() != "*" or "[" in self.environ.get("HTTP_IF", "")
        return tagged or "HTTP_IF_UNMODIFIED_SINCE" in self.environ
