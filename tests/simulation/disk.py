"""A simulated disk that keeps exactly what `store.disk.Disk` promises, and no more."""

import errno
import math
from collections import Counter
from copy import deepcopy

SECTOR_BYTES = 512
CAPACITY_BYTES = 1 << 40
NEARBY_BYTES = 64 << 10
BYTES_PER_S = 150e6


def _sectors(offset, length):
    return range(offset - offset % SECTOR_BYTES, offset + length, SECTOR_BYTES)


class File:
    def __init__(self, data=b""):
        self.data = bytearray(data)
        self.written_at = math.inf
        self.unsynced = []
        """(offset, new bytes or None for a truncation, the bytes replaced, the size before)."""
        self.dropped = {}
        """By offset, what the disk really has in sectors that a failed sync gave up. No later sync writes those."""
        self.unreadable = set()
        """Offsets of sectors that give an error."""

    def write(self, offset, data):
        self.unsynced.append((offset, data, self.data[offset : offset + len(data)], len(self.data)))
        self._put(offset, data)
        for sector in _sectors(offset, len(data)) if self.dropped or self.unreadable else ():
            self.dropped.pop(sector, None)
            self.unreadable.discard(sector)

    def fail_to_sync(self):
        cached, touched = bytes(self.data), [(offset, len(data or b"")) for offset, data, _, _ in self.unsynced]
        self._undo()
        for sector in (sector for span in touched for sector in _sectors(*span)):
            self.dropped[sector] = bytes(self.data[sector : sector + SECTOR_BYTES]).ljust(SECTOR_BYTES, b"\0")
        self.data = bytearray(cached)

    def _undo(self):
        changes, self.unsynced = self.unsynced, []
        for offset, _, old, size in reversed(changes):
            self._put(offset, old)
            del self.data[size:]
        return changes

    def truncate(self, size):
        self.unsynced.append((size, None, self.data[size:], len(self.data)))
        del self.data[size:]

    def lose_power(self, rng):
        """Keep none, all, or any sectors of each change since the last sync."""
        changes = self._undo()
        while self.dropped:
            sector, old = self.dropped.popitem()
            self.data[sector : sector + SECTOR_BYTES] = old[: max(0, len(self.data) - sector)]
        for offset, data, _, _ in changes:
            kept = rng.choice((0, 0, 0.5, 0.9, 1))
            if data is None:
                if kept:
                    del self.data[offset:]
                continue
            for sector in _sectors(offset, len(data)):
                if rng.random() < kept:
                    start = max(sector, offset)
                    self._put(start, data[start - offset : sector + SECTOR_BYTES - offset])

    def _put(self, offset, data):
        if offset > len(self.data):
            self.data += bytes(offset - len(self.data))
        self.data[offset : offset + len(data)] = data


class Drive:
    """The hardware, which outlives the processes that use it."""

    def __init__(self, rng):
        self.random = rng
        self.device = self
        """Another, if the server is to take the two for folders of one drive."""
        self.files = {}
        self.capacity_bytes = CAPACITY_BYTES
        self.latency_s = 0.001
        self.seek_s = self.sync_s = 0.0
        self.handover_s = 0.0
        """How long a job's result takes to reach a caller whose processor is busy."""
        self.cached = 0.7
        """The chance that a read is answered by the page cache."""
        self.counts = Counter()
        self.busy_s = 0.0
        self.free_at = 0.0
        """It does one job at a time, in the order in which they came."""
        self.failing_syncs = 0
        self._arm = None, 0
        self.hung_until = 0.0
        self.changes = 0
        self.tripwire = None
        """(count of changes, function): called just after that many writes, syncs and removals."""
        self._listed = {}

    def spin(self):
        """From now on it is a hard disk, with nothing in the page cache."""
        self.seek_s, self.sync_s, self.cached, self.latency_s = 0.01, 0.008, 0, 0.0001

    def move(self, kind, name, offset, length):
        self.counts[kind] += 1
        if self.seek_s:
            near = self._arm[0] == name and abs(offset - self._arm[1]) <= NEARBY_BYTES
            self.busy_s += length / BYTES_PER_S + (0 if near else self.seek_s if kind == "read" else self.seek_s / 2)
            self._arm = name, offset + length

    def snapshot(self):
        return {name: bytes(file.data) for name, file in self.files.items()}

    def copy(self):
        """As it is at this instant, with what has not been synced."""
        twin = Drive(self.random)
        twin.files, twin._listed = deepcopy((self.files, self._listed))
        return twin

    def restore(self, snapshot):
        self.files = {name: File(data) for name, data in snapshot.items()}
        self.sync_folder()

    def sync_folder(self):
        self._listed = dict(self.files)

    def lose_power(self):
        files = {}
        for name in sorted({*self.files, *self._listed}):
            if file := self.random.choice((self.files, self._listed)).get(name):
                file.lose_power(self.random)
                files[name] = file
        self.files = files
        self.sync_folder()

    def rot(self, inside=None):
        """Flip one bit in a place that holds something, or in every copy of the bytes `inside`."""
        files = [file for _, file in sorted(self.files.items()) if file.data]
        if inside:
            for file in files:
                file.data = file.data.replace(inside, bytes([inside[0] ^ 1]) + inside[1:])
            return
        for _ in range(100 if files else 0):
            data = (file := self.random.choice(files)).data
            at = self.random.randrange(len(data))
            if data[at] and file is not self.files.get("ballast"):
                data[at] ^= 1 << self.random.randrange(8)
                return

    def zero_sectors(self, rate):
        """Each sector of each file, with that chance."""
        for _, file in sorted(self.files.items()):
            for at in range(0, len(file.data), SECTOR_BYTES):
                if self.random.random() < rate:
                    file.data[at : at + SECTOR_BYTES] = bytes(len(file.data[at : at + SECTOR_BYTES]))

    def used_bytes(self):
        return sum(len(file.data) for file in self.files.values())

    def fill(self, free_bytes=0):
        """Something else takes the free space."""
        self.capacity_bytes = self.used_bytes() + free_bytes

    def make_room(self):
        self.capacity_bytes = CAPACITY_BYTES

    def changed(self):
        self.changes += 1
        if self.tripwire and self.changes >= self.tripwire[0]:
            (_, action), self.tripwire = self.tripwire, None
            action()


class SimDisk:
    """One process's use of a drive."""

    def __init__(self, drive, loop):
        self._hardware = drive
        self._loop = loop

    def __str__(self):
        return f"the disk of {self._loop.name}"

    @property
    def _drive(self):
        if not self._loop.alive:
            raise OSError(errno.EIO, "the process is dead")
        return self._hardware

    def _file(self, name):
        try:
            return self._drive.files[name]
        except KeyError:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name) from None

    def names(self):
        return sorted(self._drive.files)

    def size(self, name):
        return len(self._file(name).data)

    def age_s(self, name):
        return max(0.0, self._loop.scheduler.now - self._file(name).written_at)

    def read(self, name, offset, length):
        file = self._file(name)
        self._drive.move("read", name, offset, length)
        if file.unreadable and not file.unreadable.isdisjoint(_sectors(offset, length)):
            raise OSError(errno.EIO, "Input/output error")
        return bytes(file.data[offset : offset + length])

    def read_cached(self, name, offset, length):
        file = self._hardware.files.get(name)
        held = file and offset + length <= len(file.data) and not file.unreadable
        if held and self._hardware.random.random() < self._hardware.cached:
            return bytes(file.data[offset : offset + length])
        return None

    def write(self, name, offset, *pieces):
        file, data = self._drive.files.setdefault(name, File()), b"".join(pieces)
        room = len(file.data) - offset + self.free_bytes()
        self._drive.move("write", name, offset, len(data))
        if room > 0:
            file.write(offset, bytes(data[:room]))
            file.written_at = self._loop.scheduler.now
        self._drive.changed()
        if room < len(data):
            raise OSError(errno.ENOSPC, "No space left on device")

    def write_cached(self, name, offset, data):
        drive = self._hardware
        quick = self._loop.alive and name in drive.files and drive.hung_until < self._loop.scheduler.now
        if quick := quick and drive.random.random() < drive.cached:
            self.write(name, offset, data)
        return quick

    def truncate(self, name, size):
        self._file(name).truncate(size)
        self._drive.changed()

    def sync(self, name):
        drive, file = self._drive, self._file(name)
        drive.counts["sync"] += 1
        drive.busy_s += drive.sync_s
        if drive.failing_syncs:
            drive.failing_syncs -= 1
            file.fail_to_sync()
            raise OSError(errno.EIO, "Input/output error")
        file.unsynced.clear()
        drive.changed()

    def write_back(self, name):
        self._file(name)

    def remove(self, name):
        self._file(name)
        del self._drive.files[name]
        self._drive.changed()

    def sync_folder(self):
        self._drive.sync_folder()
        self._drive.changed()

    def free_bytes(self):
        return max(0, self._hardware.capacity_bytes - self._hardware.used_bytes())

    def lacks_inodes(self):
        return False

    def device(self):
        return id(self._hardware.device)

    def random(self, length):
        return self._hardware.random.randbytes(length)

    def is_quick(self):
        drive = self._hardware
        quick = drive.latency_s <= 0.001 and not drive.sync_s
        return quick and drive.hung_until < self._loop.scheduler.now and drive.random.random() < 0.5

    async def run(self, work):
        """The work takes one instant, a while before the caller hears of it. Like a thread, it outlives a cancel."""
        future = self._loop.create_future()

        def finish(result, error):
            if not future.done():
                future.set_exception(error) if error else future.set_result(result)

        self.start(work, finish, self._loop)
        return await future

    def start(self, work, done, loop):
        drive = self._hardware

        def perform():
            if drive.free_at > loop.scheduler.now:
                loop.post(drive.free_at, perform)
                return
            busy_s = drive.busy_s
            try:
                outcome = work(), None
            except Exception as error:
                outcome = None, error
            drive.free_at = loop.scheduler.now + drive.busy_s - busy_s + drive.random.random() * drive.latency_s
            loop.post(drive.free_at + drive.handover_s, done, *outcome)

        loop.post(max(loop.scheduler.now, drive.hung_until) + drive.random.random() * drive.latency_s, perform)

    def handover_s(self):
        return self._hardware.handover_s

    def close(self):
        pass
