"""A log with commits lies on the grid beside a folder's database, where no program can ever play it in."""

import shutil

from tests.sync.test_databases import connect, insert, make


def test_a_folder_whose_edit_it_holds_up_is_told_how_to_remove_it(a, root, tmp_path):
    make(a, "WAL")
    with connect(shutil.copyfile(a / "db", tmp_path / "theirs"), "WAL") as bob:
        bob.execute("INSERT INTO t VALUES ('bob')")
        (root / "db-wal").create((tmp_path / "theirs-wal").read_bytes())
    insert(a / "db", "ann")
    assert "'tenfold rm'" in a.once(code=1)
