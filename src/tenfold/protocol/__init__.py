"""The protocol's messages and rules: pure, with no I/O and no clock."""
