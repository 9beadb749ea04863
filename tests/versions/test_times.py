"""The times that members type and are shown."""

import time
from datetime import UTC, datetime

import pytest

from tenfold.base.times import microseconds, show_time
from tenfold.errors import BadInputError
from tests.versions.helpers import on_device

LONDON = "GMT0BST,M3.5.0/1,M10.5.0"


@pytest.fixture
def zone():
    """Sets it as the machine's owner would, without telling the C library."""
    with pytest.MonkeyPatch.context() as patch:
        yield lambda name: patch.setenv("TZ", name)
    time.tzset()


def utc_us(*fields):
    return int(datetime(*fields, tzinfo=UTC).timestamp()) * 10**6


@pytest.mark.parametrize(
    "text", ["2027-01-08 14.30", "2027-01-08-14-05", "2027-01-08+02:00", "2027-01-08T14:30.5", "2027-W01-5", "14:30"]
)
def test_what_could_be_misread_is_refused(text):
    with pytest.raises(BadInputError, match="is not a time"):
        microseconds(text)


@pytest.mark.parametrize(
    "text", ["2027-01-08T14:30", " 2027-01-08 14:30:00 ", "20270108T1430", "2027-01-08t14:30z", "2027-01-08 16:30+02"]
)
def test_the_usual_forms_are_read(text, zone):
    zone(LONDON)
    assert microseconds(text) == utc_us(2027, 1, 8, 14, 30)


@pytest.mark.parametrize("text", ["2027-10-31T01:30", "2027-03-28T01:30"])
def test_a_local_time_that_comes_twice_or_never_is_refused(text, zone):
    zone(LONDON)
    with pytest.raises(BadInputError, match="which is meant"):
        microseconds(text)


def test_what_is_shown_reads_back_also_as_the_clocks_change(zone):
    zone(LONDON)
    time.tzset()
    for time_us in range(utc_us(2027, 10, 30, 23), utc_us(2027, 10, 31, 3), 600 * 10**6):
        assert microseconds(show_time(time_us)) == time_us


def test_a_running_program_follows_the_machines_zone(zone):
    for name, shown in (LONDON, "2027-01-08T12:00:00"), ("JST-9", "2027-01-08T21:00:00"):
        zone(name)
        assert show_time(utc_us(2027, 1, 8, 12)) == shown


@on_device()
async def test_each_time_that_history_shows_gives_its_version(world, grid):
    file, ahead = await grid.create(b"0"), world.device()
    ahead.skew_s += 100
    await file.replace(b"1")
    await ahead.run(ahead.grid.file(file.cap).replace(b"2"))
    await file.replace(b"3")
    for revision in await file.history():
        assert (await file.revision(at=revision.shown_time)).version == revision.version
