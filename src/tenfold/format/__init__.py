"""The share format: pure functions, no I/O."""
