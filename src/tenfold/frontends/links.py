"""Programs that remove a tree file by file cannot see that a part of it is a link, so front ends must look for them."""

from itertools import pairwise

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry


async def leads_through_a_link(grid: Grid, trail: list[Entry]) -> bool:
    """Whether any directory of the trail, after the first, has a name elsewhere too."""
    for holder, entry in pairwise(trail):
        if holder.cap and await grid.directory(holder.cap).has_other_names(entry):
            return True
    return False
