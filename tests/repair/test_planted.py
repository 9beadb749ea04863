"""Each of repair's rules is needed: without it, the script that is meant to cover it fails."""

import pytest

from tenfold.server.repair.patch import Patch
from tests.repair import test_catching_up as catching_up
from tests.repair import test_handing_over as handing_over
from tests.repair import test_incomplete as incomplete
from tests.repair import test_rot as rot
from tests.repair import test_rules as rules
from tests.repair import test_stand_ins as stand_ins
from tests.repair import test_versions as versions
from tests.simulation import test_meddling_servers as meddling
from tests.simulation.planted import agree, edit, nothing, swap, together

ANY_EMPTY_VERSION = edit("protocol.file.recovery.is_recoverable", " and header.version == floor_of(answers)", "")
ALWAYS_DUE = swap("server.repair.mender.Mender._is_due", agree)


async def no_chunks(*_):
    return []


def only_for_its_own_version(fetched=Patch._fetched):
    def first_version_only(patch, header, node, hashed):
        is_own = vars(patch).setdefault("version", header.id) == header.id
        return fetched(patch, header, node, hashed) if is_own else None

    return first_version_only


BUGS = {
    "free before the successor proves it": (
        swap("server.repair.surplus.proves", agree),
        stand_ins.test_a_leaver_keeps_its_share_until_its_successor_has_proved_it,
    ),
    "move before copying": (
        swap("server.repair.review.Reviews.copy", agree),
        stand_ins.test_a_leaver_keeps_its_share_until_its_successor_has_proved_it,
    ),
    "call any empty version recoverable": (
        ANY_EMPTY_VERSION,
        rules.test_an_empty_version_needs_three_shares_unless_it_is_saved,
    ),
    "spread what one server offers": (
        ALWAYS_DUE,
        lambda: meddling.test_one_server_cannot_make_repair_spread_a_deletion_that_nobody_kept(away=0),
    ),
    "spread an empty version from two servers": (
        together(ANY_EMPTY_VERSION, ALWAYS_DUE),
        lambda: versions.test_a_write_that_reached_two_is_not_spread_nor_asked_about_for_ever(content=b""),
    ),
    "try a bad version again": (
        edit("server.repair.miscoded.is_miscoded", "return bool(", "return False and bool("),
        versions.test_a_version_that_does_not_re_encode_is_tried_once,
    ),
    "ask for rotten stretches whole": (
        swap("server.repair.supply.Intake.pieces", lambda intake, span: [span]),
        rot.test_a_rebuild_gets_round_rot_in_different_chunks_of_its_sources,
    ),
    "take an unsaved base by its header": (
        edit("protocol.file.accept.with_empty_copy", "header.version != state.floor() or ", ""),
        incomplete.test_a_reader_cannot_have_a_version_kept_without_its_change,
    ),
    "believe what a write says of its base": (
        swap("format.validate.Change.check_kept", lambda change, base, hashes: hashes[: 32 * len(change.kept)]),
        incomplete.test_a_reader_cannot_have_a_version_kept_without_its_change,
    ),
    "list a version before fetching its change": (
        swap("server.repair.pull.unsaved_chunks", no_chunks),
        incomplete.test_a_stand_in_fetches_what_an_unsaved_version_changed_before_it_lists_that,
    ),
    "free an older copy for an incomplete one": (
        swap("protocol.file.accept._replaces", lambda saved, older: saved is not None),
        incomplete.test_servers_that_have_all_missed_different_edits_put_the_file_together,
    ),
    "free an older copy for an unsaved one": (
        swap("protocol.file.accept.is_floor", lambda header, floor: header.version >= floor),
        incomplete.test_an_older_copy_stays_until_the_saved_version_has_its_chunks_here,
    ),
    "fetch under one version only": (
        swap("server.repair.filler._OTHERS", 0),
        incomplete.test_a_chunk_is_put_together_from_servers_that_have_it_under_different_versions,
    ),
    "never wait for a late base": (
        swap("server.serving.bases._IN_FLIGHT_S", 0.0),
        incomplete.test_on_a_busy_file_a_holder_waits_for_a_base_that_is_only_late,
    ),
    "drop what is staged": (
        swap("server.repair.patch.Patch._fetched", only_for_its_own_version()),
        catching_up.test_a_rebuild_whose_version_vanishes_keeps_what_it_has_staged,
    ),
    "never pin": (
        swap("server.repair.pull.Pull._hold", nothing),
        catching_up.test_a_slow_rebuild_pins_the_version_that_it_fetches,
    ),
    "compare only at the start": (
        swap("server.compare.feed.Feed.tick", nothing),
        lambda: catching_up.test_all_ten_get_a_save_whose_writer_died_at_once(up_s=10),
    ),
    "free what the successor has not read back": (
        swap("server.repair.surplus.Surplus._is_read_back", agree),
        handing_over.test_a_share_is_kept_while_its_replacement_has_rot_that_its_holder_has_not_noticed,
    ),
    "all rebuild in one order": (
        swap("protocol.file.danger._turn", lambda index, share: 0),
        stand_ins.test_stand_ins_bring_every_file_to_seven_shares_before_any_to_ten,
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_bug_is_caught(name):
    bug, script = BUGS[name]
    with bug(), pytest.raises(AssertionError):
        script()
