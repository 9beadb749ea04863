"""A symlink that `cp` copies never costs the file that it leads to."""

import os

import pytest


@pytest.fixture
def tree(root):
    for name in "a", "b":
        (root / name).mkdir()
    (root / "b/f").create(b"text")
    return root.cap()


@pytest.mark.parametrize(
    "links",
    [{"a/s": "f"}, {"a/s": "../b/f"}, {"s": "./b/f"}, {"s": "a/t", "a/t": "../d/f", "d": "b"}],
    ids=["from its copy", "from both", "from itself", "by others"],
)
def test_it_does_not_replace_the_file_that_it_leads_to(root, tree, fails, links):
    for name, target in links.items():
        (root / name).symlink(target)
    assert "the file that it leads to" in fails(2, "cp", f"{tree}/{next(iter(links))}", f"{tree}/b/f")
    assert (root / "b/f").open().read() == b"text"


def test_nor_a_local_one(root, tree, fails, tmp_path):
    (root / "s").symlink("f")
    (tmp_path / "f").write_text("text")
    fails(2, "cp", f"{tree}/s", str(tmp_path / "f"))
    assert (tmp_path / "f").read_text() == "text"


@pytest.mark.parametrize("target", ["/mount/b/f", "../../mount/b/f", "other", "../a", "..", "loop"])
def test_any_other_file_that_it_replaces_goes_to_the_trash(root, tree, cli, tmp_path, target):
    (root / "b/loop").symlink("loop")
    (source := tmp_path / "source").mkdir()
    os.symlink(target, source / "f")
    for _ in range(2):
        cli("cp", "-r", f"{source}/.", f"{tree}/b")
    assert (root / "b/f").entry().target == target
    assert [(one.path, one.size) for one in root.trash()] == [("b/f", 4)]


@pytest.mark.parametrize("target", [b"caf\xe9", b"x" * 2000], ids=["not UTF-8", "long"])
def test_one_that_is_refused_leaves_the_file(root, tree, fails, tmp_path, target):
    (source := tmp_path / "source").mkdir()
    os.symlink(target, os.fsencode(source / "f"))
    fails(2, "cp", "-r", f"{source}/.", f"{tree}/b")
    assert (root / "b/f").open().read() == b"text"
