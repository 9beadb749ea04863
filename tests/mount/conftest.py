import itertools

import pytest

from tests.members.conftest import cli, fails, grid, root, second_device, sending  # noqa: F401
from tests.mount.counted import UNHURRIED
from tests.mount.mounting import Mount, is_mounted


@pytest.fixture
def start_mount(tmp_path):
    """`start_mount(home, place)`. Each mount is a device of its own, as far as any other can tell."""
    mounts, numbers = [], itertools.count()

    def start(home, place, *options):
        mounts.append(Mount(home, place, tmp_path / f"mount {next(numbers)}", *options))
        return mounts[-1]

    yield start
    codes = {mount.log: code for mount in mounts if mount.process.returncode is None and (code := mount.stop())}
    assert not codes
    for mount in mounts:
        assert not is_mounted(mount.path)
        assert "Traceback" not in mount.log and "tf1" not in mount.log, mount.log


@pytest.fixture
def unhurried(monkeypatch):
    """For tests of files that are removed while they are young. On a busy machine, a transaction can outlast that."""
    monkeypatch.setenv(UNHURRIED, "")


@pytest.fixture
def here(start_mount, shared_grid, root):  # noqa: F811
    return start_mount(shared_grid.home, root.cap())


@pytest.fixture
def there(start_mount, shared_grid, root):  # noqa: F811
    return start_mount(shared_grid.home, root.cap())
