"""What a device or an entry remembers of a file must not pass for what is true of it now."""

from tests.operations.test_cooperative import Member


def test_tidy_does_not_offer_a_file_in_use_because_of_a_note_from_a_backup(shared_grid):
    member = Member(shared_grid, "restored")
    used, unknown = (member("put", "-", stdin=b"film").text for _ in range(2))
    member("alias", "add", "film", used)
    for name, cap in ("a", used), ("b", unknown):
        (member.home / f"{name}.unprinted").write_text(cap)
    (line,) = member("tidy").text.splitlines()
    assert line.startswith(unknown) and "may not have" in line


def test_a_links_time_changes_when_its_file_is_saved_by_renaming(grid, root):
    (root / "note").create(b"one", mtime_ns=10**9)
    link = root / "link"
    link.link(grid.path(root.cap().read_cap()) / "note")
    assert link.info().mtime_ns == 10**9
    (root / "tmp").create(b"two")
    (root / "tmp").rename(root / "note")
    assert link.info().mtime_ns == (root / "note").info().mtime_ns > 10**9
    link.set_attributes(mtime_ns=2 * 10**9)
    assert link.info().mtime_ns == 2 * 10**9
