"""What each command does to the list of people, and what follows for the grants.

1. A grant is made from one version of the list, and never replaces one from a later version.
2. Whoever loses a right is first taken off the share and noted as *stale*. Only then is a fresh key chosen. So no
   version of the list has both that right and that key, and by rule 1 no grant has.
3. A fresh key is in the grants before the old file is closed. So those who stay are never without a cap that works.
4. A name stays stale until a whole move to fresh keys has begun after its note, and ended.
5. Nobody who is stale keeps more of a share inside the tree than they have of the tree.
"""

from collections.abc import Collection, Iterable

from tenfold.client.sharing.records import Access, Gift, Grant, People, Share
from tenfold.format.caps import Cap, WriteCap

_RANKS: dict[Access | None, int] = {None: 0, "read": 1, "write": 2}

Limits = dict[str, Access | None]
"""The most that some people are to have."""


def exceeds(one: Access | None, other: Access | None) -> bool:
    return _RANKS[one] > _RANKS[other]


def shares_of(book: People, caps: Iterable[Cap]) -> list[Share]:
    """Of the file that has these caps. There are several if one shared file was renamed over another."""
    indexes = {cap.index for cap in caps}
    return [
        share for share in book.shares if share.cap.index in indexes or (share.next and share.next.index in indexes)
    ]


def lists(share: Share, name: str) -> bool:
    return name in share.people or name in share.stale


def names_in(book: People) -> list[str]:
    """All who have a code, and those who are forgotten but not yet shut out."""
    return sorted({*book.people, *(name for share in book.shares for name in share.stale)})


def set_access(book: People, share: Share, name: str, access: Access | None) -> None:
    """Rule 2."""
    if exceeds(share.people.get(name), access):
        share.stale[name] = book.serial
    elif access == "write":  # No key is too much for them now.
        share.stale.pop(name, None)
    _put(share, name, access)


def _put(share: Share, name: str, access: Access | None) -> None:
    if access:
        share.people[name] = access
    else:
        share.people.pop(name, None)
        share.since.pop(name, None)


def limits_of(shares: Collection[Share]) -> Limits:
    """For rule 5."""
    stale = [name for share in shares for name in share.stale]
    return {name: max((share.people.get(name) for share in shares), key=_RANKS.__getitem__) for name in stale}


def announce(book: People, former: Collection[Cap], new: WriteCap, limits: Limits) -> None:
    """Rules 3 and 5, for a file that is about to be closed. `former` are the caps that it has and has had."""
    for share in shares_of(book, former):
        for name, most in limits.items():
            if exceeds(share.people.get(name), most):  # They are stale on the tree, which is note enough.
                _put(share, name, most)
        share.lead_to(share.next if share.next and share.next in former else share.cap, new)


def settle(book: People, seen: Iterable[Share], fresh: dict[str, Cap]) -> None:
    """Rule 4. The shares were `seen` before the move, and `fresh` has the new caps by id."""
    stale = {share.id: share.stale for share in seen}
    for share in book.shares:
        if share.id in fresh:
            share.stale = {name: at for name, at in share.stale.items() if stale.get(share.id, {}).get(name) != at}
            if share.next == fresh[share.id]:
                share.lead_to(fresh[share.id])
    book.shares = [share for share in book.shares if share.people or share.stale]


def move_on(book: People, share: Share, new: Cap, new_id: str) -> None:
    """Its people keep the keys of what it leaves behind, so they are stale on that."""
    stale = dict.fromkeys(share.people, book.serial) | share.stale
    book.shares.append(Share(new_id, share.name, share.cap_text, path=share.path, stale=stale, left_by=share.id))
    share.stale = {}
    share.lead_to(new)


def grant_for(book: People, name: str) -> Grant:
    def granted(share: Share) -> Gift:
        caps = [cap if share.people[name] == "write" else cap.read_cap() for cap in (share.cap, share.next) if cap]
        gift = Gift(share.id, share.name, str(caps[0]), since=share.since.get(name, 0))
        gift.lead_to(*caps)
        return gift

    return Grant(serial=book.serial, shares=[granted(share) for share in book.shares if name in share.people])


def update(grant: Grant, newer: Grant) -> None:
    """Rule 1."""
    if newer.serial > grant.serial:
        grant.serial, grant.shares = newer.serial, newer.shares
