"""The known issues and the limits name tests that exist, and leave out no file that expects a failure."""

import re


def test_the_page_and_the_expected_failures_agree(pytestconfig):
    tests = pytestconfig.rootpath / "tests"
    pages = "".join((tests.parent / page).read_text() for page in ("docs/known-issues.md", "docs/limits.md"))
    named = re.findall(r"`([\w/]+\.py)::(\w+)`", pages)
    assert [name for path, name in named if f"def {name}(" not in (tests / path).read_text()] == []
    marked = {path for path in tests.rglob("test_*.py") if re.search(r"mark\.xfail|[@=] ?known\(", path.read_text())}
    assert marked == {tests / path for path, _ in named}
