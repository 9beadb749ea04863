"""`model/unsynced_claims.py` is safe as it stands, and finds each planted fault."""

import pytest

from model.unsynced_claims import is_unsettled, reachable, search


@pytest.mark.parametrize(
    ("without", "faults"),
    [
        ("", []),
        ("fence", ["a confirmed version is dropped"]),
        ("report", ["a version that was read as settled is dropped"]),
        ("noted", ["a confirmed version is dropped"]),
        ("inherit", ["a confirmed version is dropped"]),
    ],
)
def test_a_grant_without_a_sync_needs_a_fence_that_everyone_heeds(without, faults):
    assert search(without)[1] == faults


def test_after_a_power_cut_such_fences_unsettle_a_version_that_no_rival_has_touched():
    assert any(map(is_unsettled, reachable()))
