"""When a server may drop a doubt: a version that it adopted without a share, and that may never have been saved.

A saved version was acknowledged by seven of the ten holders. So ask the ten whether they ever had it. It is refuted if

- seven never had it. Three liars and three that missed the save make only six; or
- four never had it, and so many others have lost their disks that fewer than three shares can be left. Four denials
  show that it was not saved unless one is a lie, and waiting could not bring it back.

A holder that took over its slot with the doubt cannot speak for the server before it. It has kept the *configuration*
of that moment, which is the ten holders, and those are asked in the same way. If their answers refute the version, it
counts as one that never had it.

A save is never refuted without a lie: in the first configuration after it, none of the seven that acknowledged it says
"never", and so their successors do not count as saying it either.
"""

from collections.abc import Container, Iterator, Mapping

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.wire.group_messages import Configuration, History, Past

Heard = Mapping[bytes, History]
"""The answers of servers that knew of the asker's bid, and so can no longer complete a save with its predecessor."""


def is_refuted(holders: Configuration, heard: Heard, gone: Container[bytes]) -> bool:
    """Whether the version was not saved before the asker joined. Servers that are `gone` have lost their disks."""
    refuting: set[Configuration] = {()}

    def past(key: bytes) -> Past:
        return heard[key].past if key in heard else Past.LOST if key in gone else Past.MAYBE

    def refutes(configuration: Configuration) -> bool:
        members = zip(configuration, _inherited(configuration, heard), strict=True)
        pasts = {key: Past.NEVER if older else past(key) for (_, key), older in members if older in refuting}
        never, lost = (list(pasts.values()).count(kind) for kind in (Past.NEVER, Past.LOST))
        return never >= WRITE_QUORUM or (never >= READ_QUORUM and TOTAL_SHARES - never - lost < NEEDED_SHARES)

    waiting = configurations(holders, heard)
    while found := [each for each in waiting if each not in refuting and refutes(each)]:
        refuting.update(found)
    return holders in refuting


def configurations(holders: Configuration, heard: Heard) -> list[Configuration]:
    """The present holders, and each earlier configuration that the answers so far lead to."""
    found = [holders]
    for each in found:
        found += [older for older in dict.fromkeys(_inherited(each, heard)) if older and older not in found]
    return found


def _inherited(configuration: Configuration, heard: Heard) -> Iterator[Configuration]:
    """For each slot, the configuration from which its holder took over with the doubt, or an empty one."""
    for slot, (tenure, key) in enumerate(configuration):
        takeovers = heard[key].takeovers if key in heard else ()
        yield next((each.holders for each in takeovers if (each.slot, each.tenure) == (slot, tenure)), ())
