"""The `fcntl` and `flock` locks that this device's programs hold on one file."""

from dataclasses import dataclass, replace
from fcntl import F_UNLCK, F_WRLCK

LAST_BYTE = (1 << 63) - 1


@dataclass(frozen=True, slots=True)
class Lock:
    handle: int
    owner: int
    first: int = 0
    last: int = LAST_BYTE
    kind: int = F_UNLCK
    process: int = 0
    flock: int = 0
    """The two families of lock do not see each other."""

    def overlaps(self, other: "Lock") -> bool:
        return self.flock == other.flock and self.first <= other.last and other.first <= self.last


class Ranges:
    def __init__(self) -> None:
        self.locks: list[Lock] = []

    def in_the_way(self, wanted: Lock) -> list[Lock]:
        rivals = (lock for lock in self.locks if lock.owner != wanted.owner and lock.overlaps(wanted))
        return [lock for lock in rivals if F_WRLCK in (lock.kind, wanted.kind)]

    def set(self, new: Lock) -> None:
        """Takes the place of whatever its owner had in that range."""
        locks = [] if new.kind == F_UNLCK else [new]
        for old in self.locks:
            if old.owner != new.owner or not old.overlaps(new):
                locks.append(old)
                continue
            if old.first < new.first:
                locks.append(replace(old, last=new.first - 1))
            if old.last > new.last:
                locks.append(replace(old, first=new.last + 1))
        self.locks = locks

    def drop_handle(self, handle: int) -> None:
        self.locks = [lock for lock in self.locks if lock.handle != handle]
