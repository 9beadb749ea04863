"""A simulated disk that keeps exactly what `store.disk.Disk` promises, and no more."""

import errno

SECTOR_BYTES = 512
CAPACITY_BYTES = 1 << 40


class File:
    def __init__(self, data=b""):
        self.data = bytearray(data)
        self.unsynced = []
        """(offset, new bytes or None for a truncation, the bytes replaced, the size before)."""

    def write(self, offset, data):
        self.unsynced.append((offset, data, self.data[offset : offset + len(data)], len(self.data)))
        self._put(offset, data)

    def truncate(self, size):
        self.unsynced.append((size, None, self.data[size:], len(self.data)))
        del self.data[size:]

    def lose_power(self, rng):
        """Keep none, all, or any sectors of each change since the last sync."""
        changes, self.unsynced = self.unsynced, []
        for offset, _, old, size in reversed(changes):
            self._put(offset, old)
            del self.data[size:]
        for offset, data, _, _ in changes:
            kept = rng.choice((0, 0, 0.5, 0.9, 1))
            if data is None:
                if kept:
                    del self.data[offset:]
                continue
            for sector in range(offset - offset % SECTOR_BYTES, offset + len(data), SECTOR_BYTES):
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
        self.files = {}
        self.capacity_bytes = CAPACITY_BYTES
        self.latency_s = 0.001
        self.hung_until = 0.0
        self.changes = 0
        self.tripwire = None
        """(count of changes, function): called just after that many writes, syncs and removals."""
        self._listed = {}

    def snapshot(self):
        return {name: bytes(file.data) for name, file in self.files.items()}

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
            data = self.random.choice(files).data
            at = self.random.randrange(len(data))
            if data[at]:
                data[at] ^= 1 << self.random.randrange(8)
                return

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

    def read(self, name, offset, length):
        return bytes(self._file(name).data[offset : offset + length])

    def read_cached(self, name, offset, length):
        file = self._hardware.files.get(name)
        if file and offset + length <= len(file.data) and self._hardware.random.random() < 0.7:
            return bytes(file.data[offset : offset + length])
        return None

    def write(self, name, offset, *pieces):
        file, data = self._drive.files.setdefault(name, File()), b"".join(pieces)
        room = len(file.data) - offset + self.free_bytes()
        if room > 0:
            file.write(offset, bytes(data[:room]))
        self._drive.changed()
        if room < len(data):
            raise OSError(errno.ENOSPC, "No space left on device")

    def truncate(self, name, size):
        self._file(name).truncate(size)
        self._drive.changed()

    def sync(self, name):
        self._file(name).unsynced.clear()
        self._drive.changed()

    def remove(self, name):
        self._file(name)
        del self._drive.files[name]
        self._drive.changed()

    def sync_folder(self):
        self._drive.sync_folder()
        self._drive.changed()

    def free_bytes(self):
        return max(0, self._hardware.capacity_bytes - self._hardware.used_bytes())

    def random(self, length):
        return self._hardware.random.randbytes(length)

    def is_quick(self):
        drive = self._hardware
        return drive.latency_s <= 0.001 and drive.hung_until < self._loop.scheduler.now and drive.random.random() < 0.5

    async def run(self, work):
        """The work takes one instant, a while before the caller hears of it. Like a thread, it outlives a cancel."""
        drive, loop = self._hardware, self._loop
        future = loop.create_future()
        start_s = max(loop.scheduler.now, drive.hung_until) + drive.random.random() * drive.latency_s

        def perform():
            try:
                outcome = future.set_result, work()
            except Exception as error:
                outcome = future.set_exception, error
            loop.post(loop.scheduler.now + drive.random.random() * drive.latency_s, finish, *outcome)

        def finish(settle, value):
            if not future.done():
                settle(value)

        loop.post(start_s, perform)
        return await future

    def close(self):
        pass
