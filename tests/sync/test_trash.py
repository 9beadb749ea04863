"""A synced folder follows deletions into the trash, and out of it."""

import shutil


def test_what_one_device_has_deleted_is_restored_on_all(a, b, root):
    files = {"stays": b"0", "gone": b"1", "album/one": b"2", "album/2026/two": b"3"}
    a.write(files)
    a.once()
    b.once()
    (a / "gone").unlink()
    shutil.rmtree(a / "album")
    a.once()
    b.once()
    assert b.files() == {"stays": b"0"}
    for name in ("gone", "album"):
        (root / name).restore()
    a.once()
    b.once()
    assert a.files() == b.files() == files
    assert root.trash() == []
