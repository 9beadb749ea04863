"""An open file that writes down every call made on it. It works on a simulated grid and on a real one."""

import asyncio
import contextlib

from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError, RefusedError, UnavailableError
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.statements import Header, parse_statement
from tenfold.protocol.file.state import Copy, FileState
from tests.history.record import Call, Change, Holding, Outcome, digest_of, updated

_OUTCOMES = (
    (ConflictError, Outcome.CONFLICT),
    (NotFoundError, Outcome.ABSENT),
    (UnavailableError | RefusedError, Outcome.FAILED),
    (OutcomeUnknownError, Outcome.UNKNOWN),
    (asyncio.CancelledError, Outcome.CANCELLED),
    (Exception, Outcome.BROKE),
)


class Recorder:
    """`clock` never repeats a time. `began` and `ended` are told of each call; a killed process never ends one."""

    def __init__(self, clock, began, ended=lambda call: None, alive=lambda: True):
        self.clock = clock
        self._began = began
        self._ended = ended
        self._alive = alive

    @contextlib.contextmanager
    def call(self, file, session, kind, start_s=None, **arguments):
        call = Call(file, session, kind, start_s or self.clock(), **arguments)
        self._began(call)
        try:
            yield call
        except (Exception, asyncio.CancelledError) as error:
            self._end(call, next(outcome for kinds, outcome in _OUTCOMES if isinstance(error, kinds)), repr(error))
            raise
        self._end(call, Outcome.DONE)

    def _end(self, call, outcome, error=""):
        if self._alive():
            call.end_s, call.outcome, call.error = self.clock(), outcome, error
            self._ended(call)

    async def create(self, grid, session, data, **options):
        file = await grid.create(data, **options)
        with self.call(file.cap.index.hex(), session, "create", data=data):
            return RecordedFile(self, file, session)


class RecordedFile:
    """Has the methods of `tenfold.File`, except that `update` takes data for `record.updated`."""

    def __init__(self, recorder, file, session):
        self.file = file
        self.cap = file.cap
        self.session = session
        self._recorder = recorder

    def _call(self, kind, **arguments):
        return self._recorder.call(self.cap.index.hex(), self.session, kind, **arguments)

    async def _edit(self, kind, *args, offset=0, data=b"", if_read=None):
        """`if_read` is a result of `snapshot`, and makes the edit conditional on that version."""
        condition, options = {}, {}
        if if_read:
            stat, content = if_read
            condition = {"if_version": _version_in(stat), "if_digest": digest_of(content)}
            options = {"if_version": stat.version}
        with self._call(kind, offset=offset, data=data, **condition) as call:
            return _note(call, await getattr(self.file, kind)(*args, **options))

    async def write(self, offset, data, if_read=None):
        return await self._edit("write", offset, data, offset=offset, data=data, if_read=if_read)

    async def append(self, data, if_read=None):
        return await self._edit("append", data, data=data, if_read=if_read)

    async def truncate(self, size, if_read=None):
        return await self._edit("truncate", size, offset=size, if_read=if_read)

    async def replace(self, data, if_read=None):
        return await self._edit("replace", data, data=data, if_read=if_read)

    async def update(self, data):
        return await self._edit("update", lambda old: updated(old, data), data=data)

    async def delete(self):
        return await self._edit("delete")

    async def read(self, offset=0, length=None):
        with self._call("read", offset=offset, length=length) as call:
            data = await self.file.read(offset, length)
            call.digest = digest_of(data)
            return data

    async def stream(self, pause_s=0.0):
        """Read the whole file as a slow consumer would."""
        with self._call("read") as call:
            data = b""
            async for part in self.file.stream():
                data += part
                await asyncio.sleep(pause_s)
            call.digest = digest_of(data)
            return data

    async def snapshot(self, pause_s=0.0):
        """Read one version in two halves. Returns its stat and its bytes."""
        with self._call("read") as call:
            async with self.file.snapshot() as snapshot:
                _note(call, snapshot.stat)
                half = snapshot.size // 2
                data = await snapshot.read(0, half)
                await asyncio.sleep(pause_s)
                data += await snapshot.read(half, snapshot.size - half)
                call.digest = digest_of(data)
                return snapshot.stat, data

    async def earlier(self, since_s, most=8):
        """Read some of the file's history. Returns what was read, by version.

        Each counts as a read that began at `since_s`, when the file had just been made. So the checker accepts only
        what the file really held, under that number, and no edit that was reported as failed.
        """
        found, revisions = {}, await self.file.history()
        for revision in revisions[1 :: len(revisions) // most + 1]:
            with contextlib.suppress(UnavailableError):
                data = found[revision.version] = await revision.read()
                session = f"{self.session}/{revision.version[:8]}"
                with self._recorder.call(self.cap.index.hex(), session, "read", since_s) as call:
                    _note(call, revision.snapshot.stat)
                    call.digest = digest_of(data)
        return found

    async def stat(self):
        with self._call("stat") as call:
            return _note(call, await self.file.stat())

    async def watch(self, seen):
        """Follow the file, adding each stat to `seen`."""
        start_s = self._recorder.clock()
        async for stat in self.file.watch():
            with self._call("watch", start_s=start_s) as call:
                seen.append(_note(call, stat))


def _note(call, stat):
    saved = stat.saved_in or stat
    call.version, call.size, call.landed = _version_in(saved), saved.size, stat.offset
    return stat


def _version_in(stat):
    """As servers know it. The text of one that only settled a failed edit has just half of its id."""
    if stat.last_change == stat.version:
        return stat.sequence, stat.version
    whole = Header.parse(stat.header).id.hex()
    assert whole != stat.last_change and stat.version == whole[:32] + stat.last_change[:32]
    return stat.sequence, whole


def version_of(version):
    return version.sequence, version.id.hex() if version.sequence else ""


def holding_of(state, at_s, server, index, **circumstances):
    shares = [(version_of(copy.header.version), copy.share) for copy in state.copies]
    lost = [version_of(header.version) for header in state.doubts]
    floor = version_of(state.floor())
    known = max([floor, *lost, *(version for version, _ in shares)])
    missing = {share: list(copy.missing) for share, copy in zip(shares, state.copies, strict=True) if copy.missing}
    return Holding(at_s, server, index.hex(), shares, known, floor, lost, missing, **circumstances)


def change_of(delta):
    written = [(run.first, len(run.records) // RECORD_BYTES) for run in delta.runs]
    written += [(extent.first, extent.count) for extent in delta.extents]
    return Change(delta.base and delta.base.hex(), delta.chunks, written, list(delta.holes))


def state_in(report):
    """What a server's report says of its state."""
    return FileState(
        tuple(Copy(Header.parse(raw), share, 0) for raw, share in report.copies),
        tuple(map(Header.parse, report.doubts)),
        notice=parse_statement(report.notice) if report.notice else None,
    )
