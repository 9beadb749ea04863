"""tests/README.md names only files, rules and scripts that exist."""

import re

from tests.audit.checker import RULES
from tests.audit.timed import SCRIPTS


def test_the_table_points_at_real_things(pytestconfig):
    root = pytestconfig.rootpath
    table = (root / "tests/README.md").read_text().partition("\n## ")[0]
    rows = [line.split("|")[2:5] for line in table.splitlines() if line.startswith("| ")][1:]
    assert rows
    for code, tests, audit in rows:
        for folder, cell in (("src/tenfold", code), ("tests", tests)):
            paths = re.findall("`(.*?)`", cell)
            assert paths and all((root / folder / path).is_file() for path in paths), cell
        assert {word.strip("*") for word in re.findall(r"[\w*-]+", audit.partition("(")[0])} <= {*RULES, *SCRIPTS}
