"""The work that changes to directories leave for the background.

Every chore is first written down in its directory, so one that never runs is done by whoever comes there next.
"""

import asyncio
from collections import Counter, OrderedDict, deque
from collections.abc import Awaitable, Callable
from weakref import WeakValueDictionary

import msgspec

from tenfold.base.tasks import stop
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal.births import Births
from tenfold.client.directory.renames.asides import Asides
from tenfold.client.directory.renames.renaming import Succession
from tenfold.client.directory.stored.looks import Looks
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap

FREEING_AT_ONCE = 64
RIDE_S = 0.5
"""How long a chore's change waits for another edit to go along with."""
RETRY_S = 60.0
CLOSE_PATIENCE_S = 3.0
"""A closing session works on until its chores have made no progress for this long."""
INTERRUPTED_S = 1.0
_POSTED_REMEMBERED = 4096

Chore = asyncio.Task[TenfoldError | None]


class Rider(msgspec.Struct, eq=False):
    """A change to one row that can wait for the directory's next edit, and so costs no save of its own."""

    key: str
    change: Callable[[Entry | None], Entry | None]
    seen: Entry | None = None
    """The row as it was written, if another device may save the change."""
    saved: bool = False


class Hold(msgspec.Struct, eq=False):
    """A hidden row that this session keeps renewing."""

    directory: Cap
    row: Entry
    renewing: asyncio.Task[None]
    give_up: Callable[[], object]
    due: float
    """When it is next renewed, by the loop's clock."""
    is_arriving: bool = False


class _Work(msgspec.Struct):
    """The chores of one directory."""

    tasks: dict[Chore, str] = msgspec.field(default_factory=dict)
    keys: Counter[str] = msgspec.field(default_factory=Counter)
    riders: list[Rider] = msgspec.field(default_factory=list)
    hurry: asyncio.Event = msgspec.field(default_factory=asyncio.Event)
    waiting: int = 0


class Chores:
    def __init__(self) -> None:
        self.freeing = asyncio.Semaphore(FREEING_AT_ONCE)
        self.progress = 0
        self.holds: dict[str, Hold] = {}
        """By the key of the row."""
        self.renewal_s = 0.0
        """How long the last renewal took."""
        self.new_keys: set[Cap] = set()
        """Files that this session has named, and not yet tried to make."""
        self.making: WeakValueDictionary[Cap, asyncio.Lock] = WeakValueDictionary()
        self.borrowing = asyncio.Lock()
        """Held for a copy that is large, or may use the overdraft without paying it back."""
        self.pointing: dict[tuple[Cap, int], asyncio.Future[Succession | None]] = {}
        """This session's unsettled renames, by deciding file and turn. With None, that file must be asked."""
        self.renaming: WeakValueDictionary[tuple[Cap, str], asyncio.Lock] = WeakValueDictionary()
        """By directory and new name. Two renames that shared a save would call each other off."""
        self.taking: WeakValueDictionary[Cap | None, asyncio.Lock] = WeakValueDictionary()
        """By the removed tree out of which something is being restored. Each restore renews its fingerprint."""
        self.in_use: Callable[[Entry], bool] = lambda _: False
        """Whether a replaced file is to be held. Any edit may be the one that discards it."""
        self.asides = Asides()
        self.births = Births()
        self.looks = Looks()
        self.unfiled: dict[Cap, list[Entry]] = {}
        """By directory, the rows that its next chore takes to the trash."""
        self.filed: set[Cap] = set()
        """The directories whose next save is to say that they have a trash. See `trash/missing_trash.py`."""
        self.posting: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self.posted: OrderedDict[str, None] = OrderedDict()
        """The keys of the latest rows whose notices this session has posted. See `removal/notices.py`."""
        self.moved_from = deque[Cap](maxlen=64)
        """The directories out of which this session has last moved a name."""
        self.refilling: list[Cap] = []
        """Directories in a trash that take this session's names, since it is restoring them."""
        self.revived_us: dict[Cap, int] = {}
        """For each directory that this session has revived, when its names had last changed."""
        self.settling: list[Cap | None] = []
        """Files whose other names are taken to be real, for one edit. See `legacy/renames.py`."""
        self.searches: dict[object, bool] = {}
        """Whether the other end of an old move was found. See `legacy/moves.py`."""
        self.put_off: dict[str, float] = {}
        """By its row, until when a file whose edits could not be kept is left alone. Each try shows the row again."""
        self._work: dict[Cap, _Work] = {}
        self._closing = False

    def start(self, directory: Cap, key: str, chore: Callable[[], Awaitable[object]]) -> Chore:
        """The task returns the chore's error, if any."""
        work = self._work.setdefault(directory, _Work())

        async def run() -> TenfoldError | None:
            try:
                await chore()
            except TenfoldError as error:
                return error
            self.progress += 1
            return None

        def end(task: Chore) -> None:
            del work.tasks[task]
            work.keys[key] -= 1
            if not work.keys[key]:
                del work.keys[key]
            if not work.tasks:
                del self._work[directory]

        task = asyncio.create_task(run())
        task.add_done_callback(end)
        work.tasks[task] = key
        work.keys[key] += 1
        return task

    def has(self, directory: Cap, key: str) -> bool:
        return key in self.holds or (directory in self._work and key in self._work[directory].keys)

    def has_beside(self, directory: Cap, name: str) -> bool:
        """Whether a chore is for a hidden row of that name, such as one that an interrupted upload has left."""
        prefix = fold(name) + HIDDEN
        return directory in self._work and any(key.startswith(prefix) for key in self._work[directory].keys)

    def note_posted(self, key: str) -> None:
        self.posted[key] = None
        if len(self.posted) > _POSTED_REMEMBERED:
            self.posted.popitem(last=False)

    def add_rider(self, directory: Cap, rider: Rider) -> None:
        self._work[directory].riders.append(rider)

    def take_riders(self, directory: Cap) -> list[Rider]:
        work = self._work.get(directory) or _Work()
        riders, work.riders = work.riders, []
        return riders

    async def pause(self, directory: Cap, delay_s: float) -> bool:
        """For a chore of this directory. Returns False, and early, if someone waits for the chores to finish."""
        if self._closing:
            return delay_s <= 0
        try:
            async with asyncio.timeout(delay_s):
                await self._work[directory].hurry.wait()
        except TimeoutError:
            return True
        return delay_s <= 0

    def release(self, cap: Cap, in_use: Callable[[Entry], bool] = lambda _: False) -> None:
        """Frees a file that was kept after losing its name, because it or one of its pointers was in use."""
        for hold in [hold for hold in self.holds.values() if hold.row.state is State.HELD and cap in hold.row.caps]:
            if not in_use(hold.row):
                hold.give_up()

    async def finished(self, directory: Cap | None = None) -> None:
        """Hurries the chores of one directory, or of all, and waits until they have ended."""
        if directory is None:
            while self._work:
                await asyncio.gather(*map(self.finished, list(self._work)))
        elif work := self._work.get(directory):
            work.waiting += 1
            work.hurry.set()
            try:
                for _ in range(2):  # A chore may leave a rider behind. Later ones are for later changes.
                    if work.tasks:
                        await asyncio.wait(list(work.tasks))
            finally:
                work.waiting -= 1
                if not work.waiting:
                    work.hurry.clear()

    async def close(self) -> None:
        self._closing = True
        for hold in list(self.holds.values()):
            hold.give_up()
        caller = asyncio.current_task()
        interrupted = caller is not None and caller.cancelling() > 0
        finished, progress = asyncio.ensure_future(self.finished()), -1
        try:
            while progress != self.progress and not finished.done():
                progress = self.progress
                await asyncio.wait([finished], timeout=INTERRUPTED_S if interrupted else CLOSE_PATIENCE_S)
                if interrupted:
                    break
        finally:
            await stop([finished, *(task for work in self._work.values() for task in work.tasks)])


async def ended(chores: list[Chore], wait: bool) -> list[TenfoldError | None]:
    return [await asyncio.shield(chore) for chore in chores if wait]
