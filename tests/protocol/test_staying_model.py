"""Every way in which ten holders can have met an unfinished save and a rival's claims, judged by the product's rules.

Holders differ only in their histories, so a case is a multiset of those. A history is a string of events:

    v  the version arrives, from its writer or by repair     c, C  a rival's claim, and a later one, is granted
    r  the server restarts, which changes the stamp          t     a new tenure begins, after a stand-in's
    f  it fences the version                                 w     the rival's version arrives, unless it is fenced out
    h  it adopts the version without a share                 x, g  a child of the version arrives, and it fences that
"""

import functools
from itertools import combinations, combinations_with_replacement

import pytest
from msgspec.structs import replace

from tenfold.format.statements import parse_statement
from tenfold.protocol.file import accept, fences, grants
from tenfold.protocol.file.reading import FENCE_QUORUM, LIARS, WRITE_QUORUM, Answer, Verdict, choose, findings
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
    return Answer.of(bytes([slot]), True, report, parse_statement)


def read(case, *, overdue, more=False, recorded=True):
    heard = [answer(slot, history, recorded=recorded) for slot, history in enumerate(case) if history is not SILENT]
    choice = choose(heard, more=more, overdue=overdue, floor=BASE.version)
    return choice.header if choice.verdict is Verdict.FOUND else None


def rival_can_drop(case):
    """It wakes, gets the grants that it lacks, and hears the seven that knew least when they granted its claim.

    Its version must then reach three holders.
    """
    if sum(not fences.keeps_out(state_after(slot, history or ""), RIVAL) for slot, history in enumerate(case)) < 3:
        return False
    granted = [answer(slot, (history or "").partition("c")[0]) for slot, history in enumerate(case)]
    seven = sorted(granted, key=lambda grant: len(grant.known))[:WRITE_QUORUM]
    return choose(seven, more=False, overdue=True, floor=BASE.version, writing=True).header == BASE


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

    return any(is_shown(one) and rival_can_drop(one) for one in {case, behind_fences(case)})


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


def test_eight_holders_decide_by_fences_where_they_are_unsure():
    fenced = 0
    for case in cases("vc", "cv", "cvt", "vctC", SILENT):
        heard = [answer(slot, history) for slot, history in enumerate(case) if history]
        if len(heard) >= FENCE_QUORUM and fences.needed_for(heard):
            assert read(case, overdue=True) is None
            assert read([history and history + "f" for history in case], overdue=True) == UNFINISHED, case
            fenced += 1
        elif len(heard) == 10:
            assert read(case, overdue=True), case
    assert fenced


def test_no_read_goes_below_what_was_shown_once_the_rivals_version_has_arrived():
    for case in cases("vcC", "cvC", "cvtC", "vcCf", "cvCf", "cvtCf"):
        if sum(history[0] == "c" for history in case) >= WRITE_QUORUM and read(case, overdue=True) == UNFINISHED:
            assert read([history + "w" for history in case], overdue=True) == UNFINISHED, case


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
            later = [history + "w" for history in case]
            assert sum(state_after(*one).head == RIVAL for one in enumerate(later)) < 3, case
            for first in range(10):
                seven = [history if (slot - first) % 10 >= LIARS else SILENT for slot, history in enumerate(later)]
                assert read(seven, overdue=True) in (CHILD, None), case


def test_a_holder_does_not_rule_out_what_it_has_fenced():
    ruled_out = accept.with_findings(state_after(0, "cx"), {CHILD.id: False})
    fenced = fences.put_up(ruled_out, CHILD, CLAIMS["C"], standing(0, ""))
    assert ruled_out.findings and fenced.findings == accept.with_findings(fenced, {CHILD.id: False}).findings == ()


def test_the_search_finds_a_dropped_version_behind_seven_fences(monkeypatch):
    monkeypatch.setattr("tenfold.protocol.file.reading.FENCE_QUORUM", FENCE_QUORUM - 1)
    assert any(dropped(case) for case in cases("vc", "cv", "cvf", "cvtf"))


def test_a_holder_whose_disk_may_have_lost_a_grant_is_unsure_of_what_is_below_an_adopted_claim():
    before, now = state_after(0, "vc"), standing(0, "")
    for tenure, unsure in ((0, 0), []), (None, [UNFINISHED.id]):
        after = accept.with_adopted_claim(before, accept.with_claim(before, CLAIMS["C"]), tenure)
        assert grants.unsure(after.grant, after.claimed, after.headers(), after.floor(), now) == unsure


def test_a_fence_does_not_count_against_a_version_that_its_holder_had_before():
    case = ("vcf",) * 3 + ("cvf",) * 4 + ("cvtf",)
    assert read(case, overdue=True) == UNFINISHED
    heard = [answer(slot, history) for slot, history in enumerate(case)]
    heard[3] = replace(heard[3], copies=[*heard[3].copies, (RIVAL, 3)])
    assert choose(heard, more=False, overdue=True, floor=BASE.version).verdict is Verdict.UNDECIDED


def test_a_spare_share_does_not_make_a_base_of_a_rival_that_eight_have_fenced_out():
    case = ("vcf",) * 3 + ("cvf",) * 4 + ("cvtf", "cv", "cv")
    assert read(case, overdue=True) == UNFINISHED
    heard = [answer(slot, history + "w") for slot, history in enumerate(case)]
    heard[9] = replace(heard[9], copies=[*heard[9].copies, (RIVAL, 0)])
    assert choose(heard[3:], more=False, overdue=True, writing=True).verdict is Verdict.SHORT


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


def test_the_search_finds_a_dropped_version_where_holders_keep_no_record():
    assert any(dropped(case, recorded=False) for case in cases(*HISTORIES))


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
    kept_out = [fences.keeps_from_repair(state_after(*one), RIVAL, heard) for one in enumerate(case)]
    taken = [answer(slot, history.replace("f", "") + "w") for slot, history in enumerate(case)]
    return [old if is_kept_out else new for old, new, is_kept_out in zip(heard, taken, kept_out, strict=True)]


def later_choices(answers):
    """Of every reader and writer that hears seven or more."""
    for heard in (some for count in range(WRITE_QUORUM, 11) for some in combinations(answers, count)):
        for writing in False, True:
            choice = choose(heard, more=False, overdue=True, floor=BASE.version, writing=writing)
            if choice.verdict is Verdict.FOUND:
                yield choice.header


FOUR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="four holders of the rival's write may be a save's")
FAULTS = [(liars, unfenced) for liars in range(1, LIARS + 1) for unfenced in range(LIARS + 1 - liars)]


@pytest.mark.parametrize(
    ("liars", "unfenced"), [*FAULTS, *(pytest.param(*one, marks=FOUR) for one in [(1, 3), (3, 1)])]
)
def test_what_fences_show_stays_although_holders_lie_or_put_up_none(liars, unfenced):
    """Liars say that they knew it in time and have fenced it. They did neither, and take the rival's write."""
    faults = liars + unfenced
    for in_time in range(0 if faults <= LIARS else LIARS + 1 - liars, LIARS + 1):
        honest = behind_fences(("vc",) * in_time + ("cv",) * (10 - liars - in_time), 10 - liars - unfenced)
        if read((*honest, *["vcf"] * liars), overdue=True) != UNFINISHED:
            pytest.fail("it should have been shown")
        assert set(later_choices(after_the_rivals_write((*honest, *["cv"] * liars)))) == {UNFINISHED}, in_time
        assert faults >= LIARS or not rival_can_drop((*honest, *["cv"] * liars)), in_time


def test_ten_holders_decide_wherever_a_rivals_write_has_raced_their_fences():
    for fenced in range(11):
        heard = after_the_rivals_write(("cvtf",) * fenced + ("cvt",) * (10 - fenced))
        base = choose(heard, more=False, overdue=True, floor=BASE.version, writing=True)
        assert (base.verdict, base.header) == (Verdict.FOUND, UNFINISHED if fenced >= WRITE_QUORUM else RIVAL)


def test_a_writer_counts_a_fenced_holders_hearsay_of_the_rival_as_a_denial():
    heard = after_the_rivals_write(("vcf",) * 7 + ("cv",) * 3)
    heard[0] = replace(heard[0], known=heard[0].known | {RIVAL.version: RIVAL}, unheld=[RIVAL.id])
    assert set(later_choices(heard)) == {UNFINISHED}


def test_fences_count_only_once_they_are_raised_to_the_highest_claim():
    heard = [answer(*one) for one in enumerate(("vcf",) * 4 + ("cvf",) * 3)]
    assert choose(heard, more=False, overdue=True).verdict is Verdict.FOUND
    heard[0] = replace(heard[0], claimed=80)
    assert choose(heard, more=False, overdue=True).verdict is Verdict.UNDECIDED
    assert fences.needed_for(heard) == UNFINISHED
    raised = fences.put_up(state_after(0, "vcf"), UNFINISHED, claim(80), standing(0, ""))
    assert raised.fence == Fence(80, UNFINISHED.id)


def test_a_fence_lets_through_what_is_built_on_its_version():
    grandchild = version(22, saved=BASE, parent=CHILD.id)
    assert fences.keeps_out(state_after(0, "vcf"), RIVAL) and fences.keeps_out(state_after(0, "vcf"), grandchild)
    assert not fences.keeps_out(state_after(0, "vcf"), CHILD)
    assert not fences.keeps_out(state_after(0, "vcfx"), grandchild)
    assert fences.keeps_out(adopt(FileState(), BASE.index, [state_after(0, "vcf")]), CHILD)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rival's write could still reach the other three")
def test_seven_holders_decide_where_one_is_unsure():
    assert read(("vcf",) * 3 + ("cvf",) * 3 + ("cvtf",) + (SILENT,) * 3, overdue=True)
