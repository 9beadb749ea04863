"""Replacing the keeper, against a thief who has every former keeper's seed. Run it with `python -m model.keepers`.

It runs the product's own rules, in three parts. Leaving a rule out puts a laxer function in its place.

Rosters. A machine that knows the first trustees is offered rosters in every order, any number of times. That covers
machines that were away, and old disks, which only take it back to a state that is already reached. On offer are a
thief's rosters, two rival successions, one by trustees who have been replaced, and one that mends the rivals.

Enrolments. Ten registrars, of which three lie, have heard from a member, and since the theft from the thief.

Certificates. Four of a group's keys from before the succession sign a council of every generation.
"""

from contextlib import nullcontext, suppress
from itertools import combinations_with_replacement, product
from unittest import mock

from msgspec.structs import replace

from tenfold.format.crypto import Signer, tagged_hash
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership import certificates, enrolment, keepers
from tenfold.protocol.membership import roster as rosters
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.enrolment import Enrolment, Inherited
from tenfold.protocol.membership.keepers import Succession, Trustee, first_serial
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.takeover import Estate, first_roster
from tenfold.protocol.membership.view import Certificate, Council, View

STOLEN_AT_S = 100


def signer(name):
    return Signer(tagged_hash("model", str(name).encode()))


def board(name):
    return tuple(Trustee(f"{name}{at}", signer(f"{name}{at}").key) for at in range(5))


FIRST = signer("first")
SERVERS = [signer(at) for at in range(10)]
FOUNDED = Roster(FIRST.key, 1, tuple(ServerEntry(one.key, f"h:{at}", 1, "", spot=at) for at, one in enumerate(SERVERS)))


def naming(trustees, roster=FOUNDED):
    return roster.amended(successions=(Succession(FIRST.key, 0, FIRST.key, board(trustees)).signed_by(FIRST),))


def succeeding(base, term, keeper, trustees, signers, undone=(), cooperative=FIRST.key):
    succession = Succession(cooperative, term, signer(keeper).key, board(trustees))
    for name in signers.split():
        succession = succession.signed_by(signer(name))
    estate = Estate({one.key: signer(one.key).key for one in SERVERS}, undone=undone)
    return first_roster(base, (*base.successions, succession), estate, lambda key: key)


def signed(roster, keeper):
    return roster.sign(signer(keeper))


NAMED = naming("t")
ANN = succeeding(NAMED, 1, "ann", "t", "t0 t1 t2")
BOB = succeeding(NAMED, 2, "bob", "u", "t2 t3 t4")
LATE = succeeding(NAMED, 3, "late", "t", "t0 t1 t2")
MENDED = succeeding(NAMED, 4, "mender", "u", "t0 t1 t2 u0 u1 u2", undone=(ANN, BOB))
RIGHTFUL = {"ann": ANN, "bob": BOB, "late": LATE, "mender": MENDED}
FORGED = {
    "own trustees": succeeding(naming("x", NAMED), 5, "thief", "x", "x0 x1 x2"),
    "two trustees": succeeding(NAMED, 5, "thief", "x", "t0 t1 t1 first ann x0 x1 x2"),
    "another grid's": succeeding(NAMED, 5, "thief", "x", "t0 t1 t2", cooperative=signer("other").key),
}
OFFERS = [
    *(signed(roster, keeper) for keeper, roster in RIGHTFUL.items()),
    *(signed(roster, "thief") for roster in FORGED.values()),
    *(signed(roster, "first") for roster in (naming("x", NAMED), NAMED.amended(successions=()), MENDED.amended())),
    *(
        signed(replace(roster.amended(), serial=serial), keeper)
        for keeper, roster in (("first", NAMED), ("ann", ANN))
        for serial in (first_serial(roster.term + 1) - 1, 1 << 60)
    ),
]


def after(held, raw):
    book = AddressBook(held)
    with suppress(Refusal):
        book.take_roster(raw)
    return book.roster


def roster_failure():
    reached = [NAMED]
    for held in reached:
        if held.keeper == signer("thief").key:
            return "a thief becomes the keeper"
        for later in (after(held, raw) for raw in OFFERS):
            if later.term < held.term or (held, later) == (BOB, LATE):
                return "those who were replaced have their way"
            reached += [later] * (later not in reached)
    if any(after(held, signed(MENDED, "mender")) != MENDED for held in reached):
        return "a machine stays with a former keeper"
    return ""


def enrolment_failure():
    member, thief = signer("own").key, signer("thief").key
    admission = Pass.issue(FIRST, Role.MEMBER, signer("member").key)

    def at(key, time_s, term=0):
        return Enrolment(admission.raw, key, b"", term, time_s)

    def chosen(lists, *context):
        reports = {server.key: own for server, own in zip(SERVERS, lists, strict=True)}
        return [own[-1].own_key for own in enrolment.believed(reports, *context).values()]

    true, false = at(member, 50), at(thief, STOLEN_AT_S)
    lies = [], [at(thief, 60)], [at(thief, 60, 1)], [at(member, 0)], [at(member, 99), at(thief, 99)]
    honest = combinations_with_replacement(([], [false], [true], [true, false]), 7)
    for heard, told in product(honest, combinations_with_replacement(lies, 3)):
        if sum(true in own for own in heard) + len(told) >= enrolment.enough_of(len(SERVERS)):
            first = chosen(heard + told, NAMED, Inherited(), STOLEN_AT_S)
            second = chosen(heard + told, ANN, Inherited.of([true]), None)
            if thief in first + second:
                return "a thief passes for a member"
            if not (first and second):
                return "a member is shut out"
    return ""


def certificate_failure():
    group = Group(0, 0)
    first = View.first(ANN, group)

    def believed(known, serial, members, keys):
        council = Council(serial, members)
        subject = certificates.about_council(council)
        signatures = tuple((one.key, certificates.endorse(keys(one), group, subject)) for one in SERVERS[:4])
        offered = replace(first, councils=(replace(council, certificate=Certificate(group, signatures)),))
        with suppress(Refusal):
            return certificates.believe(known, offered, group, ANN.amended())
        return known

    if believed(first, NAMED.serial, first.servers, lambda old: old) is first:
        return "an old certificate is void"
    renewed = believed(first, max(ANN.generation(group), 1), first.servers, lambda old: signer(old.key))
    for serial in NAMED.serial, ANN.serial - 1, ANN.serial, ANN.serial + 1:
        if believed(renewed, serial, (FIRST.key,), lambda old: old) is not renewed:
            return "old keys seize a group"
    return ""


_believed = enrolment.believed
RULES = {
    "range of serials": (rosters, "term_of", lambda serial: mock.ANY),
    "known trustees": (rosters, "leads_on", lambda known, offered: True),
    "latest trustees": (rosters, "leads_on", lambda known, offered: known[:1] == offered[:1]),
    "rivals are mended": (rosters, "leads_on", lambda known, offered: offered[: len(known)] == known),
    "three trustees": (keepers, "QUORUM", 2),
    "four registrars": (enrolment, "LIARS", 2),
    "seven confirm": (enrolment, "enough_of", lambda registrars: 6),
    "time of the theft": (enrolment, "believed", lambda *given: _believed(*given[:3], None)),
    "terms are settled": (enrolment, "believed", lambda reports, _, *rest: _believed(reports, NAMED, *rest)),
    "old keys end": (ServerEntry, "keys_for", lambda self, generation: [self.signing_key, self.key]),
    "old keys had their time": (ServerEntry, "keys_for", lambda self, generation: [self.signing_key]),
    "groups renew": (Roster, "generation", lambda self, group: 0),
}


def any_failure(without=""):
    keepers.keeper_after.cache_clear()
    try:
        with mock.patch.object(*RULES[without]) if without else nullcontext():
            return roster_failure() or certificate_failure() or enrolment_failure()
    finally:
        keepers.keeper_after.cache_clear()


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:24}" if rule else f"{'with every rule':32}", any_failure(rule) or "safe")
