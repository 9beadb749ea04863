"""The list's patterns, against `git check-ignore`."""

import random
import subprocess

import pytest

from tenfold.frontends.sync.leaving_out.ignoring import IGNORE_FILE, Rules
from tenfold.frontends.sync.trees import above

NAMES = ["a", "b", "ab", "a.c", "B", "a b", "a ", " a", "é", "[a]", "!a", "#a", "-", "]", "*", "a\\", "1"]
PARTS = [*"aabb*?.c1é -]!#^B", "*", "*", "[ab]", "[!a]", "[^b]", "[a-c]", "[a-Z]", "[]a]", "[a-]", "[-a]", "[a/]", "["]
PARTS += ["[[:alpha:]]", "[![:digit:]a]", "[[:nope:]]", "[[:a]", "[\\]]", "[A-\\]]", "\\", "\\*", "\\ ", "\\[", "\\!"]


def is_out(rules, path, is_directory=False):
    return rules.leaves_out(path, is_directory) or any(rules.leaves_out(at, True) for at in above(path) if at)


def make_line(rng):
    def name():
        made = "".join(rng.choices(PARTS, k=rng.randint(1, 3))).rstrip("\\" * rng.randrange(2))
        # Before 2.52, git took `a**/` for `a*/**/`, against its manual.
        made = made.replace("**", "*").replace("**", "*")
        return rng.choice([made, made, rng.choice(NAMES[:4]), rng.choice(NAMES), "*", "**", "***"])

    names = "/".join(name() for _ in range(rng.choice([1, 1, 1, 2, 2, 3, 4]))).replace("*\\/", "*/")
    return rng.choice(["", "", "", "!", "!", "/", "!/"]) + names + rng.choice(["", "", "", "/", "/", " ", "\r"])


@pytest.mark.parametrize("seed", range(4))
def test_generated_lists_leave_out_what_git_does(tmp_path, seed):
    rng, tree = random.Random(seed), {}
    while len(tree) < 250:
        parent = rng.choice(["", *(f"{path}/" for path, is_directory in tree.items() if is_directory)][:25])
        tree.setdefault(path := parent + rng.choice(NAMES + NAMES[:4] * 2), rng.random() < 0.5)
        (tmp_path / path).mkdir(exist_ok=True) if tree[path] else (tmp_path / path).touch()
    git = ["git", "-C", tmp_path, "-c", "core.excludesFile=", "-c", "core.ignoreCase=false"]
    subprocess.run([*git, "init", "-q", "--template="], check=True)
    asked, sizes = "".join(f"./{path}\0" for path in tree).encode(), set()
    for _ in range(500):
        data = "\n".join(make_line(rng) for _ in range(rng.randint(1, 6))).encode() + b"\n"
        (tmp_path / ".gitignore").write_bytes(data)
        said = subprocess.run([*git, "check-ignore", "--stdin", "-z"], input=asked, capture_output=True)
        assert said.returncode in (0, 1), said.stderr
        expected, rules = {path[2:] for path in said.stdout.decode().split("\0") if path}, Rules({IGNORE_FILE: data})
        assert {path for path, is_directory in tree.items() if is_out(rules, path, is_directory)} == expected, data
        sizes.add(len(expected))
    assert len(sizes) > 50


@pytest.mark.parametrize(
    ("data", "path", "expected"),
    [
        (b"*/\n!/data/", "data/private/pay.csv", True),
        (b"build/**\n!build/keep.txt", "build/keep.txt", False),
        (b"*a" * 100 + b"*b", "a" * 255, False),
        (b"**/a/" * 40 + b"b", "a/" * 100 + "a", False),
        (b"[" + b"[:" * 100_000, "a", False),
        ("résumé\r\n".encode("utf-16"), "résumé", True),
        ("résumé\r\n".encode("cp1252"), "résumé", True),
        ("re\u0301sume\u0301".encode(), "résumé", True),
        (b"one\n" + ".env\r\n".encode("utf-16-le"), ".env", True),
        (b"*", IGNORE_FILE, False),
        (b"!.tenfold-sync", ".tenfold-sync/lock", True),
        (b"", "invoices/4913/bill", False),
        (b"", "invoices/4913", False),
        (b"", "album ~remix~/song", False),
        (b"", "#1 hits#/song", False),
        (b"", "album/song~", True),
    ],
    ids=range(16),
)
def test_lists_that_once_went_wrong(data, path, expected):
    assert is_out(Rules({IGNORE_FILE: data}), path) == expected
