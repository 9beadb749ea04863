"""A directory of the grid as a Linux file system. docs/mount.md says what programs can rely on."""
