"""Why a server may drop a version that it adopted without a share.

Take the ten holders at any time after a save. In each of the seven slots that acknowledged it is either the server
that did, or a successor. That one adopted the version when it joined, and kept the ten holders of that time, who are
again such a jury. So a jury is *clear* if seven different servers in it

- never had a share, or are among at most three in it that have lost their disks or been revoked, and
- inherited no doubt with their slots, or have a clear jury for it.

The earliest jury after a save has only those that acknowledged it in these seven slots. It can be clear only if four
of them have forgotten, and the same then holds for each later one. A liar spoils only its own place in a jury.
"""

from collections.abc import Container, Iterator, Mapping

from tenfold.format.chunks import NEEDED_SHARES
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership.quorum import ROLLBACKS
from tenfold.protocol.wire.group_messages import Jury, Past, Testimony

Heard = Mapping[bytes, Testimony]
"""The answers of servers that knew of the asker's bid, and so can no longer complete a save with its predecessor."""


def is_refuted(holders: Jury, heard: Heard, revoked: Container[bytes], *, overdue: bool) -> bool:
    """Whether the version was not saved before the asker joined.

    One that three hold may have outlived more than three disks, so it is left to repair until that is `overdue`.
    """
    present = [heard[key] for key in {key for _, key in holders} if key in heard]
    witnessed = sum(holder.witness_denies for holder in present) >= READ_QUORUM
    if sum(holder.held for holder in present) >= NEEDED_SHARES:
        return (overdue or witnessed) and _is_clear(holders, heard, revoked, excused=0)
    return witnessed or _is_clear(holders, heard, revoked, excused=ROLLBACKS)


def juries(holders: Jury, heard: Heard) -> list[Jury]:
    """The present holders, and each earlier jury that the answers so far lead to."""
    found = [holders]
    for jury in found:
        found += [older for older in dict.fromkeys(_inherited(jury, heard)) if older and older not in found]
    return found


def _inherited(jury: Jury, heard: Heard) -> Iterator[Jury]:
    """For each slot, the jury behind its juror's doubt, or an empty one."""
    for slot, (tenure, key) in enumerate(jury):
        bequests = heard[key].bequests if key in heard else ()
        yield next((bequest.jury for bequest in bequests if (bequest.slot, bequest.tenure) == (slot, tenure)), ())


def _is_clear(holders: Jury, heard: Heard, revoked: Container[bytes], excused: int) -> bool:
    clear: set[Jury] = {()}

    def past(key: bytes) -> Past:
        return heard[key].past if key in heard else Past.LOST if key in revoked else Past.MAYBE

    def clears(jury: Jury) -> bool:
        jurors = zip(jury, _inherited(jury, heard), strict=True)
        pasts = [*{key: Past.NEVER if older else past(key) for (_, key), older in jurors if older in clear}.values()]
        lost = pasts.count(Past.LOST)
        return pasts.count(Past.NEVER) + (lost if lost <= excused else 0) >= WRITE_QUORUM

    waiting = juries(holders, heard)
    while cleared := [jury for jury in waiting if jury not in clear and clears(jury)]:
        clear.update(cleared)
    return holders in clear
