"""Which version a reader or a writer trusts."""

import random

from msgspec.structs import replace

from tenfold.format.statements import parse_statement
from tenfold.protocol.file import accept
from tenfold.protocol.file.locks import Lock
from tenfold.protocol.file.reading import Answer, Verdict, choose, forced_floor, is_acknowledged
from tenfold.protocol.file.twins import Votes
from tenfold.protocol.membership.view import Standing
from tenfold.protocol.wire.messages import Report
from tests.protocol.versions import claim, notice, version
from tests.refusals import refused

V1 = version(1)
V2 = version(2, saved=V1)
V3 = version(3, saved=V1)
NAMES = {"1": V1, "2": V2, "3": V3}


def answer(server, text):
    """Digits are the versions held. d: 2 is a doubt. s: 2 is known saved. c: a higher claim. x: not a witness.

    l: it heard of 2 only after it had granted that claim. f: it has found that 2 stays. F: it has fenced 2.
    L: it has locked 2.
    """
    copies = [(NAMES[name].raw, server) for name in text if name in NAMES]
    doubts, claimed = [V2.raw] * ("d" in text), claim(9).raw * ("c" in text)
    report = Report(Standing(server, True, 0), copies, doubts, claimed, notice(V2).raw if "s" in text else b"", 0)
    report.late, report.staying = [V2.id] * ("l" in text), [V2.id] * ("f" in text)
    report.fenced = V2.id if "F" in text else None
    report.locks = (Lock(V2.id, 9),) * ("L" in text)
    return Answer.of(bytes([server]), "x" not in text, report, parse_statement)


def answers(text):
    return [answer(server, one) for server, one in enumerate(text.split())]


def chosen(text, more=False, later="", **options):
    """`later` has the servers' second answers."""
    again = [replace(second, again=True) for second in answers(later)]
    choice = choose(answers(text) + again, more=more, **options)
    return choice.header if choice.verdict is Verdict.FOUND else choice.verdict


def test_three_witnesses_are_never_enough():
    assert chosen("1 1 1") == chosen("1 1 1 1x 1x 1x 1x") == Verdict.UNAVAILABLE


def test_four_are_settled_for_only_when_no_more_will_come():
    assert chosen("1 1 1 1", floor=V1.version) == chosen("1 1 1 1 1 1 1", more=True) == V1
    assert chosen("1 1 1 1 1 1", more=True) == Verdict.WAIT


def test_one_witness_of_four_keeps_an_older_version_from_being_returned():
    assert chosen("1 1 1 12", overdue=True) == chosen("1 1 1 1d", overdue=True) == Verdict.SHORT


def test_a_version_is_passed_over_on_seven_denials_and_never_on_fewer():
    for writing in False, True:
        assert chosen("1 1 1 1 1 1 1 12", more=True, writing=writing) == V1
        assert chosen("1 1 1 1 1 1 1 12 12 12", writing=writing) == V1
        assert chosen("1 1 1 1 1 1 12", more=True, writing=writing) == Verdict.ASK_AGAIN
        assert chosen("1 1 1 1 1 1 12", overdue=True, writing=writing) == Verdict.SHORT
        assert chosen("1 1 1 1 1 1 12", later="1 1 1 1 1 1 12", writing=writing) == Verdict.SHORT


def test_a_writer_does_not_give_up_a_refused_edit_that_liars_have_shown_to_a_watcher():
    assert is_acknowledged(answers("12 12 12 12 12 12 12"), V2)
    own = {"writing": True, "unconfirmed": {V2.id}}
    assert chosen("1 1 1 1 1 12 12", overdue=True, **own) == Verdict.SHORT
    assert chosen("1 1 1 1 1 12 12", more=True, **own) == Verdict.ASK_AGAIN
    assert chosen("1 1 1 1 12 12 12", **own) == V2
    assert chosen("1 1 1 1 1 1 1 12 12", **own) == V1


def test_no_number_of_denials_passes_over_a_version_known_to_be_saved():
    assert chosen("1 1 1 1 1 1 1 1 2s", overdue=True) == Verdict.SHORT
    assert chosen("1 1 1 1 1 1 1 1 1s", overdue=True) == Verdict.UNAVAILABLE
    assert chosen("1 1 1 1 1 1 1", floor=V2.version, overdue=True) == Verdict.UNAVAILABLE


def test_shares_count_from_any_server_but_only_if_they_are_distinct():
    assert chosen("1 1 1 12s 2x 2x", overdue=True) == chosen("1 1 1 12 2x 2x", overdue=True, writing=True) == V2
    same_share = [*answers("1 1 1 12"), answer(3, "2x"), answer(3, "2x")]
    assert choose(same_share, more=False, overdue=True).verdict is Verdict.SHORT


def test_with_seven_witnesses_a_reader_takes_only_a_version_that_stays():
    assert chosen("1 1 1 12 12 12 12", writing=True) == V2
    assert chosen("1 1 1 12 12 12 12") == chosen("12c 12c 12c 12c 12c 12c 12c") == Verdict.ASK_AGAIN
    assert chosen("1 1 1 12 12 12 12", later="12 12 12") == chosen("1 1 1 12 12 12 12", later="2s") == V2
    assert chosen("1d 1d 1d 12 12 12 12", overdue=True) == V2
    assert chosen("1d 1d 1 12 12 12 12", overdue=True) == Verdict.UNDECIDED
    assert chosen("1 1 1 1 12 12 12", overdue=True) == Verdict.UNDECIDED


def test_four_that_knew_a_version_in_time_decide_only_behind_seven_locks():
    for told in "12 12 12 12 12cl 12cl 12cl 1c", "12cF " * 10, "12cFL " * 6 + "12cF " * 4:
        assert chosen(told, overdue=True) == Verdict.UNDECIDED
    told = "12cFL " * 7
    assert chosen(told, more=True) == chosen(told) == chosen(f"{told} 1c", overdue=True) == V2
    assert chosen("12 12 12 12 1c 1c 1c 1c", more=True) == chosen("12 12 12 12 1 1") == Verdict.ASK_AGAIN
    assert chosen("12 12 12 12 12cl 12cl 12cl", more=True) == Verdict.ASK_AGAIN
    assert chosen("12 12 12 12c 12cl 12cl 12cl") == Verdict.ASK_AGAIN


def test_a_reader_counts_a_late_copy_as_a_denial_and_a_writer_does_not():
    assert chosen("12 12 12 12cl 12cl 12cl 12cl 1 1 1") == V1
    assert chosen("12 12 12 12c 12c 12c 12c 1 1 1", later="12 12 12 12cl 12cl 12cl 12cl") == V1
    assert chosen("12 12 12 12cl 12cl 12cl 12cl 1 1 1", writing=True) == V2
    assert chosen("12 12 12 12cl 12cl 12cl 12cl 12cl 12cl 12clx", overdue=True) == Verdict.UNDECIDED
    assert chosen("12 12 12 12cl 12cl 12cl 12cl 12cl 12cl", returned=V2.version) == Verdict.ASK_AGAIN


def test_fewer_than_seven_give_an_unconfirmed_version_only_if_four_have_found_that_it_stays():
    assert chosen("12 12 12 1 1 1") == Verdict.ASK_AGAIN
    for undecided in "12 12 12 1 1 1", "12 12 12cl 1 1 1", "12 12 12 12 12 12", "12f 12f 12f 12 12fx":
        assert chosen(undecided, overdue=True) == Verdict.UNDECIDED
    assert chosen("12f 12f 12f 12f") == V2


def test_a_version_that_arrives_after_the_first_answers_does_not_hold_a_reader_up():
    assert chosen("1 1 1 12 12 12 12", later="2s3 12 123 123 123") == V2


def test_a_file_is_absent_only_if_nothing_shows_it_saved():
    assert chosen("- - - -") == Verdict.ABSENT
    assert chosen("- - - s", overdue=True) == Verdict.UNAVAILABLE


def test_a_version_is_acknowledged_if_unrivalled_on_seven():
    assert is_acknowledged(answers("12 12 12 12 12 12 12"), V2)
    assert not is_acknowledged(answers("12 12 12 12") * 2, V2)
    for last in "1", "12c", "123", "12x":
        assert not is_acknowledged(answers(f"12 12 12 12 12 12 {last}"), V2)


def test_receipts_settle_a_version_only_if_seven_witnesses_give_one_stamp():
    def is_settled_with(last, receipt):
        heard = answers(f"12c 12c 12c 12c 12c 12 {last}")
        for claimed in heard[:5]:
            claimed.receipt = V2.id, 0
        heard[6].receipt = receipt
        return is_acknowledged(heard, V2)

    assert is_settled_with("12c", (V2.id, 0))
    assert not is_settled_with("12c", (V2.id, 1))
    assert not is_settled_with("12c", (V1.id, 0))
    assert not is_settled_with("12cx", (V2.id, 0))


def test_a_claim_cannot_pose_as_a_version():
    with refused("malformed"):
        Answer.of(b"a", True, Report(Standing(0, True, 0), [(claim(9).raw, 0)], [], b"", b"", 0), parse_statement)


def test_a_saved_version_is_never_passed_over_whoever_answers_and_seven_outvote_three_liars():
    rng = random.Random(1)
    known, ignorant = ["12", "12", "123", "1d", "2s"], ["1", "1", "13", "-"]
    made = {(server, text): answer(server, text) for server in range(10) for text in known + ignorant}
    found = 0
    for _ in range(20_000):
        liars = rng.choice([0, 3])
        texts = [rng.choice(ignorant if server < 3 + liars else known) for server in range(10)]
        heard = [made[server, texts[server]] for server in rng.sample(range(10), rng.randint(0, 10))]
        # Six that are all ignorant or lying would hide the save without a trace. One that knows of it is enough.
        informed = any(V2.version in one.known for one in heard)
        more = (bool(liars) and not informed) or rng.random() < 0.5
        choice = choose(heard, more=more, overdue=not more and rng.random() < 0.5, writing=rng.random() < 0.5)
        assert choice.verdict is not Verdict.ABSENT
        assert choice.header in (None, V2, V3)
        found += choice.verdict is Verdict.FOUND
    assert found > 2000


def test_a_floor_that_makes_room_drops_older_versions_but_settles_none(monkeypatch):
    piled = answers("123c 123c 123c 12c 12c 12c 12c")
    assert forced_floor(piled, V3).sequence == 0
    monkeypatch.setattr(accept, "MAX_HEADERS_BYTES", 2000)
    floor = forced_floor(piled, V3)
    assert V1.version < floor < V2.version
    assert choose(piled[3:] * 2, more=False, floor=floor).verdict is Verdict.ASK_AGAIN


def test_doubts_do_not_make_one_servers_three_shares_a_version():
    told = answers("1d 1d 1d 1d 1d 1d 12")
    told[-1].copies = [(V2, share) for share in range(3)]
    for writing in False, True:
        assert choose(told, more=False, overdue=True, writing=writing).verdict is Verdict.SHORT


def test_a_version_that_was_returned_before_is_not_waited_for_again():
    assert chosen("1d 1d 1d 12 12 12 12", more=True) == Verdict.ASK_AGAIN
    assert chosen("1d 1d 1d 12 12 12 12", more=True, returned=V2.version) == V2


def test_a_version_that_was_returned_before_can_still_be_denied_by_late_answers():
    assert chosen("1 1 1 1 12 12 12", more=True, returned=V2.version) == Verdict.ASK_AGAIN
    assert chosen("1 1 1 1 12 12 12 1 1 1", returned=V2.version) == V1


def test_a_version_from_before_the_era_is_not_chosen():
    assert chosen("1 1 1 1 1 1 1", least_sequence=2, more=True) == Verdict.WAIT
    assert chosen("1 1 1 1 1 1 1", least_sequence=2) == Verdict.BYGONE


def test_an_echoed_answer_is_the_one_that_its_report_gives():
    rng, echoes = random.Random(1), 0

    def report():
        copies = [(header.raw, rng.randrange(10)) for header in rng.choice([[V1], [V1], [V2], [V1, V2], []])]
        doubts, claimed = rng.choice([[], [], [V2.raw]]), rng.choice([b"", claim(9).raw])
        standing, told = Standing(rng.randrange(3), True, rng.randrange(10)), rng.choice([b"", V2.raw])
        extras = {"receipt": rng.choice([None, (V1.id, 1)]), "late": rng.choice([[], [V2.id]])}
        extras |= {"staying": rng.choice([[], [V2.id]]), "unsaved": rng.choice([[], [V2.id]])}
        extras |= {"unsure": rng.choice([[], [V2.id]]), "fenced": rng.choice([None, V2.id])}
        return Report(
            standing, copies, doubts, claimed, told, 0, votes=rng.choice([None, Votes((V1.version,))]), **extras
        )

    for own, other in ((report(), report()) for _ in range(2000)):
        echoed = Answer.of(b"a", True, own, parse_statement).echoed(own, b"b", other)
        echoes += echoed is not None
        assert echoed in (None, Answer.of(b"b", True, other, parse_statement))
    assert echoes > 30


def test_ten_holders_show_the_winning_twin_that_seven_of_them_show():
    """Three got it late, four others had its twin first, and one of those has recorded the wrong outcome."""
    winner, loser = sorted((version(2, saved=V1, size=size) for size in (0, 1)), key=lambda twin: twin.id)

    def told(server):
        copies = [(header.raw, server) for header in (V1, winner, loser)]
        against, lost = winner if server > 5 else loser, winner if server == 9 else loser
        report = Report(Standing(server, True, 0), copies, [], claim(99).raw, notice(V1).raw, 0)
        report.votes, report.late = Votes((against.version,), (lost.version,)), [loser.id, *[winner.id] * (server < 3)]
        return Answer.of(bytes([server]), True, report, parse_statement)

    for heard in 7, 10:
        assert choose([told(server) for server in range(heard)], more=heard < 10).header == winner
