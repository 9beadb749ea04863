"""Whom a joiner adopts from, when three servers lie and stand-ins have voted early. The product's rules judge.

Slots 0 to 2 are the liars'. Each says that it has kept its slot, or is in debt for it to any server, or both. Any other
slot has an honest holder that is silent or whole, or one that is in debt to an honest predecessor or to a liar.
"""

from itertools import combinations_with_replacement, product

from tenfold.protocol.file.quorums import LIARS, READ_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.rollback import Memory
from tenfold.protocol.membership.view import NO_SLOT, Tenure, Term, View
from tenfold.protocol.wire.group_messages import Seen

KEYS = [bytes([number]) * 32 for number in range(20)]
HOLDERS = tuple(Tenure(0, key) for key in KEYS[:10])
VIEW = View(tuple(map(Term, HOLDERS)), HOLDERS, ())
SILENT, WHOLE, HONEST_DEBT = "silent", "whole", "in debt"


def seen(memory, kept=NO_SLOT, debt=None):
    return Seen(0, 0, 0, 0, 0, None, kept=kept, memory=memory, debt=debt)


def cases(memory):
    lies = [(True, None), *product((False, True), (1, 3))]
    others = combinations_with_replacement((SILENT, WHOLE, HONEST_DEBT, *range(LIARS)), 10 - LIARS)
    for told, slots in product(combinations_with_replacement(lies, LIARS), others):
        answers = {}
        for slot, (has_kept, step) in enumerate(told):
            debt = step and (slot, KEYS[(slot + 1) % LIARS if step == 1 else slot + step])
            answers[KEYS[slot]] = seen(memory, slot if has_kept else NO_SLOT, debt)
        for slot, kind in enumerate(slots, LIARS):
            if kind in (WHOLE, HONEST_DEBT):
                answers[KEYS[slot if kind == WHOLE else slot + 10]] = seen(memory, slot)
            if kind not in (SILENT, WHOLE):
                answers[KEYS[slot]] = seen(memory, debt=(slot, KEYS[slot + 10 if kind == HONEST_DEBT else kind]))
        yield answers, slots.count(WHOLE) + slots.count(HONEST_DEBT)


def test_sources_with_current_disks_include_a_slot_that_no_liar_speaks_for():
    for answers, honest in cases(Memory.FILES):
        assert honest if quorum.may_adopt_from(VIEW, answers, ()) else honest < READ_QUORUM, answers


def test_seven_sources_include_four_such_slots_and_so_one_of_every_saves():
    for answers, honest in cases(Memory.UNPROVEN):
        assert honest >= READ_QUORUM if quorum.may_adopt_from(VIEW, answers, ()) else honest < 7, answers


def test_two_liars_that_name_each_other_are_two_sources():
    answers = {KEYS[slot]: seen(Memory.FILES, slot, (slot, KEYS[1 - slot])) for slot in (0, 1)}
    assert len(quorum.sources_among(VIEW, answers)) == 2
