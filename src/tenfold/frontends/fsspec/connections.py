"""One connection for all the file systems of a device, since libraries make them freely and never close one."""

import threading
from pathlib import Path

from tenfold.client.api.blocking import Grid, connect_blocking
from tenfold.config.device import load_device
from tenfold.config.keys import Keys

_grids: dict[tuple[Path, Keys, float], Grid] = {}
_connecting = threading.Lock()


def shared_grid(home: str | None, timeout_s: float) -> Grid:
    device = load_device(home)
    key = (device.path, device.keys, timeout_s)
    with _connecting:
        if key not in _grids or not _grids[key].thread.usable:  # It was closed, or this process is a fork.
            _grids[key] = connect_blocking(device.path, timeout_s=timeout_s)
        return _grids[key]
