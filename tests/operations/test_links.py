"""Readers can find their way: every relative link leads somewhere, and the journal's index has every decision."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def links(page):
    return re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    """The journal is a record of its time, so it may name a heading that the manual no longer has."""
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or page.is_relative_to(ROOT / "journal") or anchor in anchors(target))


def test_relative_links_lead_somewhere():
    pages = [*ROOT.glob("*.md"), ROOT / "tests/README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    found = [(page, link) for page in pages for link in links(page)]
    broken = [f"{page.relative_to(ROOT)}: {link}" for page, link in found if not leads_somewhere(page, link)]
    assert found and not broken, "\n".join(broken)


def test_the_journals_index_has_every_decision():
    index = ROOT / "journal/README.md"
    decisions = {page.name for page in index.parent.glob("*.md") if page != index}
    assert decisions and not decisions - {*links(index)}
