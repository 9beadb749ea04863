"""Making a member's device from an invitation or a recovery code.

Each device that joins with an invitation makes a secret of its own, so two could not see each other's files. Before its
first saves, a device therefore makes a small marker file whose cap follows from the invitation alone, and which only
one of them can make. Once those saves are made it deletes the marker, since the member's usage then shows that the
invitation is used.
"""

from collections.abc import Sequence
from contextlib import closing, nullcontext, suppress
from pathlib import Path

from tenfold.admin.census import Census
from tenfold.client.api.grid import Grid, connect
from tenfold.client.api.own_lists import begin_all
from tenfold.client.api.rekeying import follow_aliases
from tenfold.client.api.usage import own_usage, usage_of
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.stored.asking import Presence, is_unmade, presence
from tenfold.config.device import create_device, load_device
from tenfold.config.invitations import Invitation
from tenfold.config.keys import Keys, check_unused, read_roster
from tenfold.errors import BadInputError, DeletedError, NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import ServerEntry

FIRST_SAVE_S = 5


class UsedInvitationError(RefusedError):
    """The member has joined before, and only the recovery code leads to their files."""

    def __init__(self) -> None:
        super().__init__(
            "this invitation has been used, and would not bring that device's files here; run 'tenfold recovery-code'"
            " there and join with what it prints, or add --anew if that device and its recovery code are lost"
        )


async def join(
    home: Path,
    invitation: Invitation,
    *,
    known: Sequence[ServerEntry] = (),
    roster: Path | None = None,
    anew: bool = False,
) -> None:
    """With a `roster` file no server is asked for one. `anew` accepts an invitation that has been used."""
    keys = invitation.keys
    if keys.identity().signer.key != keys.identity().key:
        raise BadInputError(
            "this code has only a new key; give it to 'tenfold rekey', or to --rekey with the recovery code"
        )
    check_unused(home)
    if roster:
        book = _rightful(invitation, AddressBook(*read_roster(roster, keys.cooperative)))
    else:
        try:
            book = await fetch_roster(invitation, known)
        except UnavailableError as error:
            raise UnavailableError(f"{error}, or get the cooperative's roster file and add --roster FILE") from None
    if not (keys.secret or anew):
        with suppress(UnavailableError) if roster else nullcontext():  # That option works offline too.
            await _check_first_use(keys, book)
    create_device(home, keys, book.roster_raw)
    load_device(home).keep(book)
    if keys.secret:
        await follow_aliases(home)


async def begin_as_member(home: Path, *, anew: bool = False) -> bool:
    """A new member's first saves. Returns whether the servers now know that the invitation is used.

    Raises `UsedInvitationError` if another device has come first. With `anew`, the member does without its files.
    """
    keys = load_device(home).keys
    try:
        async with connect(home, timeout_s=FIRST_SAVE_S) as grid:
            # Another program on this device may have made the first saves meanwhile.
            if not (anew or await _mark_invitation(grid, keys)) and await is_unmade(grid.aliases.directory.file):
                raise UsedInvitationError
            await grid.aliases.make(new_secret=True)
            await begin_all(grid)
            with suppress(TenfoldError):  # Whoever misses it is told how to make it.
                await grid.aliases.provide(HOME)
            with suppress(TenfoldError):
                await grid.file(_marker(keys)).delete()
    except UsedInvitationError:
        raise
    except TenfoldError:  # The list is also made when it is first needed.
        return False
    return True


async def mark_as_used(home: Path) -> None:
    """In an outage, for a device that will not try again. The servers that are up then refuse a later joining."""
    with suppress(TenfoldError):
        async with connect(home, timeout_s=FIRST_SAVE_S) as grid:
            await grid.aliases.make(new_secret=True)


async def _mark_invitation(grid: Grid, keys: Keys) -> bool:
    """Returns whether the marker is this device's."""
    file, mine = grid.file(_marker(keys)), tagged_hash("joining-claim", keys.secret)
    try:
        if await presence(file) in (Presence.ABSENT, Presence.UNKNOWN):  # Lost disks leave some usage behind.
            if (await own_usage(grid.peers)).used_bytes:
                return False
            await grid.create(mine, cap=_marker(keys), history=False)
        return await file.read() == mine
    except DeletedError:
        return False


def _marker(keys: Keys) -> WriteCap:
    return WriteCap(tagged_hash("joining", keys.seed))


async def finish_joining(home: Path, keys: Keys, *, anew: bool) -> bool:
    """Whether a run with this invitation was cut off there before its first saves, which have now been made."""
    try:
        if keys.secret or load_device(home).keys.seed != keys.seed:
            return False
        async with connect(home, timeout_s=FIRST_SAVE_S) as grid:
            try:
                if await grid.aliases.directory.entries():
                    return False
            except NotFoundError:
                return await begin_as_member(home, anew=anew)
            await grid.aliases.provide(HOME)
            return True
    except UsedInvitationError:
        raise
    except TenfoldError:
        return False


def recovery_code(home: Path) -> str:
    device = load_device(home)
    return Invitation.for_member(device.keys, device.book()).code()


async def _check_first_use(keys: Keys, book: AddressBook) -> None:
    """Joining saves an empty list of aliases, so a member who has joined is never without usage."""
    identity = keys.identity()
    with closing(Peers(Host(), identity, book.roster, book.roster_raw)) as peers:
        peers.groups.book.take_moves(book.moves.values())
        (used_bytes,) = (await usage_of(peers, [identity.admission.key])).values()
    if used_bytes:
        raise UsedInvitationError


async def fetch_roster(invitation: Invitation, known: Sequence[ServerEntry]) -> AddressBook:
    """The cooperative's codes have the roster's addresses. The member may have `known` those that servers moved to."""

    async def fetch(contacts: Sequence[ServerEntry]) -> AddressBook:
        with closing(Census(invitation.keys.identity())) as census:
            book = _rightful(invitation, await census.fetch_roster(contacts, invitation.keys.cooperative))
            if book.roster.term > invitation.term:  # So far it was a guest, and may yet be turned away.
                await census.exchange_news(book)
            return book

    try:
        return await fetch(invitation.servers())
    except UnavailableError:
        if {*known} <= {*invitation.servers()}:
            raise
    return await fetch(known)


def _rightful(invitation: Invitation, book: AddressBook) -> AddressBook:
    if not invitation.leads_to(book.roster):
        raise RefusedError("that roster lacks the trustees whom this code knows of: it is an old one, or a thief's")
    return book
