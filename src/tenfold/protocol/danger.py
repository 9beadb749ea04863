"""The order of repair: the file with the fewest shares first.

Several servers often lack the same files. If all took them in one order, the first file would have ten shares while
the last still had six. So each file puts those that lack it in an order of its own, which all of them can work out,
and each server ranks a file by the shares that it will have once the servers ahead have done their part.
"""

from collections.abc import Iterable

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES

WAITED_FOR = 0
"""The rank of a file whose save needs this server. Lower goes first."""
ROUTINE = TOTAL_SHARES
"""The rank of work that adds no share, such as copying ahead of a planned move."""
RANKS = ROUTINE + 1


def rank(index: bytes, share: int, live: int, rebuilding: Iterable[int]) -> int:
    """`live` counts the file's shares within reach. `rebuilding` has the share numbers that servers are fetching."""
    own = _turn(index, share)
    ahead = sum(_turn(index, other) < own for other in rebuilding)
    return min(max(live, NEEDED_SHARES) + ahead, TOTAL_SHARES - 1)


def _turn(index: bytes, share: int) -> tuple[int, int]:
    """An index is a hash, and its last bytes play no part in placement."""
    return index[-1 - share], share
