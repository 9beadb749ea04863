"""Whether a server's log would be better off beside its keys than with its data: see `store/log_place.py`."""

import os
import tempfile
import time
from pathlib import Path

FLASH_SYNC_S = 0.003
"""A hard disk has to wait for its platter, which turns once in 4 to 11 ms."""
SYNCS = 16
_BLOCK = 4096
_DEVICES, _MOUNTS = Path("/sys/dev/block"), Path("/proc/self/mountinfo")


def suits_log(keys: Path, data: Path) -> bool:
    """True if the keys are on flash that will stand the wear, and the data is on another drive, which may not be flash.

    Neither folder need exist. A drive that Linux does not describe could be an SD card, and is never chosen.
    """
    keys, data = _nearest(keys), _nearest(data)
    try:
        own, others = drives_under(keys), drives_under(data)
        if not own or not own.isdisjoint(others) or any(map(_is_card, own)) or sync_s(keys) > FLASH_SYNC_S:
            return False
        return not (others and all(map(_calls_itself_flash, others)) and sync_s(data) <= FLASH_SYNC_S)
    except OSError:
        return False


def _nearest(folder: Path) -> Path:
    folder = folder.resolve()
    return next(path for path in (folder, *folder.parents) if path.exists())


def sync_s(folder: Path) -> float:
    """For a block that is overwritten in place. The slower three quarters are left out, as the machine may be busy."""
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        waits_s = []
        for _ in range(SYNCS):
            began = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(_BLOCK), 0)
            os.fdatasync(file.fileno())
            waits_s.append(time.monotonic() - began)
    return sorted(waits_s)[SYNCS // 4]


def drives_under(folder: Path) -> set[Path]:
    """Their folders in /sys, through partitions, RAID and the device mapper. Empty if there is no block device."""
    number = folder.stat().st_dev
    if not os.major(number):  # Btrfs makes its numbers up, but its mount names a device.
        mounts = [line.split() for line in _MOUNTS.read_text(errors="replace").splitlines()]
        inside = [fields for fields in mounts if folder.is_relative_to(fields[4].replace("\\040", " "))]
        source = max(reversed(inside), key=lambda fields: len(fields[4]))[-2] if inside else ""
        number = os.stat(source).st_rdev if source.startswith("/dev/") else 0
    device = _DEVICES / f"{os.major(number)}:{os.minor(number)}"
    return _drives_of(device.resolve()) if device.exists() else set()


def _drives_of(device: Path) -> set[Path]:
    if (device / "partition").exists():
        device = device.parent
    return {drive for lower in device.glob("slaves/*") for drive in _drives_of(lower.resolve())} or {device}


def _is_card(drive: Path) -> bool:
    """A card in a USB reader looks like a stick, which wears out as soon. Both call themselves removable."""
    return drive.name.startswith(("mmcblk", "zram", "ram")) or (drive / "removable").read_text().strip() != "0"


def _calls_itself_flash(drive: Path) -> bool:
    """Timing alone would take a hard disk whose cache ignores syncs for flash. A virtual device cannot know."""
    return (drive / "device").exists() and (drive / "queue/rotational").read_text().strip() == "0"
