"""Every way in which ten holders can have met an unfinished save and a rival's claims, judged by the product's rules.

Holders differ only in their histories, so a case is a multiset of those. A history is a string of events:

    v  the version arrives, from its writer or by repair     c, C  a rival's claim, and a later one, is granted
    r  the server restarts, which changes the stamp          t     a new tenure begins, after a stand-in's
    f  it fences the version                                 w     the rival's version arrives, unless it is fenced out
    h  it adopts the version without a share                 x, g  a child of the version arrives, and it fences that
    l  it has locked what it has fenced
"""

import functools
from itertools import combinations, combinations_with_replacement

import pytest
from msgspec.structs import replace

from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.statements import parse_statement
from tenfold.protocol.file import accept, fences, grants, locks
from tenfold.protocol.file.locks import Lock
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM, Answer, Verdict, choose, findings
from tenfold.protocol.file.state import Copy, Fence, FileState
from tenfold.protocol.membership.adoption import adopt
from tenfold.protocol.membership.view import Standing, Tenure, Term, View
from tenfold.protocol.wire.compare_messages import pack_state, unpack_state
from tenfold.protocol.wire.messages import Report
from tests.protocol.versions import claim, version

BASE = version(1)
UNFINISHED = version(20, saved=BASE, parent=BASE.id)
RIVAL = version(40, saved=BASE, parent=BASE.id)
CHILD = version(21, saved=BASE, parent=UNFINISHED.id)
CLAIMS = {"c": claim(40), "C": claim(60)}
HISTORIES = ("", "v", "c", "vc", "cv", "vcrC", "cvrC")
SILENT = None


def standing(slot, history):
    holders = tuple(Tenure(history.count("t"), bytes(32)) for _ in range(10))
    return Standing(slot, True, history.count("r"), view=View(tuple(map(Term, holders)), holders, ()))


@functools.cache
def state_after(slot, history):
    if not history:
        return accept.with_copy(FileState(), Copy(BASE, slot, 0))
    state, event = state_after(slot, history[:-1]), history[-1]
    if event in CLAIMS:
        return accept.with_grant(state, CLAIMS[event], standing(slot, history))
    if event == "w" and not fences.keeps_out(state, RIVAL):
        return accept.with_copy(state, Copy(RIVAL, slot, 0))
    if event in "fg":
        return fences.put_up(state, UNFINISHED if event == "f" else CHILD, CLAIMS["C"], standing(slot, history))
    if event == "l":
        return replace(state, locks=(Lock(state.fence.version, state.fence.sequence),))
    if event == "h":
        return accept.with_doubt(state, UNFINISHED)
    if event == "x":
        return accept.with_copy(state, Copy(CHILD, slot, 0))
    return accept.with_copy(state, Copy(UNFINISHED, slot, 0)) if event == "v" else state


@functools.cache
def answer(slot, history, *, recorded=True):
    state, now = state_after(slot, history), standing(slot, history)
    copies, claimed = [(copy.header.raw, slot) for copy in state.copies], state.claim.raw if state.claim else b""
    late = grants.late(state.grant, state.headers(), state.floor(), now) if recorded else []
    report = Report(
        now, copies, [doubt.raw for doubt in state.doubts], claimed, b"", 0, receipt=state.receipt, late=late
    )
    report.unsure = grants.unsure(state.grant, state.claimed, state.headers(), state.floor(), now) if recorded else []
    report.fenced, report.fenced_to = (state.fence.version, state.fence.sequence) if state.fence else (None, 0)
    report.locks = state.locks
    return Answer.of(bytes([slot]), True, report, parse_statement)


def answers_of(case, recorded=True):
    return [answer(slot, history, recorded=recorded) for slot, history in enumerate(case) if history is not SILENT]


def locked(case, recorded=True):
    """Each holder that has a fence asks the others, and locks the version if it may."""
    fenced = [history for history in case if history and {*history} & {*"fg"}]
    if len(fenced) < WRITE_QUORUM:
        return tuple(case)
    heard = answers_of(case, recorded)
    has_lock = {history: fences.with_locks(state_after(0, history), heard).locks for history in set(fenced)}
    return tuple(history + "l" if has_lock.get(history) else history for history in case)


def read(case, *, overdue, more=False, recorded=True):
    heard = answers_of(locked(case, recorded), recorded)
    choice = choose(heard, more=more, overdue=overdue, floor=BASE.version)
    return choice.header if choice.verdict is Verdict.FOUND else None


def rival_can_drop(case):
    """It wakes, gets the grants that it lacks, and hears the seven that knew least when they granted its claim.

    Its version then reaches every holder that lets it in, and a later writer must choose that.
    """
    granted = [answer(slot, (history or "").partition("c")[0]) for slot, history in enumerate(case)]
    seven = sorted(granted, key=lambda grant: len(grant.known))[:WRITE_QUORUM]
    if choose(seven, more=False, overdue=True, floor=BASE.version, writing=True).header != BASE:
        return False
    if not any("f" in (history or "") for history in case):
        return True
    after = after_the_rivals_write([history or "" for history in locked(case)])
    sevens = (sorted(after, key=lambda one: bool(one.locks))[:WRITE_QUORUM], after)
    bases = (choose(heard, more=False, overdue=True, floor=BASE.version, writing=True) for heard in sevens)
    return any((base.verdict, base.header) == (Verdict.FOUND, RIVAL) for base in bases)


def cases(*histories):
    return combinations_with_replacement(histories, 10)


def behind_fences(case, count=WRITE_QUORUM):
    """The first few that have the version fence it. Seven are enough to show it, and too few to keep a rival out."""
    able = [slot for slot, history in enumerate(case) if history and "v" in history and "f" not in history]
    chosen = able[: max(0, count - sum("f" in (history or "") for history in case))]
    return tuple(history + "f" if slot in chosen else history for slot, history in enumerate(case))


def dropped(case, **options):
    def is_shown(case):
        return any(read(case, overdue=overdue, **options) == UNFINISHED for overdue in (False, True))

    return any(rival_can_drop(one) and is_shown(locked(one)) for one in {case, behind_fences(case)})


def decided(case):
    """What a read gives once the holders that answer have put up the fences that they find to be needed."""
    heard = [answer(slot, history) for slot, history in enumerate(case) if history is not SILENT]
    return read(behind_fences(case, len(heard)) if fences.needed_for(heard) else case, overdue=True)


def test_what_a_read_returns_stays_if_it_hears_seven_honest_holders():
    assert not any(dropped(case) for case in cases(*HISTORIES, SILENT) if case.count(SILENT) <= LIARS)


def repaired(case):
    """Every holder learns of a version that four have."""
    is_spread = sum("v" in history for history in case) > LIARS
    return tuple(history + "v" * (is_spread and "v" not in history) for history in case)


def test_any_four_holders_know_what_a_read_returns():
    """So every stand-in adopts it."""
    for case in cases("", "v", "c", "vc", "cv", SILENT):
        if any(read(case, overdue=overdue) == UNFINISHED for overdue in (False, True)):
            assert sum("v" in (history or "") for history in case) >= WRITE_QUORUM, case


def test_ten_honest_holders_always_decide():
    for case in set(map(repaired, cases(*HISTORIES))):
        in_time = sum(history.startswith("v") for history in case)
        assert decided(case) == (UNFINISHED if in_time > LIARS else BASE), case


def test_seven_honest_holders_decide_if_four_of_them_knew_it_in_time_or_none_did():
    for seven in set(map(repaired, combinations_with_replacement(HISTORIES, WRITE_QUORUM))):
        if (in_time := sum(history.startswith("v") for history in seven)) > LIARS or not in_time:
            assert decided((*seven, *[SILENT] * LIARS)) == (UNFINISHED if in_time else BASE), seven


def test_what_holders_find_is_what_the_rival_will_do():
    for case in set(map(repaired, cases("", "v", "c", "vc", "cv"))):
        found = findings([answer(slot, history) for slot, history in enumerate(case)]).get(UNFINISHED.id)
        assert found is None or found != rival_can_drop(case), case


def test_where_a_rival_has_claimed_everywhere_they_decide_at_once_if_seven_agree():
    for case in map(repaired, cases("c", "vc", "cv", "cvrC")):
        assert bool(read(case, overdue=False)) == (not LIARS < case.count("vc") < WRITE_QUORUM), case


@pytest.mark.parametrize("lie", ["", "cv"])
def test_three_liars_cannot_take_back_what_a_read_has_returned_without_waiting(lie):
    for honest in combinations_with_replacement(HISTORIES, 10 - LIARS):
        if read((*honest, *["vc"] * LIARS), overdue=False) == UNFINISHED:
            assert all(read((*honest, *[lie] * LIARS), overdue=overdue) != BASE for overdue in (False, True)), honest


@pytest.mark.parametrize("lie", ["", "cv"])
def test_three_liars_cannot_make_a_read_pass_over_a_save(lie):
    """They acknowledged it, as did four honest holders, whose slots may since have changed hands."""
    for acknowledged in combinations_with_replacement(("v", "vc", "vcrC", "vctC", SILENT), 4):
        for others in combinations_with_replacement(("", "c", "cv", SILENT), 3):
            case = (*acknowledged, *others, *[lie] * LIARS)
            if case.count(SILENT) <= LIARS:
                assert all(read(case, overdue=overdue) != BASE for overdue in (False, True)), case


def test_what_a_read_returns_stays_although_slots_have_changed_hands():
    for case in cases("vc", "cv", "cvt", "ctvC", "cvf", "cvtf", "vcf", SILENT):
        assert case.count(SILENT) > LIARS or not dropped(case), case


def test_seven_holders_decide_by_fences_where_they_are_unsure():
    fenced = 0
    for case in cases("vc", "cv", "cvt", "vctC", SILENT):
        heard = [answer(slot, history) for slot, history in enumerate(case) if history]
        if len(heard) >= WRITE_QUORUM and fences.needed_for(heard):
            assert read(case, overdue=True) is None
            assert read([history and history + "f" for history in case], overdue=True) == UNFINISHED, case
            fenced += 1
        elif len(heard) == 10:
            assert read(case, overdue=True), case
    assert fenced


def test_no_read_goes_below_what_was_shown_once_the_rivals_version_has_arrived():
    for case in cases("vcC", "cvC", "cvtC", "vcCf", "cvCf", "cvtCf"):
        if sum(history[0] == "c" for history in case) >= WRITE_QUORUM and read(case, overdue=True) == UNFINISHED:
            assert read([history + "w" for history in locked(case)], overdue=True) == UNFINISHED, case


def test_ten_holders_decide_once_they_all_have_the_rivals_version_late():
    for case in cases("vcCw", "cvCw", "cvtCw"):
        assert case.count("vcCw") > LIARS or case.count("cvtCw") > LIARS or read(case, overdue=True) == BASE, case


BENEATH_A_CHILD = "vcx", "cx", "chtx", "vc"


def test_holders_decide_by_fencing_a_late_child_of_what_readers_can_neither_show_nor_pass_over():
    hidden = [case for case in cases(*BENEATH_A_CHILD[:3]) if not read(case, overdue=True)]
    assert ("vcx", *["cx"] * 6, *["chtx"] * 3) in hidden
    for case in hidden:
        wanted = fences.needed_for([answer(slot, history) for slot, history in enumerate(case)])
        assert wanted in (CHILD, UNFINISHED if case.count("vcx") > LIARS else CHILD), case
        assert read([history + ("g" if wanted == CHILD else "f") for history in case], overdue=True) == wanted, case


def test_once_a_read_has_shown_that_child_no_read_shows_less_whatever_the_rival_does():
    for case in cases(*BENEATH_A_CHILD, "vcxg", "cxg", "chtxg"):
        if read(case, overdue=True) == CHILD:
            later = [history + "w" for history in locked(case)]
            assert sum(state_after(*one).head == RIVAL for one in enumerate(later)) <= LIARS, case
            for first in range(10):
                seven = [history if (slot - first) % 10 >= LIARS else SILENT for slot, history in enumerate(later)]
                assert read(seven, overdue=True) in (CHILD, None), case


def test_fences_do_not_move_down_from_a_child_so_four_of_those_draw_the_rest_up():
    for above in range(1, WRITE_QUORUM):
        heard = answers_of(("cvxg",) * above + ("vcxf",) * (10 - above))
        for one in heard[above:]:
            one.unsaved = [CHILD.id]
        assert fences.needed_for(heard) == (CHILD if above > LIARS else UNFINISHED), above
    state = state_after(0, "cvxg")
    assert fences.put_up(state, UNFINISHED, CLAIMS["C"], standing(0, ""), heard) == state


def test_a_holder_does_not_rule_out_what_it_has_fenced():
    ruled_out = accept.with_findings(state_after(0, "cx"), {CHILD.id: False})
    fenced = fences.put_up(ruled_out, CHILD, CLAIMS["C"], standing(0, ""))
    assert ruled_out.findings and fenced.findings == accept.with_findings(fenced, {CHILD.id: False}).findings == ()


def test_the_search_finds_a_dropped_version_if_fences_need_no_locks(monkeypatch):
    monkeypatch.setattr("tenfold.protocol.file.fences.with_locks", lambda state, _: state)
    monkeypatch.setattr(locks, "is_locked", lambda _, heard: sum(bool(one.fenced) for one in heard) >= WRITE_QUORUM)
    assert any(dropped(case) for case in cases("vc", "cv", "cvf", "cvtf"))


def test_a_holder_whose_disk_may_have_lost_a_grant_is_unsure_of_what_is_below_an_adopted_claim():
    before, now = state_after(0, "vc"), standing(0, "")
    for tenure, unsure in ((0, 0), []), (None, [UNFINISHED.id]):
        after = accept.with_adopted_claim(before, accept.with_claim(before, CLAIMS["C"]), tenure)
        assert grants.unsure(after.grant, after.claimed, after.headers(), after.floor(), now) == unsure


def test_a_fence_does_not_count_against_a_version_that_its_holder_had_before():
    heard = answers_of(("vcf",) * 3 + ("cvf",) * 4)
    assert fences.with_locks(state_after(0, "vcf"), heard).locks == (Lock(UNFINISHED.id, 60),)
    heard[3] = replace(heard[3], copies=[*heard[3].copies, (RIVAL, 3)])
    assert not fences.with_locks(state_after(0, "vcf"), heard).locks


def test_a_spare_share_does_not_make_a_base_of_a_rival_that_eight_have_fenced_out():
    case = ("vcf",) * 3 + ("cvf",) * 4 + ("cvtf", "cv", "cv")
    assert read(case, overdue=True) == UNFINISHED
    heard = answers_of([history + "w" for history in locked(case)])
    heard[9] = replace(heard[9], copies=[*heard[9].copies, (RIVAL, 0)])
    assert set(later_choices(heard)) == {UNFINISHED}


def test_a_fence_is_stored_and_inherited_but_never_above_a_signed_claim():
    state = state_after(0, "cvf")
    assert FileState.decode(state.encode()).fence == state.fence == Fence(60, UNFINISHED.id)
    for told in state, replace(state, fence=Fence(10**9)):
        assert adopt(FileState(), BASE.index, [unpack_state(pack_state(told))]).fence == Fence(60)
    assert accept.with_notice(state, version(81, saved=version(80))).fence is None


def test_a_holder_does_not_say_late_of_what_its_stand_in_may_have_acknowledged():
    assert answer(0, "cv").late == answer(0, "cvrC").late == [UNFINISHED.id]
    assert answer(0, "ctv").late == answer(0, "cvtC").late == []


def test_a_server_that_has_yet_to_catch_up_records_no_grant():
    joining = replace(standing(0, ""), witness=False)
    assert accept.with_grant(state_after(0, ""), CLAIMS["c"], joining).grant is None


def test_only_the_holders_record_lets_a_read_pass_a_late_version_over():
    case = ("vc",) * 3 + ("cv",) * 7
    assert (read(case, overdue=True), read(case, overdue=True, recorded=False)) == (BASE, None)


def test_the_record_is_stored_and_goes_once_a_later_version_is_saved():
    state = state_after(0, "vc")
    assert FileState.decode(state.encode()).grant == state.grant == grants.Grant(0, 0, 40, (UNFINISHED.id,))
    assert accept.with_notice(state, version(42, saved=version(41))).grant is None


def test_what_a_read_returns_stays_although_one_holder_lies_that_it_knew_it_in_time():
    told, true = ("vc",) * 4 + ("cv",) * 6, ("vc",) * 3 + ("cv",) * 7
    assert not (read(told, overdue=True) == UNFINISHED and rival_can_drop(true))


def after_the_rivals_write(case):
    """It reaches every holder that has no fence, and repair then takes it wherever it may."""
    heard = [answer(slot, history + "w") for slot, history in enumerate(case)]
    if sum(RIVAL.version in one.known for one in heard) < NEEDED_SHARES:
        return heard
    kept_out = [fences.keeps_from_repair(state_after(*one), RIVAL, heard) for one in enumerate(case)]
    taken = [
        replace(answer(slot, history.replace("f", "").replace("l", "") + "w"), locks=heard[slot].locks)
        for slot, history in enumerate(case)
    ]
    return [old if is_kept_out else new for old, new, is_kept_out in zip(heard, taken, kept_out, strict=True)]


def later_choices(answers):
    """Of every reader and writer that hears seven or more."""
    for heard in (some for count in range(WRITE_QUORUM, 11) for some in combinations(answers, count)):
        for writing in False, True:
            choice = choose(heard, more=False, overdue=True, floor=BASE.version, writing=writing)
            if choice.verdict is Verdict.FOUND:
                yield choice.header


@pytest.mark.parametrize("unfenced", range(LIARS + 1))
@pytest.mark.parametrize("liars", range(1, LIARS + 1))
def test_what_fences_show_stays_although_holders_lie_or_put_up_none(liars, unfenced):
    """Liars say that they knew it in time and have fenced and locked it. They did not, and take the rival's write."""
    for in_time in range(LIARS + 1):
        honest = behind_fences(("vc",) * in_time + ("cv",) * (10 - liars - in_time), 10 - liars - unfenced)
        told = locked((*honest, *["vcf"] * liars))
        assert read(told, overdue=True) == UNFINISHED
        assert set(later_choices(after_the_rivals_write((*told[:-liars], *["cv"] * liars)))) == {UNFINISHED}, in_time


@pytest.mark.parametrize("fenced", range(LIARS + 1))
def test_three_liars_locks_do_not_undo_a_rivals_save(fenced):
    heard = after_the_rivals_write(("cvfl",) * LIARS + ("cvf",) * fenced + ("cv",) * (WRITE_QUORUM - fenced))
    assert set(later_choices(heard)) == {RIVAL}


def test_a_writer_decides_on_ten_answers_wherever_a_rivals_write_has_raced_their_fences_and_locks():
    for fenced, has_locked in ((one, two) for one in range(11) for two in range(one + 1 if one >= WRITE_QUORUM else 1)):
        case = ("cvtfl",) * has_locked + ("cvtf",) * (fenced - has_locked) + ("cvt",) * (10 - fenced)
        base = choose(after_the_rivals_write(case), more=False, overdue=True, floor=BASE.version, writing=True)
        assert (base.verdict, base.header) == (
            Verdict.FOUND,
            UNFINISHED if has_locked > LIARS or fenced > WRITE_QUORUM else RIVAL,
        )


def knowing_the_rival(slot, history):
    one = answer(slot, history)
    return replace(one, known=one.known | {RIVAL.version: RIVAL}, unheld=[RIVAL.id])


def test_a_fence_moves_to_a_rival_only_once_all_ten_know_it_and_none_has_locked():
    state = accept.with_doubt(state_after(0, "cvf"), RIVAL)
    heard = [knowing_the_rival(slot, "cvf") if slot < 5 else answer(slot, "cvw") for slot in range(10)]
    assert fences.keeps_from_repair(replace(state, claim=CLAIMS["c"]), RIVAL, heard)
    for first, is_moved in (
        (heard[:1], True),
        ([], False),
        ([answer(0, "cvf")], False),
        ([knowing_the_rival(0, "cvfl")], False),
    ):
        moved = fences.put_up(state, RIVAL, CLAIMS["C"], standing(0, ""), [*first, *heard[1:]])
        assert (moved.fence.version == RIVAL.id, fences.keeps_out(moved, RIVAL)) == (is_moved, not is_moved)


def test_fenced_holders_that_have_heard_of_a_rivals_write_do_not_make_a_read_show_it():
    fenced = [replace(knowing_the_rival(slot, "cvf"), claimed=40, late=[]) for slot in range(5)]
    heard = fenced + [answer(slot, "cvw") for slot in range(5, 10)]
    assert choose(heard, more=False, overdue=True).verdict is Verdict.UNDECIDED
    assert fences.needed_for(heard) == RIVAL


def test_a_holder_that_knows_of_a_rival_locks_only_after_four_others():
    state = accept.with_doubt(state_after(0, "cvf"), RIVAL)
    for others in range(WRITE_QUORUM + 1):
        heard = answers_of(("vcfl",) * others + ("vcf",) * (WRITE_QUORUM - others))
        assert bool(fences.with_locks(state, heard).locks) == (others > LIARS)


def test_a_holder_locks_nothing_below_a_claim_that_it_holds():
    state = accept.with_claim(state_after(0, "vcf"), claim(80))
    assert not fences.with_locks(state, answers_of(("vcfl",) * WRITE_QUORUM)).locks


def test_locks_do_not_pass_over_a_write_that_may_descend_from_their_version():
    grandchild = version(41, saved=BASE, parent=CHILD.id)
    heard = answers_of(("vcfl",) * 4)
    assert locks.is_locked_out(RIVAL, heard, [BASE, UNFINISHED, RIVAL])
    assert not locks.is_locked_out(grandchild, heard, [BASE, UNFINISHED, grandchild])


def test_a_lock_is_stored_and_inherited_as_unsure_unless_seven_deny_it():
    state, other = state_after(0, "cvfl"), state_after(1, "cvf")
    assert FileState.decode(state.encode()).locks == state.locks == (Lock(UNFINISHED.id, 60),)
    told, unsure = (
        unpack_state(pack_state(replace(state, locks=(Lock(UNFINISHED.id, 10**9),)))),
        Lock(UNFINISHED.id, 60, False),
    )
    assert adopt(FileState(), BASE.index, [told, *[other] * 6]).locks == (unsure,)
    assert adopt(FileState(), BASE.index, [told, *[other] * 7]).locks == ()
    assert adopt(state, BASE.index, [other] * 6).locks == state.locks
    assert adopt(state, BASE.index, [other] * 7).locks == (unsure,)
    assert accept.with_notice(state, version(81, saved=version(80))).locks == ()


def test_a_writer_counts_a_fenced_holders_hearsay_of_the_rival_as_a_denial():
    heard = answers_of(("vcf",) * 7 + ("cvw",) * 3)
    heard[0] = knowing_the_rival(0, "vcf")
    assert choose(heard, more=False, overdue=True, writing=True).header == UNFINISHED


def test_fences_count_only_once_they_are_raised_to_the_highest_claim():
    heard = [answer(*one) for one in enumerate(("vcf",) * 4 + ("cvf",) * 3)]
    assert fences.with_locks(state_after(1, "vcf"), heard).locks
    heard[0] = replace(heard[0], claimed=80)
    assert not fences.with_locks(state_after(1, "vcf"), heard).locks
    assert fences.needed_for(heard) == UNFINISHED
    raised = fences.put_up(state_after(0, "vcf"), UNFINISHED, claim(80), standing(0, ""))
    assert raised.fence == Fence(80, UNFINISHED.id)


def test_a_fence_lets_through_what_is_built_on_its_version():
    grandchild = version(22, saved=BASE, parent=CHILD.id)
    assert fences.keeps_out(state_after(0, "vcf"), RIVAL) and fences.keeps_out(state_after(0, "vcf"), grandchild)
    assert not fences.keeps_out(state_after(0, "vcf"), CHILD)
    assert not fences.keeps_out(state_after(0, "vcfx"), grandchild)
    assert fences.keeps_out(adopt(FileState(), BASE.index, [state_after(0, "vcf")]), CHILD)


def test_seven_holders_decide_where_one_is_unsure():
    assert read(("vcf",) * 3 + ("cvf",) * 3 + ("cvtf",) + (SILENT,) * 3, overdue=True)
