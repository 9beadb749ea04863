"""The order of repair: the file with the fewest shares first.

Several servers often lack the same files. If all took them in one order, the first file would have ten shares while
the last still had six. So each file puts those that lack it in an order of its own, which all of them can work out,
and each server ranks a file by the shares that it will have once the servers ahead have done their part.

Once a file has eight shares, the length of the queue counts too. A server that has three slots to fill needs four days
even at its full rate. If it waited for all files with fewer shares, it would finish days after the others.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.file.summary import Summary

WAITED_FOR = 0
"""The rank of a file whose save needs this server. Lower goes first."""
SAVABLE = 2 * WRITE_QUORUM - 1
"""Below this rank, a file needs the share before it can be saved to."""
LAST_SHARE = 2 * (TOTAL_SHARES - 1)
ROUTINE = LAST_SHARE + 1
"""The rank of work that adds no share or cannot succeed, such as copying ahead of a planned move."""
RANKS = ROUTINE + 1
_SAFE = SAVABLE + 2
"""From this rank on, a file has eight shares, or will have once the servers ahead have done their part."""
_STEP_BYTES, _STEPS = 50 * 10**9, 16
"""A backlog counts in steps of about a quarter of a full slot, up to four slots."""
FEW_FILES = 32
"""A holder that lacks more than this many is rebuilding, and has not just missed some saves."""
REBOOT_S = 120.0
"""Many servers that vanish together have most likely lost power. Copying would only keep them from coming back."""
PATIENCE_S = (18 * 3600.0, 18 * 3600.0, 18 * 3600.0, REBOOT_S)
"""How long a stand-in puts off copying, by the number of its group's own servers that are away.

Rebuilding a full server's shares takes about two days, so copying for one that is off for the night would be wasted.
"""


def patience_s(away: int, files: float) -> float:
    return max(PATIENCE_S[away] if away < len(PATIENCE_S) else 0.0, quiet_s(away, files))


def quiet_s(away: int, files: float) -> float:
    """How long a stand-in does not even look for what it lacks. It acts at once if the group has few files, which are
    cheap to copy, or if it has no share to spare."""
    return REBOOT_S if files > FEW_FILES and TOTAL_SHARES - away > NEEDED_SHARES else 0.0


def rank(index: bytes, share: int, live: int, rebuilding: Iterable[int]) -> int:
    """`live` counts the file's shares within reach. `rebuilding` has the share numbers that servers are fetching."""
    if not NEEDED_SHARES <= live < TOTAL_SHARES:
        return ROUTINE
    ahead = sum(_turn(index, other) < _turn(index, share) for other in rebuilding)
    # Shares that are only expected count for a little less than shares that exist.
    return 2 * min(live + ahead, TOTAL_SHARES - 1) - bool(ahead)


def turn_at_source(rank: int, backlog_bytes: float) -> int:
    """The order in which a source serves. `backlog_bytes` is the size of the shares that the asker still lacks."""
    if rank < _SAFE:
        return rank
    steps = min(_STEPS, int(backlog_bytes // _STEP_BYTES)) if rank < ROUTINE else 0
    return _SAFE + 2 * (rank - _SAFE) + _STEPS - steps


def expects_others(rank: int) -> bool:
    """Whether the file has, or soon will have, seven shares, and another server would take it up sooner."""
    return SAVABLE <= rank < LAST_SHARE and rank % 2 == 1


def rank_among(index: bytes, share: int, summaries: Mapping[int, Summary], present: Iterable[int]) -> int:
    """`rank`, from what the other holders say by slot. The third newest number is about the newest recoverable."""
    numbers = sorted((summary.sequence for summary in summaries.values() if summary.sequence), reverse=True)
    needed = max((1, *numbers[:NEEDED_SHARES][-1:], *(summary.floor for summary in summaries.values())))
    live = [slot for slot, summary in summaries.items() if summary.sequence >= needed]
    # Below a quorum the absent holders are replaced at once, so their slots are as good as being rebuilt.
    slots = range(TOTAL_SHARES) if len(live) < WRITE_QUORUM else present
    return rank(index, share, len(live), (slot for slot in slots if slot not in live))


def estimate(files: int, lacking: Sequence[int]) -> list[int]:
    """A group's files by their number of shares, given only how many each of its ten slots lacks.

    Rebuilding servers spread their work evenly. The others are taken to lack the same files, which is the worst case.
    """
    counts = [0] * (TOTAL_SHARES + 1)
    if files:
        lacking = [min(count, files) for count in lacking]
        lost, uneven = divmod(sum(count for count in lacking if count > FEW_FILES), files)
        levels = sorted((uneven, *(count for count in lacking if count <= FEW_FILES)), reverse=True)
        for more_lost, (above, below) in enumerate(pairwise([files, *levels, 0])):
            if above > below:
                counts[TOTAL_SHARES - lost - more_lost] += above - below
    return counts


def _turn(index: bytes, share: int) -> tuple[int, int]:
    """An index is a hash, and its last bytes play no part in placement."""
    return index[-1 - share], share
