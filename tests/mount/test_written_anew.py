"""History has what a program wrote, and a file that was not saved takes no good one's place."""

import pytest

from tests.mount.mounting import needs_fuse, sh
from tests.operations.test_cooperative import Member

pytestmark = needs_fuse

HOUR_US = 3600 * 10**6


def history(place):
    """Oldest first, and whether all is from one hour. Each hour's last version is kept too."""
    revisions = place.history()[::-1]
    return [one.read() for one in revisions], len({one.twin.time_us // HOUR_US for one in revisions}) == 1


@pytest.mark.parametrize("before", [[], [b"old"]])
@pytest.mark.parametrize(
    "script", ["printf ab > file", "(env printf a; env printf b) > file", "printf ab | dd of=file bs=1 oflag=sync"]
)
def test_history_has_a_file_that_was_written_in_steps_as_it_ended(here, root, script, before):
    for content in before:
        (root / "file").create(content)
    sh(f"{script}; printf c >> file; {script}; printf d > file", here.path)
    wanted, (kept, is_one_hour) = [*before, b"ab", b"abc", b"ab", b"d"], history(root / "file")
    assert wanted == (kept if is_one_hour else [content for content in kept if content in wanted])


@pytest.mark.parametrize("device", ["the same", "another"])
def test_a_program_that_still_has_its_file_open_drops_no_others_version(here, there, root, device):
    other = here if device == "the same" else there
    sh(f"exec 3>> file; env printf a >&3; printf theirs > '{other / 'file'}'; env printf b >&3", here.path)
    assert {b"a", b"theirs", b"theirsb"} <= set(history(root / "file")[0])


def test_edits_in_turn_with_the_files_maker_are_no_steps(here, root):
    sh("exec 3>> file; for turn in {1..10}; do env printf a >&3; printf b >> file; done", here.path)
    kept, is_one_hour = history(root / "file")
    assert len(kept) <= 2 + (not is_one_hour)


def test_a_file_whose_save_failed_gets_no_other_name_until_it_is_opened_for_writing(shared_grid, start_mount):
    member = Member(shared_grid, "scripting", quota="1 MB")
    member("alias", "create", "home")
    member("put", "-", "home:doc", stdin=b"good")
    mount = start_mount(member.home, "home:")
    sh("touch draft; ln draft second; printf %2000000s x > draft", mount.path)  # A shell ignores a failed `close`.
    for script in "ln -f draft doc", "mv second doc", "sync draft; mv draft doc", "mv doc doc.old; mv draft doc":
        assert "Input/output error" in sh(script, mount.path, code=1)
    assert sh("touch draft; mv draft aside; ls; cat doc.old", mount.path).split() == [
        "aside",
        "doc.old",
        "second",
        "good",
    ]
