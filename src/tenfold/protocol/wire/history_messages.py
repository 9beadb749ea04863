"""Messages about earlier versions. They are sent only once the roster has the feature."""

from typing import Annotated

import msgspec

from tenfold.protocol.file.handing import Custody
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.file.keeping import MAX_VERSIONS
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.membership.view import MAX_FORMER, Slot
from tenfold.protocol.wire.message import Message

MAX_HEADERS = 32
MAX_LISTED = 4 * MAX_VERSIONS
"""A holder also lists those that it has yet to thin."""
BINS = 256
DIGEST_BYTES = 4
MAX_DIGESTS = 16384
MAX_BATCH_FILES = 16

Amount = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
Proof = Annotated[bytes, msgspec.Meta(max_length=96)]
"""That the asker has the file's write cap: see `holding.proof_for`. Servers need none."""


class GetKept(Message):
    """Which earlier versions of this file does the server keep?"""

    index: Key
    with_expired: bool = False
    """Those that it has yet to free. They would return if its date is wrong."""
    with_held: bool = False
    """Those that are only held, and the copies that have yet to be replaced."""
    proof: Proof = b""


class GetKeptOfFiles(Message):
    """From a server, once protocol-6 is on: a GetKept `with_held` for each of these."""

    files: Annotated[list[Key], msgspec.Meta(max_length=MAX_BATCH_FILES)]


class GetKeptHeaders(Message):
    index: Key
    versions: Annotated[list[Key], msgspec.Meta(max_length=MAX_HEADERS)]
    proof: Proof = b""


class CompareKept(Message):
    """From a fellow holder. A group's files fall into bins by their index's last byte, and `bins` has a sum of each."""

    group: Group
    bins: Annotated[bytes, msgspec.Meta(min_length=BINS * DIGEST_BYTES, max_length=BINS * DIGEST_BYTES)]
    after: Annotated[bytes, msgspec.Meta(max_length=32)] = b""


class MendKept(Message):
    """Get the earlier versions that this holder lacks. Answered by Done once it has all that it will take."""

    index: Key
    verify: bool = False
    """First read those that it has, for rot."""
    versions: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_LISTED)] = ()
    """Those that a former holder wants to free. It is answered by KeptCustody instead."""
    is_erased: bool = False
    """To a former holder instead: ask what has been erased. Done then means that it owes the group no history."""
    nights: Annotated[tuple[Nights, ...], msgspec.Meta(max_length=MAX_LISTED)] = ()
    """For each of the `versions`, the midnights that are to be passed on. A holder that has them all asks nobody."""


class Listed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sequence: Amount
    id: Key
    share: Slot
    age_s: Amount
    """How long ago it was replaced."""
    size: Amount
    """The bytes that keeping it takes there, or 0 while it is only held, and that is not known."""
    is_whole: bool = False
    """No damage to it is known."""
    earlier_s: Amount = 0
    is_seen: bool = True
    signed_s: Amount = 0
    """As in `keeping.Ending`. The age is the likely one, and may be too high by `earlier_s`."""
    nights: Nights = NO_NIGHTS
    is_only_held: bool = False


class Current(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A copy in the file's state. It has been there at every midnight since its day."""

    sequence: Amount
    id: Key
    share: Slot
    day: Amount


class KeptVersions(Message):
    versions: Annotated[list[Listed], msgspec.Meta(max_length=MAX_LISTED)]
    now_s: Amount
    """The date there. A device uses it to show when a version was saved, if its writer's clock was wrong."""
    is_behind: bool = False
    """It may have yet to fetch some, or is no holder. So its list does not show that a version is gone."""
    former: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_FORMER)] = ()
    """If it is behind or lists none, the former holders who may have them. A device that asks for holds gets all."""
    arrivals: Annotated[tuple[tuple[int, Amount], ...], msgspec.Meta(max_length=MAX_LISTED)] = ()
    """The signed times that were far out when their saves came, each with how many seconds ago that was."""
    current: Annotated[tuple[Current, ...], msgspec.Meta(max_length=MAX_LISTED)] = ()
    left: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_FORMER)] = ()
    """The former holders whose farewells it has heard. A server that was off has missed those."""


class KeptOfFiles(Message):
    lists: Annotated[list[KeptVersions | None], msgspec.Meta(max_length=MAX_BATCH_FILES)]
    """In the order asked for. One that is too long, or was refused, has to be asked for by itself."""


class KeptHeaders(Message):
    headers: Annotated[list[bytes], msgspec.Meta(max_length=MAX_HEADERS)]


class KeptDigests(Message):
    """The files in the bins that differ, in order, each with the digest of its list. A full page may have a next."""

    files: Annotated[list[tuple[Key, int]], msgspec.Meta(max_length=MAX_DIGESTS)]


class KeptLacking(Message):
    """It is still at work, so ask again. A falling number shows that it is getting somewhere."""

    versions: Amount


class KeptCustody(Message):
    """A verdict on each version that a former holder has named, for the share of the sender's slot."""

    share: Slot
    verdicts: Annotated[list[Custody], msgspec.Meta(max_length=MAX_LISTED)]
    nights: Annotated[tuple[Nights, ...], msgspec.Meta(max_length=MAX_LISTED)] = ()
    """For each, the midnights for which it has all of that share on its disk."""


HistoryRequest = GetKept | GetKeptOfFiles | GetKeptHeaders | CompareKept | MendKept
HistoryReply = KeptVersions | KeptOfFiles | KeptHeaders | KeptDigests | KeptLacking | KeptCustody
