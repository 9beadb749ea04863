"""A server keeps a share only if it is legitimate and newer. A refusal is typed, and leaves what it holds as it was."""

import pytest
from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role, make_deed
from tenfold.format.statements import Claim, Notice
from tenfold.protocol.wire.messages import Announce, Done, Propose, Refused
from tests.refusals import flipped

SHARE = 5
STRANGER = Signer(b"s" * 32)
CASES = {}


def case(reason):
    return lambda function: CASES.setdefault(function.__name__, (reason, function))


def with_header(edit, raw):
    return replace(edit.write(SHARE), header=raw)


def with_records(edit, records):
    return replace(edit.write(SHARE), runs=[(3, records)])


@case("bad-signature")
def signed_with_a_wrong_key(raw, base, edit):
    return with_header(edit, edit.header.raw[:-64] + STRANGER.sign("header", edit.header.id))


@case("bad-signature")
def a_bad_signature(raw, base, edit):
    return with_header(edit, flipped(edit.header.raw, -1))


@case("bad-signature")
def unsigned(raw, base, edit):
    return with_header(edit, edit.header.raw[:-64] + bytes(64))


@case("bad-signature")
def a_raised_sequence_number(raw, base, edit):
    return with_header(edit, flipped(edit.header.raw, 38))


@case("bad-proof")
def an_altered_piece(raw, base, edit):
    return with_records(edit, flipped(edit.records(SHARE, 3, 1), 700))


@case("bad-proof")
def an_altered_path_in_a_record(raw, base, edit):
    return with_records(edit, flipped(edit.records(SHARE, 3, 1), -1))


@case("bad-proof")
def an_altered_path_in_the_tree(raw, base, edit):
    return replace(edit.write(SHARE), hashes=flipped(edit.write(SHARE).hashes, 0))


@case("bad-proof")
def a_record_blanked_to_a_hole(raw, base, edit):
    return with_records(edit, bytes(RECORD_BYTES))


@case("bad-proof")
def another_files_share(raw, base, edit):
    return with_records(edit, raw.build(range(7)).records(SHARE, 3, 1))


@case("bad-proof")
def another_share_numbers_record(raw, base, edit):
    return with_records(edit, edit.records(SHARE + 1, 3, 1))


@case("wrong-share")
def another_servers_whole_write(raw, base, edit):
    return edit.write(SHARE + 1)


@case("bad-proof")
def a_changed_chunk_left_out(raw, base, edit):
    return replace(edit.write(SHARE), header=raw.build([5], edit).header.raw)


@case("bad-proof")
def the_held_version_again_with_a_damaged_record(raw, base, edit):
    return replace(base.write(SHARE), runs=[(0, flipped(base.records(SHARE), 9))])


@case("stale")
def a_lower_sequence_number(raw, base, edit):
    return raw.build([3], base, sequence=base.header.sequence - 1).write(SHARE)


@case("stale")
def a_tie_break_loser(raw, base, edit):
    while (sibling := raw.build([3], base, sequence=base.header.sequence)).header.id > base.header.id:
        pass
    return sibling.write(SHARE)


@case("unknown-base")
def an_unknown_base(raw, base, edit):
    return raw.build([4], edit).write(SHARE)


@case("incomplete")
def a_record_cut_short(raw, base, edit):
    return with_records(edit, edit.records(SHARE, 3, 1)[:-1])


@case("incomplete")
def a_commit_without_its_parts(raw, base, edit):
    return edit.commit(SHARE)


@case("bad-proof")
def an_altered_part(raw, base, edit):
    return replace(edit.part(SHARE, 3, 1), records=base.records(SHARE, 3, 1))


@case("bad-deed")
def an_owner_that_nobody_admitted(raw, base, edit):
    deed = make_deed(STRANGER, Pass.issue(STRANGER, Role.MEMBER, STRANGER.key, 10**12), base.cap.index)
    return raw.build([3], base, deed=deed).write(SHARE)


@case("unknown-format")
def a_later_format(raw, base, edit):
    return with_header(edit, b"\2" + edit.header.raw[1:])


@case("too-large")
def too_many_records(raw, base, edit):
    return with_records(edit, bytes(257 * RECORD_BYTES))


@case("bad-signature")
def a_forged_claim(raw, base, edit):
    return Propose(0, flipped(Claim.sign(base.cap.signer, 999, bytes(8)).raw, 38), 0)


@case("bad-signature")
def a_forged_notice(raw, base, edit):
    return Announce(flipped(Notice.sign(base.cap.signer, edit.header.version).raw, 38))


async def stored_base(raw):
    """Its id is not so low that a sibling with a lower one would be hard to find."""
    while (base := raw.build(range(7))).header.id[0] < 32:
        pass
    return await raw.store(base)


@pytest.mark.parametrize("name", CASES)
async def test_refused(raw, name):
    reason, make_request = CASES[name]
    base = await stored_base(raw)
    edit = raw.build([3], base)
    before = await raw.holds(base.cap, SHARE)
    reply = await raw.ask(base.cap, SHARE, make_request(raw, base, edit))
    assert isinstance(reply, Refused)
    assert reply.reason == reason
    assert await raw.holds(base.cap, SHARE) == before
    await raw.store(edit, [SHARE])


async def test_a_header_under_another_key_is_about_another_file(raw):
    base, foreign = await stored_base(raw), raw.build(range(7))
    before = await raw.holds(base.cap, SHARE)
    share = next(share for share in range(10) if raw.link(foreign.cap, share) is raw.link(base.cap, SHARE))
    reply = await raw.ask(base.cap, SHARE, replace(raw.build([3], base).write(share), header=foreign.header.raw))
    assert reply.reason == "unknown-base"
    assert await raw.holds(base.cap, SHARE) == before


async def test_a_cut_off_upload_changes_nothing_until_its_last_part_arrives(raw):
    base = await stored_base(raw)
    edit = raw.build(range(2, 12), base)
    before = await raw.holds(base.cap, SHARE)
    assert await raw.ask(base.cap, SHARE, edit.part(SHARE, 2, 6)) == Done()
    assert (await raw.ask(base.cap, SHARE, edit.commit(SHARE))).reason == "incomplete"
    assert await raw.holds(base.cap, SHARE) == before
    assert await raw.ask(base.cap, SHARE, edit.part(SHARE, 8, 4)) == Done()
    assert (await raw.ask(base.cap, SHARE, edit.commit(SHARE))).acknowledged
    assert (await raw.holds(base.cap, SHARE))[-1][-1] == edit.records(SHARE)


async def test_a_resend_is_acknowledged_and_changes_nothing(raw):
    base = await stored_base(raw)
    before = await raw.holds(base.cap, SHARE)
    await raw.store(base, [SHARE])
    assert await raw.holds(base.cap, SHARE) == before


async def test_siblings_in_either_order_leave_every_server_with_the_same_winner(raw, client):
    base = await stored_base(raw)
    siblings = [raw.build([at], base) for at in (1, 2)]
    for share in range(10):
        for sibling in siblings[:: 1 if share % 2 else -1]:
            await raw.ask(base.cap, share, sibling.write(share))
    winner = max(siblings, key=lambda sibling: sibling.header.id)
    for share in range(10):
        assert (await raw.holds(base.cap, share))[0][-1] == (winner.header.raw, share)
    assert await (await client.open(base.cap)).read() == winner.plaintext
