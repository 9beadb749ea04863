"""Giving up the disks that a `LiveGrid` has lost."""

from tests.live_grid import tenfold, wait_for


def declare_lost(grid):
    """Waits until the servers have noticed the loss."""
    wait_for(lambda: "New files" in tenfold("server", "declare-lost", "--dir", grid.settings_folder(0)).text)
