"""Sparing the holders a question each, for a file of which a review has just shown them to have the same version.

One holder is asked for the header. If that is the version that the summaries name, its answer stands for all of them.
Nothing more is believed than before, since every record is validated. A job that fails asks everyone on its next try.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.peers.inquiry import Inquiry
from tenfold.peers.peers import Peers
from tenfold.protocol.file.quorums import READ_QUORUM
from tenfold.protocol.file.summary import Summary, is_ahead, is_current, is_settled


class Agreement(NamedTuple):
    summary: bytes
    holders: Mapping[int, bytes]
    """By slot. It may be shared by many files."""
    slots: int
    """A bit for each holder that has sent the summary."""


def agreement_in(theirs: Mapping[bytes, bytes], holders: Mapping[int, bytes]) -> Agreement | None:
    """If four have the saved version whole, and none knows of anything beyond it. `theirs` has summaries by key."""
    counts = Counter(summary for summary in theirs.values() if is_current(summary) and is_settled(summary))
    for summary, count in counts.most_common(1):
        if count >= READ_QUORUM and not any(is_ahead(other, summary) for other in set(theirs.values())):
            return Agreement(
                summary, holders, sum(1 << at for at, key in holders.items() if theirs.get(key) == summary)
            )
    return None


async def agreed_inquiry(peers: Peers, index: bytes, agreement: Agreement) -> Inquiry | None:
    """None if the holder that is asked does not bear the summary out. The others do not count as witnesses."""
    holders = {slot: key for slot, key in agreement.holders.items() if agreement.slots >> slot & 1}
    inquiry, summary = Inquiry(peers, index), Summary.unpack(agreement.summary)
    await inquiry.take([asked := peers.host.random.choice(list(holders.values()))])
    if not ((answer := inquiry.answers.get(asked)) and len(answer.known) == len(answer.copies) == 1):
        return None
    header = answer.copies[0][0]
    if answer.floor != header.version or header.sequence != summary.floor or not header.id.startswith(summary.id_start):
        return None
    for slot, key in holders.items():
        if key != asked:
            inquiry.answers[key] = replace(answer, server=key, counts=False, copies=[(header, slot)], slot=slot)
            inquiry.replies[key] = inquiry.replies[asked]
    return inquiry
