"""The README names tests that exist, and leaves out no file that expects a failure."""

import re


def test_the_page_and_the_expected_failures_agree(pytestconfig):
    tests = pytestconfig.rootpath / "tests"
    named = re.findall(r"`([\w/]+\.py)::(\w+)`", (tests.parent / "README.md").read_text())
    assert [name for path, name in named if f"def {name}(" not in (tests / path).read_text()] == []
    marked = {path for path in tests.rglob("test_*.py") if re.search(r"mark\.xfail|[@=] ?known\(", path.read_text())}
    assert marked == {tests / path for path, _ in named}
