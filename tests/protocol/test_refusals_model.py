"""When a writer may say that an edit which it has sent was not applied. Every case, up to renaming the holders.

The edit is number 2, on top of 1. Three holders lie: whatever they told its writer, they show the next one anything.
That writer builds on what `choose` makes of any seven answers.
"""

import itertools

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.format.statements import NO_ID, NO_VERSION, Version
from tenfold.protocol.file.saving import Attempts
from tests.protocol.test_reading import V1, V2, V3, chosen
from tests.protocol.versions import version

HONEST, LIARS = 7, 3
LIES = list(itertools.combinations_with_replacement(["1", "12", "13", "123"], LIARS))


def bases(honest):
    """Every version that the next writer may build on."""
    heard = {some for lies in LIES for some in itertools.combinations(sorted([*honest, *lies]), 7)}
    return [chosen(" ".join(some), writing=True) for some in heard]


@pytest.mark.parametrize("keeping", range(HONEST + 1))
def test_no_count_of_refusals_rules_an_edit_out(keeping):
    """Not even ten."""
    assert V2 in bases(["12"] * keeping + ["1"] * (HONEST - keeping))


@pytest.mark.parametrize(("acknowledging", "ruled_out"), [(3, False), (4, True), (7, True)])
def test_a_version_above_it_does_once_seven_have_acknowledged_that(acknowledging, ruled_out):
    """Four of those are honest."""
    found = []
    for both, edit in itertools.product(range(acknowledging + 1), range(HONEST - acknowledging + 1)):
        others = ["12"] * edit + ["1"] * (HONEST - acknowledging - edit)
        found += bases(["123"] * both + ["13"] * (acknowledging - both) + others)
    assert V3 in found
    assert (V2 not in found) == ruled_out


def sent():
    attempts = Attempts()
    attempts.note(b"edit tag", V2.sequence, 50, "results")
    return attempts


@pytest.mark.parametrize(
    ("floor", "is_open"),
    [
        (V3.version, False),
        (V1.version, True),
        (NO_VERSION, True),
        (version(2, by=1).version, True),
        (Version(3, NO_ID), True),
        (version(4).version, True),
    ],
    ids=["saved above", "saved below", "none", "a twin", "only a number", "above the base"],
)
def test_an_attempt_stays_open_until_the_base_shows_a_save_above_it(floor, is_open):
    attempts = sent()
    assert attempts.results_in(V3, floor) is None
    assert bool(attempts.open) == is_open


def test_a_saved_version_that_has_or_may_have_the_attempt_does_not_close_it():
    attempts, having, forgetful = sent(), version(3, editors={b"edit tag": 50}), version(3, forgotten=50)
    assert attempts.results_in(having, having.version) == "results"
    with pytest.raises(OutcomeUnknownError):
        attempts.results_in(forgetful, forgetful.version)
    assert attempts.open
