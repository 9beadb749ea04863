"""The benchmark's check of answers accepts what is allowed and nothing else."""

import pytest

from bench.contents import Contents, Write, WrongAnswerError, check_ledger, noise


@pytest.fixture
def edited():
    """Bytes 65,000 to 66,000 were rewritten between times 10 and 20."""
    contents = Contents(200_000)
    old = b"".join(contents.first_version())
    write = Write(65_000, 1000, began=10, saved=20)
    contents.add(write)
    return contents, old, old[:65_000] + write.data() + old[66_000:]


def test_any_part_of_a_stream_can_be_made_alone():
    assert noise(b"s", 65_000, 70_000) == noise(b"s", 0, 200_000)[65_000:135_000]


def test_a_read_during_a_write_may_see_either_version(edited):
    contents, old, new = edited
    contents.check(0, 300_000, old, 15, 25)
    contents.check(0, 300_000, new, 5, 15)


def test_stale_early_short_and_altered_answers_are_caught(edited):
    contents, old, new = edited
    for answer, at in (old, 21), (new, 9), (new[:-1], 21), (new[:-1] + bytes([new[-1] ^ 1]), 21):
        with pytest.raises(WrongAnswerError):
            contents.check(0, 200_000, answer, at, at)


def test_a_ledger_holds_each_saved_append_once():
    saved, unknown = Write(0, 100, saved=1), Write(0, 50)
    check_ledger(saved.data(), [saved, unknown])
    check_ledger(unknown.data() + saved.data(), [saved, unknown])
    for ledger in unknown.data(), saved.data() * 2, saved.data()[:-1]:
        with pytest.raises(WrongAnswerError):
            check_ledger(ledger, [saved, unknown])
