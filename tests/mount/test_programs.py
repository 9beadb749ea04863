"""Real programs on a mount. What they wrote is checked through a second one, which can only have it from the grid."""

import os
import random
import subprocess

import pytest

from tests.live_grid import wait_for
from tests.mount.mounting import needs_fuse, sh

pytestmark = needs_fuse


@pytest.mark.parametrize("journal", ["DELETE", "TRUNCATE", "WAL"])
def test_sqlite(here, there, journal):
    start = f"PRAGMA journal_mode={journal}; PRAGMA mmap_size=100000000;"
    sh(f"sqlite3 db '{start} CREATE TABLE t(who, n, filler); CREATE INDEX i ON t(filler)'", here.path)
    rows = 'for n in $(seq 20); do echo "INSERT INTO t VALUES($who, $n, randomblob(9000));"; done'
    writer = f"(echo '.timeout 100000'; echo '{start}'; {rows}) | sqlite3 -bail db"
    sh(f'for who in 1 2 3; do {writer} & pids+=($!); done; for pid in "${{pids[@]}}"; do wait $pid; done', here.path)
    sh("sqlite3 db 'BEGIN; DELETE FROM t; ROLLBACK; DELETE FROM t WHERE n > 10; VACUUM'", here.path)
    assert sh("sqlite3 db 'PRAGMA integrity_check; SELECT count(*), sum(n) FROM t'", there.path) == "ok\n30|165"


def test_git(here, there):
    sh(
        """git init -q --template= work; cd work; mkdir -p a/b
        for n in 1 2 3; do seq $((n * 5000)) > a/b/$n; echo $n >> log; git add -A; git commit -qm $n; done
        ln -s a/b/1 link; chmod +x log; git add -A; git commit -qm more
        git checkout -q HEAD~2; test ! -e a/b/3; git checkout -q -; git gc -q --prune=now; git fsck --strict
        cd ..; git clone -q --template= work copy""",
        here.path,
    )
    checks = "git fsck --strict; git status --porcelain; git rev-list --count HEAD; wc -l < link; test -x log"
    assert sh(checks, there / "work") == sh(checks, there / "copy") == "4\n5000"


def test_rsync_keeps_content_modes_times_and_symlinks(here, there, tmp_path):
    source = tmp_path / "source"
    (source / "sub/empty").mkdir(parents=True)
    for name, size in {"empty": 0, "a b\n'c": 1, "sub/été": 4097, "sub/large": 3_000_001}.items():
        (source / name).write_bytes(random.Random(size).randbytes(size))
    (source / "link").symlink_to("sub/large")
    (source / "sub/été").chmod(0o400)
    (source / "sub").chmod(0o750)
    os.utime(source / "empty", ns=(0, -1_234_567_891))
    os.utime(source / "link", ns=(0, 1_234_567_891), follow_symlinks=False)
    for age, folder in enumerate((source, source / "sub", source / "sub/empty")):
        os.utime(folder, (0, 1_000_000 - age))
    listing = "find . -printf '%p %y %m %T@ %l\\n' | sort; find . -type f -exec sha256sum {} + | sort"
    sh(f"rsync -a {source} .", here.path)
    assert sh(listing, there / "source") == sh(listing, source)
    assert sh(f"rsync -aci {source} .", there.path) == ""
    sh("echo more >> sub/large; rm empty; touch -d @5 .", source)
    sh(f"rsync -a --delete --inplace {source} .", there.path)
    assert sh(f"sleep 1; cd source; {listing}", here.path) == sh(listing, source)


def test_tar_cp_mv_and_rm(here, there, root):
    sh("mkdir -p a/b; seq 100000 > a/b/n; tar cf a.tar a; mv a/b moved; rmdir a; tar xf a.tar; cp -a a c", here.path)
    sh("cmp moved/n c/b/n; cmp a/b/n <(seq 100000); rm -r a c moved a.tar", there.path)
    assert root.entries() == []


def test_tail_follows_a_log_through_rotation_and_an_editors_save_on_another_device(here, there, tmp_path):
    (here / "log").write_text("one\n")
    steps = {
        "two": "echo two >> log",
        "three": "mv log log.1; echo three > log",
        "four": "sed -i s/three/four/ log",
        "five": "sed -i s/four/five/ log",
        "six": "echo six >> log",
    }
    with (out := tmp_path / "out").open("w") as sink:
        command = ["tail", "-F", "-s", "0.1", "--max-unchanged-stats=1", there / "log"]
        with subprocess.Popen(command, stdout=sink, stderr=subprocess.DEVNULL) as tail:
            try:
                for word, script in {"one": ":", **steps}.items():
                    sh(script, here.path)
                    wait_for(lambda word=word: word in out.read_text())
            finally:
                tail.terminate()
    assert out.read_text().split() == ["one", *steps]


def test_vim_warns_of_a_change_that_another_device_saved_after_it_read_the_file(here, there):
    """Both have closed the file after reading it, so it is vim that has to notice."""
    (here / "note").write_text("old\n")
    commands = [f"call system('echo theirs > \"{there.path}/note\"; sleep 1')", "s/old/mine/", "w", "q!"]
    command = ["vim", "-u", "NONE", "-i", "NONE", "-N", "-n", *(f"+{line}" for line in commands), here / "note"]
    vim = subprocess.run(command, input=b"n\n\n", capture_output=True, timeout=60)
    assert b"changed since reading it" in vim.stdout and (here / "note").read_text() == "theirs\n"
