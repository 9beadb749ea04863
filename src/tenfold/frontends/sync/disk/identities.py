"""Whether a directory that shows another identity is another directory.

An identity is an inode and a time of birth. Mostly only a new directory has a new one, but some disks change them:

- FAT numbers its inodes anew at each mount, and a disk without births shows the time of the last write instead. There
  nothing tells a new directory from a changed one. Windows is not told from FAT.
- macOS moves a birth back when the directory is given an earlier time. An inode that is used again is born later.
- Overlayfs and SMB may number a directory anew at any time, and it keeps its birth.
- Overlayfs gives a new birth to what it copies up from a lower layer.

So a directory may be neither known to be another, nor known to be the same. The planner has a rule for that.
"""

import math
import sys
from pathlib import Path

from tenfold.frontends.sync.disk.system import disks_of, keeps_births, mounted_since
from tenfold.frontends.sync.trees import birth_of, footing_of

_RENUMBERING = {"overlay", "cifs", "smb3"}


def have_one_birth(was: str, now: str) -> bool:
    """Windows hands the birth of what has just gone to whatever takes its name, so there it shows nothing."""
    return bool(was and now) and sys.platform != "win32" and was.split(":")[1] == now.split(":")[1]


class Identities:
    """Those of the disk that has `place`."""

    def __init__(self, place: Path, *, keeps_ctime: bool) -> None:
        kinds = {kind for kind, _, _ in disks_of(place)}
        self._are_lasting = keeps_ctime and keeps_births(str(place))
        self._renumbers = bool(kinds & _RENUMBERING)
        self._upper_since = mounted_since(place) if "overlay" in kinds else -math.inf

    def is_same(self, was: str, now: str) -> bool:
        can_tell = self._are_lasting and bool(was and now) and birth_of(was) >= self._upper_since
        return not self.is_another(was, now) if can_tell else have_one_birth(was, now)

    def is_another(self, was: str, now: str) -> bool:
        """`now` is empty if the directory could not be looked at."""
        if not (self._are_lasting and now) or birth_of(was) < self._upper_since:
            return False
        if footing_of(now)[0] == footing_of(was)[0]:
            return birth_of(now) > birth_of(was)
        return not (self._renumbers and birth_of(now) == birth_of(was))
