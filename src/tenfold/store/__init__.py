"""A server's disk. docs/store.md explains how the parts fit together."""
