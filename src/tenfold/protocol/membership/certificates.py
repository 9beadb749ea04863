"""Why a peer's view is believed. Seven servers cannot depose a holder, restart it on paper, or name or drop a council.

Each such change needs a *certificate*: the signatures of eight servers that have been on the group's council. Three
lying holders and four lying stand-ins are then too few. `server/membership/endorsing.py` says when a server signs.

Every tenure and council has a *generation*, which is a roster's serial, and a later one outranks all of an earlier one.
A key signs only for the generations before its server was retired or revoked. So old certificates stay valid, but
once a group has moved to a new generation, nothing that such keys can sign raises its view. The same goes for a key
that its server has replaced, as all do when the keeper changes.

Before `Roster.eight_sign_from`, four signed. Those certificates stay valid in the same way, and lose their power in the
same way.
"""

from collections.abc import Iterable

import msgspec

from tenfold.format.crypto import Signer, is_signed
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import MAX_COUNCILS, Certificate, Council, Stage, Tenure, Term, View

ENDORSERS = 8
_EARLIER_ENDORSERS = 4

Subject = tuple[str, object]


def endorsers(roster: Roster, generation: int) -> int:
    """How many must sign a certificate of that generation."""
    since = roster.eight_sign_from
    return _EARLIER_ENDORSERS if since is None or generation < since else ENDORSERS


def about_tenure(slot: int, tenure: Tenure) -> Subject:
    return "tenure", (slot, tenure.rank)


def about_holder(slot: int, tenure: Tenure) -> Subject:
    return "holder", (slot, tenure.rank)


def about_receipt(slot: int, tenure: Tenure, view: View) -> Subject:
    """It names the councils, so that receipts from one that has handed over convince nobody who has yet to hear."""
    return "receipt", (slot, tenure.rank, [council.serial for council in view.councils])


def about_term(slot: int, term: Term) -> Subject:
    return "term", (slot, term.rank)


def about_council(council: Council) -> Subject:
    named = council.serial, council.members
    return "council", (*named, council.stage) if council.stage else named


def endorse(signer: Signer, group: Group, subject: Subject) -> bytes:
    return signer.sign(subject[0], msgspec.msgpack.encode((group, subject[1])))


def is_endorsement(keys: Iterable[bytes], signature: bytes, group: Group, subject: Subject) -> bool:
    """By any of one server's keys."""
    return is_signed(keys, subject[0], msgspec.msgpack.encode((group, subject[1])), signature)


def may_hold(view: View, slot: int, tenure: Tenure) -> bool:
    """Whether a bid is the slot's highest, of the present era, and a newcomer's only one.

    A liar could keep its certificates and show several at once. A view never falls, so it would have all those
    slots for good. So this must be true of the views of most of the council, and not only of the endorser's.
    """
    alone = view.bidders.count(tenure.server) == 1 and tenure.server not in view.servers
    highest = view.bids[slot].tenure.rank == tenure.rank and tenure.era >= view.era
    return highest and (alone or view.servers[slot] == tenure.server)


def believe(known: View, offered: View, group: Group, roster: Roster) -> View:
    """Merge a peer's view into one already believed. Only what is new gets checked."""
    view = known.merged(offered)
    if view is known:
        return known
    if len(view.councils) > MAX_COUNCILS:
        raise Refusal(Reason.TOO_LARGE, "the view names too many councils")
    if view.councils[0].stage is Stage.NAMED:
        raise Refusal(Reason.NOT_ADMITTED, "the hand-over to the council has no certificate")
    for slot, (bid, holder) in enumerate(zip(view.bids, view.holders, strict=True)):
        if holder.rank > bid.tenure.rank:
            raise Refusal(Reason.MALFORMED, "a slot's holder never bid for it")
        if holder != known.holders[slot]:
            _check(holder.certificate, about_holder(slot, holder), holder.generation, group, roster)
        if bid.tenure != known.bids[slot].tenure:
            _check(bid.tenure.certificate, about_tenure(slot, bid.tenure), bid.tenure.generation, group, roster)
        if bid != known.bids[slot]:
            signers = _signers(bid.certificate, about_term(slot, bid), bid.tenure.generation, group, roster)
            if signers != {bid.tenure.server}:
                raise Refusal(Reason.WRONG_KEY, "a bid is not signed by its bidder")
    for council in view.councils:
        if council not in known.councils:
            _check(council.certificate, about_council(council), council.serial, group, roster)
    return view


def _check(certificate: Certificate | None, subject: Subject, generation: int, group: Group, roster: Roster) -> None:
    """A roster does not know who may sign in generations after its own, so those have to wait for the newer one."""
    signers = _signers(certificate, subject, generation, group, roster)
    if sum(roster.may_endorse(key, group, generation) for key in signers) < endorsers(roster, generation):
        raise Refusal(Reason.NOT_ADMITTED, f"the {subject[0]} has no certificate")


def _signers(
    certificate: Certificate | None, subject: Subject, generation: int, group: Group, roster: Roster
) -> set[bytes]:
    if not certificate or not certificate.group.covers(group):
        return set()
    for key, signature in certificate.signatures:
        keys = roster.by_key[key].keys_for(generation) if key in roster.by_key else [key]
        if not is_endorsement(keys, signature, certificate.group, subject):
            raise Refusal(Reason.BAD_SIGNATURE, f"the {subject[0]}'s signature is wrong")
    return {key for key, _ in certificate.signatures}
