"""Bringing every file back to ten shares, with no key and no agreement. docs/repair.md gives the outline."""
