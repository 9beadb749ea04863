"""Numbers for new files in the data folder, such that a file of another time does not have the same name.

Someone may restore a part of a backup, even one from before the folder was emptied. A pack cannot be checked without
reading all of it, so it is known by its name alone. Under another name it is merely unused, and the right one missing.
"""

from tenfold.store.disk import Disk

_FIRST_BITS = 30
_GAP_BITS = 12


def gap_after(last: int, disk: Disk) -> int:
    """How many numbers a run leaves out. It cannot know which ones were used by a run whose files are gone."""
    return int.from_bytes(disk.random(4)) % (1 << (_GAP_BITS if last else _FIRST_BITS))
