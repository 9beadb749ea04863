"""Bringing every file back to ten shares, with no key and no agreement. docs/design.md gives the outline."""
