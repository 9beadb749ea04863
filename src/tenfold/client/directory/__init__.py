"""Directories: ordinary files that map names to caps. docs/directories.md specifies them."""
